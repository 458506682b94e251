package extension_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const wholeSums = `SELECT (SELECT sum(v) FROM shard_1.debits) || '/' || (SELECT sum(v) FROM shard_1.credits)`

// wholeStart gives a standby that has applied only the debit of a transfer. finish applies the rest, and seals the batch.
func wholeStart(t *testing.T, settings ...string) (s *rowsServer, finish func()) {
	s = rowsStart(t, "standby", settings...)
	s.define(`CREATE SCHEMA shard_1; CREATE TABLE shard_1.debits (id int PRIMARY KEY, v int);
		CREATE TABLE shard_1.credits (id int, v int) PARTITION BY RANGE (id); CREATE TABLE shard_1.all_credits PARTITION OF shard_1.credits DEFAULT;
		CREATE VIEW shard_1.sums (v) AS ` + wholeSums + `;
		CREATE FUNCTION shard_1.total(t regclass, OUT v bigint) STABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT sum(v) FROM ' || t INTO v; END $$`)
	s.apply(100, "shard_1.debits", change.Pair{New: rowsImage(1, 0)})
	s.apply(100, "shard_1.all_credits", change.Pair{New: rowsImage(1, 0)})
	s.publish(100)
	s.apply(200, "shard_1.debits", change.Pair{Old: rowsImage(1, 0), New: rowsImage(1, -5)})
	return s, func() {
		s.apply(200, "shard_1.all_credits", change.Pair{Old: rowsImage(1, 0), New: rowsImage(1, 5)})
		s.publish(200)
	}
}

// wholeRead starts a read, and returns once it has ended or waits.
func wholeRead(t *testing.T, s *rowsServer, reader rowsConn, read func() (string, error)) (result func() (string, error)) {
	var got string
	var err error
	done, pid := make(chan struct{}), reader.PgConn().PID()
	go func() {
		got, err = read()
		close(done)
	}()
	pgtest.Eventually(t, "the read ends or waits", func() bool {
		select {
		case <-done:
			return true
		default:
			return rowsValue[bool](s.rowsConn, `SELECT wait_event_type IS NOT DISTINCT FROM 'Extension' FROM pg_stat_get_activity($1)`, pid)
		}
	})
	return func() (string, error) {
		<-done
		return got, err
	}
}

func wholeQuery(reader rowsConn, sql string) func() (string, error) {
	return func() (string, error) {
		results, err := reader.PgConn().Exec(context.Background(), sql).ReadAll()
		if err != nil {
			return "", err
		}
		return string(results[len(results)-1].Rows[0][0]), nil
	}
}

func TestAPlainReadOnTheStandbySeesAWholeBatch(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"query":           wholeSums,
		"view":            `TABLE shard_1.sums`,
		"stable function": `SELECT shard_1.total('shard_1.debits') || '/' || shard_1.total('shard_1.credits')`,
		"cursor":          `BEGIN; DECLARE c CURSOR FOR ` + wholeSums + `; FETCH c`,
		"repeatable read": `BEGIN ISOLATION LEVEL REPEATABLE READ; PREPARE p AS ` + wholeSums + `; EXECUTE p; EXECUTE p`,
		"serializable":    `BEGIN ISOLATION LEVEL SERIALIZABLE; ` + wholeSums,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, finish := wholeStart(t)
			reader := s.as(pgserver.Superuser)
			result := wholeRead(t, s, reader, wholeQuery(reader, sql))
			finish()
			if got, err := result(); got != "-5/5" {
				t.Fatalf("the read gave %q, error %v", got, err)
			}
		})
	}
}

func TestCopyOnTheStandbyWaitsOutABatchThatIsUndone(t *testing.T) {
	t.Parallel()
	s, _ := wholeStart(t)
	reader := s.as(pgserver.Superuser)
	result := wholeRead(t, s, reader, func() (string, error) {
		var rows bytes.Buffer
		_, err := reader.PgConn().CopyTo(context.Background(), &rows, `COPY shard_1.debits TO STDOUT`)
		return rows.String(), err
	})
	s.run(`SELECT tidemark.undo($1, 100, 1000000)`, s.term)
	if got, err := result(); got != "1\t0\n" {
		t.Fatalf("COPY gave %q, error %v", got, err)
	}
}

