package verify_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestRepairEndsWhileAnotherNodeKeepsAMigrationPrepared(t *testing.T) {
	s := startSite(t, rig.Options{})
	other, otherTwin := s.Leaders("east")[1], s.Leaders("west")[1]
	pgtest.Must(t, trial.Exec(t.Context(), other.Conninfo, `CREATE TABLE shard_0003.migrated AS SELECT 1 AS n`))
	s.fresh()
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)

	// The next target is all that both nodes have received by then, so the two changes share a batch.
	pgtest.Must(t, s.Kill(t.Context(), "coordinator:west"))
	pgtest.Must(t, trial.Exec(t.Context(), other.Conninfo, `ALTER TABLE shard_0003.migrated ADD note text`))
	s.write(`UPDATE shard_0000.cold SET note = 'touched' WHERE id = 7`)
	pgtest.Must(t, s.Start(t.Context(), "coordinator:west"))
	pgtest.Eventually(t, "the other node has prepared its migration", func() bool {
		prepared, err := trial.Ask[bool](t.Context(), otherTwin.AdminConninfo, `SELECT count(*) > 0 FROM pg_prepared_xacts`)
		return err == nil && prepared
	})
	s.repair()
	s.fresh()
	s.expect("--deep")
}

func TestRepairFailsIfItFindsNothingAndTheStreamStaysStuck(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.fresh()
	s.tamper(`ALTER TABLE shard_0000.cold ALTER note SET NOT NULL`)
	s.write(`INSERT INTO shard_0000.cold VALUES (0, 'zero', NULL); ALTER TABLE shard_0000.cold ADD later int;
		DELETE FROM shard_0000.cold WHERE id = 0; ALTER TABLE shard_0000.cold DROP later, ALTER note SET NOT NULL`)
	pgtest.Eventually(t, "the node has diverged", func() bool {
		out, _ := s.Tidemark(t.Context(), "status").CombinedOutput()
		return strings.Contains(string(out), "DIVERGED")
	})
	if out, err := s.Tidemark(t.Context(), "repair", "--yes").CombinedOutput(); err == nil || !strings.Contains(string(out), "cannot apply its stream") {
		t.Fatalf("repair ended with %v, and printed:\n%s", err, out)
	}
}

func TestRepairMendsOneTableAfterThePrimaryHasTruncatedAnother(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.fresh()
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	s.write(`UPDATE shard_0000.cold SET note = 'touched' WHERE id = 7; SET tidemark.small_table_size = 0; TRUNCATE shard_0001.keyless`)
	s.repair()
	s.fresh()
	s.expect("--deep")
}

// The function is replaced for a moment, so that the standby takes values as only a bad disk could store them.
func TestRepairMendsAKeyThatBreaksAPartitionsBoundsOrAnExclusion(t *testing.T) {
	s := startSite(t, rig.Options{})
	const function = `CREATE OR REPLACE FUNCTION shard_0000.key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS `
	s.write(function + `'BEGIN RETURN id; END';
		CREATE TABLE shard_0000.parted (id int) PARTITION BY RANGE (shard_0000.key(id));
		CREATE TABLE shard_0000.low PARTITION OF shard_0000.parted FOR VALUES FROM (0) TO (10);
		CREATE TABLE shard_0000.seats (id int, EXCLUDE (shard_0000.key(id) WITH =));
		INSERT INTO shard_0000.parted VALUES (1), (2); INSERT INTO shard_0000.seats VALUES (1), (2)`)
	s.fresh()
	for _, damage := range []string{`UPDATE shard_0000.low SET id = 50 WHERE id = 1`, `UPDATE shard_0000.seats SET id = 2 WHERE id = 1`} {
		s.tamper(function + `'BEGIN RETURN 5; END';` + damage + `;` + function + `'BEGIN RETURN id; END'`)
		s.repair()
	}
	s.expect("--deep")
}
