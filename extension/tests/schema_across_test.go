package extension_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// inBothDirections gives a test twins of two major versions, whose primary knows what the standby has.
func inBothDirections(t *testing.T, test func(*schemaTwins)) {
	t.Parallel()
	builds := []string{pgtest.BinDir(), pgtest.NewerBinDir(t)}
	for i, direction := range []string{"up", "down"} {
		t.Run(direction, func(t *testing.T) {
			w := startSchemaTwinsFrom(t, builds[i], builds[1-i])
			w.introduce()
			test(w)
		})
	}
}

func (w *schemaTwins) introduce() {
	var terms []string
	standby, err := database.ReadMajors(w.t.Context(), w.applier)
	pgtest.Must(w.t, err)
	pgtest.Must(w.t, w.applier.QueryRow(w.t.Context(), `SELECT array_agg(term) FROM tidemark.vocabulary()`).Scan(&terms))
	_, err = w.admin.Exec(w.t.Context(), `SELECT tidemark.note_twin($1, $2)`, standby.Own, terms)
	pgtest.Must(w.t, err)
}

// The standby itself is the judge: the primary must refuse exactly those statements that it cannot run. Each stands alone.
const statementsOfSomeVersions = `
CREATE TABLE a (x int DEFAULT 0x1F)
CREATE TABLE a (x int DEFAULT 1_000)
CREATE TABLE a (x text DEFAULT '0x1F 1_000 {JSONOBJECT :alias <>} at local', y numeric DEFAULT 1.5e3, "at local" int, enforced bool NOT NULL, period int, storage text)
CREATE TABLE a (x text STORAGE EXTERNAL)
ALTER TABLE t ALTER name SET STORAGE DEFAULT
ALTER TABLE t ALTER name SET STORAGE MAIN
CREATE STATISTICS ON id, name FROM t
CREATE STATISTICS a ON id, name FROM t
CREATE VIEW a AS SELECT * FROM (SELECT 1)
CREATE VIEW a AS SELECT * FROM (SELECT 1) b, t JOIN u USING (id)
CREATE VIEW a AS SELECT name IS JSON FROM t
CREATE VIEW a AS SELECT json_array(1)
CREATE VIEW a AS SELECT json_object('{a,1}'), '1'::json
CREATE VIEW a AS SELECT json_value(doc, '$.a') FROM t
CREATE VIEW a AS SELECT * FROM json_table('[]', '$' COLUMNS (x int))
CREATE VIEW a AS SELECT now() AT LOCAL
CREATE VIEW a AS SELECT now() AT TIME ZONE 'UTC', current_date, current_user, extract(year FROM now())
CREATE VIEW a AS SELECT system_user
CREATE TABLE a (system_user text)
CREATE VIEW a AS SELECT any_value(id) FROM t
CREATE VIEW a AS SELECT reads FROM pg_stat_io
CREATE VIEW a AS SELECT relallfrozen FROM pg_class
CREATE VIEW a AS SELECT checkpoints_timed FROM pg_stat_bgwriter
CREATE VIEW a AS SELECT relname FROM pg_class
CREATE MATERIALIZED VIEW a AS SELECT erf(1)
CREATE TABLE a (x uuid DEFAULT uuidv7())
CREATE TABLE a (x uuid DEFAULT gen_random_uuid() PRIMARY KEY, y serial, z int GENERATED ALWAYS AS IDENTITY REFERENCES t)
ALTER TABLE t ALTER id SET DEFAULT random(1, 5)
ALTER TABLE t ADD CHECK (to_bin(id) <> '')
CREATE INDEX ON t (reverse(name::bytea))
CREATE INDEX ON t (reverse(name))
CREATE POLICY a ON t USING (erf(id) > 0)
CREATE DOMAIN a AS int CHECK (erf(VALUE) > 0)
CREATE TABLE a (x int) PARTITION BY LIST (to_bin(x))
CREATE FUNCTION a() RETURNS float8 LANGUAGE sql AS 'SELECT erf(1)'
CREATE FUNCTION a() RETURNS int LANGUAGE sql BEGIN ATOMIC UPDATE t SET id = 1 RETURNING old.id; END
CREATE FUNCTION a() RETURNS int LANGUAGE sql SET transaction_timeout = 0 RETURN 1
CREATE FUNCTION a() RETURNS int LANGUAGE sql SET force_parallel_mode = off RETURN 1
CREATE FUNCTION a() RETURNS int LANGUAGE sql SET work_mem = '1MB' RETURN 1
CREATE FUNCTION json_value(int) RETURNS int LANGUAGE sql RETURN 1
CREATE TABLE a (x text COLLATE pg_c_utf8)
CREATE TABLE a (x text COLLATE "C")
CREATE COLLATION a (provider = builtin, locale = 'C')
CREATE TABLE a (x interval DEFAULT 'infinity')
CREATE TABLE a (x interval DEFAULT '-infinity')
CREATE TABLE a (x interval DEFAULT '-1 month', y timestamp DEFAULT 'infinity')
ALTER TABLE t SET (autovacuum_vacuum_max_threshold = 5)
ALTER TABLE t SET (fillfactor = 50)
ALTER TABLE t ALTER twice SET EXPRESSION AS (3 * id)
ALTER TABLE t ALTER id SET STATISTICS DEFAULT
ALTER DOMAIN d ADD NOT NULL
ALTER DOMAIN d SET NOT NULL
GRANT MAINTAIN ON t TO PUBLIC
GRANT ALL ON t TO pg_monitor WITH GRANT OPTION
GRANT SELECT ON t TO pg_maintain
GRANT pg_monitor TO app WITH INHERIT FALSE
GRANT pg_monitor TO app WITH ADMIN OPTION
CREATE TABLE a (x int, y int GENERATED ALWAYS AS (x))
CREATE TABLE a (x int, y int GENERATED ALWAYS AS (x) STORED)
CREATE TABLE a (x int CHECK (x > 0) NOT ENFORCED)
CREATE TABLE a (x int REFERENCES s.t ENFORCED)
CREATE TABLE a (x int, NOT NULL x)
CREATE TABLE a (x int NOT NULL NO INHERIT)
CREATE TABLE a (x int CONSTRAINT given NOT NULL DEFAULT 1, y int NOT NULL)
ALTER TABLE t ADD CONSTRAINT a NOT NULL doc NOT VALID
ALTER TABLE t DROP CONSTRAINT t_name_not_null
ALTER TABLE t RENAME CONSTRAINT t_name_not_null TO a
COMMENT ON CONSTRAINT t_name_not_null ON t IS 'a'
ALTER TABLE t ALTER name DROP NOT NULL
CREATE TABLE a (x int4range, y daterange, PRIMARY KEY (x, y WITHOUT OVERLAPS))
CREATE TABLE a (x int, EXCLUDE (x WITH =)) PARTITION BY LIST (x)
CREATE TABLE a (x int) PARTITION BY LIST (x) USING heap
CREATE UNLOGGED TABLE a (x int) PARTITION BY LIST (x)
ALTER TABLE u ADD FOREIGN KEY (id) REFERENCES t NOT VALID
ALTER TABLE u ADD FOREIGN KEY (id) REFERENCES t
CREATE EXTENSION citext VERSION '1.8'
CREATE EXTENSION citext VERSION '1.6'
INSERT INTO t (id, name, terms) VALUES (1, '', '{infinity}')
INSERT INTO t (id, name, terms) VALUES (1, 'infinity', '{1 day}')
INSERT INTO t (id, name, path) VALUES (1, '', '$.a.bigint()')
INSERT INTO t (id, name, path) VALUES (1, '', '$.a.double()')
INSERT INTO t (id, name, rights) VALUES (1, '', '=rm/postgres')`

