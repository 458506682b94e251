package verify

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Repaired is the outcome of a repair.
type Repaired struct {
	OK        bool       `json:"ok"`
	Mended    []Mismatch `json:"mended"`
	Remaining []Mismatch `json:"remaining"`
}

// Repair mends what a deep verification found, as far as it can. Nothing counts as mended until a new check
// agrees. followPrimary allows it to take over rows that the primary changed without logging them.
//
// reign is the one in which the verification began. A handoff exchanges the sides, so after one a mend would overwrite the
// very rows that were to be kept.
func (f Fleet) Repair(ctx context.Context, reign fleet.Epoch, found []Mismatch, followPrimary bool, bytesPerSecond int64) (Repaired, error) {
	out := Repaired{Mended: []Mismatch{}, Remaining: []Mismatch{}}
	role, err := f.Store.Role(ctx)
	if err != nil {
		return out, err
	}
	if role.Reign != reign {
		return out, problem.New(problem.Superseded, "could not repair: there has been a handoff since the scan").
			WithDetail("Nothing was changed.").WithHint("Run this again with --dry-run, and look at which side it would change now.")
	}
	var mu sync.Mutex
	settle := func(m Mismatch, mended bool) {
		mu.Lock()
		defer mu.Unlock()
		if mended {
			out.Mended = append(out.Mended, m)
		} else {
			out.Remaining = append(out.Remaining, m)
		}
	}
	isMendable := func(m Mismatch) bool { return m.In == InStandby || m.In == InPrimary && followPrimary }
	byNode := map[fleet.NodeName][]Mismatch{}
	for _, m := range slices.Backward(found) { // a marker is vouched for by the next, so that must be mended first
		switch {
		case isMendable(m):
			byNode[m.Node] = append(byNode[m.Node], m)
		case slices.ContainsFunc(found, func(damage Mismatch) bool { return isMendable(damage) && m.mayComeFrom(damage) }):
			byNode[m.Node] = append(byNode[m.Node], m) // for the node to look at again
		case m.In == InMarkers && m.Node != "":
			mended, err := f.mendMarkers(ctx, role, m)
			if err != nil {
				return out, err
			}
			if mended {
				byNode[m.Node] = append(byNode[m.Node], m) // for the node to confirm
			} else {
				settle(m, false)
			}
		default:
			settle(m, false)
		}
	}
	// All at once: one node's mend may have to be published, which needs every other node to be moving again.
	group, ctx := errgroup.WithContext(ctx)
	for node, damaged := range byNode {
		group.Go(func() error {
			request := &wire.MendRequest{FollowPrimary: followPrimary, BytesPerSecond: bytesPerSecond}
			for _, m := range damaged {
				if isMendable(m) {
					request.Tables = append(request.Tables, int64(m.TableID))
				}
			}
			var left []Mismatch
			err := f.call(ctx, role, node, func(client wire.AuditClient, id *wire.Twin) error {
				request.Node = id
				reply, err := client.Mend(ctx, request)
				if err != nil {
					return err
				}
				return json.Unmarshal(reply.Mismatches, &left)
			})
			for _, m := range damaged {
				settle(m, !slices.ContainsFunc(left, m.isRepeatedBy))
			}
			return err
		})
	}
	err = group.Wait()
	out.OK = len(out.Remaining) == 0
	return out, err
}

// mendMarkers replaces a node's markers with copies from etcd or other nodes. It goes down from the marker above the
// damage, and takes a copy only if that has the hash that the marker above it names.
func (f Fleet) mendMarkers(ctx context.Context, role fleet.Role, m Mismatch) (mended bool, err error) {
	type source func(from uint64, limit int) ([]fleet.Marker, error)
	var own *pgx.Conn
	sources := []source{func(from uint64, limit int) ([]fleet.Marker, error) { return f.Store.Markers(ctx, from, limit) }}
	standby, err := f.Store.Admitted(ctx, f.Config.Cluster(role.Standby))
	if err != nil {
		return false, err
	}
	for _, node := range role.Nodes {
		conn, _, err := database.ConnectLeader(ctx, standby.Node(node), "repair")
		if err != nil && node == m.Node {
			return false, err
		} else if err != nil {
			continue
		}
		defer database.Close(conn)
		if node == m.Node {
			own = conn
		} else {
			sources = append(sources, func(from uint64, limit int) ([]fleet.Marker, error) { return history.Markers(ctx, conn, from, limit) })
		}
	}
	if own == nil {
		return false, nil
	}
	// etcd is trusted outright. If it no longer has the last damaged marker, the node's next one vouches for it.
	var want fleet.Digest
	recent, err := f.Store.Markers(ctx, m.Last, 1)
	if err != nil {
		return false, err
	} else if len(recent) == 0 {
		_, err := own.Exec(ctx, `DELETE FROM tidemark.markers WHERE number = $1`, int64(m.Last)) // it was never published
		return err == nil, err
	} else if recent[0].Number == m.Last {
		want = recent[0].Hash()
	} else if recent[0].Number == m.Last+1 {
		want = recent[0].Previous
	} else if next, err := history.Markers(ctx, own, m.Last+1, 1); err != nil || len(next) == 0 {
		return false, err
	} else {
		want = next[0].Previous
	}

	for last := m.Last; last > 0; {
		from := max(last, markersPerQuery) - markersPerQuery + 1
		byHash := map[fleet.Digest]fleet.Marker{}
		for _, read := range sources {
			markers, _ := read(from, int(last-from+1)) // one good source is enough
			for _, marker := range markers {
				byHash[marker.Hash()] = marker
			}
		}
		stored, err := history.Markers(ctx, own, from, int(last-from+1))
		if err != nil {
			return false, err
		}
		for ; last >= from; last-- {
			i := slices.IndexFunc(stored, func(s fleet.Marker) bool { return s.Number == last })
			if last < m.First && (i < 0 || stored[i].Hash() == want) {
				return true, nil
			}
			good, found := byHash[want]
			if !found {
				return false, nil
			}
			if err := database.Briefly(ctx, own, func(tx pgx.Tx) error {
				if _, err := tx.Exec(ctx, `DELETE FROM tidemark.markers WHERE number = $1`, int64(last)); err != nil {
					return err
				}
				return history.SaveMarkers(ctx, tx, []fleet.Marker{good})
			}); err != nil {
				return false, err
			}
			want = good.Previous
		}
	}
	return true, nil
}
