package extension_test

import (
	"fmt"
	"testing"
)

func (w *schemaTwins) expectBinding(table, want string) {
	w.t.Helper()
	w.expect(w.admin, fmt.Sprintf("SELECT binding FROM tidemark.tables WHERE relid = 's.%s'::regclass", table), want)
}

// changesKey runs a statement, checks how many rows it logs and the binding that it leaves, and then updates every row.
func (w *schemaTwins) changesKey(table, sql string, rows int, binding string) {
	w.t.Helper()
	w.logs(sql, 1, rows)
	w.expectBinding(table, binding)
	w.replicates(fmt.Sprintf("UPDATE %s SET n = n + 1", table))
}

func TestTheBindingOfASmallTableFollowsItsKey(t *testing.T) {
	w := startSchemaTwins(t)
	const rows = "SELECT i, i + 10, 0, repeat('x', %d) FROM generate_series(1, 3) i"
	before := w.replicates("CREATE TABLE t (id int NOT NULL, code int NOT NULL, n int, body text)", "INSERT INTO t "+fmt.Sprintf(rows, 600),
		"CREATE TABLE short (LIKE t)", "INSERT INTO short "+fmt.Sprintf(rows, 512), "CREATE UNIQUE INDEX by_code ON t (code) INCLUDE (id)",
		"CREATE TABLE parent (id bigint, code int, n int, body text, PRIMARY KEY (code, id)) PARTITION BY RANGE (id)")

	w.changesKey("short", "ALTER TABLE short ADD PRIMARY KEY (id)", 0, "{1}")
	w.changesKey("t", "ALTER TABLE t ADD PRIMARY KEY (id) DEFERRABLE", 0, "{}")
	w.changesKey("t", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id)", 6, "{1}")
	w.changesKey("t", "ALTER TABLE t ALTER id TYPE bigint", 0, "{1}")
	w.changesKey("t", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY USING INDEX by_code", 6, "{2}")
	w.changesKey("t", "ALTER TABLE t DROP CONSTRAINT by_code", 6, "{}")
	w.expect(w.reader, fmt.Sprintf("SELECT sum(n + length(body)) FROM tidemark.at(NULL::s.t, %d)", before), "1800")
	w.changesKey("t", "ALTER TABLE parent ATTACH PARTITION t DEFAULT", 6, "{1,2}")
	w.expect(w.reader, fmt.Sprintf("SELECT sum((r->>'n')::int + length(r->>'body')) FROM tidemark.rows_at('s.t', %d) r", before), "1800")
}

func TestAnInvalidIndexCannotBecomeTheReplicaIdentity(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int NOT NULL)", "INSERT INTO t VALUES (1), (1)")
	w.fails(w.app, "CREATE UNIQUE INDEX CONCURRENTLY failed ON t (id)", "23505")
	w.refuses(w.app, "ALTER TABLE t REPLICA IDENTITY USING INDEX failed")
	w.replicates("TRUNCATE t", "REINDEX INDEX failed", "ALTER TABLE t REPLICA IDENTITY USING INDEX failed")
}

func TestChangingTheKeyOfALargeTableLogsNoRows(t *testing.T) {
	w := startLargeTwins(t)
	before := w.replicates(`CREATE TABLE t (id int NOT NULL, code int NOT NULL, n int, body text); CREATE UNIQUE INDEX by_code ON t (code);
		INSERT INTO t SELECT i, i + 10, 0, repeat('x', 600) FROM generate_series(1, 3) i;
		CREATE TABLE short (id text, n int, note varchar(100)); INSERT INTO short VALUES (repeat('k', 600), 0, 'note')`)
	w.replicates("INSERT INTO t VALUES (4, 14, 0, repeat('y', 600))")

	// No column outside this key can be large, so the table keeps its id and its past.
	w.changesKey("short", "ALTER TABLE short ADD PRIMARY KEY (id)", 0, "{1}")
	w.expect(w.reader, fmt.Sprintf("SELECT r->>'n' FROM tidemark.rows_at('s.short', %d) r", before), "0")

	w.changesKey("t", "ALTER TABLE t ADD PRIMARY KEY (id)", 0, "{1}")
	// History has the fourth row under the former binding, so a read that went on would take it for an old one.
	w.fails(w.reader, fmt.Sprintf("SELECT * FROM tidemark.at(NULL::s.t, %d)", before), "55000")
	w.changesKey("t", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY USING INDEX by_code", 0, "{2}")
	w.changesKey("t", "ALTER TABLE t DROP code", 0, "{}")
	w.changesKey("t", "ALTER TABLE t ADD region text DEFAULT 'eu', ADD PRIMARY KEY (region, id)", 0, "{1,5}")
	after := w.replicates("DELETE FROM t WHERE id > 1")
	w.replicates("UPDATE t SET n = 0")
	w.expect(w.reader, fmt.Sprintf("SELECT concat(n, region, length(body)) FROM tidemark.at(NULL::s.t, %d)", after), "4eu600")
}
