package extension_test

import (
	"fmt"
	"testing"
)

func TestRowsTrackAndBind(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.run(`CREATE SCHEMA excluded; CREATE TABLE excluded.t (); CREATE UNLOGGED TABLE u (); CREATE TEMP TABLE tmp ();
		CREATE MATERIALIZED VIEW m AS SELECT 1; CREATE TABLE p (id text PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE leaf PARTITION OF p DEFAULT;
		CREATE TABLE t (gone int, id serial PRIMARY KEY, last numeric(4,1) NOT NULL UNIQUE); ALTER TABLE t DROP gone;
		ALTER TABLE t REPLICA IDENTITY USING INDEX t_last_key`)
	s.expect("leaf t t_id_seq", `SELECT r::text FROM tidemark.untracked() r ORDER BY 1`)
	s.refuses("42809", `SELECT tidemark.track('u')`)
	s.define(`SELECT 1`)
	s.expect("", `SELECT tidemark.untracked()`)
	s.expect("f f", `SELECT relreplident FROM pg_class WHERE oid IN ('t'::regclass, 'leaf'::regclass)`)
	s.expect("0", `SELECT count(*) FROM pg_index WHERE indisreplident`)

	id := s.id("t")
	s.define(`ALTER TABLE t RENAME TO renamed; ALTER TABLE renamed DROP last`)
	s.define(`ALTER TABLE renamed ADD "New" varchar(3)[]`)
	s.expect(`{"key": [2], "kind": "table", "name": "renamed", "schema": "public", "binding": [2], "columns": [{"id": 2, "name": "id", "type": "integer"}, `+
		`{"id": 4, "name": "New", "type": "character varying(3)[]"}], "ever_bound": [2], "splittable": true, "last_column_id": 4}`, `SELECT tidemark.definition($1) - 'id'`, id)
	s.expect(`["public.p"]`, `SELECT tidemark.definition($1) -> 'parents'`, s.id("leaf"))
	definition := rowsValue[string](s.rowsConn, `SELECT tidemark.definition($1)::text`, id)
	s.run(`CREATE UNIQUE INDEX ON renamed ("New")`)
	s.expect("false", `SELECT tidemark.definition($1) -> 'splittable'`, id)

	standby := rowsStart(t, "standby")
	const bind = `SELECT tidemark.bind($1::text::jsonb)`
	for _, columns := range []string{`id int`, `id bigint, "New" varchar(3)[]`, `id int, "New" varchar(3)[], extra int`} {
		standby.run(fmt.Sprintf(`BEGIN; CREATE TABLE renamed (%s)`, columns))
		standby.refuses("TM002", bind, definition)
		standby.run(`ROLLBACK`)
	}
	for _, garbage := range []string{`[]`, `1`, `{"id": 1}`, `{"id": "1", "kind": "table", "schema": {}}`} {
		standby.refuses("22023", bind, garbage)
	}
	standby.run(`CREATE TABLE renamed ("New" varchar(3)[], id int PRIMARY KEY)`)
	standby.run(bind, definition)
	standby.run(bind, definition)
	standby.expect(definition, `SELECT tidemark.definitions()`)
	standby.apply(1, "renamed", rowsInsert(nil, 7, nil, "{a}"))
	standby.expect("({a},7)", `SELECT r FROM renamed r`)
}

func TestRowsSequenceValuesNeverWait(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`CREATE SEQUENCE unused; CREATE SEQUENCE used; CREATE SEQUENCE moved; CREATE SEQUENCE dropped`)
	s.run(`SELECT nextval('used'), nextval('used'), setval('moved', 50, false), nextval('dropped')`)
	const values = `SELECT value || CASE WHEN called THEN '' ELSE '?' END FROM tidemark.sequence_values() ORDER BY value, called`
	s.expect("1? 1 2 50?", values)

	// After a clean restart the pages are only on disk.
	s.run(`CHECKPOINT`)
	s.Crash()
	s.Boot()
	s.rowsConn = s.internal()
	migration := s.internal()
	s.expect("1? 1 2 50?", values)
	migration.run(`BEGIN; SELECT nextval('used'); ALTER SEQUENCE used RENAME TO renamed; ALTER SEQUENCE renamed RESTART 70; DROP SEQUENCE dropped`)
	s.expect("1? 1 3 50?", values)
	migration.run(`SELECT nextval('renamed'); COMMIT`)
	s.expect("1? 50? 70", values)
}

