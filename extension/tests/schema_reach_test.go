package extension_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAChangeListsEverySchemaThatItReaches(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE SCHEMA a; CREATE SCHEMA b`)
	const a, both, unknown = `["a"]`, `["a","b"]`, `null`
	for _, c := range [][2]string{
		{`CREATE TABLE a.t (id serial PRIMARY KEY, v text) PARTITION BY LIST (id)`, a},
		{`CREATE TABLE b.p (LIKE a.t)`, both},
		{`ALTER TABLE a.t ATTACH PARTITION b.p DEFAULT`, both},
		{`ALTER TABLE a.t ALTER v SET DEFAULT 'x'`, both},
		{`CREATE INDEX ON a.t (v)`, both},
		{`CREATE FUNCTION a.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'`, a},
		{`CREATE TRIGGER g AFTER INSERT ON a.t FOR EACH ROW EXECUTE FUNCTION a.f()`, both},
		{`ALTER TABLE a.t DISABLE TRIGGER g`, both},
		{`ALTER TABLE a.t DETACH PARTITION b.p`, both},
		{`COMMENT ON COLUMN a.t.v IS 'x'`, a},
		{`GRANT SELECT ON a.t, b.p TO app`, both},
		{`CREATE POLICY p ON b.p USING (id IN (SELECT id FROM a.t))`, `["b"]`},
		{`DROP TABLE a.t CASCADE`, both},
		{`EXPLAIN ANALYZE CREATE TABLE a.made AS SELECT 1`, a},
		{`CREATE ROLE clerk`, `[]`},
		{`DROP ROLE clerk`, unknown},
		{`ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app`, unknown},
		{`ALTER SCHEMA b RENAME TO c`, unknown},
		{`DROP SCHEMA c CASCADE`, `["c"]`},
		{`CREATE EXTENSION hstore SCHEMA a`, unknown},
		{`DROP SCHEMA a CASCADE`, unknown},
	} {
		w.exec(w.admin, c[0])
		w.read()
		s, err := change.ParseSchemaChange(w.pending[len(w.pending)-1].Schema)
		pgtest.Must(t, err)
		slices.Sort(s.Schemas)
		if got, _ := json.Marshal(s.Schemas); string(got) != c[1] {
			t.Errorf("%s reaches %s, not %s", c[0], got, c[1])
		}
	}
}

func TestFindingTheReachNeedsNoRightsOfItsOwn(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE keeper; CREATE ROLE deployer NOINHERIT IN ROLE keeper;
		DO $$BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO deployer', current_database()); END$$`)
	w.exec(w.admin, `SET ROLE deployer; CREATE SCHEMA kept AUTHORIZATION keeper CREATE TABLE a (id int) CREATE TABLE b (LIKE kept.a)`)
}
