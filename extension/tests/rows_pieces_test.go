package extension_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// rowsDecodeAll gives the rows that count, each with its commit, and how many of them were sent while their transaction was open.
func rowsDecodeAll(s *rowsServer, piecesAfter string) (counted []string, early int) {
	s.t.Helper()
	type row struct {
		at  change.Commit
		raw []byte
	}
	open := map[uint32][]row{}
	rows, _ := s.Query(s.t.Context(), `SELECT data FROM pg_logical_slot_peek_binary_changes('slot', NULL, NULL, 'pieces_after', $1)`, piecesAfter)
	var message []byte
	_, err := pgx.ForEachRow(rows, []any{&message}, func() error {
		return change.EachRecord(message, func(r *change.Record) error {
			switch xid := r.Commit.XID; {
			case r.Kind == change.KindRow && r.Commit.Timestamp != 0:
				counted = append(counted, fmt.Sprint(r.Commit, string(r.Raw)))
			case r.Kind == change.KindRow:
				open[xid] = append(open[xid], row{r.Commit, slices.Clone(r.Raw)})
			case r.Kind == change.KindAbort:
				open[xid] = slices.DeleteFunc(open[xid], func(sent row) bool { return sent.at.LSN >= r.Commit.LSN })
			case r.Kind == change.KindCommit && r.Commit.Timestamp != 0:
				for _, sent := range open[xid] {
					counted, early = append(counted, fmt.Sprint(r.Commit, string(sent.raw))), early+1
				}
			}
			return nil
		})
	})
	pgtest.Must(s.t, err)
	return counted, early
}

func TestRowsPluginStreamsWhatItWouldSendAtTheCommit(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.define(`CREATE TYPE mood AS ENUM ('calm', 'busy'); CREATE TABLE moods (id int, mood mood)`)
	s.run(`SET logical_decoding_work_mem = '64kB'`)
	app := s.as("postgres")
	compare := func(script string) {
		t.Helper()
		app.run(script)
		want, _ := rowsDecodeAll(s, "-1")
		if got, early := rowsDecodeAll(s, "0"); !slices.Equal(got, want) || early == 0 {
			t.Fatalf("%s\ngave %d rows, %d of them early, and not the %d", script, len(got), early, len(want))
		}
		s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)
	}
	const many = `INSERT INTO moods SELECT i, 'calm' FROM generate_series(1, 10000) i;`
	// The decoder reads this log after the savepoints have aborted. It notices that only if it has to look something up.
	compare(`BEGIN;` + many + `SAVEPOINT a; SAVEPOINT b;` + many + `RELEASE b;` + many + `ROLLBACK TO a; UPDATE moods SET mood = 'busy'; COMMIT`)
	compare(`BEGIN;` + many + `INSERT INTO t SELECT i, (SELECT string_agg(md5(i || '.' || j), '') FROM generate_series(1, 200) j)
		FROM generate_series(1, 100) i ON CONFLICT DO NOTHING; COMMIT`)

	app.run(`BEGIN;` + many + `PREPARE TRANSACTION 'tidemark:n1:a'`)
	compare(fmt.Sprintf(`COMMIT PREPARED 'tidemark:n1:a@%d'`, rowsValue[int64](app, `SELECT tidemark.clock() + 1`)))

	// The label is first looked up in the middle of a record of a subtransaction that has aborted.
	const noticed = `BEGIN; INSERT INTO moods SELECT i FROM generate_series(1, 2000) i; SAVEPOINT a;` + many
	compare(noticed + `ROLLBACK;` + many)
	app.run(noticed + `ROLLBACK TO a; INSERT INTO moods VALUES (0); COMMIT`)
	s.refuses("0A000", `SELECT FROM pg_logical_slot_peek_binary_changes('slot', NULL, NULL, 'pieces_after', '0')`)
	s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)

	// What lies before the slot's position is written to disk, and streamed from there. PostgreSQL itself forgets that it has
	// streamed such a subtransaction, if nothing makes it notice the abort meanwhile.
	app.run(`BEGIN; INSERT INTO t VALUES (-1); SAVEPOINT a; INSERT INTO t SELECT generate_series(1001, 11000); SAVEPOINT b`)
	s.run(`CHECKPOINT`)
	s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)
	compare(`RELEASE b; SAVEPOINT c; INSERT INTO t SELECT generate_series(20001, 22000); ROLLBACK TO a; COMMIT`)
}

