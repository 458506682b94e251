package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	tightSlotMiB  = 128
	tightSpoolMiB = 16
	walSegmentMiB = 16
	// Each segment of WAL gets this many rows of about 2 KiB that do not compress. So a spool fills as fast as a slot.
	ballastRows = 1400
	// copyGate is the advisory lock for which the build of an index waits.
	copyGate = 180_061
)

func overflowScenarios() []Scenario {
	setup := func(s *Setup) {
		s.Layout.Shards, s.Load.Rate = 20, min(s.Load.Rate, 300)
		s.Lab.Tune = func(c *config.Config) { c.Agent.SpoolMiB = tightSpoolMiB }
	}
	return []Scenario{{
		Name: "long-copy", Summary: "one node's copy outlasts every slot's limit and every spool ten times, amid kills and leader moves; no other node is copied",
		Full: Extent{Faults: 1, Bytes: 10 * tightSlotMiB << 20}, Short: Extent{Faults: 1, Bytes: 2 * tightSlotMiB << 20},
		Setup: func(s *Setup) {
			setup(s)
			s.Lab.Replicas = 1
		},
		Play: amidLongCopy(finishLongCopy),
	}, {
		Name: "long-copy-failover", Summary: "the primary is lost amid such a copy; the rejoin lists every commit that had left the slots",
		Full: Extent{Faults: 10, Bytes: 2 * tightSlotMiB << 20}, Short: Extent{Faults: 1, Bytes: tightSlotMiB << 20}, Setup: setup,
		Play: amidLongCopy(failOverAmidLongCopy),
	}}
}

func overflowFaults() []Fault {
	return []Fault{{Name: "overflow", Weight: 1, Alone: true, Inject: copying(nothing, outlastSlot)}}
}

// outlastSlot keeps a standby's agent away for more WAL than its twin's slot may keep.
func outlastSlot(ctx context.Context, r *Run) error {
	victim := r.pickLeader(r.Primary())
	r.Fault("overflow", victim.Name)
	if err := errors.Join(r.Lab.Kill(ctx, "agent:"+r.Standby()+"-"+victim.Node), r.tightenSlots(ctx, r.Primary(), true)); err != nil {
		return err
	}
	for range tightSlotMiB/walSegmentMiB + 2 {
		if err := burnSegment(ctx, victim); err != nil {
			return err
		}
	}
	return r.tightenSlots(ctx, r.Primary(), false)
}

// tightenSlots lowers max_slot_wal_keep_size on all of a cluster's servers, or puts it back.
func (r *Run) tightenSlots(ctx context.Context, cluster string, tight bool) (err error) {
	statements := []string{`ALTER SYSTEM RESET max_slot_wal_keep_size`, `ALTER SYSTEM RESET wal_keep_size`, `SELECT pg_reload_conf()`}
	if tight {
		statements[0], statements[1] = fmt.Sprintf(`ALTER SYSTEM SET max_slot_wal_keep_size = '%dMB'`, tightSlotMiB), `ALTER SYSTEM SET wal_keep_size = 0`
	}
	for _, server := range r.Lab.Servers() {
		if err == nil && server.Cluster == cluster && server.Pid != 0 {
			err = trial.Until(ctx, trial.Patience, func(ctx context.Context) error { return trial.Exec(ctx, server.AdminConninfo, statements...) })
		}
	}
	return err
}

// burnSegment ends the present segment of WAL, once the slot has room for another. A slot that does not move fails that wait, so the
// outcome does not depend on the machine's speed.
func burnSegment(ctx context.Context, leader rig.Server) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		held, err := trial.Ask[int64](ctx, leader.AdminConninfo, `
			SELECT coalesce(pg_current_wal_lsn() - restart_lsn, 1e12)::bigint >> 20 FROM pg_replication_slots WHERE slot_name = 'tidemark'`)
		if err != nil {
			return err
		} else if held > tightSlotMiB-2*walSegmentMiB {
			return fmt.Errorf("the slot of %s holds %d MiB of WAL, or is lost", leader.Name, held)
		}
		return trial.Exec(ctx, leader.AdminConninfo, `SELECT pg_switch_wal()`, `CHECKPOINT`)
	})
}