func TestAcrossVersionsThePrimaryRefusesExactlyWhatItsTwinCannotRun(t *testing.T) {
	inBothDirections(t, func(w *schemaTwins) {
		w.exec(w.app, `CREATE DOMAIN d AS int; CREATE TABLE u (id int) PARTITION BY LIST (id);
			CREATE TABLE t (id int PRIMARY KEY, name text NOT NULL, doc jsonb, twice int GENERATED ALWAYS AS (2 * id) STORED, terms interval[], path jsonpath, rights aclitem)`)
		w.ship()
		w.primary.Stop() // it must remember its twin
		w.primary.Boot()
		w.admin = w.primary.Connect(pgserver.Superuser)
		try := func(conn *pgx.Conn, sql string) error {
			w.exec(conn, `BEGIN; SET LOCAL search_path = s`)
			defer w.exec(conn, `ROLLBACK`)
			_, err := conn.Exec(w.t.Context(), sql)
			return err
		}
		refused := 0
		for sql := range strings.Lines(statementsOfSomeVersions) {
			here, there := try(w.admin, sql), try(w.applier, sql)
			forTwin := strings.HasPrefix(database.ServerError(here).Message, "cannot replicate this to PostgreSQL")
			if here == nil && there != nil || forTwin && there == nil {
				w.t.Errorf("%sthe primary gave %v, and the standby %v", sql, here, there)
			} else if forTwin {
				refused++
			}
		}
		if w.t.Logf("%d were refused", refused); refused == 0 {
			w.t.Fail()
		}
	})
}

