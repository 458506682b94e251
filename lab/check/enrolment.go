package check

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/trial"
)

func enrolmentScenarios() []Scenario {
	return []Scenario{{
		Name: "lost-enrolment", Summary: "a deposed primary's node is restored from pg_dump, and refuses writes",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1}, Setup: fewShards,
		Play: repeat(restoredFromDump),
	}}
}

func fewShards(s *Setup) { s.Layout.Shards, s.Layout.Accounts, s.Load.Rate = 8, 500, 300 }

// restoredFromDump gives a node of the old primary all the application's tables, and none of Tidemark's rows.
func restoredFromDump(ctx context.Context, r *Run) error {
	victim := r.pickLeader(r.Primary())
	r.Fault("restore-from-dump", victim.Name)
	dump, err := r.Lab.PostgresTool(ctx, "pg_dump", "--schema", "shard_*", victim.AdminConninfo).Output()
	if err != nil {
		return fmt.Errorf("could not dump %s: %w", victim.Name, err)
	}
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	if _, err := r.Handoff(ctx, "failover"); err != nil {
		return err
	}
	if err := r.Lab.EmptyDisk(ctx, "server:"+victim.Name); err != nil {
		return err
	}
	restore := r.Lab.PostgresTool(ctx, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", victim.AdminConninfo+" options='-c tidemark.internal=on'")
	restore.Stdin = bytes.NewReader(dump)
	if out, err := restore.CombinedOutput(); err != nil {
		return fmt.Errorf("could not restore %s: %w\n%s", victim.Name, err, out)
	}
	table, err := trial.Ask[string](ctx, victim.Conninfo, `SELECT min(schemaname || '.' || tablename) FROM pg_tables WHERE tablename = 'accounts'`)
	if err != nil {
		return err
	}
	if err := trial.Exec(ctx, victim.Conninfo, "UPDATE "+table+" SET balance = 0"); sqlState(err) != "25006" {
		return fmt.Errorf("a write to the restored %s gave %v, and not SQLSTATE 25006", victim.Name, err)
	}
	if conn, err := pgx.Connect(ctx, victim.Conninfo+" target_session_attrs=read-write"); err == nil {
		conn.Close(ctx)
		return fmt.Errorf("a driver that looks for the primary would pick the restored %s", victim.Name)
	}
	// doctor exits with a failure, and its report is what counts.
	if report, _ := r.Lab.Tidemark(ctx, "doctor").Output(); !strings.Contains(string(report), "has lost its enrolment") {
		return fmt.Errorf("doctor does not name the restored server:\n%s", report)
	}

	if err := r.Lab.EmptyDisk(ctx, "server:"+victim.Name); err != nil {
		return err
	}
	if err := r.Mend(ctx); err != nil {
		return err
	}
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		_, err := r.rejoinWithReport(ctx, "--discard-unreported")
		return err
	})
}
