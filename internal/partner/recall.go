package partner

import (
	"context"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Recollection is what one process says that it has heard from a node.
type Recollection struct {
	By string
	// Silent says that it gave no answer.
	Silent bool
	// Notes are those of the reign that was asked about. A stolen machine may have invented them, which their signatures show.
	Notes []Note
	// Edition is that of its notes of the server.
	Edition Edition
	// KeptSince is when it got its present disk. It has forgotten whatever it heard before.
	KeptSince fleet.Timestamp
}

// Recall asks what the servers of a node have told their partners in a reign, until ctx ends. It asks the processes that etcd has
// named, and every other candidate in the region, since etcd may have been restored or rebuilt since.
func Recall(ctx context.Context, cfg *config.Config, t *transport.Transport, role fleet.Role, server config.Server, names []string) []Recollection {
	asked := slices.DeleteFunc(Candidates(cfg, role, server), func(c Candidate) bool { return c.Far || slices.Contains(names, c.Name) })
	for _, name := range names {
		if c, listed := named(cfg, name); listed {
			asked = append(asked, c)
		}
	}
	request := &wire.RecallRequest{Cluster: string(server.Cluster), Node: string(server.Node), Server: string(server.Name)}
	said := make([]Recollection, len(asked))
	var all sync.WaitGroup
	for i, c := range asked {
		all.Go(func() {
			said[i] = Recollection{By: c.Name, Silent: true}
			conn, err := t.Shared(c.Address)
			if err != nil {
				return
			}
			reply, err := wire.NewPartnerClient(conn).Recall(ctx, request)
			said[i].Silent, said[i].Edition = err != nil, Edition(reply.GetEdition())
			said[i].KeptSince = fleet.Timestamp(reply.GetKeptSince())
			for _, n := range reply.GetNotes() {
				if fleet.Epoch(n.Reign) == role.Reign {
					said[i].Notes = append(said[i].Notes, Note{Reign: n.Reign, Life: n.Life, Through: n.Through, Signature: n.Signature})
				}
			}
		})
	}
	all.Wait()
	return said
}
