package extension_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startBlocked starts a statement, and returns once that waits for a lock.
func (w *schemaTwins) startBlocked(conn *pgx.Conn, sql string) <-chan error {
	w.t.Helper()
	waits := fmt.Sprintf("SELECT cardinality(pg_blocking_pids(%d)) > 0", conn.PgConn().PID())
	ended := make(chan error, 1)
	go func() {
		_, err := conn.Exec(w.t.Context(), sql)
		ended <- err
	}()
	pgtest.Eventually(w.t, sql+" waits", func() bool { return w.text(w.admin, waits) == "true" })
	return ended
}

// A transaction remembers that a name meant nothing, or a local table, until it next takes a new lock.
func TestAStatementOnATableThatWasMadeMeanwhile(t *testing.T) {
	w := startSchemaTwins(t)
	late := w.primary.Connect(pgserver.Superuser)
	w.exec(late, "SET search_path = s, scratch")
	for _, local := range []string{"", "CREATE TABLE scratch.t (id int, amount int)"} {
		for _, sql := range []string{
			"ALTER TABLE t ALTER amount TYPE bigint USING amount * 100, ADD token uuid DEFAULT gen_random_uuid()",
			"ALTER TABLE IF EXISTS t ADD token uuid DEFAULT gen_random_uuid()",
			"ALTER TABLE t RENAME amount TO cents", "CREATE INDEX ON t (amount)", "TRUNCATE t", "DROP TABLE IF EXISTS t",
		} {
			t.Log(local, sql)
			w.exec(late, local, "BEGIN; SELECT to_regclass('t')")
			w.replicates("CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t VALUES (1, 1), (2, 2)")
			w.exec(late, sql, "COMMIT")
			w.replicates()
			w.replicates("DROP TABLE IF EXISTS t", "DROP TABLE IF EXISTS scratch.t")
		}
	}
}

func TestAStatementWhoseLocalTableGoesWhileItWaits(t *testing.T) {
	w := startSchemaTwins(t)
	late := w.primary.Connect("app")
	w.exec(late, "SET search_path = scratch, s")
	for sql, want := range map[string]string{
		"ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()": "42P01", "CREATE INDEX ON t (id)": "42P01", "DROP TABLE t": "", "TRUNCATE t": "",
	} {
		w.replicates("CREATE TABLE t AS SELECT 1 AS id", "CREATE TABLE scratch.t (id int)")
		w.exec(w.app, "BEGIN; DROP TABLE scratch.t")
		ended := w.startBlocked(late, sql)
		w.exec(w.app, "COMMIT")
		if err := <-ended; database.ServerError(err).Code != want {
			t.Fatalf("%s gave %v", sql, err)
		}
		w.replicates()
		w.replicates("DROP TABLE IF EXISTS t")
	}
}

// A view, a function with a parsed body and a foreign key hold their table by its OID, so they follow it out of the shard.
func TestAWriteThatWaitedWhileItsShardLeft(t *testing.T) {
	w := startSchemaTwins(t)
	late := w.primary.Connect("app")
	for _, c := range []struct{ schema, change, want string }{
		{"shard_1", "ALTER SCHEMA shard_1 RENAME TO departed", "42P01"},
		{"shard_1", "ALTER SCHEMA shard_1 RENAME TO departed; REVOKE ALL ON SCHEMA departed FROM PUBLIC", "42P01"},
		{"shard_1", "GRANT USAGE ON SCHEMA shard_1 TO PUBLIC", ""},
		{"blue", "ALTER SCHEMA blue RENAME TO departed", ""},
	} {
		for _, write := range []string{"INSERT INTO %s.payments VALUES (2)", "SELECT %s.pay()", "DELETE FROM accounts -- %s"} {
			w.exec(w.app, fmt.Sprintf(`CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
				CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.ledger (id int, account int REFERENCES accounts ON DELETE CASCADE);
				CREATE VIEW %[1]s.payments AS TABLE %[1]s.ledger;
				CREATE FUNCTION %[1]s.pay() RETURNS void LANGUAGE sql BEGIN ATOMIC INSERT INTO %[1]s.ledger VALUES (2); END`, c.schema),
				"BEGIN; LOCK "+c.schema+".ledger")
			ended := w.startBlocked(late, fmt.Sprintf(write, c.schema))
			w.exec(w.app, c.change, "COMMIT")
			if err := <-ended; database.ServerError(err).Code != c.want {
				t.Fatalf("after %s, %s gave %v", c.change, write, err)
			}
			if c.want != "" { // whoever means the schema under its new name may write to it
				w.exec(late, "INSERT INTO departed.payments VALUES (3)")
				w.exec(w.app, "ALTER SCHEMA departed RENAME TO shard_1", "ALTER SCHEMA shard_1 RENAME TO departed; SELECT departed.pay()")
			}
			w.replicates("DROP SCHEMA IF EXISTS shard_1, departed CASCADE; DROP TABLE accounts")
		}
	}
}

