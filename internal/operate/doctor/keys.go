package doctor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/operate/status"
)

const (
	handOut = `Run "tidemark certs" where ca.key is, and copy its NAME.pem to its machine.`
	// archivePatience is short, since an archive that does not answer is reported through the agents.
	archivePatience = 3 * time.Second
)

// keysByNode has ids of generations of keys.
type keysByNode map[fleet.NodeName][]string

// archivedKeys gives some of the keys that each node's objects need. They may have been lost by every process at once.
func archivedKeys(ctx context.Context, cfg *config.Config) keysByNode {
	needed := keysByNode{}
	store, err := archive.Open(cfg)
	if err != nil {
		return needed
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	var mu sync.Mutex
	var reading sync.WaitGroup
	for _, node := range cfg.Clusters[0].Nodes {
		reading.Go(func() {
			ids := store.KeysInUse(ctx, node.Name)
			mu.Lock()
			defer mu.Unlock()
			needed[node.Name] = ids
		})
	}
	reading.Wait()
	return needed
}

// checkKeys finds whoever could not write what it must, or not read what another has written.
func (r *Report) checkKeys(cfg *config.Config, heard *status.Survey, inUse keysByNode) {
	if heard == nil {
		heard = &status.Survey{}
	}
	r.checkNodeKeys(cfg, heard.Agents, inUse)
	if cfg.Archive.URL == "" {
		return
	}
	// Each agent goes by its own copy of the file, as that was when it started.
	for _, name := range slices.Sorted(maps.Keys(heard.Agents)) {
		if heard.Agents[name].Status.GetUnencryptedArchive() {
			r.warnOfPlainText(string(name))
		}
	}
	if cfg.UnencryptedArchive {
		r.warnOfPlainText(cfg.Path)
		return
	}
	all := slices.Concat(slices.Collect(maps.Values(inUse))...)
	for _, name := range slices.Sorted(maps.Keys(heard.Coordinators)) {
		if answer := heard.Coordinators[name].Status; answer != nil && lacksAny(answer.NodeKeys, all) {
			r.add(Security, Warning, name, "the coordinator lacks a key that the archive is encrypted with", handOut)
		}
	}
	// A viewer has only these, and whoever has more has them of the same generations.
	if own, _ := identity.ArchiveKeys(cfg); len(all) > 0 {
		if slices.ContainsFunc(all, func(id string) bool { _, found := own.Find(identity.OutlineLabel, id); return !found }) {
			r.add(Security, Failure, cfg.TLS.Dir, "this machine lacks a key that the archive is encrypted with, so it could not restore, or fail over from the archive",
				`Run "tidemark certs" where ca.key is, and copy your NAME.pem here. Without TLS, copy an agent's keys.pem.`)
		}
	}
}

func (r *Report) warnOfPlainText(subject string) {
	r.add(Security, Warning, subject, "the archive is not encrypted, so whoever can read it can read every row",
		`Run "tidemark certs", and hand out what it writes. Then delete unencrypted_archive from every copy of the configuration, and restart the agents.`)
}

func lacksAny(held, needed []string) bool {
	return slices.ContainsFunc(needed, func(id string) bool { return !slices.Contains(held, id) })
}

// checkNodeKeys is for the agents. One with no key would stop sync points, and one that lacks its twin's a refill. It adds their keys to inUse.
func (r *Report) checkNodeKeys(cfg *config.Config, agents map[fleet.ServerName]status.Answer, inUse keysByNode) {
	servers := append(cfg.Clusters[0].Servers(), cfg.Clusters[1].Servers()...)
	heldBy := map[fleet.ServerName][]string{}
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
			r.add(Security, Failure, string(server.Name), "the agent has no key for its node's secrets and archive", handOut)
		case lacksAny(held, inUse[server.Node]):
			r.add(Security, Failure, string(server.Name), "the agent lacks a key that its node's archive needs, so it could not be refilled", handOut)
		}
	}
}