func TestASnapshotThatHasBeenUsedIsNotMovedOn(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	reader, importer := s.as(pgserver.Superuser), s.as(pgserver.Superuser)
	reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ`)
	// A read at a sync point, or of Tidemark's own tables, works while apply is stuck.
	reader.expect("0", `SELECT v FROM tidemark.at(NULL::shard_1.debits, 101) WHERE id = 1`)
	reader.expect("0", `SELECT v FROM tidemark.at(NULL::shard_1.credits, 101)`)
	reader.expect("100", `SELECT max(u) FROM tidemark.sync_points`)
	exported := rowsValue[string](reader, `SELECT pg_export_snapshot()`)
	finish()
	importer.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + exported + `'`)
	importer.refuses("40001", wholeSums)
	reader.expect("100", `SELECT max(u) FROM tidemark.sync_points`)
	reader.refuses("40001", wholeSums)
}

func TestAWaitingReadGivesWayToTheRestOfTheBatch(t *testing.T) {
	t.Parallel()
	s, _ := wholeStart(t)
	reader := s.as(pgserver.Superuser)
	result := wholeRead(t, s, reader, wholeQuery(reader, wholeSums))
	s.run(`SET lock_timeout = '20s'; ALTER TABLE shard_1.debits ADD note text`) // less than the reader's own patience
	if got, err := result(); err == nil {
		t.Fatalf("the read gave %q", got)
	}
}

func TestANodeThatIsBeingCopiedAnswersNoPlainRead(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	finish()
	reader := s.as(pgserver.Superuser)
	s.run(`INSERT INTO tidemark.copy (stage) VALUES ('rows')`)
	reader.refuses("55000", wholeSums)
	s.run(`UPDATE tidemark.copy SET stage = 'done', ready_at = 250`)
	reader.refuses("55000", wholeSums)
	s.publish(300)
	reader.expect("-5/5", wholeSums)

	// A copy that the stream has not touched yet has one batch, at 0.
	s.run(`DELETE FROM tidemark.history; DELETE FROM tidemark.batches WHERE u < 300; UPDATE tidemark.batches SET u = 0`)
	reader.refuses("55000", wholeSums)
}

// A stable function shares its caller's snapshot. If that moved on under a read at a sync point, the read would see later rows.
func TestAPlainReadWithinAReadAtASyncPointLeavesThatRight(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"in the query": `SELECT sum(v + 0 * shard_1.total('shard_1.debits')) FROM tidemark.at(NULL::shard_1.credits, 101)`,
		"in a loop":    `SELECT shard_1.looped()`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := rowsStart(t, "standby")
			s.define(`CREATE SCHEMA shard_1; CREATE TABLE shard_1.debits (id int, v int); CREATE TABLE shard_1.credits (id int, v int);
				CREATE FUNCTION shard_1.total(t regclass, OUT v bigint) STABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT sum(v) FROM ' || t INTO v; END $$;
				CREATE FUNCTION shard_1.looped() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ DECLARE r record; total bigint := 0; BEGIN
					FOR r IN SELECT v FROM tidemark.at(NULL::shard_1.credits, 101) LOOP total := total + r.v + 0 * shard_1.total('shard_1.debits'); END LOOP;
					RETURN total;
				END $$`)
			var pages []change.Pair
			for id := 1; id <= 1000; id++ {
				pages = append(pages, change.Pair{New: rowsImage(id, 0)})
			}
			s.apply(100, "shard_1.credits", pages...)
			s.publish(100)
			s.apply(200, "shard_1.debits", change.Pair{New: rowsImage(1, -5)})
			reader := s.as(pgserver.Superuser)
			result := wholeRead(t, s, reader, wholeQuery(reader, sql))
			s.apply(200, "shard_1.credits", change.Pair{New: rowsImage(1001, 5)})
			s.publish(200)
			if got, err := result(); got != "0" && database.ServerError(err).Code != "40001" {
				t.Fatalf("the read gave %q, error %v", got, err)
			}
			reader.expect("0", sql)
		})
	}
}

