package extension_test

import (
	"io"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAStepDownEndsWhoeverUsesTheServerAsThePrimary(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`CREATE TABLE t (id int); CREATE TABLE loaded (id int)`)
	ends := map[string]bool{
		`BEGIN; LOCK t IN SHARE MODE`:                          true,
		`BEGIN; DECLARE c CURSOR FOR TABLE t FOR UPDATE`:       true,
		`SELECT pg_advisory_lock(1)`:                           true,
		`LISTEN jobs`:                                          true,
		`LISTEN jobs; COMMIT; SELECT pg_advisory_unlock_all()`: true,
		`LISTEN jobs; COMMIT; BEGIN; UNLISTEN *; ROLLBACK`:     true,

		`LISTEN jobs; COMMIT; UNLISTEN *`:             false,
		`BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t`: false,
	}
	sessions := map[string]rowsConn{}
	for sql := range ends {
		sessions[sql] = s.as("postgres")
		sessions[sql].run(sql)
	}
	rows, feed := io.Pipe()
	loader, loaded := s.as("postgres"), make(chan struct{})
	go func() {
		_, _ = loader.PgConn().CopyFrom(t.Context(), rows, `COPY loaded FROM STDIN`) // its lock shows whether it runs
		close(loaded)
	}()
	defer func() { feed.Close(); <-loaded }()
	loads := func() bool {
		return rowsValue[bool](s.rowsConn, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'loaded'::regclass)`)
	}
	pgtest.Eventually(t, "the COPY has begun", loads)

	s.run(`SELECT tidemark.drain(1)`)
	s.run(`BEGIN`)
	const late = `BEGIN; PREPARE p AS TABLE t FOR UPDATE`
	sessions[late] = s.as("postgres")
	sessions[late].run(late)
	s.run(`SELECT tidemark.take_side('standby', 2); COMMIT`)
	for sql, session := range sessions {
		if err := session.try(`SELECT`); (err != nil) != ends[sql] {
			t.Errorf("after %s, the session gave %v", sql, err)
		}
	}
	pgtest.Eventually(t, "the COPY is ended", func() bool { return !loads() })
}

func TestASessionOfAFormerPrimaryEndsWhenItLocksOrListens(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	uses := []string{`LISTEN jobs`, `SELECT pg_try_advisory_lock(1)`, `DO $$ DECLARE x text := pg_advisory_xact_lock_shared(1, 2); BEGIN END $$`}
	var during, after []rowsConn
	for range uses {
		during, after = append(during, s.as("postgres")), append(after, s.as("postgres"))
	}
	begun := s.as("postgres")
	begun.run(`BEGIN; LISTEN jobs`)

	s.run(`BEGIN; SELECT tidemark.take_side('standby', 2)`)
	for i, sql := range uses {
		during[i].refuses("57P01", sql)
	}
	s.run(`COMMIT`)
	begun.refuses("57P01", `COMMIT`)
	for i, sql := range uses {
		after[i].run(`SELECT`)
		after[i].refuses("57P01", sql)
		s.as("postgres").run(sql)
	}
}

func TestAStandbyRefusesToClusterByAnotherIndex(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE); ALTER TABLE t CLUSTER ON t_pkey`)
	owner := s.as("postgres")
	owner.refuses("25006", `CLUSTER t USING t_v_key`)
	owner.run(`CLUSTER t`)
	owner.run(`CREATE TEMP TABLE scratch (id int PRIMARY KEY)`)
	owner.run(`CLUSTER scratch USING scratch_pkey`)
}

// Such rows leave no record of their own, so only that of the truncation can stop a slot.
func TestAStandbysOtherConsumersAreStoppedAtRowsThatGoWithTheirFiles(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE u (LIKE t INCLUDING ALL)`,
		`INSERT INTO t SELECT generate_series(1, 50000); INSERT INTO u VALUES (1, 1)`)
	standby := rowsConn{w.applier, t}
	for _, empty := range []func(){
		func() { w.replicates(`TRUNCATE t`) },
		func() {
			standby.run(`SELECT tidemark.replace_rows($1, 9, 0, ARRAY[id], ARRAY[$2::bytea]) FROM tidemark.tables WHERE relid = 's.u'::regclass`,
				w.term, rowsDelta(rowsDelete(1, 1)))
		},
	} {
		const read = `SELECT FROM pg_logical_slot_get_changes('cdc', NULL, NULL)`
		standby.run(`SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')`)
		standby.run(read)
		empty()
		standby.refuses("55000", read)
		standby.run(`SELECT pg_drop_replication_slot('cdc')`)
	}
}

