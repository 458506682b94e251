package extension_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// impostor is a schema that looks like the extension's. Its registry lists public.t.
const impostor = `CREATE SCHEMA tidemark; GRANT USAGE ON SCHEMA tidemark TO PUBLIC;
	CREATE TABLE tidemark.staging (id bigint, relid oid CONSTRAINT tables_relid_key UNIQUE, kind text, column_ids int[],
		last_column_id int, parents oid[], since bigint);
	INSERT INTO tidemark.staging VALUES (1, 'public.t'::regclass, 'table', '{1}', 1, '{}', 0);
	CREATE FUNCTION tidemark.admit(oid, tid) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN true; END';
	CREATE FUNCTION tidemark.at(anyelement, bigint) RETURNS SETOF anyelement LANGUAGE plpgsql AS 'BEGIN END';
	CREATE VIEW tidemark.node AS SELECT 'd' deployment, 'east' "cluster", pg_read_file('PG_VERSION') "name";
	ALTER TABLE tidemark.staging RENAME TO tables`

const impostorSetting = `CREATE ROLE app LOGIN; GRANT CREATE ON DATABASE postgres TO app; CREATE TABLE t (a text)`

func TestASchemaThatOnlyHasOurNameIsNotTrusted(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`DROP EXTENSION tidemark; DROP SCHEMA tidemark; ` + impostorSetting)
	admin := s.Connect("postgres")
	app := s.Connect("app")
	own, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo("postgres")}, "test")
	pgtest.Must(t, err)
	defer database.Close(own)

	commitExpect(t, app, impostor, "")
	commitExpect(t, admin, `INSERT INTO t VALUES ('a')`, "", `SELECT rolsuper FROM pg_roles WHERE rolname = 'app'`, "f",
		`SELECT count(*) FROM tidemark.at(NULL::t, 1)`, "0")
	commitExpect(t, own, `SELECT name FROM tidemark.node`, "42501")

	// A table of another shape must not be read as if it had ours.
	commitExpect(t, app, `ALTER TABLE tidemark.tables ALTER kind TYPE bigint USING 8`, "")
	commitExpect(t, admin, `INSERT INTO t VALUES ('b')`, "", `CREATE PUBLICATION p FOR TABLE t`, "",
		`DROP TABLE tidemark.tables; DROP VIEW tidemark.node; DROP FUNCTION tidemark.admit, tidemark.at; ALTER SCHEMA tidemark OWNER TO postgres`, "",
		`CREATE FUNCTION tidemark.left_behind() RETURNS int RETURN 1; ALTER FUNCTION tidemark.left_behind OWNER TO app`, "",
		`CREATE EXTENSION tidemark`, "42501")
}

func TestSuchASchemaIsNotTrustedWithoutTheLibrary(t *testing.T) {
	t.Parallel()
	s := commitPlainServer(t)
	s.Exec(impostorSetting)
	commitExpect(t, s.Connect("app"), impostor, "")
	conn, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo("postgres")}, "test")
	if err == nil {
		database.Close(conn)
	}
	if err == nil || !strings.Contains(err.Error(), "is not the extension's") {
		t.Errorf("connecting gave %v", err)
	}
}