func TestRowsPluginSendsNoPiecesOfWhatWasOpenAtTheGivenMark(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	app := s.as("postgres")
	awaitMark := func() string {
		now := rowsValue[int64](s.rowsConn, `SELECT tidemark.clock()`)
		pgtest.Eventually(t, "a mark is logged", func() bool {
			return rowsValue[int64](s.rowsConn, `SELECT resolved FROM tidemark.state()`) > now+100_000
		})
		return fmt.Sprint(now)
	}
	// Each is far smaller than logical_decoding_work_mem.
	app.run(`BEGIN; INSERT INTO t SELECT generate_series(1, 50000)`)
	mark := awaitMark()
	app.run(`INSERT INTO t SELECT generate_series(50001, 100000); COMMIT`)
	awaitMark()
	app.run(`DELETE FROM t WHERE id <= 60000`)
	if got, early := rowsDecodeAll(s, mark); len(got) != 160000 || early != 60000 {
		t.Fatalf("there are %d rows, and %d of them came early", len(got), early)
	}
}

// Each block costs a pass over all subtransactions, and so does each one that is written to disk.
func TestManySubtransactionsAreSentInFewBlocks(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`ALTER TABLE t ALTER v SET STORAGE EXTERNAL`)
	s.as("postgres").run(`DO $$BEGIN FOR i IN 1..5000 LOOP
		BEGIN INSERT INTO t VALUES (i, repeat('x', 2100)) ON CONFLICT DO NOTHING; EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$`)
	if _, early := rowsDecodeAll(s, "0"); early != 5000 {
		t.Fatalf("%d rows came early", early)
	}
	s.expect("true", `SELECT (stream_count < 15 AND spill_txns = 0)::text FROM pg_stat_replication_slots WHERE slot_name = 'slot'`)
}

// Before 15.20, 16.16, 17.12 and 18.7, PostgreSQL's decoder remembers that a savepoint deleted a catalog row, although that was rolled
// back. If a later statement deletes the row again, the pieces in between are read without it.
func TestRowsPluginLosesNothingAfterASchemaChangeWasRolledBack(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`SET logical_decoding_work_mem = '64kB'`)
	app := s.as("postgres")
	const create = `DROP TABLE IF EXISTS m; CREATE TABLE m (id int PRIMARY KEY, legacy text)`
	for i, c := range []struct{ first, undone string }{
		{``, `ALTER TABLE m DROP legacy`},
		{``, `SAVEPOINT b; ALTER TABLE m DROP legacy; RELEASE b`},
		{create, `ALTER TABLE m DROP legacy`},
		{``, `SELECT`},
	} {
		app.run(create)
		s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)
		app.run(fmt.Sprintf(`BEGIN; %s; SAVEPOINT a; %s; ROLLBACK TO a; RELEASE a; CREATE TABLE other%d ();
			INSERT INTO m SELECT generate_series(1, 5000); ALTER TABLE m ADD note text; COMMIT`, c.first, c.undone, i))
		want, _ := rowsDecodeAll(s, "-1")
		if len(want) != 5000 {
			t.Fatalf("after %s, the commit gives %d rows", c.undone, len(want))
		}
		err := s.try(`SELECT FROM pg_logical_slot_peek_binary_changes('slot', NULL, NULL, 'pieces_after', '0')`)
		if database.ServerError(err).Code == "0A000" && c.undone != `SELECT` {
			continue // the agent asks for it again as a whole
		}
		if got, early := rowsDecodeAll(s, "0"); !slices.Equal(got, want) || early == 0 {
			t.Errorf("after %s, the pieces have %d of %d rows, and %d came early", c.undone, len(got), len(want), early)
		}
	}
}
