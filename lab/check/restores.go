package check

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func restoreScenarios() []Scenario {
	small := func(s *Setup) { s.Layout.Shards, s.Layout.Accounts, s.Load.Rate = 8, 2500, 300 }
	return []Scenario{{
		Name: "restore", Summary: "after a column change, a switchover, a split and a failover, sync points of every epoch are restored",
		Full: Extent{Faults: 4, Points: 20}, Short: Extent{Faults: 4},
		Setup: small,
		Play:  playRestores,
	}, {
		Name: "restore-any-fault", Summary: "the archive is written and base snapshots are taken during migrations and faults of every kind",
		Full: Extent{For: 4 * time.Minute}, Short: Extent{Faults: 2},
		Setup: func(s *Setup) {
			small(s)
			s.Lab.Tune = func(c *config.Config) { c.Archive.Every, c.Archive.BaseEvery = time.Second, 10*time.Second }
		},
		Play: playRestoresAfterFaults,
	}, {
		Name: "archive-outage", Summary: "a standby node loses its disk after the archive has been away for longer than the log is kept; every sync point is restored",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) {
			small(s)
			s.Lab.Tune = func(c *config.Config) { c.Archive.Every = time.Second }
		},
		Play: playArchiveOutages,
	}, {
		Name: "merging", Summary: "standby nodes are killed while they merge segments; one is then refilled, and sync points are restored",
		Full: Extent{Faults: 30}, Short: Extent{Faults: 3},
		Setup: func(s *Setup) {
			small(s)
			s.Lab.Tune = func(c *config.Config) { c.Archive.Every, c.Archive.MergeAfter = 100*time.Millisecond, time.Second }
		},
		Play: playMerging,
	}, {
		Name: "no-base-snapshot", Summary: "a standby node loses its disk after a copy that the archive has not got; every sync point is restored",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) {
			small(s)
			s.Lab.Tune = func(c *config.Config) { c.Archive.Every = time.Second }
		},
		Play: playMissingBases,
	}, {
		Name: "refill", Summary: "a standby node loses its disk or falls back during a region loss, and is refilled from the archive",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 4},
		Setup: small,
		Play:  playRefills,
	}}
}

func changeColumns(ctx context.Context, r *Run) error {
	r.Fault("column-change", payments.ShardName(1))
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return trial.Exec(ctx, r.Lab.Leaders(r.Primary())[0].Conninfo, `
			ALTER TABLE shard_0001.accounts ADD risk float8 DEFAULT random(), ALTER holder TYPE varchar(200) USING holder || '';
			ALTER TABLE shard_0001.accounts RENAME risk TO score`)
	})
}

func playRestores(ctx context.Context, r *Run) error {
	for _, event := range []func(context.Context, *Run) error{changeColumns, switchover, reshard(drawSplit).calmly, regionLoss} {
		if err := r.Linger(ctx, 2*time.Second, 4*time.Second); err != nil {
			return err
		}
		if err := event(ctx, r); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
	}
	if err := r.Linger(ctx, 2*time.Second, 3*time.Second); err != nil {
		return err
	}
	count := max(r.options.Extent.Points, 6)
	points, epochs := r.drawFromEveryEpoch(count)
	if epochs < 3 || len(points) < count {
		return fmt.Errorf("only %d sync points of %d epochs were seen", len(points), epochs)
	}
	for _, point := range points {
		if err := r.CaptureRestored(ctx, point); err != nil {
			return err
		}
		r.Logf("restored sync point %d of epoch %d", point.Number, point.Epoch)
	}
	return r.checkArchive(ctx)
}

// drawFromEveryEpoch gives the first and the last sync point of each epoch, and then others at random.
func (r *Run) drawFromEveryEpoch(count int) (points []oracle.Sighting, epochs int) {
	seen := r.Points.Sightings()
	var others []oracle.Sighting
	for i, point := range seen {
		first := i == 0 || seen[i-1].Epoch != point.Epoch
		if first {
			epochs++
		}
		if first || i == len(seen)-1 || seen[i+1].Epoch != point.Epoch {
			points = append(points, point)
		} else {
			others = append(others, point)
		}
	}
	r.Random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(points, others[:min(len(others), max(0, count-len(points)))]...), epochs
}

// checkArchive expects no damage, and no sync point that cannot be restored.
func (r *Run) checkArchive(ctx context.Context) error {
	newest := r.Points.Newest().Number
	if err := r.awaitArchived(ctx, newest); err != nil {
		return err
	}
	return r.Tidemark(ctx, r.Standby(), new(any), "archive", "check")
}

