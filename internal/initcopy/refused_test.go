package initcopy_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheCopyNamesABadRowAndGoesOnOnceItIsMended(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE FUNCTION inverse(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
		CREATE TABLE t (id int, p regproc, list numeric[], n int); CREATE INDEX ON t (public.inverse(n));
		INSERT INTO t SELECT i, 'now', NULL, 1 FROM generate_series(1, 200) i;
		INSERT INTO t VALUES (-1, 'abs(int)'::regprocedure, NULL, 1), (-2, NULL, array_fill(1e131071, '{8200}'), 1), (-3, NULL, NULL, 0);
		CREATE OR REPLACE FUNCTION inverse(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / $1; END'`, `
		CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
		ALTER DATABASE postgres SET TimeZone = 'UTC'; SET TimeZone = 'Asia/Tokyo';
		CREATE TABLE days (at timestamptz); INSERT INTO days VALUES ('2027-01-01 23:00'), ('2027-01-02 01:00');
		CREATE UNIQUE INDEX ON days (public.day(at))`,
		// With a slot the server counts as one that has passed the check of its rows in init, which would refuse most of these.
		`SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')`)
	primary := w.connect(w.server("east", w.primary))
	stops := func(words ...string) {
		t.Helper()
		err := w.run(1 << 30)
		for _, word := range words {
			if err == nil || !strings.Contains(err.Error(), word) {
				t.Fatalf("the copy should have named %s, and gave %v", word, err)
			}
		}
	}
	for i, mend := range []string{`UPDATE t SET p = NULL`, `DELETE FROM t`, `UPDATE t SET n = 1`} {
		var ctid string
		pgtest.Must(t, primary.QueryRow(t.Context(), `SELECT ctid::text FROM public.t WHERE id = $1`, -1-i).Scan(&ctid))
		stops("public.t", ctid)
		w.primary.Exec(mend + ` WHERE ctid = '` + ctid + `'`)
	}
	stops("public.days", "2027-01-01")
	w.primary.Exec(`DELETE FROM days WHERE at = '2027-01-01 16:00 UTC'`)
	w.finish()
	w.mustBeEqual()

	// The stream starts before the mends. It must get past them to leave them out.
	var changes int
	var message []byte
	rows, _ := w.primary.Connect(pgserver.Superuser).Query(t.Context(), `SELECT data FROM pg_logical_slot_peek_binary_changes('tidemark', NULL, NULL)`)
	_, err := pgx.ForEachRow(rows, []any{&message}, func() error {
		return change.EachRecord(message, func(r *change.Record) error {
			if r.Kind == change.KindRow {
				changes++
			}
			return nil
		})
	})
	if err != nil || changes != 4 {
		t.Fatalf("decoded %d changes, and not the four mends: %v", changes, err)
	}
}