func TestAcrossVersionsAStatementKeepsItsMeaning(t *testing.T) {
	inBothDirections(t, func(w *schemaTwins) {
		w.exec(w.admin, `ALTER ROLE app CREATEROLE; CREATE ROLE clerks; CREATE ROLE tellers; CREATE ROLE ann IN ROLE clerks, tellers`)
		for _, sql := range []string{
			`CREATE TABLE t (a int NOT NULL, b int NOT NULL)`,
			`ALTER TABLE t DROP CONSTRAINT IF EXISTS t_a_not_null, ADD c int`,
			`ALTER TABLE t ADD CONSTRAINT t_b_not_null CHECK (b IS NOT NULL)`,
			`CREATE TABLE made AS SELECT * FROM (SELECT 1 AS a)`,
			`CREATE ROLE bob`,
			`ALTER ROLE ann NOINHERIT`,
			`REVOKE tellers FROM ann`,
			`GRANT tellers TO clerks`,
			`DROP ROLE ann`,
		} {
			// The primary may turn it down by its own rules, or for its twin.
			if _, err := w.app.Exec(w.t.Context(), sql); err != nil && !slices.Contains([]string{"0A000", "42501", "42601"}, database.ServerError(err).Code) {
				w.t.Fatalf("%s: %v", sql, err)
			}
			w.ship()
			for _, state := range []string{
				`SELECT array_agg((a.rolname, b.rolname, pg_has_role(a.oid, b.oid, 'USAGE')) ORDER BY a.rolname, b.rolname) FROM pg_roles a, pg_roles b
				 WHERE a.oid >= 16384 AND b.oid >= 16384 AND pg_has_role(a.oid, b.oid, 'MEMBER')`,
				`SELECT array_agg(attnotnull ORDER BY attnum) FROM pg_attribute WHERE attrelid = 's.t'::regclass`,
			} {
				w.expect(w.applier, state, w.text(w.admin, state))
			}
		}
	})
}

func TestAnAlignmentGivesTheStandbyThePrimarysNamesAndMaintainers(t *testing.T) {
	build := pgtest.BinDirSince(t, 18)
	w := startSchemaTwinsFrom(t, build, build)
	w.exec(w.app, `CREATE DOMAIN d AS int CONSTRAINT given NOT NULL; CREATE TABLE t (a int NOT NULL, b int CONSTRAINT chosen NOT NULL);
		CREATE TABLE child () INHERITS (t); GRANT ALL ON t TO pg_monitor; GRANT SELECT, MAINTAIN ON child TO PUBLIC; GRANT SELECT ON t TO PUBLIC`)
	w.ship()
	w.exec(w.applier, `ALTER DOMAIN s.d RENAME CONSTRAINT given TO other; ALTER TABLE s.t RENAME CONSTRAINT chosen TO other;
		ALTER TABLE s.t RENAME CONSTRAINT t_a_not_null TO chosen; ALTER TABLE s.child ALTER a SET NOT NULL;
		REVOKE MAINTAIN ON s.t, s.child FROM pg_monitor, PUBLIC; GRANT MAINTAIN ON s.t TO PUBLIC`)
	w.exec(w.admin, `SELECT tidemark.log_alignment()`)
	w.ship()
	const state = `SELECT ARRAY(SELECT (conrelid::regclass, conkey, conname, conislocal)::text FROM pg_constraint WHERE connamespace = 's'::regnamespace
		UNION SELECT relname || unnest(relacl) FROM pg_class WHERE relnamespace = 's'::regnamespace ORDER BY 1)`
	w.expect(w.applier, state, w.text(w.admin, state))
}

