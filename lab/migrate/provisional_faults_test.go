package migrate_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	wideTable = `CREATE SCHEMA shard_1; CREATE TABLE t (id int PRIMARY KEY, n int, a int, b int, c int, wide text);
		INSERT INTO t SELECT g, g, g, g, g, repeat('w', 800 - g) FROM generate_series(1, 600) g`
	// It leaves alone the row that damage changes.
	wideChurn = `UPDATE t SET n = n + 1 WHERE id % 7 = n % 7 AND id <> 300; DELETE FROM t WHERE id = (SELECT min(id) FROM t);
		INSERT INTO t (id, n) SELECT max(id) + 1, 0 FROM t`
)

// runAsLarge runs statements on the primary, where every table counts as large.
func (f *fleet) runAsLarge(statements ...string) {
	f.t.Helper()
	pgtest.Must(f.t, trial.Exec(f.t.Context(), f.Leaders(f.primary)[0].Conninfo,
		append([]string{"SET search_path = shard_1", "SET tidemark.small_table_size = 0"}, statements...)...))
}

// damageWhileProvisional drops a column, holds back the scans, and changes one of the standby's rows.
func (f *fleet) damageWhileProvisional(column string) {
	f.t.Helper()
	f.allowScans(false)
	f.runAsLarge("ALTER TABLE t DROP "+column, wideChurn)
	f.catchUp()
	pgtest.Must(f.t, trial.Exec(f.t.Context(), f.Leaders(f.standby)[0].AdminConninfo, "SET tidemark.internal = on",
		"UPDATE shard_1.t SET n = n + 1000 WHERE id = 300"))
}

// awaitRestorable waits until the archive's rows give the checksum of a sync point that is not provisional.
func (f *fleet) awaitRestorable() {
	f.t.Helper()
	f.awaitProvisional("")
	f.runAsLarge(wideChurn)
	f.compare()
	f.tidemark("verify", "--archive", "--point", f.newestPoint())
}

// Nothing tells which twin of a provisional table is right, so the rows that the standby goes on with may not be the archive's.
func TestTheArchiveSurvivesDamageToAProvisionalTable(t *testing.T) {
	f := start(t)
	f.awaitProvisional("")
	f.runAsLarge(wideTable, wideChurn)

	// The damaged side is promoted before the scan, and the repair follows it.
	f.damageWhileProvisional("a")
	f.handOff("switchover")
	f.allowScans(true)
	f.awaitProvisional("until a scan shows", "shard_1.t")
	f.tidemark("repair", "--yes")
	f.awaitRestorable()

	// A resync takes the damaged row away, and the archive never had it.
	f.damageWhileProvisional("b")
	pgtest.Must(t, f.Kill(t.Context(), "agent:"+f.standby))
	f.allowScans(true)
	f.runAsLarge(wideChurn)
	pgtest.Must(t, f.DropSlot(t.Context(), f.primary))
	pgtest.Must(t, f.Mend(t.Context()))
	f.catchUp()
	f.awaitRestorable()
}