// A read is planned before it waits, and attaching a partition needs no lock that it holds.
func TestAWaitingReadDoesNotMissAPartitionThatTheBatchAttaches(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE SCHEMA shard_1; CREATE TABLE shard_1.debits (id int, v int);
		CREATE TABLE shard_1.credits (id int, v int) PARTITION BY LIST (id); CREATE TABLE shard_1.old_credits PARTITION OF shard_1.credits FOR VALUES IN (1);
		CREATE TABLE shard_1.new_credits (id int, v int)`)
	s.apply(100, "shard_1.old_credits", change.Pair{New: rowsImage(1, 0)})
	s.publish(100)
	s.apply(200, "shard_1.debits", change.Pair{New: rowsImage(1, -5)})
	reader := s.as(pgserver.Superuser)
	result := wholeRead(t, s, reader, wholeQuery(reader, wholeSums))
	s.run(`ALTER TABLE shard_1.credits ATTACH PARTITION shard_1.new_credits FOR VALUES IN (2)`)
	s.apply(200, "shard_1.new_credits", change.Pair{New: rowsImage(2, 5)})
	s.publish(200)
	if got, err := result(); got != "-5/5" {
		t.Fatalf("the read gave %q, error %v", got, err)
	}
}

func TestAFunctionInAParallelWorkerSeesNoPartOfABatch(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	s.run(`ALTER FUNCTION shard_1.total PARALLEL SAFE`)
	const sql = `SELECT shard_1.total('shard_1.debits') || '/' || shard_1.total('shard_1.credits')`
	reader := s.as(pgserver.Superuser)
	reader.run(`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`)
	reader.refuses("40001", sql)
	finish()
	reader.expect("-5/5", sql)
}

func TestAReplicaOfTheStandbyShowsWholeBatchesToo(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	replica := commitReplica(t, s.Server, s.Connect(pgserver.Superuser))
	reader, watcher := rowsConn{replica.Connect(pgserver.Superuser), t}, rowsConn{replica.Connect(pgserver.Superuser), t}
	result := wholeRead(t, &rowsServer{rowsConn: watcher}, reader, wholeQuery(reader, wholeSums))
	finish()
	if got, err := result(); got != "-5/5" {
		t.Fatalf("the read gave %q, error %v", got, err)
	}
}

func TestASnapshotFromBeforeACopyIsNotTakenForAWholeOne(t *testing.T) {
	t.Parallel()
	s, _ := wholeStart(t)
	reader := s.as(pgserver.Superuser)
	reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	s.run(`TRUNCATE tidemark.batches, tidemark.history; INSERT INTO tidemark.copy (stage) VALUES ('clear')`)
	reader.refuses("40001", wholeSums)
}

func TestAFormerPrimaryGivesStaleReadsUntilItsRejoinUndoesRows(t *testing.T) {
	t.Parallel()
	s, _ := wholeStart(t) // its history above the last batch stands for the lost writes that a rejoin has saved
	reader := s.as(pgserver.Superuser)
	s.run(`INSERT INTO tidemark.reigns (reign, base_u, todo) VALUES (2, 100, 'ask')`)
	reader.refuses("25006", wholeSums)
	reader.run(commitInspect)
	reader.expect("-5/0", wholeSums)
	s.run(`UPDATE tidemark.reigns SET todo = 'rewind'`)
	reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	reader.refuses("40001", wholeSums)
}

func TestASnapshotThatWasReadWithOnThePrimaryIsNotMovedOnTheStandby(t *testing.T) {
	t.Parallel()
	const debits, credits = `shard_1.total('shard_1.debits')`, `shard_1.total('shard_1.credits')`
	for name, sql := range map[string]string{
		"repeatable read":  `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT ` + debits + `; TABLE excluded.gate; SELECT sum(v) FROM shard_1.credits`,
		"stable functions": `SELECT ` + debits + ` + shard_1.total('excluded.gate') + ` + credits,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, finish := wholeStart(t)
			s.run(`SELECT tidemark.undo($1, 100, 1000000)`, s.term)
			s.run(`SELECT tidemark.take_side('primary', 2); UPDATE tidemark.pins SET follows_ledger = true;
				CREATE SCHEMA excluded; CREATE MATERIALIZED VIEW excluded.gate AS SELECT 0 AS v`)
			s.run(fmt.Sprintf(commitGrant, 2, 600_000))
			s.run(`BEGIN; REFRESH MATERIALIZED VIEW excluded.gate; PREPARE TRANSACTION 'gate'`)
			result := rowsBlocked(t, s, sql)
			s.run(`SELECT tidemark.take_side('standby', 3)`)
			s.term = rowsValue[int64](s.rowsConn, `SELECT tidemark.take_term()`)
			s.apply(200, "shard_1.debits", change.Pair{Old: rowsImage(1, 0), New: rowsImage(1, -5)})
			finish()
			s.run(`SELECT tidemark.admit_readers(200, true)`)
			s.run(`ROLLBACK PREPARED 'gate'`)
			if got, err := result(); got != "0" && database.ServerError(err).Code != "40001" {
				t.Fatalf("the read gave %q, error %v", got, err)
			}
		})
	}
}

// rowsBlocked starts a read in a new session, and returns once that waits for a lock.
func rowsBlocked(t *testing.T, s *rowsServer, sql string) (result func() (string, error)) {
	reader := s.as(pgserver.Superuser)
	pid := reader.PgConn().PID()
	result = sync.OnceValues(wholeQuery(reader, sql))
	go result()
	pgtest.Eventually(t, "the read waits for a lock", func() bool {
		return rowsValue[bool](s.rowsConn, `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND NOT granted)`, pid)
	})
	return result
}

func TestAStandbysSnapshotIsStillJudgedOnceItsServerIsThePrimary(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	begin := func() rowsConn {
		reader := s.as(pgserver.Superuser)
		reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
		return reader
	}
	torn := begin()
	finish()
	whole, querying, copying := begin(), begin(), begin()
	s.run(`SELECT tidemark.take_side('primary', 2)`)
	s.run(fmt.Sprintf(commitGrant, 2, 600_000))
	whole.expect("-5/5", wholeSums)
	whole.run(`COMMIT`)
	importer := s.as(pgserver.Superuser)
	importer.expect("-5/5", wholeSums)
	importer.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + rowsValue[string](torn, `SELECT pg_export_snapshot()`) + `'`)
	importer.refuses("40001", wholeSums)
	torn.refuses("40001", wholeSums)

	// As in a refill.
	s.run(`SELECT tidemark.take_side('standby', 3)`)
	s.run(`TRUNCATE tidemark.batches, tidemark.history, shard_1.debits; INSERT INTO shard_1.debits VALUES (1, -5)`)
	s.run(`SELECT tidemark.take_side('primary', 4)`)
	s.run(fmt.Sprintf(commitGrant, 4, 600_000))
	querying.refuses("40001", wholeSums)
	copying.refuses("40001", `COPY shard_1.debits TO STDOUT`)
	begin().expect("-5/5", wholeSums)
}

