package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// readDuring sends each query on a connection of its own while a migration is prepared on the standby, and commits that once they
// all wait. The queries take its D for %d. An answer is the first value, or the SQLSTATE of a refusal.
func (w *schemaTwins) readDuring(migration string, queries ...string) []string {
	w.t.Helper()
	var readers []*pgx.Conn
	for _, query := range queries {
		conn := w.standby.Connect(pgserver.Superuser)
		w.exec(conn, fmt.Sprintf(query, w.u)) // With its caches filled, the parser waits for no lock.
		readers = append(readers, conn)
	}
	w.exec(w.app, migration)
	w.read()
	pgtest.Must(w.t, w.prepare())
	w.pending = nil
	w.u++
	w.exec(w.applier, fmt.Sprintf(`INSERT INTO tidemark.markers (number, epoch, u, d, time, nodes, checksum, previous)
		VALUES (%d, 1, %[1]d, %[1]d, now(), 1, '', '')`, w.u))

	var replies []*pgconn.MultiResultReader
	for i, query := range queries {
		conn := readers[i].PgConn()
		sql := fmt.Sprintf(query, w.u)
		replies = append(replies, conn.Exec(w.t.Context(), sql))
		pgtest.Eventually(w.t, "the reader waits or has ended", func() bool {
			return w.text(w.reader, fmt.Sprintf(`SELECT query = $$%s$$ AND (state = 'idle' OR wait_event_type IN ('Lock', 'Extension'))
				FROM pg_stat_activity WHERE pid = %d`, sql, conn.PID())) == "true"
		})
	}
	w.exec(w.applier, "COMMIT PREPARED 'batch'")

	var answers []string
	for _, reply := range replies {
		results, err := reply.ReadAll()
		if err != nil {
			answers = append(answers, database.ServerError(err).Code)
		} else {
			answers = append(answers, string(results[len(results)-1].Rows[0][0]))
		}
	}
	return answers
}

func TestSchemaPastHasAPartitionThatIsAttachedDuringTheRead(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (i int) PARTITION BY LIST (i); CREATE TABLE others PARTITION OF p DEFAULT; INSERT INTO p VALUES (1), (2), (3)`)
	answers := w.readDuring(`CREATE TABLE p1 AS SELECT 1 AS i; DELETE FROM others WHERE i = 1; ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1)`,
		`SELECT count(*) FROM tidemark.at(NULL::s.p, %d)`,
		`SELECT count(*) FROM tidemark.at(NULL::s.p, %d) WITH ORDINALITY`)

	// The second waits for the batch and not for a lock, so on a slow machine it may give up.
	if answers[0] != "3" || (answers[1] != "3" && answers[1] != "55000") {
		t.Fatalf("the table always had 3 rows, and the reads gave %v", answers)
	}
}

func TestSchemaPastRefusesAReadWhoseNamesPassOnMeanwhile(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE a AS SELECT 'old' v; CREATE TABLE b AS SELECT 'new' v; CREATE TABLE c AS SELECT 'old' v, 'new' w;
		CREATE SCHEMA live; CREATE TABLE live.t AS SELECT 'old' v; CREATE SCHEMA staged; CREATE TABLE staged.t AS SELECT 'new' v`)
	queries := []string{
		`SELECT v FROM tidemark.at(NULL::s.a, %d)`,
		`SELECT v FROM tidemark.at(d => %d, some_table => CAST((NULL) AS "s" . /* , */ a)) WITH ORDINALITY`,
		`SELECT v FROM tidemark.at(NULL::s.c, %d)`,
		`SELECT (tidemark.at(NULL::s.c, %d)).v`,
		`SELECT v FROM tidemark.at(NULL::live.t, %d)`,
	}
	answers := w.readDuring(`ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME v TO old; ALTER TABLE c RENAME w TO v;
		ALTER SCHEMA live RENAME TO old; ALTER SCHEMA staged RENAME TO live`, queries...)
	for i, query := range queries {
		if answers[i] != "new" && answers[i] != "55000" {
			t.Errorf("%s gave %s", query, answers[i])
		}
		w.expect(w.reader, fmt.Sprintf(query, w.u), "new")
	}
}