// overflowFolder is where the archive keeps the log that has left a node's slot.
func (r *Run) overflowFolder(node string) string {
	return filepath.Join(r.options.Dir, "archive", "lab", "nodes", node, "overflow")
}

// longCopy is a copy that does not end for half an hour, unless the connection gate is closed.
type longCopy struct {
	gate   *pgx.Conn
	rounds int
	rows   int64 // of the side tables
}

func amidLongCopy(play func(context.Context, *Run, *longCopy) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		if err := r.createSideTable(ctx, "n int, ballast text"); err != nil {
			return err
		}
		for _, server := range r.Lab.Leaders(r.Primary()) {
			if err := trial.Exec(ctx, server.Conninfo, fmt.Sprintf(`
				CREATE FUNCTION side.wait(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
					FOR tenths IN 1..30 LOOP -- one call may take only ten seconds
						EXIT WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND objid = %d);
						PERFORM pg_catalog.pg_sleep(0.1);
					END LOOP;
					RETURN i;
				END $$;
				CREATE TABLE side.gated AS SELECT generate_series(1, 600) AS i; CREATE INDEX ON side.gated (side.wait(i))`, copyGate)); err != nil {
				return err
			}
		}
		c := &longCopy{}
		for r.More() {
			point, err := r.AwaitFresh(ctx)
			if err == nil {
				err = r.awaitArchived(ctx, point.Number)
			}
			if err == nil {
				err = play(ctx, r, c)
			}
			if err == nil {
				err = r.awaitNoOverflow(ctx)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// outlast begins the copy of a node, and writes the scenario's bytes of WAL on every node meanwhile. With harm, it also kills processes.
func (c *longCopy) outlast(ctx context.Context, r *Run, victim rig.Server, harm bool) (err error) {
	if c.gate, err = pgx.Connect(ctx, victim.AdminConninfo); err != nil {
		return err
	}
	if _, err := c.gate.Exec(ctx, `SELECT pg_advisory_lock($1)`, copyGate); err != nil {
		return err
	}
	r.Fault("long-copy", victim.Name)
	if _, err := r.Lab.Output(ctx, "recopy", "--node", victim.Node, "--yes"); err != nil {
		return err
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		_, err := trial.Ask[int](ctx, victim.AdminConninfo, `SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND application_name ~ 'copy'`)
		return err
	}); err != nil {
		return err
	}
	if err := r.tightenSlots(ctx, r.Primary(), true); err != nil {
		return err
	}
	for segment := range r.setup.Extent.Bytes / walSegmentMiB >> 20 {
		for _, leader := range r.Lab.Leaders(r.Primary()) {
			if err := errors.Join(c.addBallast(ctx, leader), burnSegment(ctx, leader)); err != nil {
				return err
			}
		}
		if harm && segment%6 == 5 {
			if err := c.harm(ctx, r); err != nil {
				return err
			}
		}
	}
	return nil
}

// addBallast also updates a row beside its large value, and now and then writes a row that is too long to hold.
func (c *longCopy) addBallast(ctx context.Context, leader rig.Server) error {
	const noise = `(SELECT string_agg(encode(sha256(gen_random_uuid()::text::bytea), 'base64'), '') FROM generate_series(1, %d + 0 * i))`
	rows, digests := int64(ballastRows), 45
	if c.rounds++; c.rounds%7 == 3 {
		rows, digests = 1, 120_000
	}
	defer func() { c.rows += rows }()
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return trial.Exec(ctx, leader.Conninfo, fmt.Sprintf(`
			INSERT INTO %s SELECT i, 0, `+noise+` FROM generate_series(%d, %d) i ON CONFLICT DO NOTHING;
			UPDATE %[1]s SET n = n + 1 WHERE id = %[3]d`, sideTable, digests, c.rows+1, c.rows+rows))
	})
}

func (c *longCopy) harm(ctx context.Context, r *Run) error {
	primary, standby := r.pickLeader(r.Primary()), r.pickLeader(r.Standby())
	var err error
	switch r.Random.IntN(4) {
	case 0:
		r.Fault("kill-agent-in-overflow", primary.Name)
		err = r.Lab.Restart(ctx, "agent:"+primary.Name)
	case 1:
		r.Fault("kill-server-in-overflow", primary.Name)
		err = r.Lab.Restart(ctx, "server:"+primary.Name)
	case 2:
		r.Fault("move-leader-in-overflow", primary.Name)
		err = r.Lab.MoveLeader(ctx, placeOf(primary), rig.Move{How: rig.Killed})
	default:
		r.Fault("kill-agent-in-overflow", standby.Name)
		err = r.Lab.Restart(ctx, "agent:"+standby.Name)
	}
	return errors.Join(err, r.Mend(ctx))
}

