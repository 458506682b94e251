package extension_test

import (
	"fmt"
	"testing"
)

func TestTheCountOfSchemaChanges(t *testing.T) {
	s := startLossServer(t)
	const show = `SHOW tidemark.schema_changes`
	reader, migrator := s.Connect("postgres"), s.Connect("postgres")
	last := commitAsk(t, reader, show)
	expect := func(changes bool, sql string) {
		t.Helper()
		commitExpect(t, migrator, sql+`; SELECT 'done'`, "done")
		now := commitAsk(t, reader, show)
		if now == "0" || (now != last) != changes {
			t.Errorf("after %s, the count went from %s to %s", sql, last, now)
		}
		last = now
	}
	expect(false, payment+`; TRUNCATE t; ANALYZE t; CREATE TEMP TABLE scratch (); DROP TABLE scratch`)
	expect(true, `CREATE UNLOGGED TABLE staged (a int)`)
	expect(true, `DO $$BEGIN ALTER TABLE staged ALTER a TYPE bigint; END$$`)
	expect(false, `BEGIN; ALTER TABLE staged ADD b int`)
	commitExpect(t, migrator, show, "0")
	expect(true, `ROLLBACK`)

	// A client may prepare its statements between the two phases of a migration.
	for i, work := range []string{payment, `CREATE SCHEMA next`} {
		gid := fmt.Sprintf("tidemark:n1:%d", i)
		expect(work != payment, `BEGIN; `+work+`; PREPARE TRANSACTION '`+gid+`'`)
		commitExpect(t, migrator, `COMMIT PREPARED '`+gid+`@`+commitAsk(t, migrator, `SELECT tidemark.clock() + 1`)+`'`, "")
		expect(work != payment, `SELECT 1`)
	}
}

func TestAStandbyCountsTheSchemaChangesThatItReplays(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (a int)`)
	standby := rowsConn{w.applier, t}
	before := rowsValue[string](standby, `SHOW tidemark.schema_changes`)
	w.replicates(`ALTER TABLE t ALTER a TYPE bigint`)
	if now := rowsValue[string](standby, `SHOW tidemark.schema_changes`); now == before || now == "0" {
		t.Errorf("the count went from %s to %s", before, now)
	}
}
