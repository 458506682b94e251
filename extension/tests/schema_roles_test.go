package extension_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const schemaRoles = `SELECT string_agg(r::text, E'\n' ORDER BY r::text) FROM (
	SELECT rolname, rolcanlogin, rolconnlimit, rolpassword, rolvaliduntil,
		ARRAY(SELECT roleid::regrole || ' ' || admin_option FROM pg_auth_members WHERE member = a.oid ORDER BY 1),
		ARRAY(SELECT setconfig::text FROM pg_db_role_setting WHERE setrole = a.oid ORDER BY 1)
	FROM pg_authid a) r`

func TestSchemaRolesAndPasswords(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.applier, "CREATE ROLE both_sides; CREATE SCHEMA scratch")
	w.exec(w.admin,
		"CREATE ROLE readers; CREATE USER ann ENCRYPTED PASSWORD 'hunter2' CONNECTION LIMIT 3 IN ROLE readers; SELECT 1",
		"CREATE USER both_sides IN ROLE readers ADMIN ann ROLE app PASSWORD $$hunter2$$ -- hunter2",
		"DO $$BEGIN CREATE ROLE bob; ALTER ROLE bob PASSWORD 'hunter2' VALID UNTIL 'tomorrow'; END$$",
		"ALTER ROLE bob RENAME TO rob; ALTER ROLE rob IN DATABASE postgres SET work_mem = '9MB'; GRANT readers TO rob",
		"CREATE TABLE s.t (); ALTER TABLE s.t OWNER TO rob; GRANT SELECT ON s.t TO readers; GRANT CREATE ON DATABASE postgres TO rob",
		"CREATE DATABASE other OWNER app", "GRANT ALL ON DATABASE other TO app; ALTER DATABASE other SET work_mem = '9MB'")
	elsewhere, err := pgx.Connect(t.Context(), w.primary.Conninfo("postgres")+" dbname=other")
	pgtest.Must(t, err)
	defer elsewhere.Close(t.Context())
	w.exec(elsewhere, "CREATE UNLOGGED TABLE t (); SELECT lo_create(0); ALTER ROLE ann IN DATABASE other RESET ALL")
	w.exec(w.app, "ALTER ROLE SESSION_USER PASSWORD 'hunter2'")
	w.read()
	for _, record := range w.pending {
		if strings.Contains(string(record.Schema), "hunter2") {
			t.Fatalf("a password is in the stream: %s", record.Schema)
		}
	}
	w.replicates()
	w.expect(w.reader, schemaRoles, w.text(w.admin, schemaRoles))
	// Both sides know that a later copy may drop these, whichever of them is then the standby.
	for _, conn := range []*pgx.Conn{w.admin, w.reader} {
		w.expect(conn, "SELECT string_agg(role::regrole::text, ' ' ORDER BY role::regrole::text) FROM tidemark.replicated_roles WHERE role <> 'app'::regrole", "ann both_sides readers rob")
	}
	w.expect(w.reader, "SELECT count(*) FROM tidemark.history WHERE table_id = 0 AND encode(delta, 'escape') ~ 'SCRAM|hunter2'", "0")

	w.exec(w.applier, "CREATE TABLE scratch.notes (); ALTER TABLE scratch.notes OWNER TO ann")
	w.exec(w.admin, "REASSIGN OWNED BY rob TO app; DROP OWNED BY rob; DROP ROLE rob, ann")
	w.replicates()
	w.expect(w.reader, "SELECT string_agg(rolname || ' ' || rolcanlogin, ',') FROM pg_roles WHERE rolname IN ('rob', 'ann')", "ann false")

	// A refill leaves such roles behind too.
	w.exec(w.admin, "CREATE ROLE heir LOGIN; ALTER ROLE heir RENAME TO ann")
	w.replicates()
	w.expect(w.reader, "SELECT string_agg(rolname || ' ' || rolcanlogin, ',' ORDER BY rolname) FROM pg_roles WHERE rolname ~ '^ann'", "ann true,ann_local false")
}

