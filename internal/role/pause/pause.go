// Package pause holds the standby at one sync point, and lets it go on.
//
// The order is a field of the role record. No marker can be published under an earlier record, so the head is frozen as the order is stored.
// Each node then starts a new session, which settles at the head, and the coordinator names no target. Servers remember the record,
// so a pause also outlasts a rebuild of etcd. A failover ends it.
package pause

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const lookEvery = 100 * time.Millisecond

// Check refuses a pause unless every node has a sync point at which it could be held. copying says that some node is being copied.
func Check(now store.Standing, copying bool) error {
	var why, hint string
	switch role := now.Role; {
	case role.Removed():
		why, hint = "Tidemark is being removed", `Run "tidemark remove" again. That leaves the standby at its last sync point.`
	case role.Phase != fleet.Open:
		why, hint = "a handoff is under way", "Try again when it has ended."
	case role.AwaitsRejoin(now.Head.Marker):
		why, hint = "it has not rejoined since the failover", `Run "tidemark rejoin" first.`
	case copying || now.Head.Number == 0 || len(role.Uncovered(now.Head.Marker, now.Head.Under)) > 0:
		why, hint = "a node is still being copied", `"tidemark status" shows its progress. No sync point is published until it is done.`
	default:
		return nil
	}
	return problem.New(problem.Refused, "cannot pause %q: %s", now.Role.Standby, why).WithDetail("Nothing was changed.").WithHint("%s", hint)
}

// Set stores an order, or with the zero Pause takes it back, and gives the role record as it then stands. It is safe to repeat.
func Set(ctx context.Context, s *store.Store, role fleet.Role, order fleet.Pause) (fleet.Role, error) {
	next := role.WithPause(order)
	if next.Paused() == role.Paused() {
		return role, nil
	}
	now, err := s.SwapRole(ctx, next)
	if err == nil && now.Paused() != next.Paused() {
		err = problem.New(problem.Superseded, "could not give the order: the role record changed meanwhile").
			WithHint(`Look at "tidemark status", and run this again.`)
	}
	return now, err
}

// AwaitHeld waits until every node of the standby shows exactly the sync point held. It lists those that do not when ctx ends.
func AwaitHeld(ctx context.Context, standby config.Cluster, role fleet.Role, held fleet.Marker) (late []fleet.NodeName) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, node := range role.Nodes {
		all.Go(func() {
			for !isHeld(ctx, standby.Node(node), role, held) {
				if supervise.Pause(ctx, lookEvery) != nil {
					mu.Lock()
					defer mu.Unlock()
					late = append(late, node)
					return
				}
			}
		})
	}
	all.Wait()
	slices.Sort(late)
	return late
}

// isHeld also requires that the node's agent has acted on the order, since until then it may begin another batch.
func isHeld(ctx context.Context, node config.Node, role fleet.Role, held fleet.Marker) (is bool) {
	conn, _, err := database.ConnectLeader(ctx, node, "pause")
	if err != nil {
		return false
	}
	defer database.Close(conn)
	err = conn.QueryRow(ctx, `
		SELECT changes >= $1 AND tidemark.newest_point() = $2 AND (SELECT max(u) FROM tidemark.batches) = $3
		   AND NOT EXISTS (SELECT FROM tidemark.history WHERE u > $3)
		FROM tidemark.pins`, role.Version().Changes, int64(held.Number), int64(held.U)).Scan(&is)
	return err == nil && is
}