func TestPlainReadsEndWithTheirLease(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	finish()
	s.run(`UPDATE tidemark.pins SET follows_ledger = true`)
	lease := func(length, etcdTakes time.Duration) {
		readsLease(t, s.rowsConn.Conn, history.AsLeader, length, etcdTakes, 200)
	}
	reader := s.as(pgserver.Superuser)
	lease(time.Hour, 0)
	reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; ` + wholeSums)
	lease(time.Second, time.Second)
	s.as(pgserver.Superuser).refuses("40001", wholeSums)
	reader.expect("-5/5", wholeSums) // this snapshot was taken under the lease
	reader.run(`COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ`)
	reader.expect("0", `SELECT v FROM tidemark.at(NULL::shard_1.debits, 101)`)
	result := wholeRead(t, s, reader, wholeQuery(reader, wholeSums))
	lease(0, 0)
	if got, err := result(); got != "-5/5" {
		t.Fatalf("after a late renewal the read gave %q, error %v", got, err)
	}
}

func TestAFunctionInAParallelWorkerReadsNoServerThatIsBehind(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	finish()
	s.run(`ALTER FUNCTION shard_1.total PARALLEL SAFE; UPDATE tidemark.pins SET follows_ledger = true`)
	const sql = `SELECT shard_1.total('shard_1.debits')`
	reader := s.as(pgserver.Superuser)
	reader.run(`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`)
	reader.refuses("40001", sql)
	readsLease(t, s.rowsConn.Conn, history.AsLeader, 0, 0, 200)
	reader.expect("-5", sql)
}