const movingShard = `CREATE SCHEMA shard_1; CREATE TABLE ledgers (id int) PARTITION BY LIST (id);
	CREATE TABLE shard_1.ledger PARTITION OF ledgers DEFAULT; CREATE VIEW shard_1.payments AS TABLE shard_1.ledger;
	CREATE FUNCTION shard_1.pay() RETURNS void LANGUAGE sql BEGIN ATOMIC INSERT INTO shard_1.ledger VALUES (2); END`

func TestAWriteThatFoundItsWayBeforeItsShardLeft(t *testing.T) {
	w := startSchemaTwins(t)
	late := w.primary.Connect(pgserver.Superuser)
	run := func(sql string) error {
		_, err := late.Exec(t.Context(), sql)
		return err
	}
	amidMove := func(sql string) error {
		w.exec(w.app, "BEGIN; LOCK shard_1.ledger")
		ended := w.startBlocked(late, sql)
		w.exec(w.app, "ALTER SCHEMA shard_1 RENAME TO departed", "COMMIT")
		return <-ended
	}
	for name, write := range map[string]func() error{
		"a row for a partition": func() error { return amidMove("INSERT INTO s.ledgers VALUES (1)") },
		"a copy to a partition": func() error { return amidMove("COPY s.ledgers FROM PROGRAM 'echo 1'") },
		"a statement that was prepared amid the move": func() error {
			pgtest.Must(t, amidMove("PREPARE pay AS INSERT INTO shard_1.payments VALUES (1)"))
			return run("EXECUTE pay")
		},
		"a call in a transaction from before the move": func() error {
			w.exec(late, "SELECT shard_1.pay()", "SELECT shard_1.pay()", "BEGIN")
			w.exec(w.app, "ALTER SCHEMA shard_1 RENAME TO departed")
			defer w.exec(late, "ROLLBACK")
			return run("SELECT shard_1.pay()")
		},
	} {
		w.exec(w.app, movingShard)
		if err := write(); !slices.Contains([]string{"42P01", "3F000"}, database.ServerError(err).Code) {
			t.Errorf("%s gave %v", name, err)
		}
		w.exec(late, "INSERT INTO departed.payments VALUES (3)")
		w.replicates("DROP SCHEMA departed CASCADE; DROP TABLE ledgers")
	}
}