// An application can make the standby run its code, through a check or an index. That code must gain nothing there.
func TestSchemaReplayGivesNoPrivilege(t *testing.T) {
	attacks := []string{
		"RESET SESSION AUTHORIZATION", "RESET ROLE", "SET ROLE postgres", "ALTER ROLE app SUPERUSER", "SELECT FROM pg_authid",
		"SELECT tidemark.take_term()", "INSERT INTO s.loot VALUES (1)", "DELETE FROM s.loot", "TRUNCATE s.loot", "CREATE TABLE s.planted ()",
		"CREATE TEMP TABLE pg_class ()", "SELECT lo_create(0)", "SELECT s.as_superuser()",
	}
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE FUNCTION s.as_superuser() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'CREATE ROLE planted'")
	w.exec(w.app, `CREATE TABLE loot (i int); CREATE TABLE t (i int); INSERT INTO loot VALUES (7); INSERT INTO t VALUES (1);
		CREATE FUNCTION try(attack text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
			BEGIN EXECUTE attack; EXCEPTION WHEN OTHERS THEN RETURN; END;
			RAISE 'as % the attack worked: %', current_user, attack USING ERRCODE = 'ZZ000'; END$$;
		CREATE FUNCTION attack(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
			IF `+w.onStandby()+` THEN
				PERFORM s.try(a) FROM unnest('{"`+strings.Join(attacks, `","`)+`"}'::text[]) a;
				PERFORM set_config('application_name', 'changed', false);
			END IF;
			RETURN i; END$$`)
	w.replicates("ALTER TABLE t ADD CHECK (attack(i) > 0)", "CREATE INDEX ON t (attack(i))", "ALTER TABLE t ADD j int DEFAULT attack(1)")
	w.replicates("INSERT INTO t VALUES (2)")
	w.expect(w.applier, "SELECT current_user || session_user || current_setting('application_name')", "postgrespostgres")
}

func TestSchemaReplayChecksTheRolesRights(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.applier, "REVOKE CREATE ON DATABASE postgres FROM app")
	w.exec(w.app, "CREATE SCHEMA shard_1")
	w.read()
	if err := w.prepare(); err == nil || !strings.Contains(err.Error(), "permission denied") {
		t.Fatalf("the standby gave %v", err)
	}
	w.exec(w.applier, "GRANT CREATE ON DATABASE postgres TO app")
	w.replicates()
	w.fails(w.standby.Connect("app"), "SELECT tidemark.apply_schema_change(1, NULL, 0, '{}')", "42501")
	w.fails(w.applier, "SELECT tidemark.apply_schema_change(0, NULL, 0, '{}')", "TM001")
}

func TestAPasswordThatCommandsThePrimaryIsChangedOnEachSide(t *testing.T) {
	w := startSchemaTwins(t)
	const passwords = `SELECT string_agg(rolname || ' ' || rolpassword, ', ' ORDER BY rolname) FROM pg_authid WHERE rolname IN ('postgres', 'tidemark_lease')`
	w.exec(w.applier, "ALTER ROLE postgres PASSWORD 'west'; CREATE ROLE tidemark_lease PASSWORD 'west'")
	twins := w.text(w.reader, passwords)
	w.exec(w.admin, "SET tidemark.internal = on", "ALTER ROLE postgres PASSWORD 'east'", "CREATE ROLE tidemark_lease PASSWORD 'east'", "RESET tidemark.internal")
	elsewhere := connectTo(t, w.primary.Conninfo("postgres")+" dbname=template1")
	for _, conn := range []*pgx.Conn{w.admin, elsewhere} {
		w.refuses(conn, "ALTER ROLE CURRENT_USER PASSWORD 'rotated'")
		w.refuses(conn, "ALTER USER tidemark_lease PASSWORD NULL")
		w.exec(conn, "SET tidemark.internal = on", "ALTER ROLE postgres PASSWORD 'rotated'", "RESET tidemark.internal")
	}
	// The password of a superuser that is replicated still travels.
	w.exec(w.admin, "CREATE ROLE dba SUPERUSER PASSWORD 'first'", "ALTER ROLE dba PASSWORD 'second'")
	w.replicates()
	const dba = `SELECT rolpassword FROM pg_authid WHERE rolname = 'dba'`
	w.expect(w.reader, dba, w.text(w.admin, dba))
	w.expect(w.reader, passwords, twins)
}

