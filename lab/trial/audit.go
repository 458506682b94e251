package trial

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// landingPause bounds how often one node is asked.
const landingPause = 40 * time.Millisecond

func (t *Trial) note(add func(*oracle.History)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	add(&t.audit)
}

// AddRebuild notes a gap in the numbers of the sync points, as the operator was told of it.
func (t *Trial) AddRebuild(rebuild oracle.Rebuild) {
	t.note(func(h *oracle.History) { h.Rebuilds = append(h.Rebuilds, rebuild) })
}

// Skipped reports whether a rebuild said that the ledger passes over this number. The lost etcd may have published it, but no
// server has stored it. The oracle checks that its changes were kept all the same.
func (t *Trial) Skipped(number int64) (skipped bool) {
	t.note(func(h *oracle.History) {
		skipped = slices.ContainsFunc(h.Rebuilds, func(r oracle.Rebuild) bool { return r.Point < number && number < r.FirstNumber })
	})
	return skipped
}

// restarts lists when the lab started or ended a member of etcd or a server.
func (t *Trial) restarts() (r oracle.Restarts) {
	changes := t.Lab.Changes()
	for _, p := range t.Lab.Topology.Processes {
		var times []int64
		for _, c := range changes {
			if c.Name == p.ID() {
				times = append(times, c.At)
			}
		}
		switch p.Kind {
		case topology.Etcd:
			r.Members = append(r.Members, times)
		case topology.Server:
			r.Servers = append(r.Servers, oracle.ServerRestarts{Cluster: p.Site, Node: p.Node, At: times})
		}
	}
	return r
}

// AddStall notes that every replica of a cluster was frozen.
func (t *Trial) AddStall(stall oracle.Stall) {
	t.note(func(h *oracle.History) { h.Stalls = append(h.Stalls, stall) })
}

// AddLosses adds a rejoin's report to the record, with the claim that it is complete.
func (t *Trial) AddLosses(failover oracle.Handoff, count int, path string) error {
	lines, err := oracle.ReadLostWrites(path)
	if err == nil {
		t.note(func(h *oracle.History) {
			h.Losses = append(h.Losses, oracle.LossReport{Epoch: failover.Epoch, Count: count, Lines: lines})
		})
	}
	return err
}

// CaptureWhole is Capture, and has the oracle work out the checksum too.
func (t *Trial) CaptureWhole(ctx context.Context, at oracle.Sighting) error {
	snapshot, err := oracle.ReadWhole(ctx, t.standbyAt(at.Number), t.Layout, at)
	if err != nil {
		return err
	}
	return t.Record.SaveSnapshot(snapshot)
}

// WatchLandings records, for one new sync point after another, how far a node of the standby has applied.
func (t *Trial) WatchLandings(ctx context.Context, node string, wanted func(oracle.Sighting) bool) {
	leader := func() rig.Server {
		leaders := t.Lab.Leaders(t.Standby())
		if i := slices.IndexFunc(leaders, func(s rig.Server) bool { return s.Node == node }); i >= 0 {
			return leaders[i]
		}
		return rig.Server{}
	}
	for Sleep(ctx, landingPause) == nil {
		server := leader()
		if server.Name == "" {
			return // it has been retired
		}
		conn, err := pgx.Connect(ctx, server.AdminConninfo)
		for err == nil && Sleep(ctx, landingPause) == nil {
			var point oracle.Sighting
			if point, err = t.Points.Await(ctx, t.Points.Newest().U+1); err != nil {
				break
			}
			// A node is excused while it has lost its batches to a copy, or holds a schema change prepared until publication.
			// That is asked first. One statement could have a snapshot from before the commit, and find nothing prepared after it.
			var applied int64
			if err = conn.QueryRow(ctx, `SELECT WHERE NOT EXISTS (SELECT FROM pg_prepared_xacts)`).Scan(); err == nil {
				err = conn.QueryRow(ctx, `SELECT max(u) FROM tidemark.batches HAVING NOT pg_is_in_recovery()
					AND (SELECT side = 'standby' AND reign <= $1 FROM tidemark.node)`, point.Epoch).Scan(&applied)
			}
			if errors.Is(err, pgx.ErrNoRows) && leader().Name == server.Name {
				err = nil
				continue
			}
			if leader().Name != server.Name {
				break
			}
			if err == nil && wanted(point) && !t.retiredBy(node, point) {
				landing := oracle.Landing{Point: point.Number, U: point.U, Server: server.Name, Applied: applied}
				t.note(func(h *oracle.History) { h.Landings = append(h.Landings, landing) })
			}
		}
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}
}
