package check

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// laggardScenarios are the ways in which one node could hold back every sync point.
func laggardScenarios() []Scenario {
	minute, moment := Extent{For: time.Minute}, Extent{For: 3 * time.Second}
	often, twice := Extent{Faults: 12}, Extent{Faults: 2}
	fakeClocks := func(s *Setup) { s.Lab.FakeClocks = true }
	return []Scenario{{
		Name: "idle-node", Summary: "one node of two takes no writes at all",
		Full: minute, Short: moment,
		Setup: func(s *Setup) { s.Load.Rate = 0 },
		Play:  func(ctx context.Context, r *Run) error { return r.trickle(ctx, r.options.Extent.For, 0) },
	}, {
		Name: "open-transaction", Summary: "a transaction that has written stays open for minutes, and then commits",
		Full: Extent{For: 3 * time.Minute}, Short: moment,
		Play: openTransaction(func(context.Context, *Run) error { return nil }),
	}, {
		Name: "open-and-restart", Summary: "as open-transaction, and then the agent restarts and must read the log since it began",
		Full: Extent{For: 3 * time.Minute}, Short: moment,
		Play: openTransaction(func(ctx context.Context, r *Run) error {
			return r.killAndRecover(ctx, "agent:"+r.Lab.Leaders(r.Primary())[0].Name)
		}),
	}, {
		Name: "slow-clock", Summary: "a primary server's clock is stepped 5 s back",
		Full: minute, Short: moment, Setup: fakeClocks, Play: wrongClock(-5 * time.Second),
	}, {
		Name: "fast-clock", Summary: "a primary server's clock is stepped 5 s ahead",
		Full: minute, Short: moment, Setup: fakeClocks, Play: wrongClock(5 * time.Second),
	}, {
		Name: "abandoned", Summary: "a client vanishes after PREPARE, before or after the home has committed",
		Full: often, Short: twice, Play: abandon,
	}, {
		Name: "killed-agent", Summary: "an agent is killed and started again, on each side in turn",
		Full: often, Short: twice,
		Play: repeat(func(ctx context.Context, r *Run) error {
			return r.kill(ctx, r.Pick(topology.Agent, topology.Clusters()[r.faultCount()%2]))
		}),
	}, {
		Name: "killed-coordinator", Summary: "both coordinators are killed and started again",
		Full: often, Short: twice,
		Play: repeat(func(ctx context.Context, r *Run) error { return r.kill(ctx, "coordinator:"+r.Standby()) }),
	}, {
		Name: "lost-coordinator", Summary: "the elected coordinator is killed, and the other takes its place",
		Full: often, Short: twice, Play: loseCoordinator,
	}, {
		Name: "hot", Summary: "half of all transfers are on one shard",
		Full: minute, Short: moment,
		Setup: func(s *Setup) { s.Load.Hot, s.Load.Rate, s.Load.Workers = true, 3000, 32 },
		Play:  func(ctx context.Context, r *Run) error { return r.keepPublishing(ctx, r.options.Extent.For) },
	}, {
		Name: "cut-off-node", Summary: "a standby node is cut off for a minute; status names it, and the others go on receiving",
		Full: minute, Short: moment,
		Setup: func(s *Setup) { s.Layout.Nodes, s.Layout.Shards = 3, 60 },
		Play:  cutOffNode,
	}}
}

func (r *Run) kill(ctx context.Context, target string) error {
	r.Fault("kill", target)
	return r.Lab.Kill(ctx, target)
}

func (r *Run) killAndRecover(ctx context.Context, target string) error {
	if err := r.kill(ctx, target); err != nil {
		return err
	}
	return r.Recover(ctx)
}

// trickle sends transfers that stay within these nodes. No client then carries one node's clock to another.
func (r *Run) trickle(ctx context.Context, length time.Duration, nodes ...int) error {
	for end := time.Now().Add(length); time.Now().Before(end); {
		first, _ := r.Layout.ShardsOf(nodes[r.Random.IntN(len(nodes))])
		account := r.Layout.FirstAccount(first) + r.Random.Int64N(int64(r.Layout.Accounts-1))
		// The record has the outcome, whatever it is.
		_, _ = r.Load.Send(ctx, account, account+1)
		if err := trial.Sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	_, err := r.AwaitFresh(ctx)
	return err
}

func openTransaction(beforeCommit func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		if err := r.createSideTable(ctx, "body text"); err != nil {
			return err
		}
		conn, err := pgx.Connect(ctx, r.Lab.Leaders(r.Primary())[0].Conninfo)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		r.Fault("open-transaction", r.Lab.Leaders(r.Primary())[0].Name)
		if _, err := conn.Exec(ctx, "BEGIN; INSERT INTO "+sideTable+" VALUES (1, 'early')"); err != nil {
			return err
		}
		if err := r.keepPublishing(ctx, r.options.Extent.For); err != nil {
			return err
		}
		if err := beforeCommit(ctx, r); err != nil {
			return err
		}
		if err := r.expectSideRows(ctx, 0); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, "INSERT INTO "+sideTable+" VALUES (2, 'late'); COMMIT"); err != nil {
			return err
		}
		return r.expectSideRows(ctx, 2)
	}
}