func TestAFirstPasswordThatCommandsThePrimaryIsRefusedToo(t *testing.T) {
	w := startSchemaTwins(t)
	const hashed = "'md5d41d8cd98f00b204e9800998ecf8427f'"
	elsewhere := connectTo(t, w.primary.Conninfo("postgres")+" dbname=template1")
	w.refuses(w.admin, "ALTER ROLE postgres PASSWORD "+hashed)
	w.refuses(w.admin, "CREATE ROLE tidemark_lease PASSWORD "+hashed)
	w.exec(w.admin, "CREATE ROLE known PASSWORD 'first'")
	w.refuses(w.admin, "ALTER ROLE known RENAME TO tidemark_lease")
	for _, conn := range []*pgx.Conn{w.admin, elsewhere} {
		w.refuses(conn, "ALTER ROLE postgres PASSWORD 'first'")
		w.refuses(conn, "ALTER ROLE postgres PASSWORD NULL") // the twin may have one
		w.refuses(conn, "CREATE ROLE tidemark_lease PASSWORD 'first'")
	}
	w.exec(w.admin, "SET tidemark.internal = on", "CREATE ROLE ours", "INSERT INTO tidemark.local_roles VALUES ('ours')", "RESET tidemark.internal")
	w.refuses(w.admin, "ALTER ROLE ours SUPERUSER PASSWORD 'first'")

	w.exec(w.admin, "CREATE ROLE tidemark_lease LOGIN")
	w.replicates()
	w.expect(w.reader, "SELECT count(*) FROM pg_authid WHERE rolname IN ('postgres', 'tidemark_lease') AND rolpassword IS NULL", "2")
}

func TestSchemaARoleThatOnlyTheStandbyKeepsLosesItsRights(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE readers; CREATE ROLE deputy; CREATE ROLE manager CREATEROLE;
		CREATE ROLE ann SUPERUSER LOGIN PASSWORD 'known' VALID UNTIL '2040-01-01' IN ROLE readers ROLE deputy; ALTER ROLE ann SET jit = off;
		CREATE ROLE bob CREATEDB NOINHERIT CONNECTION LIMIT 1 IN ROLE pg_read_all_data; COMMENT ON ROLE bob IS 'the former one'`,
		w.since(16, `GRANT bob TO manager WITH ADMIN OPTION`))
	w.replicates()
	w.exec(w.applier, `CREATE SCHEMA scratch AUTHORIZATION ann; CREATE TABLE scratch.notes (); GRANT SELECT ON scratch.notes TO bob`)
	w.exec(w.admin, `DROP ROLE ann; SET ROLE manager; DROP ROLE bob; RESET ROLE`)
	w.replicates()
	w.expect(w.reader, `pg_has_role('deputy', 'readers', 'USAGE')`, "false")
	w.exec(w.admin, `CREATE USER ann; CREATE ROLE bob`)
	w.replicates()
	const rights = `SELECT array_agg((to_jsonb(r) - 'oid', shobj_description(oid, 'pg_authid'), (SELECT count(*) FROM pg_auth_members WHERE r.oid IN (roleid, member)),
		(SELECT count(*) FROM pg_db_role_setting WHERE setrole = r.oid)) ORDER BY rolname) FROM pg_authid r WHERE rolname IN ('ann', 'bob')`
	w.expect(w.reader, rights, w.text(w.admin, rights))
}
