package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestNumbersAreSkippedOnlyIfNobodyCanVouchForTheHead(t *testing.T) {
	const grid = 20 * time.Millisecond
	published := time.Unix(1_800_000_000, 0)
	head := fleet.Marker{Number: 100, Epoch: 2, U: fleet.TimestampAt(published), Time: published}
	for name, c := range map[string]struct {
		change func(r *round)
		first  uint64
	}{
		"every listener has lost its disk": {func(*round) {}, 100 + 500 + 1},
		"one has kept it":                  {func(r *round) { r.lacksHead["n4"] = false }, 0},
		"etcd has not restarted": {func(r *round) {
			r.etcdRanSince = func(context.Context, fleet.Role, fleet.Marker, time.Time) bool { return true }
		}, 0},
		"the head is of an earlier reign":     {func(r *round) { r.authority.Role.Reign = 3 }, 100 + 500 + 1},
		"a rebuild has just left a gap":       {func(r *round) { r.authority.Role.FirstNumber = 2000 }, 2000 + 500 + 1},
		"this round has proposed one already": {func(r *round) { r.tail.Number++ }, 0},
	} {
		role := fleet.Role{Epoch: 2, Reign: 2, Grid: fleet.Grid(grid), Nodes: []fleet.NodeName{"n0", "n1", "n2", "n3", "n4", "n5"}}
		r := newRound(t.Context(), nil, slog.New(slog.DiscardHandler), store.Authority{Role: role}, head)
		r.now = func() time.Time { return published.Add(500 * grid) }
		r.etcdRanSince = func(context.Context, fleet.Role, fleet.Marker, time.Time) bool { return false }
		for _, node := range Listeners(role) {
			r.lacksHead[node] = true
		}
		c.change(r)
		// The standby is working off a backlog, so the lost sync points may lie above this one.
		if first := r.firstNumber(fleet.TimestampAt(published.Add(grid))); first != c.first {
			t.Errorf("%s: the first number is %d, not %d", name, first, c.first)
		}
	}
}
