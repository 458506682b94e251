package extension_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const wholeSums = `SELECT (SELECT sum(v) FROM shard_1.debits) || '/' || (SELECT sum(v) FROM shard_1.credits)`

// wholeStart gives a standby that has applied only the debit of a transfer. finish applies the rest, and seals the batch.
func wholeStart(t *testing.T) (s *rowsServer, finish func()) {
	s = rowsStart(t, "standby")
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
}
