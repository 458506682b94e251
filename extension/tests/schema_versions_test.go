package extension_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func (w *schemaTwins) major() int {
	version, _ := strconv.Atoi(w.text(w.admin, "current_setting('server_version_num')"))
	return version / 10000
}

// before gives a statement that PostgreSQL stopped accepting in some version, or else an empty one.
func (w *schemaTwins) before(major int, sql string) string {
	if w.major() >= major {
		return ""
	}
	return sql
}

// since gives a statement that is needed from some version on, or else an empty one.
func (w *schemaTwins) since(major int, sql string) string {
	if w.major() < major {
		return ""
	}
	return sql
}

// Each version adds ways to change rows without writing them. On 15 this runs only the statements that they all have.
func TestSchemaStatementsOfNewerVersions(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (id * 2) STORED); CREATE INDEX ON t USING brin (v);
		INSERT INTO t VALUES (1, NULL), (2, 2)`)
	w.replicates("UPDATE t SET v = 1000 WHERE id = 2") // from 16 on this is HOT, and only the summarizing index is told
	w.exec(w.reader, "SET enable_seqscan = off")
	w.expect(w.reader, "SELECT id FROM s.t WHERE v = 1000", "2")
	if w.major() >= 17 {
		d := w.replicates()
		w.replicates("ALTER TABLE t ALTER g SET EXPRESSION AS (id * 3)")
		w.expect(w.reader, fmt.Sprintf("SELECT sum(g) FROM tidemark.at(NULL::s.t, %d)", d), "6")
	}
	if w.major() >= 18 {
		w.refuses(w.app, "ALTER TABLE t ADD virtual int GENERATED ALWAYS AS (id + 1)")
		w.replicates("ALTER TABLE t ADD NOT NULL v NOT VALID")
		w.replicates("ALTER TABLE t ADD d int DEFAULT 1") // sends the row with the null again
	}
}

func TestSchemaStatementsOf17(t *testing.T) {
	pgtest.Since(t, 17)
	w := startSchemaTwins(t)
	w.replicates(`CREATE COLLATION unicode_c (provider = builtin, locale = 'C.UTF-8');
		CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY, k int PRIMARY KEY, name text COLLATE unicode_c) PARTITION BY LIST (k) USING heap;
		CREATE INDEX ON t (upper(name)); CREATE TABLE one PARTITION OF t FOR VALUES IN (1);
		CREATE TABLE rest (LIKE t); ALTER TABLE t ATTACH PARTITION rest DEFAULT; ALTER TABLE t ALTER name SET STATISTICS DEFAULT;
		INSERT INTO one (k, name) VALUES (1, 'é'); INSERT INTO rest (k) VALUES (2), (3); CREATE VIEW v AS TABLE t`)
	w.replicates(`WITH done AS (MERGE INTO v USING (VALUES (1), (2), (4)) s (key) ON k = key WHEN MATCHED THEN UPDATE SET k = k + 10
		WHEN NOT MATCHED BY SOURCE THEN DELETE WHEN NOT MATCHED THEN INSERT (k) VALUES (key) RETURNING merge_action()) TABLE done`)
	w.replicates(`CREATE TABLE merged AS WITH done AS (MERGE INTO t USING (VALUES (4)) s (key) ON k = key WHEN MATCHED THEN DELETE RETURNING k) TABLE done`)
	w.replicates("ALTER TABLE t DETACH PARTITION rest", "ALTER TABLE t ALTER id RESTART 100", "ALTER TABLE t ALTER id DROP IDENTITY")
	w.replicates("CREATE TYPE mood AS ENUM ('low'); ALTER TYPE mood ADD VALUE 'high'; CREATE TABLE moods AS SELECT mood 'high'")
	w.replicates("CREATE DOMAIN needed AS int NOT NULL", "ALTER DOMAIN needed DROP CONSTRAINT needed_not_null", "ALTER DOMAIN needed ADD CONSTRAINT there NOT NULL")

	t.Log("a row that the standby could not store is refused in these forms too")
	w.replicates("CREATE TABLE names (k int, name regclass); INSERT INTO names VALUES (1, 't'); CREATE VIEW named AS TABLE names")
	w.exec(w.app, "CREATE TEMP TABLE mine ()")
	w.refuses(w.app, "MERGE INTO named USING (SELECT) s ON false WHEN NOT MATCHED BY SOURCE THEN UPDATE SET name = 'mine'")
	w.refuses(w.app, "WITH m AS (MERGE INTO names USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (2, 'mine') RETURNING k) TABLE m")

	t.Log("MAINTAIN is replicated, and does not let a role hold up commits")
	w.exec(w.admin, "CREATE ROLE keeper LOGIN IN ROLE pg_maintain, pg_read_all_data")
	w.replicates("GRANT MAINTAIN ON t TO keeper")
	w.fails(w.primary.Connect("keeper"), "BEGIN; LOCK tidemark.tables", "42501")
}

func TestSchemaStatementsOf18(t *testing.T) {
	pgtest.Since(t, 18)
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE t (id uuid DEFAULT uuidv7(), owner int, v int CHECK (v > 0) NOT ENFORCED);
		INSERT INTO t (owner, v) VALUES (1, -1)`)
	w.replicates("ALTER TABLE t ADD CONSTRAINT owned FOREIGN KEY (owner) REFERENCES owners NOT ENFORCED, ADD CHECK (v > 1) NOT ENFORCED, ADD w int DEFAULT 0 CHECK (w > 0) NOT ENFORCED")
	w.replicates("ALTER TABLE t ALTER v TYPE bigint", "INSERT INTO owners VALUES (1)", "ALTER TABLE t ALTER CONSTRAINT owned ENFORCED")
	w.replicates("ALTER TABLE t ALTER CONSTRAINT owned NOT ENFORCED", "ALTER TABLE owners ALTER id TYPE numeric USING id + 1")
	w.replicates("WITH changed AS (UPDATE t SET v = 5 RETURNING old.v + new.v) INSERT INTO owners TABLE changed")

	t.Log("a NOT NULL has the primary's name, where only the standby finds that taken")
	w.exec(w.applier, "CREATE DOMAIN s.taken int CONSTRAINT parent_a_not_null CHECK (true) CONSTRAINT parent_b_not_null CHECK (true) CONSTRAINT child_a_not_null CHECK (true)")
	w.exec(w.app, "CREATE TABLE parent (a int NOT NULL, b int)", "CREATE TABLE child (a int NOT NULL) INHERITS (parent)", "ALTER TABLE parent ADD PRIMARY KEY (b)")
	w.ship()
	w.exec(w.applier, "DROP DOMAIN s.taken")
	const names = "SELECT string_agg(conrelid::regclass || ' ' || conname, ', ' ORDER BY conrelid, conname) FROM pg_constraint WHERE connamespace = 's'::regnamespace"
	w.expect(w.reader, names, w.text(w.admin, names))
	w.replicates("ALTER TABLE parent ALTER CONSTRAINT parent_a_not_null NO INHERIT", "ALTER TABLE child DROP CONSTRAINT child_a_not_null", "INSERT INTO child VALUES (NULL, 1)")

	t.Log("one that is not valid, or is dropped with its column")
	w.replicates("INSERT INTO t (v) VALUES (2)", "ALTER TABLE t ADD CONSTRAINT known NOT NULL owner NOT VALID")
	w.replicates("DELETE FROM t WHERE owner IS NULL", "ALTER TABLE t VALIDATE CONSTRAINT known")
	w.replicates("ALTER TABLE t DROP CONSTRAINT known, DROP owner")
}