// awaitArchived waits until every sync point up to a number can be restored.
func (r *Run) awaitArchived(ctx context.Context, number int64) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var listing struct {
			Restorable []struct{ From, To struct{ Number int64 } }
		}
		err := r.Tidemark(ctx, r.Standby(), &listing, "archive", "list")
		if runs := listing.Restorable; err == nil && (len(runs) != 1 || runs[0].From.Number != 1 || runs[0].To.Number < number) {
			err = fmt.Errorf("the archive should have sync points 1 to %d, and has %v", number, runs)
		}
		return err
	})
}

// playRestoresAfterFaults restores a quiet sync point after each round, and compares its dump and rows with the primary's.
// At the end it restores some from the middle of the faults.
func playRestoresAfterFaults(ctx context.Context, r *Run) error {
	// Until then the first reign's sync points would be lost with a handoff, since a primary takes no base snapshot.
	if err := r.awaitArchived(ctx, 1); err != nil {
		return err
	}
	faults := Faults()
	for r.More() {
		if err := r.harmWhileMigrating(ctx, faults); err != nil {
			return err
		}
		if err := r.compareRestored(ctx); err != nil {
			return err
		}
	}
	points, _ := r.drawFromEveryEpoch(3)
	r.Random.Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
	for _, point := range points[:3] {
		if err := r.CaptureRestored(ctx, point); err != nil {
			return err
		}
	}
	return r.checkArchive(ctx)
}

func (r *Run) compareRestored(ctx context.Context) error {
	point, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	restored, err := r.Restore(ctx, point)
	if err != nil {
		return err
	}
	for node, primary := range r.Lab.Leaders(r.Primary()) {
		var sides [2][]string
		for side, server := range []rig.Server{primary, restored.Into.Leaders(topology.East)[node]} {
			if err := asSuperuser(ctx, server, func(conn *pgx.Conn) (err error) {
				sides[side], err = migrate.Describe(ctx, conn, migrationPrefix)
				return err
			}); err != nil {
				return fmt.Errorf("could not read %s: %w", server.Name, err)
			}
		}
		if difference := migrate.Difference(sides[0], sides[1]); difference != "" {
			return fmt.Errorf("the restore of node %d differs from the primary at sync point %d: %s", node, point.Number, difference)
		}
		r.Logf("the restore of node %d at sync point %d has the primary's %d lines of schema and rows", node, point.Number, len(sides[0]))
	}
	return nil
}

// playRefills loses the primary's region, and then a standby node's disk or its last seconds.
func playRefills(ctx context.Context, r *Run) error {
	for emptied := true; r.More(); emptied = !emptied {
		victim := r.Lab.Leaders(r.Standby())[r.Random.IntN(r.Layout.Nodes)]
		if err := r.Lab.SnapshotDisk(ctx, "server:"+victim.Name); err != nil {
			return err
		}
		if err := r.Linger(ctx, 2*time.Second, 4*time.Second); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
		if err := r.refillOnce(ctx, victim, emptied); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
	}
	return r.CaptureRestored(ctx, r.Points.Newest())
}

func (r *Run) refillOnce(ctx context.Context, victim rig.Server, emptied bool) error {
	defer r.HoldReads()()
	r.Fault("failover", "from "+r.Primary())
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	// Sync points have stopped once the archive has had the newest for a while.
	for archived := int64(-1); archived != r.Points.Newest().Number; {
		archived = r.Points.Newest().Number
		if err := r.awaitArchived(ctx, archived); err != nil {
			return err
		}
		if err := trial.Sleep(ctx, 3*time.Second); err != nil {
			return err
		}
	}
	kind, harm := "roll-back-disk", r.Lab.RollBackDisk
	if emptied {
		kind, harm = "empty-disk", r.Lab.EmptyDisk
	}
	r.Fault(kind, victim.Name)
	if err := harm(ctx, "server:"+victim.Name); err != nil {
		return err
	}
	refills := func() int { return strings.Count(r.Lab.LogTail("agent:"+victim.Name, 1<<30), "refilling the node") }
	before := refills()
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	if err = r.Rejoin(ctx, failover); err == nil && refills() == before {
		err = fmt.Errorf("%s was opened without being refilled", victim.Name)
	}
	return err
}
