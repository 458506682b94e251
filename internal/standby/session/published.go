package session

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// No coordinator adds up the digests of a batch that is sealed again at a published sync point. So the node does that itself, with
// the digests that the other nodes have stored. It waits for a node that is away, as every new sync point does.
//
// Another node may have lost its digest too. But a digest follows from the one before and the stream, whose checksums are compared anyway,
// unless a repair or a copy came between. So a node notes its digest in etcd before such a batch is published, and goes by those notes then.
// etcd may have lost the notes. But the marker of such a batch says that some node has left one, and the node then refuses without its own.

const (
	partsPage    = 1000
	partsTimeout = 5 * time.Second
)

const mendHint = `No sync point is published until this is mended. Make a server that has that sync point the node's leader, or run "tidemark recopy" for this node.`

// withChecks gives each marker with a function that judges this node's digest at it.
func (s *session) withChecks(ctx context.Context, markers []fleet.Marker) iter.Seq2[fleet.Marker, func(*history.Batch) error] {
	return func(yield func(fleet.Marker, func(*history.Batch) error) bool) {
		for page := range slices.Chunk(markers, partsPage) {
			others, unanswered := s.askOtherParts(ctx, page)
			var noted []store.Departure
			if unanswered == nil && slices.ContainsFunc(page, others.lacks) {
				noted, unanswered = s.Store.Departures(ctx, s.Server.Cluster, s.Server.Node)
			}
			for _, m := range page {
				if !yield(m, func(own *history.Batch) error {
					return cmp.Or(unanswered, others.check(m, s.Server.Node, own, noted, s.role.FirstNumber))
				}) {
					return
				}
			}
		}
	}
}

// otherParts has the other nodes' digests and links, by U.
type otherParts map[fleet.Timestamp]struct{ digests, links []checksum.Part }

func (p otherParts) lacks(m fleet.Marker) bool { return len(p[m.U].digests) != m.Nodes-1 }

// check fails if a node's digest cannot be the one that went into a marker. The notes of the markers up to rebuiltAt may be lost.
func (p otherParts) check(m fleet.Marker, node fleet.NodeName, own *history.Batch, noted []store.Departure, rebuiltAt uint64) error {
	links := append(slices.Clone(p[m.U].links), checksum.Part{Name: string(node), Digest: own.ChainPart()})
	own.LinkInDoubt = checksum.RollUp(checksum.Chain, links) != m.Commits
	parts := append(slices.Clone(p[m.U].digests), checksum.Part{Name: string(node), Digest: own.Digest})
	fits := !own.Repaired
	if !p.lacks(m) {
		fits = checksum.RollUp(checksum.Fleet, parts) == m.Checksum
	} else if i := slices.IndexFunc(noted, func(d store.Departure) bool { return d.U == m.U }); i >= 0 {
		fits = noted[i].Digest == own.Digest
	} else if m.Departs && m.Number <= rebuiltAt {
		return problem.New(problem.Diverged, "cannot apply sync point %d again: nothing shows that this node's rows would give its published checksum", m.Number).
			WithDetail("It follows a repair or a copy. Another node has lost it too, and etcd has been rebuilt since.").WithHint(mendHint)
	}
	if fits {
		return nil
	}
	return problem.New(problem.Diverged, "cannot apply sync point %d again: this node's rows would not give its published checksum", m.Number).
		WithHint(mendHint)
}

// askOtherParts fails if a node that does not answer may have a digest that is needed.
func (s *session) askOtherParts(ctx context.Context, markers []fleet.Marker) (otherParts, error) {
	ctx, cancel := context.WithTimeout(ctx, partsTimeout)
	defer cancel()
	parts := otherParts{}
	var mu sync.Mutex
	var asking errgroup.Group
	for _, node := range s.role.Nodes {
		if node == s.Server.Node {
			continue
		}
		asking.Go(func() error {
			err := s.readDigests(ctx, node, markers, func(u fleet.Timestamp, digest, link fleet.Digest) {
				mu.Lock()
				defer mu.Unlock()
				at := parts[u]
				at.digests = append(at.digests, checksum.Part{Name: string(node), Digest: digest})
				at.links = append(at.links, checksum.Part{Name: string(node), Digest: link})
				parts[u] = at
			})
			if err != nil {
				return fmt.Errorf("node %q does not give its digests: %w", node, err)
			}
			return nil
		})
	}
	err := asking.Wait()
	for _, m := range markers {
		if err != nil && len(parts[m.U].digests) < m.Nodes-1 {
			return nil, problem.New(problem.Unreachable, "cannot compare the sync points that this node has missed with their checksums: %v", err).
				WithHint("Bring that node's leader on the standby back. This one then goes on by itself.")
		}
	}
	return parts, nil
}

func (s *session) readDigests(ctx context.Context, node fleet.NodeName, markers []fleet.Marker, visit func(u fleet.Timestamp, digest, link fleet.Digest)) error {
	leader, err := s.Store.Leader(ctx, s.Server.Cluster, node)
	if err != nil {
		return err
	}
	server, err := s.Config.Server(leader.Server)
	if err != nil {
		return err
	}
	conn, err := database.Connect(ctx, server.As(database.PeerLogin), "digests")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var u fleet.Timestamp
	var digest, link []byte
	rows, _ := conn.Query(ctx, `SELECT * FROM tidemark.peer_digests($1)`, timestampsOf(markers))
	_, err = pgx.ForEachRow(rows, []any{&u, &digest, &link}, func() error {
		visit(u, fleet.DigestFrom(digest), fleet.DigestFrom(link))
		return nil
	})
	return err
}

func timestampsOf(markers []fleet.Marker) []int64 {
	points := make([]int64, len(markers))
	for i, m := range markers {
		points[i] = int64(m.U)
	}
	return points
}
