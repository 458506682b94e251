package restore_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Nobody can mend a row of a sync point that has passed, so no index may keep one from being restored.
func TestARestoreBuildsIndexesThatCallFunctionsAsTheStandbyDoes(t *testing.T) {
	s := startSite(t, rig.Options{}, `
		CREATE FUNCTION public.folded(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN t; END';
		CREATE FUNCTION public.keyed(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN folded(t); END';
		CREATE FUNCTION public.day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
		CREATE TABLE shard_0000.names (name text, EXCLUDE (keyed(name) WITH =)); CREATE UNIQUE INDEX names_key ON shard_0000.names (keyed(name));
		INSERT INTO shard_0000.names VALUES ('ann'), ('Ann');
		CREATE TABLE shard_0000.days (at timestamptz); CREATE UNIQUE INDEX days_key ON shard_0000.days (day(at))`)
	pgtest.Must(t, s.load.Abort())
	restores := func(conflicting ...string) {
		t.Helper()
		code, said := s.try(nil, "restore --point", s.archived().Number, s.into())
		if code != 0 || strings.Count(said, "conflict in an index") != len(conflicting) {
			t.Fatalf("it ended with %d, and should have warned of %v:\n%s", code, conflicting, said)
		}
		for _, index := range conflicting {
			if !strings.Contains(said, index) {
				t.Errorf("it does not name %s:\n%s", index, said)
			}
		}
		const indexes = `SELECT string_agg(concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid, indisready, indisexclusion), E'\n' ORDER BY indexrelid::regclass::text)
			FROM pg_index WHERE indrelid::regclass::text LIKE 'shard%'`
		if got, want := ask[string](s, s.target(), indexes), ask[string](s, s.Leaders("east")[0], indexes); got != want {
			t.Errorf("the target has the indexes:\n%s\nwhere the primary has:\n%s", got, want)
		}
	}

	t.Log("an index that was rebuilt under another time zone lets in a row that conflicts under its owner's")
	s.write(`INSERT INTO shard_0000.days VALUES ('2027-01-01 16:00 UTC')`)
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("east")[0].AdminConninfo,
		`SET tidemark.internal = on`, `SET TimeZone = 'Asia/Tokyo'`, `REINDEX TABLE shard_0000.days`))
	s.write(`SET TimeZone = 'Asia/Tokyo'`, `INSERT INTO shard_0000.days VALUES ('2027-01-01 14:00 UTC')`)
	restores("days_key")

	t.Log("a new body for a function makes rows conflict")
	s.write(`CREATE OR REPLACE FUNCTION public.folded(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower(t); END'`)
	restores("days_key", "names_key", "names_keyed_excl")
	if got := ask[int64](s, s.target(), `SELECT count(*) FROM shard_0000.names`); got != 2 {
		t.Errorf("the table has %d rows", got)
	}
	err := trial.Exec(t.Context(), s.target().AdminConninfo, `SET tidemark.internal = on`, `INSERT INTO shard_0000.names VALUES ('ANN')`)
	if err == nil || !strings.Contains(err.Error(), "SQLSTATE 23") {
		t.Errorf("a third such row gave %v", err)
	}
}