func TestMembershipsKeepTheirOptionsAndGrantors(t *testing.T) {
	pgtest.Since(t, 16)
	w := startSchemaTwins(t)
	agree := func() {
		t.Helper()
		const members = `SELECT string_agg(m, ' ' ORDER BY m) FROM pg_auth_members,
			concat((roleid::regrole, member::regrole, grantor::regrole, admin_option, inherit_option, set_option)) m
			WHERE (roleid::regrole::text, member::regrole::text) NOT IN (('clerks', 'ours'), ('chiefs', 'ours'))`
		w.replicates()
		w.expect(w.reader, members, w.text(w.admin, members))
	}
	w.exec(w.applier, "CREATE ROLE early")
	w.exec(w.admin, `CREATE ROLE manager CREATEROLE; SET ROLE manager; SET createrole_self_grant = 'set';
		CREATE ROLE clerks; CREATE ROLE early LOGIN ADMIN clerks; RESET createrole_self_grant;
		CREATE ROLE ann; GRANT clerks TO ann WITH INHERIT FALSE, ADMIN TRUE; GRANT early TO ann; REVOKE SET OPTION FOR early FROM ann; RESET ROLE`)
	agree()

	t.Log("a role that only the standby must keep loses what any grantor gave it")
	w.exec(w.applier, "CREATE SCHEMA scratch AUTHORIZATION ann")
	w.exec(w.admin, "DROP ROLE ann; CREATE ROLE auditors; CREATE ROLE chiefs; GRANT auditors TO chiefs WITH ADMIN TRUE")
	agree()

	t.Log("a local role has its rights on the primary alone")
	w.exec(w.applier, "CREATE ROLE ours LOGIN NOINHERIT")
	w.exec(w.admin, `SET tidemark.internal = on; CREATE ROLE ours CREATEROLE CREATEDB IN ROLE chiefs; GRANT clerks TO ours WITH ADMIN TRUE;
		INSERT INTO tidemark.local_roles VALUES ('ours')`, "RESET tidemark.internal")
	w.exec(w.admin, "SET ROLE ours; GRANT clerks, auditors TO app; CREATE ROLE builder CREATEDB; RESET ROLE")
	agree()
	w.exec(w.admin, "SET ROLE ours; REVOKE clerks, auditors FROM app; RESET ROLE")
	agree()
	w.expect(w.reader, "SELECT rolcreatedb OR rolcreaterole OR pg_has_role(oid, 'clerks', 'MEMBER') FROM pg_authid WHERE rolname = 'ours'", "false")
}

func TestAStatementOfAnotherMajorVersionIsNotRepeated(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('test', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	conn := s.Connect("postgres")
	_, err := conn.Exec(t.Context(), `SET tidemark.internal = on; SELECT tidemark.take_term()`)
	pgtest.Must(t, err)
	for _, major := range []int{pgtest.Major(t) + 1, pgtest.Major(t)} {
		_, err := conn.Exec(t.Context(), `SELECT tidemark.apply_schema_change(apply_term, 1, 0, $1) FROM tidemark.node`,
			fmt.Appendf(nil, `{"sql":"CREATE SCHEMA x","role":"postgres","time":"1","settings":{},"postgres":"%d"}`, major))
		if (err == nil) != (major == pgtest.Major(t)) {
			t.Errorf("a statement of version %d gave %v", major, err)
		}
	}
}
