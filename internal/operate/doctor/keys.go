package doctor

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/operate/status"
)

// checkNodeKeys finds the agents that could not seal their node's secrets, or not open what another agent of that node or of its
// twin has sealed. The first would stop sync points, and the second a refill.
func (r *Report) checkNodeKeys(cfg *config.Config, agents map[fleet.ServerName]status.Answer) {
	const hint = `Run "tidemark certs" where ca.key is, and copy the agent's NAME.pem to its machine.`
	servers := append(cfg.Clusters[0].Servers(), cfg.Clusters[1].Servers()...)
	heldBy := map[fleet.ServerName][]string{}
	inUse := map[fleet.NodeName][]string{}
	for _, server := range servers {
		if answer := agents[server.Name].Status; answer != nil {
			heldBy[server.Name] = answer.NodeKeys
		} else if keys, err := identity.NodeKeys(cfg, server); err == nil && !cfg.TLS.Disabled { // its file may be here, as before it first starts
			heldBy[server.Name] = keys.IDs()
		}
		inUse[server.Node] = append(inUse[server.Node], heldBy[server.Name]...)
	}
	for _, server := range servers {
		switch held, known := heldBy[server.Name]; {
		case !known:
		case len(held) == 0:
			r.add(Security, Failure, string(server.Name), "the agent has no key to seal its node's secrets with", hint)
		case slices.ContainsFunc(inUse[server.Node], func(id string) bool { return !slices.Contains(held, id) }):
			r.add(Security, Failure, string(server.Name), "the agent lacks a key that its node's secrets are sealed with, so it could not be refilled", hint)
		}
	}
}