// wrongClock plays half of its time with no transfers across nodes, which would hide the fault by raising the clocks.
func wrongClock(offset time.Duration) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		r.Load.SetRate(0)
		victim := r.Pick(topology.Server, r.Primary())
		r.Fault("clock", fmt.Sprint(victim, " by ", offset))
		if err := r.Lab.SetClock(ctx, offset, victim); err != nil {
			return err
		}
		if err := r.trickle(ctx, r.options.Extent.For/2, 0, 1); err != nil {
			return err
		}
		r.Load.SetRate(r.setup.Load.Rate)
		return r.keepPublishing(ctx, r.options.Extent.For/2)
	}
}

func abandon(ctx context.Context, r *Run) error {
	if err := r.createSideTable(ctx, "body text"); err != nil {
		return err
	}
	home, participant := r.Lab.Leaders(r.Primary())[0], r.Lab.Leaders(r.Primary())[1]
	var rows int64
	for id := 0; r.More(); id++ {
		gid, decided := fmt.Sprintf("tidemark:%s:abandoned-%d", home.Node, id), id%2 == 1
		insert := fmt.Sprintf("BEGIN; INSERT INTO %s VALUES (%d); ", sideTable, id)
		r.Fault("abandon", fmt.Sprintf("%s, decided: %v", gid, decided))
		ticket, err := prepareAndLeave(ctx, participant.Conninfo, insert, gid)
		if err != nil {
			return err
		}
		if decided {
			// On a busy machine the resolver may refuse it first. Then neither part may appear.
			switch err := trial.Exec(ctx, home.Conninfo, fmt.Sprintf("%sSELECT tidemark.decide('%s', '%s'); COMMIT", insert, gid, ticket)); {
			case err == nil:
				rows += 2
			case sqlState(err) != "40001":
				return err
			}
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
		if err := r.expectSideRows(ctx, rows); err != nil {
			return err
		}
	}
	return nil
}

func loseCoordinator(ctx context.Context, r *Run) error {
	for r.More() {
		if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
			return err
		}
		seen, err := r.awaitStatus(ctx, "a coordinator", func(s fleetStatus) bool { return s.Coordinator != "" })
		if err != nil {
			return err
		}
		if err := r.kill(ctx, "coordinator:"+seen.Coordinator); err != nil {
			return err
		}
		killed := time.Now()
		if _, err := r.AwaitFresh(ctx); err != nil {
			return fmt.Errorf("no other coordinator took over: %w", err)
		}
		r.noteRecovery(time.Since(killed))
		if err := r.Mend(ctx); err != nil {
			return err
		}
	}
	return nil
}

func cutOffNode(ctx context.Context, r *Run) error {
	victim := r.Lab.Leaders(r.Standby())[r.Random.IntN(r.Layout.Nodes)].Node
	r.Fault("partition", r.Standby()+"-"+victim)
	if err := r.Lab.Partition(ctx, r.Standby()+"-"+victim); err != nil {
		return err
	}
	cut := time.Now()
	seen, err := r.awaitStatus(ctx, "the link of "+victim, func(s fleetStatus) bool {
		return slices.ContainsFunc(s.HoldingBack, func(h holdup) bool {
			return h.Node == victim && len(h.Shards) > 0 && h.Stage != "" && h.Cause != ""
		})
	})
	if err != nil {
		return err
	}
	r.Note("status_names_it_ms", time.Since(cut).Milliseconds())
	r.Logf("status says: %+v", seen.HoldingBack)

	// What the others receive meanwhile can only pile up in their spools.
	for grown := false; !grown || time.Since(cut) < r.options.Extent.For; grown = true {
		before := seen
		if err := r.expectCommits(ctx); err != nil {
			return err
		}
		if seen, err = r.awaitStatus(ctx, "growing spools on the other nodes", func(s fleetStatus) bool {
			for i, node := range s.Nodes {
				if node.Name != victim && node.SpoolBytes <= before.Nodes[i].SpoolBytes {
					return false
				}
			}
			return len(s.Nodes) > 0
		}); err != nil {
			return err
		}
	}
	return r.catchUp(ctx)
}