func TestRowsSequenceNewsFollowsASequenceToItsNewFile(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`CREATE SEQUENCE a; CREATE SEQUENCE b START 100; SELECT nextval('a'), nextval('b')`)
	sampler := s.internal()
	const news = `SELECT 'news:' || coalesce(string_agg(' ' || value, '' ORDER BY value), '') FROM tidemark.sequence_values(true)`
	sampler.expect("news: 1 100", news)
	sampler.expect("news:", news)
	for _, step := range [][2]string{
		{`SELECT nextval('a')`, "news: 2"},
		{`ALTER SEQUENCE a RESTART 50; SELECT nextval('a')`, "news: 50"},
		{`BEGIN; ALTER SEQUENCE a RESTART 60; SELECT nextval('a'); ROLLBACK`, "news:"},
		{`VACUUM FULL pg_class`, "news:"},
		{`SELECT nextval('a'), nextval('b')`, "news: 51 101"},
		{`SELECT setval('b', 100)`, "news: 100"},
		{`SELECT setval('b', 100, false)`, "news: 100"},
		{`ALTER SEQUENCE a RESTART`, "news: 1"},
	} {
		s.run(step[0])
		sampler.expect(step[1], news)
	}
}

func TestRowsASampleOfIdleSequencesReadsFewPagesAndMissesNoMove(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`DO $$ BEGIN FOR i IN 1..600 LOOP EXECUTE 'CREATE SEQUENCE q' || i; END LOOP; END $$`)
	s.run(`CHECKPOINT`)
	s.Crash() // so that their pages are only on disk
	s.Boot()
	s.rowsConn = s.internal()
	sampler := s.internal()
	const news = `SELECT 'news:' || coalesce(string_agg(' ' || value, '' ORDER BY value), '') FROM tidemark.sequence_values(true)`
	settle := func() {
		for range 4 {
			sampler.expect("news:", news)
		}
	}
	sampler.run(news)
	settle()
	sampler.run(`CREATE FUNCTION pg_temp.pages() RETURNS int LANGUAGE plpgsql AS $$ DECLARE plan json; BEGIN
		EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) SELECT FROM tidemark.sequence_values(true) INTO plan; RETURN plan->0->'Plan'->>'Shared Hit Blocks'; END $$`)
	settle()
	sampler.expect("true", `SELECT pg_temp.pages() < 100`)

	// Each change is made long before its commit, which then touches no page.
	for _, step := range [][2]string{
		{`ALTER SEQUENCE q1 RESTART 50`, "news: 50"},
		{`CREATE SEQUENCE late START 7; SELECT tidemark.track('late')`, "news: 7"},
	} {
		s.run(`BEGIN; ` + step[0])
		settle()
		s.run(`COMMIT`)
		sampler.expect(step[1], news)
	}
	for _, want := range []string{"news: 1", "news: 2"} {
		settle()
		s.run(`SELECT nextval('q300')`)
		sampler.expect(want, news)
	}

	// Only locks show which sequences may have moved. A backend's own slots take a few, and show them until they are used again.
	fillSlots := `SELECT count(pg_relation_size(('q' || i)::regclass)) FROM generate_series(400, 600) i; `
	s.run(`CREATE TABLE counted (id int GENERATED ALWAYS AS IDENTITY (START 90)); SELECT tidemark.track('counted_id_seq')`)
	sampler.expect("news: 90", news)
	for _, step := range [][2]string{
		{`BEGIN; INSERT INTO counted DEFAULT VALUES; COMMIT; ` + fillSlots, "news: 90"},
		{`BEGIN; SELECT nextval('q300'); ROLLBACK; ` + fillSlots, "news: 3"},
		{fillSlots + `SELECT nextval('q300')`, "news: 4"},
		{`BEGIN; SAVEPOINT s; SELECT nextval('q300'); ROLLBACK TO s; ` + fillSlots, "news: 5"},
		{`SELECT nextval('q300'), setval('q301', 20)`, "news: 6 20"},
		{`SELECT nextval('q301'); ROLLBACK`, "news: 21"},
		{`BEGIN; SELECT nextval('q300'); ALTER SEQUENCE q302 RESTART 30; PREPARE TRANSACTION 'p'; ` + fillSlots, "news: 7"},
		{`COMMIT PREPARED 'p'`, "news: 30"},
	} {
		settle()
		s.run(step[0])
		sampler.expect(step[1], news)
	}
}