// The earlier versions of a schema's row, which show its earlier names, are gone by the time of the write.
func TestAGrantAmidATransactionIsNotTakenForAShardsMove(t *testing.T) {
	w := startSchemaTwins(t)
	job := w.primary.Connect("app")
	w.replicates(movingShard, "CREATE TABLE totals (id int)")
	w.exec(job, "BEGIN")
	w.exec(w.app, "BEGIN; LOCK totals")
	ended := w.startBlocked(job, "TABLE s.totals")
	w.exec(w.app, "GRANT USAGE ON SCHEMA shard_1, s TO PUBLIC", "COMMIT")
	pgtest.Must(t, <-ended)
	w.replicates()
	w.exec(w.admin, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots", "VACUUM pg_namespace")
	w.exec(job, "INSERT INTO shard_1.ledger VALUES (1)", "INSERT INTO s.totals VALUES (1)", "COMMIT")
}

func TestAConcurrentBuildWhoseTableIsShadowedMeanwhile(t *testing.T) {
	w := startSchemaTwins(t)
	builder, writer := w.primary.Connect("app"), w.primary.Connect("app")
	w.replicates("CREATE SCHEMA front; CREATE TABLE t (id int)")
	w.exec(builder, "SET search_path = front, s")
	w.exec(writer, "BEGIN; INSERT INTO t VALUES (1)")
	ended := w.startBlocked(builder, "CREATE UNIQUE INDEX CONCURRENTLY by_id ON t (id)")
	w.exec(w.app, "CREATE TABLE front.t (id int)")
	w.exec(writer, "COMMIT")
	pgtest.Must(t, <-ended)
	w.replicates()
}

func TestAShardCannotMoveAwayFromWhatStillWritesToIt(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE SCHEMA shard_1; CREATE TABLE shard_1.ledger (id int); CREATE VIEW shard_1.payments AS TABLE shard_1.ledger;
		CREATE VIEW report AS SELECT count(*) FROM shard_1.ledger;
		CREATE FUNCTION total() RETURNS bigint STABLE RETURN (SELECT count(*) FROM shard_1.ledger)`)
	const move = `BEGIN; ALTER SCHEMA shard_1 RENAME TO departed; `
	const prepare = `PREPARE TRANSACTION 'tidemark:n1:move'`
	other := w.primary.Connect("app")
	w.exec(other, `BEGIN; SELECT txid_current(); PREPARE TRANSACTION 'tidemark:n0:move'`)
	decide := fmt.Sprintf(`SELECT tidemark.decide('tidemark:n0:move', '%s'); COMMIT`, w.text(other, `SELECT tidemark.ticket()`))
	for create, drop := range map[string]string{
		`CREATE VIEW way AS TABLE shard_1.payments`:                                                                 `DROP VIEW way`,
		`CREATE PROCEDURE way() BEGIN ATOMIC INSERT INTO shard_1.ledger VALUES (2); END`:                            `DROP PROCEDURE way`,
		`CREATE TABLE way (id int); CREATE RULE r AS ON INSERT TO way DO INSTEAD DELETE FROM shard_1.ledger`:        `DROP TABLE way`,
		`CREATE TABLE way (id int) PARTITION BY LIST (id); ALTER TABLE way ATTACH PARTITION shard_1.ledger DEFAULT`: `ALTER TABLE way DETACH PARTITION ledger; DROP TABLE way`,
	} {
		drop = `SET LOCAL search_path = s, shard_1, departed; ` + drop
		w.exec(w.app, create)
		w.fails(w.app, move+prepare, "2BP01")
		w.fails(w.app, move+decide, "2BP01")
		// A rename on one node alone moves nothing, and nor does one that was taken back.
		w.exec(w.app, move+`COMMIT`, `ALTER SCHEMA departed RENAME TO shard_1`,
			`BEGIN; SAVEPOINT a; ALTER SCHEMA shard_1 RENAME TO departed; ROLLBACK TO a; `+prepare, `ROLLBACK PREPARED 'tidemark:n1:move'`,
			move+drop+`; `+prepare, `ROLLBACK PREPARED 'tidemark:n1:move'`, drop)
	}
}

// PostgreSQL counts a partition that is being detached for a snapshot from before that began.
func TestAStatementWithAnOldSnapshotMeetsAHalfDetachedPartition(t *testing.T) {
	for name, sql := range map[string]string{
		"column":     "ALTER TABLE s.t ADD chance float8 DEFAULT random()",
		"check":      "ALTER TABLE s.t ADD CHECK (v > 0)",
		"truncate":   "TRUNCATE s.t",
		"index":      "CREATE UNIQUE INDEX ON s.t (id, v)",
		"trigger":    "CREATE TRIGGER quiet BEFORE UPDATE ON s.t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"references": "CREATE TABLE s.child (id int REFERENCES s.t)",
	} {
		t.Run(name, func(t *testing.T) {
			w := startSchemaTwins(t)
			late, reader := w.primary.Connect("app"), w.primary.Connect("app")
			w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY LIST (id);
				CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1, 1)`)
			w.exec(late, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			w.exec(reader, "BEGIN; TABLE s.t")
			ended := w.startBlocked(w.app, "ALTER TABLE t DETACH PARTITION t1 CONCURRENTLY")
			w.exec(w.admin, fmt.Sprintf("SELECT pg_cancel_backend(%d)", w.app.PgConn().PID()))
			<-ended
			w.exec(reader, "COMMIT")
			if _, err := late.Exec(t.Context(), sql); err != nil && database.ServerError(err).Code != "40001" {
				t.Fatal(err)
			}
			w.exec(late, "COMMIT")
			w.replicates("ALTER TABLE t DETACH PARTITION t1 FINALIZE")
		})
	}
}

