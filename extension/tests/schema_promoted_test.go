package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// promoteUnbuilt lets the primary of the twins stand in for a standby that was promoted before it had built these indexes. It
// gives a connection for the builder.
func (w *schemaTwins) promoteUnbuilt(indexes ...string) *pgx.Conn {
	w.t.Helper()
	builder := w.primary.Connect(pgserver.Superuser)
	w.exec(builder, "SET tidemark.internal = on")
	for _, index := range indexes {
		w.exec(builder, fmt.Sprintf(`INSERT INTO tidemark.unbuilt_indexes VALUES ('s.%s'::regclass) ON CONFLICT DO NOTHING;
			UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = 's.%[1]s'::regclass`, index))
	}
	w.exec(builder, "GRANT SELECT ON ALL TABLES IN SCHEMA s TO PUBLIC; REVOKE SELECT ON ALL TABLES IN SCHEMA s FROM PUBLIC") // so that sessions notice
	return builder
}

func (w *schemaTwins) finishBuild(builder *pgx.Conn, index string) {
	w.t.Helper()
	for w.text(builder, "SELECT tidemark.build_index_step('s."+index+"'::regclass)") != "true" {
	}
}

func TestAPromotedServerRefusesARowThatAnUnbuiltIndexOfAnyKindWould(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE texts AS RANGE (subtype = text);
		CREATE TABLE t (tags text[], span texts, note text, spot texts, hashed text);
		CREATE INDEX by_gin ON t USING gin (tags); CREATE INDEX by_gist ON t USING gist (span); CREATE INDEX by_brin ON t USING brin (note);
		CREATE INDEX by_spgist ON t USING spgist (spot); CREATE INDEX by_hash ON t USING hash (hashed)`)
	indexes := []string{"by_gin", "by_gist", "by_brin", "by_spgist", "by_hash"}
	builder := w.promoteUnbuilt(indexes...)
	w.fails(w.app, "INSERT INTO t (tags) VALUES (ARRAY['a', "+noise(3200, "1")+"])", "55000")
	w.fails(w.app, "INSERT INTO t (span) VALUES (texts("+noise(12800, "1")+", NULL))", "55000")
	w.fails(w.app, "INSERT INTO t (note) VALUES ("+noise(12800, "1")+")", "55000")
	w.fails(w.app, "INSERT INTO t (spot) VALUES (texts("+noise(12800, "1")+", NULL))", "55000")

	// A large value is welcome if its entries are small.
	w.exec(w.app, "INSERT INTO t VALUES (ARRAY(SELECT md5(i::text) FROM generate_series(1, 900) i), '[a,b)', 'n', '[a,b)', "+noise(12800, "1")+")",
		"INSERT INTO t DEFAULT VALUES")
	for _, index := range indexes {
		w.finishBuild(builder, index)
	}
	w.ship()
	w.compare()
}

// A statement that began before the index was ready does not store entries in it, so the index itself refuses nothing.
func TestAPromotedServerTriesTheRowsOfAStatementThatTheBuildHasOvertaken(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (note text); CREATE INDEX notes ON t (note)")
	builder := w.promoteUnbuilt("notes")
	w.exec(builder, "SELECT tidemark.build_index_step('s.notes'::regclass)", "SELECT pg_advisory_lock(1)")
	writer, failed := w.primary.Connect(pgserver.Superuser), make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), `INSERT INTO s.t SELECT CASE WHEN i = 1 THEN 'short'
			ELSE pg_advisory_xact_lock(i - 1) || (SELECT count(*)::text FROM pg_am WHERE i > 0) || `+noise(3200, "1")+` END FROM generate_series(1, 2) i`)
		failed <- err
	}()
	pgtest.Eventually(t, "the statement has stored a row", func() bool {
		return w.text(builder, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") == "1"
	})
	w.exec(builder, "SELECT tidemark.build_index_step('s.notes'::regclass)", "SELECT pg_advisory_unlock(1)")
	if err := <-failed; err == nil {
		t.Fatal("it stored a row that is too large for the index")
	}
	w.finishBuild(builder, "notes")
}

// The twin has had these indexes all along.
func TestAPromotedServerDoesNotSendAnIndexThatItHasOnlyNowBuilt(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, n int, span int4range, EXCLUDE USING gist (span WITH &&)); CREATE INDEX plain ON t (n);
		CREATE TABLE p (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE p0 PARTITION OF p FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE other (n int); INSERT INTO t VALUES (1, 1); INSERT INTO p VALUES (1)`)
	indexes := []string{"t_pkey", "plain", "t_span_excl", "p0_pkey"}
	for _, statements := range [][]string{
		{"REINDEX INDEX t_pkey", "REINDEX INDEX plain", "REINDEX INDEX t_span_excl", "REINDEX INDEX p_pkey"},
		{"REINDEX TABLE t"}, {"VACUUM FULL t"}, {"TRUNCATE t, p"},
	} {
		builder := w.promoteUnbuilt(indexes...)
		w.exec(w.app, statements...)
		for _, index := range indexes {
			w.finishBuild(builder, index)
		}
		w.ship()
		w.compare()
	}

	// If it were interrupted, the builder would go on with the index that it had set aside.
	builder := w.promoteUnbuilt("plain")
	w.fails(w.app, "REINDEX INDEX CONCURRENTLY plain", "55000")
	w.finishBuild(builder, "plain")
}

func TestNoWayOfWritingPassesAnUnbuiltUniqueIndex(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (id int, n int) PARTITION BY LIST (id); CREATE TABLE closed PARTITION OF p FOR VALUES IN (1);
		CREATE TABLE open PARTITION OF p DEFAULT; CREATE UNIQUE INDEX one ON closed (n); CREATE VIEW v AS TABLE closed;
		CREATE TABLE owners (n int PRIMARY KEY); INSERT INTO owners VALUES (1), (2); INSERT INTO p VALUES (1, 1), (1, 2), (2, 1);
		ALTER TABLE closed ALTER n SET DEFAULT 1, ADD FOREIGN KEY (n) REFERENCES owners ON DELETE SET DEFAULT`)
	builder := w.promoteUnbuilt("one")
	root := w.primary.Connect(pgserver.Superuser)
	w.exec(root, "SET search_path = s", "SET session_replication_role = replica")
	w.fails(root, "INSERT INTO closed VALUES (1, 1)", "55000")
	for _, sql := range []string{
		"INSERT INTO closed VALUES (1, 1) ON CONFLICT DO NOTHING", "INSERT INTO v VALUES (1, 1)", "UPDATE p SET id = 1 WHERE id = 2",
		"MERGE INTO p USING (SELECT 1) one ON false WHEN NOT MATCHED THEN INSERT VALUES (1, 1)", "DELETE FROM owners WHERE n = 2",
		"WITH unread AS (INSERT INTO closed VALUES (1, 1) RETURNING *) SELECT", "EXPLAIN ANALYZE INSERT INTO closed VALUES (1, 1)",
		"ALTER TABLE closed ALTER n TYPE int USING 1",
	} {
		w.fails(w.app, sql, "55000")
	}

	// This fills the index without checking it, so it must stay unbuilt.
	w.exec(w.app, "VACUUM FULL closed")
	w.fails(w.app, "INSERT INTO closed VALUES (1, 1)", "55000")
	w.finishBuild(builder, "one")
	w.fails(w.app, "INSERT INTO closed VALUES (1, 1)", "23505")
}
