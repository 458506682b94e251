package rebuild

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The standby's servers keep the ledger, but they may all have come back with old disks. A head that was taken from them alone would have
// the standby answer with old rows, and a failover promote those. So the head is never below what others know to have been published.
//
// The ledger goes on from the archive's newest sync point, since the archive has those before it too. Agents and coordinators remember only
// the last few. If those do not join on, the rebuild publishes the newest of them again, under the first number after the gap.

const (
	// archiveTimeout bounds the search for the archive's newest markers, if the servers are known to lack some.
	archiveTimeout = time.Minute
	// Otherwise the archive is one more witness, which may have been lost with a region.
	spareArchiveTimeout = 10 * time.Second
)

// archived is what the archive has said.
type archived struct {
	// newest has the last marker in each node's folder. It is that node's word.
	newest   map[fleet.NodeName]fleet.Marker
	err      error
	timedOut bool
}

func readArchive(ctx context.Context, cfg *config.Config, timeout time.Duration) archived {
	if cfg.Archive.URL == "" {
		return archived{}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a, err := archive.Open(cfg)
	if err != nil {
		return archived{err: err}
	}
	var newest map[fleet.NodeName]fleet.Marker
	view, err := a.Recent(ctx)
	if err == nil {
		newest, err = view.NewestOfEach(ctx)
	}
	return archived{newest, err, err != nil && ctx.Err() != nil}
}

// serversLag reports whether the ledger, as far as it is known, may well end too early.
func (e evidence) serversLag(role fleet.Role) bool {
	_, later := e.publishedAfter(role, e.head(role))
	return later || !slices.ContainsFunc(e.servers, func(r record) bool { return r.Cluster == role.Standby && r.pins.Point > 0 })
}

// archivedBy gives the newest marker that a node has archived, unless the ledger cannot go on from it.
func (e evidence) archivedBy(role fleet.Role, node fleet.NodeName) (m fleet.Marker) {
	m = e.archive.newest[node]
	// The operator may have named a server because it was stolen, and whoever has it can write to its node's folder.
	named := slices.ContainsFunc(e.servers, func(r record) bool { return r.Node == node && slices.Contains(e.without, string(r.Name)) })
	// A primary that has opened has gone on without any later sync point of the reign before.
	givenUp := m.Epoch < role.Reign && role.Course != fleet.Back && e.anyOpened(role.Reign)
	if named && len(role.Nodes) > 1 || givenUp || !slices.Contains(role.Nodes, node) {
		return fleet.Marker{}
	}
	return m
}

// publishedAfter gives the newest sync point of this reign above head that has been seen in etcd: by a coordinator, or by the agents
// of two nodes, of which one is honest. In a fleet of one node, or with the operator's word, one agent is enough.
func (e evidence) publishedAfter(role fleet.Role, head fleet.Marker) (fleet.Marker, bool) {
	var seen []fleet.Marker
	for _, c := range e.coordinators {
		seen = append(seen, c.overheard...)
	}
	firstWitness := map[fleet.Digest]fleet.NodeName{}
	for _, r := range e.servers {
		m := e.agents[r.Name].overheard
		first, found := firstWitness[m.Hash()]
		if found && first != r.Node || len(role.Nodes) == 1 || e.isBelieved(r.Node) {
			seen = append(seen, m)
		}
		firstWitness[m.Hash()] = r.Node
	}
	// A process may remember another deployment of the same name, or a reign that the operator has given up.
	seen = slices.DeleteFunc(seen, func(m fleet.Marker) bool {
		return m.Number <= head.Number || m.U <= head.U || m.D <= head.D || m.Epoch < role.Reign || m.Epoch > role.Epoch
	})
	if len(seen) == 0 {
		return fleet.Marker{}, false
	}
	return slices.MaxFunc(seen, func(a, b fleet.Marker) int { return cmp.Compare(a.U, b.U) }), true
}

// doubtOfHead says what the operator should know of a planned head, if anything.
func (e evidence) doubtOfHead(role fleet.Role, head fleet.Marker) (doubts []string) {
	if e.archive.err != nil {
		doubts = append(doubts, fmt.Sprintf("The archive could not be read (%v). If it has sync points after %d, the ledger will pass over them.", e.archive.err, head.Number))
	}
	if m, found := e.publishedAfter(role, head); found {
		doubts = append(doubts, fmt.Sprintf("Sync point %d was published too, but some before it cannot be found. So the ledger will pass over its number, and keep its changes.", m.Number))
	}
	return doubts
}