func TestSchemaPastFollowsNamesInAPreparedStatement(t *testing.T) {
	w := startSchemaTwins(t)
	d := w.replicates(`CREATE TABLE a AS SELECT 'old' v; CREATE TABLE b AS SELECT 'new' v; CREATE TABLE c AS SELECT 'old' v, 'new' w`,
		// A view stays with its table, and both sides must store it as it was written.
		`SELECT 1; CREATE VIEW first AS SELECT v FROM tidemark.at(NULL::a, 1)`)
	expectAll := func(want string) {
		t.Helper()
		for _, query := range []string{
			`SELECT v FROM tidemark.at(NULL::s.a, $1)`,
			`SELECT v FROM tidemark.at(NULL::s.a, $1) WITH ORDINALITY`,
			`WITH past AS (SELECT v FROM tidemark.at(NULL::s.c, $1)) TABLE past UNION TABLE past`,
			`SELECT (SELECT (tidemark.at(NULL::s.c, $1)).v)`,
		} {
			var got string
			pgtest.Must(t, w.reader.QueryRow(t.Context(), query, d).Scan(&got)) // the connection keeps it prepared
			if got != want {
				t.Errorf("%s gave %s, not %s", query, got, want)
			}
		}
	}
	expectAll("old")
	w.exec(w.app, `ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME v TO old; ALTER TABLE c RENAME w TO v`)
	d = w.ship()
	expectAll("new")
	w.expect(w.reader, `TABLE s.first`, "old")
	w.expect(w.reader, `SELECT count(*) FROM pg_rewrite WHERE ev_class = 's.first'::regclass AND ev_action::text LIKE '%*AT*%'`, "0")
}

func TestSchemaPastFollowsNamesInAnAssignmentThatBeginsLikeCreate(t *testing.T) {
	w := startSchemaTwins(t)
	d := w.replicates(`CREATE TABLE a AS SELECT 'old' v; CREATE TABLE b AS SELECT 'new' v;
		CREATE FUNCTION past(d bigint) RETURNS text LANGUAGE plpgsql AS $$ DECLARE created text;
		BEGIN created := (SELECT v FROM tidemark.at(NULL::s.a, d)); RETURN created; END $$`)
	w.expect(w.reader, fmt.Sprintf(`SELECT s.past(%d)`, d), "old")
	w.exec(w.app, `ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a`)
	w.expect(w.reader, fmt.Sprintf(`SELECT s.past(%d)`, w.ship()), "new")
}

func TestSchemaPastOfANameThatAnEmptyPartitionedTableTook(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(`CREATE TABLE t AS SELECT 1 AS i`)
	w.replicates(`ALTER TABLE t RENAME TO old; CREATE TABLE t (i int) PARTITION BY LIST (i)`)
	w.cannotShowAt("s.t", first, "55000")
}