// Some frameworks keep a template of each shard's tables in "public", and choose the shard by search_path.
func TestNoStatementFallsThroughToPublicWhenItsShardHasLeft(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.primary.Connect(pgserver.Superuser), `CREATE TABLE public.ledger (id int); CREATE SEQUENCE public.ids; ALTER TABLE public.ledger OWNER TO app;
		GRANT ALL ON public.ids TO app; GRANT CREATE ON SCHEMA public TO app`)
	w.exec(w.app, `CREATE SCHEMA shard_1; CREATE TABLE shard_1.ledger (id int); CREATE SCHEMA shard_2; CREATE TABLE elsewhere (id int)`)
	late := w.primary.Connect("app")
	w.exec(late, `SET search_path = shard_1, public`, `PREPARE pay AS INSERT INTO ledger VALUES (1)`, `EXECUTE pay`)

	w.exec(w.app, `BEGIN; LOCK shard_1.ledger`)
	waiting := w.startBlocked(late, `INSERT INTO ledger VALUES (2)`)
	w.exec(w.app, `ALTER SCHEMA shard_1 RENAME TO departed`, `COMMIT`)
	if err := <-waiting; database.ServerError(err).Code != "42P01" {
		t.Errorf("a write that waited for the move gave %v", err)
	}
	for _, path := range []string{`shard_1, public`, `shard_1, shard_2, public`, `shard_2, shard_1, public`} {
		w.exec(late, `SET search_path = `+path)
		for _, sql := range []string{
			`INSERT INTO ledger VALUES (3)`, `EXECUTE pay`, `TABLE ledger`, `COPY ledger TO STDOUT`, `TRUNCATE ledger`,
			`SELECT nextval('ids')`, `DO $$ DECLARE name text = 'ids'; id bigint = nextval(name); BEGIN END $$`,
			`DROP TABLE ledger`, `CREATE INDEX CONCURRENTLY ON ledger (id)`, `CREATE TABLE refunds ()`, `GRANT SELECT ON ledger TO PUBLIC`,
		} {
			if _, err := late.Exec(t.Context(), sql); database.ServerError(err).Code != "42P01" {
				t.Errorf("with the path %s, %s gave %v", path, sql, err)
			}
		}
	}
	w.ship()
	w.exec(w.reader, `SET search_path = shard_1, public`)
	w.fails(w.reader, `TABLE ledger`, "42P01")
	w.expect(w.app, `SELECT count(*) FROM public.ledger`, "0")

	w.exec(late, `TABLE tidemark.shards`, `SELECT FROM pg_class`, `INSERT INTO s.elsewhere VALUES (1)`, `CREATE TEMP TABLE scratch AS SELECT 1`, `TABLE scratch`)
	for _, path := range []string{`public, shard_1`, `shard_2, public, shard_1`, `no_such_schema, public`, `"$user", public`} {
		w.exec(late, `SET search_path = `+path, `TABLE ledger`)
	}
	w.exec(late, `SET search_path = shard_1, public`, `ALTER SCHEMA departed RENAME TO shard_1`, `EXECUTE pay`, `TABLE public.ledger`)
}

func TestTheDefaultPathNamesAShardOnlyIfTheNodeHasHadThatShard(t *testing.T) {
	w := startSchemaTwins(t)
	admin := w.primary.Connect(pgserver.Superuser)
	w.exec(admin, `CREATE TABLE public.ledger (id int); GRANT ALL ON public.ledger TO PUBLIC; CREATE ROLE shard_admin; CREATE ROLE shard_1; CREATE ROLE shard_2`,
		`CREATE SCHEMA shard_1; CREATE SCHEMA shard_2`, `ALTER SCHEMA shard_1 RENAME TO departed; DROP SCHEMA shard_2`)
	w.ship()
	for _, conn := range []*pgx.Conn{admin, w.standby.Connect(pgserver.Superuser)} {
		w.exec(conn, `SET search_path = "$user", public`)
		for _, role := range []string{"shard_1", "shard_2"} {
			w.exec(conn, `SET ROLE shard_admin`, `TABLE ledger`, `SET ROLE `+role)
			w.fails(conn, `TABLE ledger`, "42P01")
		}
	}
}

// Workers examine the path too, and so does a function with a path of its own. Neither may take a new snapshot.
func TestAParallelQueryRunsWithAMissingSchemaInItsPath(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TABLE ledger AS SELECT 1 AS id`,
		`CREATE FUNCTION total() RETURNS bigint STABLE PARALLEL SAFE LANGUAGE plpgsql SET search_path = shard_1, s AS 'BEGIN RETURN count(*) FROM ledger; END'`,
		`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`,
		`SET search_path = no_such_schema, s`)
	w.expect(w.app, `SELECT count(*) FROM ledger`, "1")
	w.fails(w.app, `SELECT total() FROM ledger`, "42P01")
}