func TestNoOtherPluginSendsWhatAStandbyHasApplied(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby", "logical_decoding_work_mem = 64kB")
	s.define(`CREATE TABLE t (id int)`)
	const read = `SELECT FROM pg_logical_slot_get_changes('feed', NULL, NULL, 'stream-changes', 'on')`
	for name, apply := range map[string]func(){
		"small":    func() { s.run(`INSERT INTO t VALUES (1)`) },
		"streamed": func() { s.run(`INSERT INTO t SELECT generate_series(1, 5000)`) },
		"prepared": func() {
			s.run(`BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'p'`)
			s.run(`COMMIT PREPARED 'p'`)
		},
		"prepared, and read before its commit": func() {
			s.run(`BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'p'`)
			s.run(read)
			s.run(`COMMIT PREPARED 'p'`)
		},
	} {
		t.Log(name)
		s.run(`SELECT pg_create_logical_replication_slot('feed', 'test_decoding', twophase => true)`)
		s.run(`UPDATE tidemark.node SET side = side`)
		s.run(read)
		apply()
		s.refuses("55000", read)
		s.run(`SELECT pg_drop_replication_slot('feed')`)
	}
}

func TestAStandbyRetiresThePublicationsThatItCannotKeepRight(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE SCHEMA later;
		CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT`)
	const live = `SELECT string_agg(pubname, ' ' ORDER BY pubname) FROM pg_publication WHERE pubname NOT LIKE 'retired%'`
	w.exec(w.applier, `CREATE PUBLICATION whole FOR TABLES IN SCHEMA later WITH (publish_via_partition_root)`)
	w.replicates(`CREATE TABLE later.t (id int)`)
	w.expect(w.applier, live, "whole")
	w.replicates(`CREATE TABLE later.p (id int) PARTITION BY LIST (id)`)
	w.expect(w.applier, live, "NULL")

	w.exec(w.admin, `CREATE TABLE scratch.own (v int)`, `CREATE PUBLICATION own FOR TABLE scratch.own; CREATE PUBLICATION whole FOR TABLE s.parted;
		CREATE PUBLICATION filtered FOR TABLE s.part WHERE (id > 0);
		CREATE PUBLICATION inserts FOR TABLE s.part WITH (publish = insert); CREATE PUBLICATION root FOR TABLE s.parted WITH (publish_via_partition_root)`,
		`SELECT tidemark.take_side('standby', 2)`)
	w.expect(w.admin, live, "own")
}

func TestAFormerPrimarysSubscriberGetsWhatCameBeforeAndThenStops(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`CREATE TABLE t (id int)`)
	s.run(`CREATE PUBLICATION reports FOR TABLE t`)
	s.run(`SELECT pg_create_logical_replication_slot('reports', 'pgoutput')`)
	s.run(`INSERT INTO t VALUES (1)`)
	before := rowsValue[string](s.rowsConn, `SELECT pg_current_wal_insert_lsn()::text`)
	s.run(`SELECT tidemark.take_side('standby', 2)`)
	s.run(`DELETE FROM t`)
	changes := func(through string) string {
		return `SELECT string_agg(chr(get_byte(data, 0)), '')
			FROM pg_logical_slot_get_binary_changes('reports', ` + through + `, NULL, 'proto_version', '1', 'publication_names', 'reports')`
	}
	if sent := rowsValue[string](s.rowsConn, changes(`'`+before+`'`)); sent != "BRIC" {
		t.Errorf("the subscriber got the messages %s, and not one insert", sent)
	}
	s.refuses("42704", changes("NULL"))
}

func TestNoPublicationSendsWhatAStandbyHasApplied(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby", "logical_decoding_work_mem = 64kB")
	s.define(`CREATE TABLE small (id int); CREATE TABLE large (id int); CREATE TABLE emptied (id int); CREATE TABLE quiet (id int)`)
	for _, table := range []string{"small", "large", "emptied", "quiet"} {
		s.run(`CREATE PUBLICATION ` + table + ` FOR TABLE ` + table)
	}
	s.run(`SELECT pg_create_logical_replication_slot('reports', 'pgoutput')`)
	s.apply(10, "small", rowsInsert(1))
	s.run(`INSERT INTO large SELECT generate_series(1, 5000)`)
	s.run(`TRUNCATE emptied`)
	s.publish(10)
	commits := func(publication, streaming string) string {
		return `SELECT count(*) FROM pg_logical_slot_peek_binary_changes('reports', NULL, NULL, 'proto_version', '2',
			'streaming', '` + streaming + `', 'publication_names', '` + publication + `') WHERE chr(get_byte(data, 0)) = 'C'`
	}
	s.refuses("55000", commits("small", "off"))

	// A subscriber may come only after the promotion. A publication that was made ahead of it then works.
	s.run(`SELECT tidemark.take_side('primary', 2)`)
	s.run(`INSERT INTO quiet VALUES (1)`)
	for _, streaming := range []string{"off", "on"} {
		for _, table := range []string{"small", "large", "emptied"} {
			s.refuses("55000", commits(table, streaming))
		}
		s.expect("1", commits("quiet", streaming))
	}
}

func TestAStandbyRetiresThePublicationsOfATableThatIsMadeUnlogged(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE other (id int); CREATE TABLE parted (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT`)
	w.exec(w.applier, `CREATE PUBLICATION named FOR TABLE s.part; CREATE PUBLICATION parent FOR TABLE s.parted;
		CREATE PUBLICATION schema FOR TABLES IN SCHEMA s; CREATE PUBLICATION other FOR TABLE s.other`)
	w.replicates(`ALTER TABLE part SET UNLOGGED`, `ALTER TABLE part SET LOGGED`)
	w.expect(w.applier, `SELECT string_agg(pubname, ' ') FROM pg_publication WHERE pubname NOT LIKE 'retired%'`, "other")
}