func TestSchemaPastOfANameThatAnEmptyPartitionedTableHad(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE SCHEMA o`)
	for _, table := range []string{"s.renamed", "s.moved", "s.dropped", "o.t"} {
		w.exec(w.app, fmt.Sprintf(`CREATE TABLE %s (i int) PARTITION BY LIST (i)`, table))
	}
	first := w.replicates(`CREATE TABLE a AS SELECT 1 AS i; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a;
		CREATE SCHEMA staged; CREATE TABLE staged.t AS TABLE a`)
	w.replicates(`ALTER TABLE renamed RENAME TO away; DROP TABLE dropped; ALTER SCHEMA o RENAME TO old; ALTER TABLE moved SET SCHEMA old`)
	last := w.replicates(`ALTER TABLE a RENAME TO renamed; ALTER TABLE b RENAME TO moved; ALTER TABLE c RENAME TO dropped; ALTER SCHEMA staged RENAME TO o`)
	for _, table := range []string{"s.renamed", "s.moved", "s.dropped", "o.t"} {
		w.cannotShowAt(table, first, "55000")
		w.showsAt(table, last, "(1)")
	}
	w.expect(w.reader, fmt.Sprintf(`SELECT string_agg(name, ' ' ORDER BY name) FROM tidemark.tables_at(%d)`, first), "s.a s.b s.c staged.t")
}

func TestSchemaPastOfAShardFromBeforeItMovedHere(t *testing.T) {
	w := startSchemaTwins(t)
	staged := w.replicates(`CREATE SCHEMA incoming; CREATE TABLE incoming.t AS SELECT 1 AS i; CREATE TABLE single AS SELECT 1 AS i;
		CREATE TABLE incoming.p (i int) PARTITION BY LIST (i); CREATE TABLE part PARTITION OF incoming.p DEFAULT; INSERT INTO part VALUES (1)`)
	moved := w.replicates(`ALTER SCHEMA incoming RENAME TO shard_1; ALTER TABLE single SET SCHEMA shard_1`)
	for _, table := range []string{"shard_1.t", "shard_1.p", "shard_1.single"} {
		w.cannotShowAt(table, staged, "55000")
		w.showsAt(table, moved, "(1)")
	}

	// A rename within the shard is followed, and so is the shard's departure.
	w.replicates(`ALTER TABLE shard_1.t RENAME TO u`)
	w.showsAt("shard_1.u", moved, "(1)")
	w.replicates(`ALTER SCHEMA shard_1 RENAME TO gone`)
	w.showsAt("gone.u", moved, "(1)")
}

func TestSchemaPastOfANameThatARelationWithoutADefinitionHad(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE FOREIGN DATA WRAPPER nowhere; CREATE SERVER far FOREIGN DATA WRAPPER nowhere; GRANT USAGE ON FOREIGN SERVER far TO app`)
	first := w.replicates(`CREATE TABLE a AS SELECT 1 AS i; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a; CREATE TABLE d AS TABLE a;
		CREATE VIEW viewed AS SELECT 2 AS i; CREATE MATERIALIZED VIEW kept AS SELECT 2 AS i; CREATE UNLOGGED TABLE unlogged (i int);
		CREATE FOREIGN TABLE remote (i int) SERVER far; CREATE TABLE other AS TABLE a;
		CREATE SCHEMA o; CREATE VIEW o.t AS SELECT 2 AS i; CREATE SCHEMA staged; CREATE TABLE staged.t AS TABLE a`)
	w.replicates(`DROP VIEW viewed; ALTER MATERIALIZED VIEW kept RENAME TO away; DROP TABLE unlogged; ALTER SCHEMA o RENAME TO old`)
	last := w.replicates(`ALTER FOREIGN TABLE remote SET SCHEMA old; ALTER TABLE a RENAME TO viewed; ALTER TABLE b RENAME TO kept;
		ALTER TABLE c RENAME TO unlogged; ALTER TABLE d RENAME TO remote; ALTER SCHEMA staged RENAME TO o; ALTER TABLE other RENAME TO unused`)
	for _, table := range []string{"s.viewed", "s.kept", "s.unlogged", "s.remote", "o.t"} {
		w.cannotShowAt(table, first, "55000")
		w.showsAt(table, last, "(1)")
	}
	w.showsAt("s.unused", first, "(1)")
}

func TestSchemaPastOfAColumnThatMovedToATypeWithOtherFields(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(`CREATE TYPE parties AS (payer int, payee int); CREATE TYPE swapped AS (payee int, payer int); CREATE TYPE wider AS (payer bigint, payee bigint);
		CREATE TYPE deal AS (who parties); CREATE TYPE swapped_deal AS (who swapped);
		CREATE TABLE direct AS SELECT (1, 2)::parties AS who; CREATE TABLE by_text AS TABLE direct; CREATE TABLE widened AS TABLE direct;
		CREATE TABLE nested AS SELECT ARRAY[ROW(who)::deal] AS deals FROM direct;
		CREATE TABLE whole (who parties, n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT; INSERT INTO whole TABLE direct`)
	const swap = ` ALTER who TYPE swapped USING ((who).payee, (who).payer)::swapped`
	last := w.replicates(`ALTER TABLE direct`+swap, `ALTER TABLE whole`+swap,
		`ALTER TABLE by_text ALTER who TYPE text`, `ALTER TABLE by_text ALTER who TYPE swapped USING (2, 1)::swapped`,
		`ALTER TABLE nested ALTER deals TYPE swapped_deal[] USING ARRAY[ROW((2, 1))::swapped_deal]`,
		`ALTER TABLE widened ALTER who TYPE wider USING who::text::wider`)
	for _, table := range []string{"s.direct", "s.by_text", "s.nested", "s.whole", "s.part"} {
		w.cannotShowAt(table, first, "55000")
	}
	w.showsAt("s.direct", last, `("(2,1)")`)
	w.showsAt("s.widened", first, `("(1,2)")`)
}