func TestAfterPgUpgradeARightThatCameLaterStillDoesNotReachBack(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE late`)
	before := w.replicates(`CREATE TABLE t (a int); GRANT SELECT ON t TO late`)
	after := w.replicates(`GRANT USAGE ON SCHEMA s TO late`)
	w.exec(w.applier, `UPDATE tidemark.former_readers SET relid = 4000000000 WHERE is_schema; UPDATE tidemark.versions SET own = own - 1`,
		`SELECT tidemark.finish_pg_upgrade()`)
	for d, lacks := range map[int64]bool{before: true, after: false} {
		const lacked = `SELECT tidemark.lacked_right('s.t'::regclass, $1, 'late'::regrole, 'late'::regrole) IS NOT NULL`
		if got := rowsValue[bool](rowsConn{w.applier, t}, lacked, d); got != lacks {
			t.Errorf("at %d the role lacks a right: %t", d, got)
		}
	}
}

func TestAcrossVersionsARoleStatementMayNameItsRunner(t *testing.T) {
	w := startSchemaTwinsFrom(t, pgtest.BinDir(), pgtest.NewerBinDir(t))
	if w.major() != 15 {
		t.Skip("only in 15 is CREATEROLE enough for these statements")
	}
	w.introduce()
	w.exec(w.admin, `ALTER ROLE app CREATEROLE`)
	w.exec(w.app, `CREATE ROLE a; GRANT a TO CURRENT_USER; CREATE ROLE b ADMIN CURRENT_ROLE; CREATE ROLE c IN ROLE CURRENT_USER;
		CREATE ROLE d; GRANT d TO app GRANTED BY CURRENT_USER; REVOKE d FROM CURRENT_USER; CREATE ROLE e; ALTER GROUP e ADD USER CURRENT_USER;
		ALTER ROLE CURRENT_USER CONNECTION LIMIT 50; ALTER ROLE CURRENT_USER SET jit = off`)
	w.ship()
	const state = `SELECT ARRAY(SELECT (roleid::regrole, member::regrole, admin_option)::text FROM pg_auth_members WHERE roleid >= 16384
		UNION SELECT (rolname, rolconnlimit, rolconfig)::text FROM pg_roles WHERE rolname IN ('app', 'postgres') ORDER BY 1)`
	w.expect(w.applier, state, w.text(w.admin, state))
}

func TestAcrossVersionsAForeignKeyMayReferToPartitions(t *testing.T) {
	inBothDirections(t, func(w *schemaTwins) {
		w.exec(w.app, `CREATE TABLE p (k int PRIMARY KEY, v int NOT NULL) PARTITION BY LIST (k); CREATE TABLE one PARTITION OF p FOR VALUES IN (1)`,
			`CREATE TABLE f (k int REFERENCES p)`, `CREATE TABLE two (LIKE p); ALTER TABLE p ATTACH PARTITION two FOR VALUES IN (2)`,
			`ALTER TABLE p ALTER v DROP NOT NULL; INSERT INTO p VALUES (2)`, `ALTER TABLE p DETACH PARTITION two`, `ALTER TABLE f DROP CONSTRAINT f_k_fkey`)
		w.ship()
		w.expect(w.applier, `SELECT count(*) FROM s.two WHERE v IS NULL`, "1")
	})
}