func finishLongCopy(ctx context.Context, r *Run, c *longCopy) error {
	victim := r.pickLeader(r.Standby())
	var began time.Time
	if err := copying(placeOf(victim), func(ctx context.Context, r *Run) (err error) {
		if err := c.outlast(ctx, r, victim, true); err != nil {
			return err
		}
		if began, err = copyBegan(ctx, victim); err != nil {
			return err
		}
		if err := errors.Join(r.tightenSlots(ctx, r.Primary(), false), c.gate.Close(ctx)); err != nil {
			return err
		}
		return r.catchUp(ctx)
	})(ctx, r); err != nil {
		return err
	}
	if last, err := copyBegan(ctx, victim); err != nil || !last.Equal(began) {
		return errors.Join(err, errors.New("the copy has started again"))
	}
	return r.expectSideRows(ctx, c.rows)
}

// copyBegan gives the time of the first snapshot of a standby's last copy.
func copyBegan(ctx context.Context, server rig.Server) (time.Time, error) {
	clock, err := trial.Ask[int64](ctx, server.AdminConninfo, `SELECT min(clock) FROM tidemark.copy_snapshots`)
	return time.UnixMicro(clock), err
}

func failOverAmidLongCopy(ctx context.Context, r *Run, c *longCopy) error {
	victim, lost, kept := r.pickLeader(r.Standby()), r.Primary(), c.rows
	// The node's history goes with its copy.
	defer r.HoldReads()()
	if err := c.outlast(ctx, r, victim, false); err != nil {
		return err
	}
	r.Fault("region-loss", lost)
	if err := errors.Join(r.tightenSlots(ctx, lost, false), r.Lab.Kill(ctx, lost), c.gate.Close(ctx)); err != nil {
		return err
	}
	var result handed
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
		result, err = r.handOver(ctx, "failover", "--accept-loss")
		return err
	}); err != nil {
		return err
	}
	r.sampler.oldest.Store(result.SyncPoint.Number + 1)
	if err := r.Mend(ctx); err != nil {
		return err
	}
	report, err := r.rejoinWithReport(ctx)
	if err != nil {
		return err
	} else if len(report.Recopied) > 0 {
		return fmt.Errorf("the rejoin needed a copy: %v", report.Recopied)
	}
	inserted := map[string]int{}
	var inserts int64
	for _, line := range report.lines {
		for _, change := range line.Changes {
			if change.Op == "insert" && change.After["ballast"] != "" {
				inserted[change.After["id"]]++
				inserts++
			}
		}
	}
	if want := c.rows - kept; inserts != want || int64(len(inserted)) != want {
		return fmt.Errorf("the report has %d inserts of %d rows, and %d were lost", inserts, len(inserted), want)
	}
	c.rows = kept
	if err := r.Verify(ctx, "--deep", "--rate", "0"); err != nil {
		return err
	}
	if err := r.expectReported(report, lost, result.SyncPoint.U); err != nil {
		return err
	}
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	return r.expectSideRows(ctx, c.rows)
}

// awaitNoOverflow waits until no leader has a span recorded.
func (r *Run) awaitNoOverflow(ctx context.Context) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		for _, leader := range append(r.Lab.Leaders(r.Primary()), r.Lab.Leaders(r.Standby())...) {
			if spans, err := trial.Ask[int](ctx, leader.AdminConninfo, `SELECT count(*) FROM tidemark.overflow`); err != nil || spans > 0 {
				return errors.Join(err, fmt.Errorf("%s still has %d spans of its log in the archive", leader.Name, spans))
			}
		}
		return nil
	})
}

// refuseOverflow makes the archive refuse the log of a node's slot, and nothing else, until allow is called.
func (r *Run) refuseOverflow(node string) (allow func() error, err error) {
	folder := r.overflowFolder(node)
	return func() error { return os.Remove(folder) }, errors.Join(os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600))
}
