package gossip_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// With two nodes the new clock meets no other. With three it meets one, which knows how far the silent node has come.
func TestCommitsStayInOrderAfterAStartWithAWrongClockWhileAnAgentIsDown(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   int
		offset  time.Duration
		lapses  bool // the silent node has no lease until the roll call is over
		standIn bool // a coordinator is there to gossip for it
	}{
		"ahead": {2, 80 * time.Millisecond, false, false}, "behind": {2, -80 * time.Millisecond, false, false},
		"ahead and followed": {3, 80 * time.Millisecond, false, false}, "excused": {2, 80 * time.Millisecond, true, false},
		"ahead and stood in for": {2, 80 * time.Millisecond, false, true}, "behind and stood in for": {2, -80 * time.Millisecond, false, true},
		"followed and stood in for": {3, 80 * time.Millisecond, false, true}, "excused and stood in for": {2, 80 * time.Millisecond, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			lab, ctx := labtest.Start(t, rig.Options{Nodes: c.nodes, Shards: c.nodes, FakeClocks: true}), t.Context()
			leaders := lab.Leaders("east")
			await := func(node int, condition string) {
				pgtest.Eventually(t, condition, func() bool {
					holds, _ := trial.Ask[bool](ctx, leaders[node].AdminConninfo, "SELECT "+condition)
					return holds
				})
			}
			for node := range leaders {
				await(node, "tidemark.clock_compared(false)")
			}
			pgtest.Must(t, lab.Kill(ctx, "agent:east-n1"))
			if !c.standIn {
				pgtest.Must(t, lab.Kill(ctx, "coordinator:east"))
			}
			if c.lapses {
				pgtest.Must(t, lab.Pause(ctx, "server:east-n1"))
			}
			pgtest.Must(t, lab.SetClock(ctx, c.offset, "server:east-n0"))
			pgtest.Must(t, lab.Kill(ctx, "east-n0"))      // with its agent, which would remember the time
			pgtest.Must(t, trial.Sleep(ctx, time.Second)) // and until its ceiling has passed
			pgtest.Must(t, lab.Start(ctx, "east-n0"))
			await(0, "writable FROM tidemark.state()")
			if c.lapses {
				await(0, "tidemark.clock_compared(false)")
				pgtest.Must(t, lab.Resume(ctx, "server:east-n1"))
				await(1, "writable FROM tidemark.state()")
			}

			var conns []*pgx.Conn
			for _, leader := range leaders {
				conn, err := pgx.Connect(ctx, leader.AdminConninfo)
				pgtest.Must(t, err)
				defer conn.Close(ctx)
				conns = append(conns, conn)
			}
			var last int64
			for turn := range 5 * c.nodes {
				node := c.nodes - 1 - turn%c.nodes
				_, err := conns[node].Exec(ctx, "SELECT pg_current_xact_id(); NOTIFY probe")
				pgtest.Must(t, err)
				var interval int64
				pgtest.Must(t, conns[node].QueryRow(ctx, "SELECT (tidemark.last_commit_ts() - 1) / 20000").Scan(&interval))
				if interval < last {
					t.Fatalf("a commit on node %d lies %d intervals before one that had been acknowledged", node, last-interval)
				}
				last = interval
			}
			if !c.standIn {
				pgtest.Must(t, lab.Start(ctx, "agent:east-n1"))
			}
			await(0, "tidemark.clock_compared(false)")
		})
	}
}

// Until its clock has been compared, a server takes 0.7 s over each commit.
func TestANodeThatStaysAwayAfterAStartOfTheWholeFleetDoesNotSlowTheOthers(t *testing.T) {
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 2, Shards: 2}), t.Context()
	await := func(node int) {
		pgtest.Eventually(t, "the server commits at full speed", func() bool {
			holds, _ := trial.Ask[bool](ctx, lab.Leaders("east")[node].AdminConninfo, "SELECT writable AND tidemark.clock_compared(false) FROM tidemark.state()")
			return holds
		})
	}
	await(0)
	await(1)
	pgtest.Must(t, lab.Kill(ctx, "east-n0", "agent:east-n1", "coordinator:east"))
	pgtest.Must(t, lab.Start(ctx, "east-n0"))
	// A server whose lease is renewed without its agent, and for which nobody stands in, takes writes, and must be waited for.
	pgtest.Must(t, trial.Sleep(ctx, 12*time.Second))
	if compared, _ := trial.Ask[bool](ctx, lab.Leaders("east")[0].AdminConninfo, "SELECT tidemark.clock_compared(false)"); compared {
		t.Fatal("a node that takes writes was left out of the comparison")
	}
	pgtest.Must(t, lab.Kill(ctx, "server:east-n1"))
	await(0)
	pgtest.Must(t, lab.Start(ctx, "east-n1"))
	await(1)
}
