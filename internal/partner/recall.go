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
	Notes []Recalled
	// Editions are those of its files of notes, of which it has one for each of the node's servers that it has attended.
	Editions []Edition
	// Serials are those of its newest note from each server, as far as they have one.
	Serials [][]byte
	// KeptSince is when it got its present disk. It has forgotten whatever it heard before.
	KeptSince fleet.Timestamp
}

// Remembers reports whether it still has all that it had synced at an edition. With the zero edition, any file of notes will do.
func (r Recollection) Remembers(synced Edition) bool {
	return slices.ContainsFunc(r.Editions, func(e Edition) bool { return synced == 0 || e.Continues(synced) })
}

// Recall asks what the servers of a node have told their partners in a reign, until ctx ends. It asks the processes that etcd has
// named, and every other candidate in the region, since etcd may have been restored or rebuilt since.
func Recall(ctx context.Context, cfg *config.Config, t *transport.Transport, role fleet.Role, server config.Server, names []string) []Recollection {
	names = slices.Clone(names)
	for _, s := range cfg.Cluster(server.Cluster).Node(server.Node).Servers {
		// A process on the server's own host may have been its partner before the region had another, or under format 3.
		for _, c := range slices.Concat(Candidates(cfg, role, s), nearby(cfg, role, s, anywhere)) {
			if !c.Far && !slices.Contains(names, c.Name) {
				names = append(names, c.Name)
			}
		}
	}
	said := make([]Recollection, len(names))
	for i, name := range names {
		said[i].By = name
	}
	return ask(ctx, cfg, t, role, server, said, false)
}

// Dismiss asks those who have answered Recall once more, and has them first stop answering the commits of the node's other servers. So what
// they say now stays true until one of those servers has its lease renewed.
func Dismiss(ctx context.Context, cfg *config.Config, t *transport.Transport, role fleet.Role, successor config.Server, said []Recollection) []Recollection {
	return ask(ctx, cfg, t, role, successor, slices.Clone(said), true)
}

// Serials gives the serial of the newest note that each of these processes has from a server. It passes over one that has none, or has
// not answered when ctx ends.
func Serials(ctx context.Context, cfg *config.Config, t *transport.Transport, server config.Server, names []string) [][]byte {
	request := []*wire.RecallRequest{{Cluster: string(server.Cluster), Node: string(server.Node), Server: string(server.Name)}}
	serials := make([][][]byte, len(names))
	var all sync.WaitGroup
	for i, name := range names {
		if c, listed := named(cfg, name); listed {
			all.Go(func() { serials[i] = c.recall(ctx, t, 0, request).Serials })
		}
	}
	all.Wait()
	return slices.Concat(serials...)
}

// ask fills in each entry that is not known to be silent. A process that has been taken out of the configuration remembers nothing.
func ask(ctx context.Context, cfg *config.Config, t *transport.Transport, role fleet.Role, server config.Server, said []Recollection, dismissOthers bool) []Recollection {
	var requests []*wire.RecallRequest
	for _, s := range cfg.Cluster(server.Cluster).Node(server.Node).Servers {
		requests = append(requests, &wire.RecallRequest{Cluster: string(s.Cluster), Node: string(s.Node), Server: string(s.Name), Dismiss: dismissOthers && s.Name != server.Name})
	}
	var all sync.WaitGroup
	for i, r := range said {
		if c, listed := named(cfg, r.By); listed && !r.Silent {
			all.Go(func() { said[i] = c.recall(ctx, t, role.Reign, requests) })
		}
	}
	all.Wait()
	return said
}

// recall asks once for each server. Every answer has the notes of the whole node, but the edition of only one server's file.
func (c Candidate) recall(ctx context.Context, t *transport.Transport, reign fleet.Epoch, requests []*wire.RecallRequest) Recollection {
	conn, err := t.Shared(c.Address)
	if err != nil {
		return Recollection{By: c.Name, Silent: true}
	}
	said := Recollection{By: c.Name}
	var reply *wire.PartnerNotes
	for _, request := range requests {
		reply, err = wire.NewPartnerClient(conn).Recall(ctx, request)
		if err != nil {
			return Recollection{By: c.Name, Silent: true}
		}
		if reply.Serial != nil {
			said.Serials = append(said.Serials, reply.Serial)
		}
		if reply.Edition != 0 {
			said.Editions = append(said.Editions, Edition(reply.Edition))
		}
	}
	said.KeptSince = fleet.Timestamp(reply.GetKeptSince())
	for _, n := range reply.GetNotes() {
		if fleet.Epoch(n.Reign) == reign {
			note := Recalled{Note: Note{Reign: n.Reign, Life: n.Life, Through: n.Through, Signature: n.Signature}}
			copy(note.Ahead[:], n.Ahead)
			said.Notes = append(said.Notes, note)
		}
	}
	return said
}