func TestSchemaPastRefusesATypeThatWasBoundUnderANameThatHasPassedOn(t *testing.T) {
	w := startSchemaTwins(t)
	d := w.replicates(`CREATE TABLE a AS SELECT 'old' v; CREATE TABLE b AS SELECT 'new' v; CREATE TABLE c AS SELECT 'same' v;
		CREATE FUNCTION by_variable(d bigint) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r s.a%ROWTYPE;
		BEGIN IF d IS NULL THEN RETURN NULL; END IF; RETURN (SELECT v FROM tidemark.at(r, d)); END $$;
		CREATE FUNCTION wrapper(t anyelement, d bigint) RETURNS SETOF anyelement LANGUAGE sql STABLE AS 'SELECT * FROM tidemark.at(t, d)'`)
	const prepare = `PREPARE q AS SELECT v FROM s.wrapper(NULL::s.a, $1); PREPARE renamed AS SELECT v FROM s.wrapper(NULL::s.c, $1)`
	compiled, forgetful := w.standby.Connect(pgserver.Superuser), w.standby.Connect(pgserver.Superuser)
	w.exec(compiled, `SELECT s.by_variable(NULL)`) // it binds the type, and does not reach the call
	for _, conn := range []*pgx.Conn{w.reader, forgetful} {
		w.exec(conn, prepare, fmt.Sprintf(`EXECUTE q(%d); EXECUTE renamed(%[1]d); SELECT s.by_variable(%[1]d)`, d))
	}
	w.exec(w.app, `ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO unused`)
	d = w.ship()
	w.fails(w.reader, fmt.Sprintf(`EXECUTE q(%d)`, d), "55000")
	w.fails(w.reader, fmt.Sprintf(`SELECT s.by_variable(%d)`, d), "55000")
	w.fails(compiled, fmt.Sprintf(`SELECT s.by_variable(%d)`, d), "55000")
	w.exec(w.reader, fmt.Sprintf(`EXECUTE renamed(%d)`, d))
	w.expect(w.reader, fmt.Sprintf(`SELECT v FROM s.wrapper(NULL::s.a, %d)`, d), "new")
	w.expect(w.standby.Connect(pgserver.Superuser), fmt.Sprintf(`SELECT s.by_variable(%d) || v FROM s.wrapper(NULL::s.old, %[1]d)`, d), "newold")

	w.exec(w.applier, `DELETE FROM tidemark.former_definitions`) // as when history has been pruned
	w.fails(forgetful, fmt.Sprintf(`EXECUTE q(%d)`, d), "55000")
}

func TestSchemaPastRefusesATypeThatWasBoundBeforeAllHistory(t *testing.T) {
	w := startSchemaTwins(t)
	for i, swap := range []string{
		`ALTER TABLE x{n}.t RENAME TO old; CREATE TABLE x{n}.t AS SELECT 'new' v`,
		`CREATE SCHEMA attic; ALTER TABLE x{n}.t SET SCHEMA attic; CREATE TABLE x{n}.t AS SELECT 'new' v`,
		`ALTER SCHEMA x{n} RENAME TO cellar; CREATE SCHEMA x{n}; CREATE TABLE x{n}.t AS SELECT 'new' v`,
	} {
		numbered := strings.NewReplacer("{n}", fmt.Sprint(i)).Replace
		w.replicates(numbered(`CREATE SCHEMA x{n}; CREATE TABLE x{n}.t AS SELECT 'old' v;
			CREATE FUNCTION read{n}(d bigint) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r x{n}.t%ROWTYPE;
			BEGIN IF d IS NULL THEN RETURN NULL; END IF; RETURN (SELECT v FROM tidemark.at(r, d)); END $$`))
		old := w.standby.Connect(pgserver.Superuser)
		w.exec(old, numbered(`SELECT s.read{n}(NULL)`)) // it binds the type, and does not reach the call
		read := fmt.Sprintf(`SELECT s.read%d(%d)`, i, w.replicates(numbered(swap)))
		w.exec(w.applier, `DELETE FROM tidemark.former_definitions`) // as when history has been pruned
		w.fails(old, read, "55000")
		w.expect(w.standby.Connect(pgserver.Superuser), read, "new")
	}

	// A connection to the primary may outlive a handoff, so the primary has the names too. They go with their tables.
	const names = `SELECT string_agg(name, ' ' ORDER BY name) FROM tidemark.former_names`
	w.expect(w.admin, names, "x0.t x1.t x2.t")
	w.replicates(`DROP SCHEMA attic, cellar CASCADE`)
	w.expect(w.reader, names, "x0.t")
}