func TestAStandbysPublicationStopsNoStatement(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int, v int, extra int); CREATE TABLE heir () INHERITS (t); CREATE TABLE plain (id int PRIMARY KEY)`)
	w.exec(w.applier, `CREATE PUBLICATION p FOR TABLE ONLY s.t WHERE (extra > 0), s.heir WHERE (v > 0), s.plain;
		CREATE PUBLICATION q FOR TABLE s.heir (id, v) WITH (publish = insert)`)
	w.replicates(`ALTER TABLE t DROP extra`, `ALTER TABLE t ALTER v TYPE bigint`, `ALTER TABLE plain SET UNLOGGED`)
}

func TestNoTransactionOnAStandbyKeepsTheLocksOfMaintenance(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t CLUSTER ON t_pkey`)
	owner := s.as("postgres")
	for _, sql := range []string{`REINDEX TABLE t`, `REINDEX INDEX t_pkey`, `CLUSTER t`} {
		owner.run(sql)
		owner.run(`BEGIN`)
		owner.refuses("25001", sql)
		owner.run(`ROLLBACK`)
	}
	owner.run(`BEGIN; CREATE TEMP TABLE scratch (id int PRIMARY KEY); REINDEX TABLE scratch; COMMIT`)
	owner.run(`SET tidemark.internal = on; REINDEX TABLE t`)
}

func TestAStepDownEndsAWorkerThatHoldsRows(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(3600); RETURN NEW; END$$;
		CREATE TRIGGER linger AFTER INSERT ON k FOR EACH ROW EXECUTE FUNCTION linger(); ALTER TABLE k ENABLE ALWAYS TRIGGER linger`)
	s.subscribe().Exec(`INSERT INTO k VALUES (1)`)
	const lingers = `EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND backend_xid IS NOT NULL)`
	commitAwait(t, s.admin, lingers)
	worker := commitAsk(t, s.admin, `SELECT pid FROM pg_stat_subscription`)
	commitExpect(t, s.admin, `SELECT tidemark.take_side('standby', 2)`, "")
	commitAwait(t, s.admin, `NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = `+worker+`)`)
}
