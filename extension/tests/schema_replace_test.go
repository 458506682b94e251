package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const everyKindOfIndex = `
	CREATE TABLE t (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE, span int4range, note text, extra int, EXCLUDE USING gist (span WITH &&));
	CREATE INDEX ON t (left(note, 4)) WHERE id > 10;
	INSERT INTO t SELECT i, i, int4range(i, i + 1), (SELECT string_agg(md5((i * n)::text), '') FROM generate_series(1, 1 + 200 * (i % 2)) n), i
	FROM generate_series(1, 50) i`

// prepareWhole is prepare, except that each run of rows goes to replace_rows as one delta.
func (w *schemaTwins) prepareWhole() error {
	w.read()
	pending := w.pending
	w.pending = nil
	defer func() { w.pending = pending }()
	ctx, u := w.t.Context(), w.u+1
	_, err := w.applier.Exec(ctx, "BEGIN")
	var delta change.Delta
	for step, r := range pending {
		switch {
		case err != nil:
		case r.Kind == change.KindSchema:
			_, err = w.applier.Exec(ctx, "SELECT tidemark.apply_schema_change($1, $2, $3, $4)", w.term, u, step, r.Schema)
		default:
			if delta = delta.Append(r.Row); step+1 == len(pending) || pending[step+1].Kind != change.KindRow {
				_, err = w.applier.Exec(ctx, "SELECT tidemark.replace_rows($1, $2, $3, ARRAY[$4::bigint], ARRAY[$5::bytea])",
					w.term, u, step, int64(r.Table), []byte(delta))
				delta = nil
			}
		}
	}
	if err != nil {
		w.exec(w.applier, "ROLLBACK")
		return err
	}
	return w.prepare()
}

func (w *schemaTwins) standbyFile() string {
	return w.text(w.reader, "SELECT pg_relation_filenode('s.t')")
}

func (w *schemaTwins) expectSoundIndexes() {
	w.t.Helper()
	w.exec(w.applier, "BEGIN", "CREATE EXTENSION amcheck", "SET LOCAL enable_seqscan = off")
	w.expect(w.applier, `SELECT count(bt_index_check(indexrelid, true)::text) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
		WHERE relam = 403 AND indrelid IN ('s.t'::regclass, (SELECT reltoastrelid FROM pg_class WHERE oid = 's.t'::regclass))`, "4")
	w.expect(w.applier, "SELECT count(*) FROM s.t WHERE span && '[1,51)'", "50")
	w.expect(w.applier, "SELECT count(*) FROM verify_heapam('s.t', check_toast => true)", "0")
	w.exec(w.applier, "ROLLBACK")
}

func TestReplacingAllRowsSurvivesARollbackAndKeepsThePast(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(everyKindOfIndex)
	past := fmt.Sprintf("SELECT md5(string_agg((id, seat, span, note)::text, '' ORDER BY id)) FROM tidemark.at(NULL::s.t, %d)", first)
	then := w.text(w.reader, past)
	early := w.standby.Connect(pgserver.Superuser)
	w.exec(early, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")

	for _, sql := range []string{"ALTER TABLE t ADD flag int DEFAULT 5", "ALTER TABLE t DROP extra", "ALTER TABLE t ADD luck float8 DEFAULT random()"} {
		file := w.standbyFile()
		w.exec(w.app, sql)
		pgtest.Must(t, w.prepareWhole())
		w.exec(w.applier, "ROLLBACK PREPARED 'batch'")
		w.expectSoundIndexes()
		w.expect(w.reader, past, then)

		pgtest.Must(t, w.prepareWhole())
		w.publish()
		if w.standbyFile() == file {
			t.Fatalf("%s kept the table's file", sql)
		}
		w.compare()
		w.expectSoundIndexes()
		w.expect(w.reader, past, then)
	}
	w.expect(early, past, then)
}

func TestReplacingAllRowsHidesNoDamage(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(everyKindOfIndex)
	w.exec(w.app, "ALTER TABLE t ADD flag int DEFAULT 5")
	for _, damage := range [][2]string{
		{"UPDATE s.t SET extra = 0 WHERE id = 7", "UPDATE s.t SET extra = 7 WHERE id = 7"},
		{"CREATE TEMP TABLE aside AS SELECT * FROM s.t WHERE id = 7; DELETE FROM s.t WHERE id = 7", "INSERT INTO s.t TABLE aside; DROP TABLE aside"},
	} {
		w.exec(w.applier, damage[0])
		if err := w.prepareWhole(); database.ServerError(err).Code != "TM002" {
			t.Fatalf("after %s: %v", damage[0], err)
		}
		w.exec(w.applier, damage[1])
	}

	t.Log("a row that replication never wrote stays for verify to find")
	w.exec(w.applier, "INSERT INTO s.t (id) VALUES (99)")
	pgtest.Must(t, w.prepareWhole())
	w.publish()
	w.expect(w.reader, "SELECT count(*) FROM s.t", "51")
}

func TestReplacingAllRowsChecksOnlyImmediateConstraints(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(everyKindOfIndex)
	for column, want := range map[string]string{"id": "TM002", "span": "TM002", "seat": ""} {
		w.exec(w.applier, "BEGIN")
		var id int64
		var olds, news [][]byte
		pgtest.Must(t, w.applier.QueryRow(t.Context(), `
			SELECT (SELECT id FROM tidemark.tables WHERE relid = 's.t'::regclass), array_agg(tidemark.image(t)),
			       array_agg(tidemark.image(jsonb_populate_record(t, (SELECT jsonb_build_object($1::text, to_jsonb(f)->$1) FROM s.t f WHERE id = 1))))
			FROM s.t t`, column).Scan(&id, &olds, &news))
		var delta change.Delta
		for i := range olds {
			delta = delta.Append(change.Pair{Old: olds[i], New: news[i]})
		}
		_, err := w.applier.Exec(t.Context(), "SELECT tidemark.replace_rows($1, NULL, NULL, ARRAY[$2::bigint], ARRAY[$3::bytea])", w.term, id, []byte(delta))
		if database.ServerError(err).Code != want || want == "" && err != nil {
			t.Errorf("equal values of %s: %v", column, err)
		}
		w.exec(w.applier, "ROLLBACK")
	}
}

func TestReplacingAllRowsLeavesAnInvalidIndexAlone(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(everyKindOfIndex)
	w.fails(w.applier, "CREATE UNIQUE INDEX CONCURRENTLY failed ON s.t ((id % 2))", "23505")
	w.exec(w.app, "ALTER TABLE t ADD flag int DEFAULT 5")
	pgtest.Must(t, w.prepareWhole())
	w.publish()
	w.exec(w.applier, "DROP INDEX s.failed")
	w.compare()
}

// The primary may change thousands of partitions without locking an index. The standby's lock table is no larger.
func TestABatchKeepsNoLockOnTheIndexesThatItWrites(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(everyKindOfIndex)
	w.exec(w.app, "ALTER TABLE t ADD flag int DEFAULT 5")
	w.read()
	pgtest.Must(t, w.prepare())
	w.expect(w.reader, `SELECT count(*) FROM pg_locks JOIN pg_index ON indexrelid = relation
		WHERE indrelid IN (SELECT relid FROM tidemark.tables) AND pid IS NULL`, "0")
	w.publish()
}
