package extension_test

import (
	"fmt"
	"testing"
)

const roomForLocks = `SELECT current_setting('max_locks_per_transaction')::int *
	(current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)`

// The first batch after another node's copy spans all that happened meanwhile.
func TestABatchOfManyMigrationsFitsInTheTableOfLocks(t *testing.T) {
	w := startSchemaTwins(t)
	const checks = 400 // a drop locks each
	room := rowsValue[int](rowsConn{w.reader, t}, roomForLocks)
	columns := "id int PRIMARY KEY, body text"
	for i := range checks {
		columns += fmt.Sprintf(", CONSTRAINT c%d CHECK (id > 0)", i)
	}
	w.replicates(`CREATE TABLE old (id int PRIMARY KEY, body text); INSERT INTO old VALUES (1)`)
	w.exec(w.app, `ALTER TABLE old ALTER id TYPE bigint`, `CREATE TABLE young (id int PRIMARY KEY)`)
	for range room / 2 / checks {
		w.exec(w.app, `CREATE TABLE day (`+columns+`); INSERT INTO day VALUES (1)`, `DROP TABLE day`)
	}
	w.exec(w.app, `INSERT INTO old VALUES (2); INSERT INTO young VALUES (1)`)
	w.read()
	if err := w.prepare(); err != nil {
		t.Fatalf("cannot apply: %s", schemaErrorText(err))
	}
	if held := rowsValue[int](rowsConn{w.reader, t}, `SELECT count(DISTINCT (relation, classid, objid)) FROM pg_locks WHERE pid IS NULL`); held > room*2/5 {
		t.Errorf("the batch holds %d locks, in a table for %d", held, room)
	}
	w.expect(w.reader, `SELECT count(*) FROM pg_locks JOIN pg_class c ON relation IN (c.oid, reltoastrelid)
		WHERE pid IS NULL AND relname = 'old' AND mode = 'AccessExclusiveLock'`, "2")
	w.publish()
	w.compare()
}

// A replica keeps each exclusive lock of the log until the transaction ends, and shuts down if it has no room for one.
func TestABatchKeepsTheLocksThatAReplicaWillNeed(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.reader, `ALTER SYSTEM SET synchronous_standby_names = 'replica'`, `ALTER SYSTEM SET synchronous_commit = local`, `SELECT pg_reload_conf()`)
	room := rowsValue[int](rowsConn{w.reader, t}, roomForLocks)
	const indexes = 40
	columns := "id int"
	for i := range indexes {
		columns += fmt.Sprintf(", c%d int, UNIQUE (id, c%[1]d)", i)
	}
	tables := room / 5 / indexes // each index has a constraint, which is locked too
	for range tables {
		w.exec(w.app, `CREATE TABLE day (`+columns+`) PARTITION BY LIST (id)`, `DROP TABLE day`)
	}
	w.read()
	if err := w.prepare(); err != nil {
		t.Fatalf("cannot apply: %s", schemaErrorText(err))
	}
	held := rowsValue[int](rowsConn{w.reader, t}, `SELECT count(relation) FROM pg_locks WHERE pid IS NULL AND mode = 'AccessExclusiveLock'`)
	if held < tables*indexes {
		t.Errorf("the batch holds %d exclusive locks, and its replica would hold %d", held, tables*indexes)
	}
}
