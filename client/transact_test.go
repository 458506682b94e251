package client_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheCallersStatementsCannotEndTheTransaction(t *testing.T) {
	c, servers := startNodes(t, "a")
	admin := servers[0].Connect("postgres")
	const write, rows = "INSERT INTO shard_x.t VALUES (1)", "SELECT (SELECT count(*) FROM shard_x.t) + (SELECT count(*) FROM pg_prepared_xacts)"
	run := func(scripts ...string) (err error) {
		_, err = c.Transact(t.Context(), []string{"shard_x"}, pgx.TxOptions{}, func(tx client.Tx) (err error) {
			for _, script := range scripts {
				_, err = tx.On("shard_x").Exec(t.Context(), script)
			}
			return err
		})
		return err
	}
	expectRefusal := func(what string, err error) {
		t.Helper()
		if left := ask[int](t, admin, rows); left != 0 || !errors.Is(err, client.ErrRefused) || database.ServerError(err).Code != "2D000" {
			t.Fatalf("%s left %d rows or prepared transactions, and gave %v", what, left, err)
		}
	}
	for _, end := range []string{"COMMIT", "END AND CHAIN", "ROLLBACK", "PREPARE TRANSACTION 'mine'"} {
		expectRefusal(end+" in a script", run("BEGIN; "+write+"; "+end+"; "+write+"; BEGIN; SELECT 1 / 0"))
		expectRefusal(end+" after a failure", run("SELECT 1 / 0", end+"; "+write))
		_, err := c.Commit(t.Context(), insert("shard_x", 1), part("shard_x", end), insert("shard_x", 2))
		expectRefusal(end+" in a batch", err)
	}
	pgtest.Must(t, run("SAVEPOINT s", "SELECT 1 / 0", "ROLLBACK TO s; "+write))
	if left := ask[int](t, admin, rows); left != 1 {
		t.Errorf("with a savepoint there are %d rows", left)
	}
}

func TestAReadOfTheStandbyIsRunAgainThoughThatServerOpensBeforeItEnds(t *testing.T) {
	c, servers := startNodes(t, "a")
	s, reign := servers[0], 1
	for _, options := range []pgx.TxOptions{{}, {AccessMode: pgx.ReadOnly}} {
		for _, ending := range []string{"SELECT", "no such account", "SELECT 1 / 0"} {
			_, err := c.Commit(t.Context(), insert("shard_x", 1))
			pgtest.Must(t, err)
			pgtest.Eventually(t, "the client has stopped searching", func() bool { return c.Searches() == 0 })
			s.Exec(`SELECT tidemark.drain($1)`, reign)
			s.Exec(`SELECT tidemark.take_side('standby', $1)`, reign+1)
			reign += 2

			attempts := 0
			_, err = c.Transact(t.Context(), []string{"shard_x"}, options, func(tx client.Tx) error {
				q := tx.On("shard_x")
				if attempts++; attempts > 1 {
					return nil
				}
				_, err := q.Exec(t.Context(), "SELECT")
				pgtest.Must(t, err)
				s.Exec(`SELECT tidemark.take_side('primary', $1)`, reign)
				s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), $1, 600000, 20000)`, reign)
				if ending == "no such account" {
					return errors.New(ending)
				}
				_, err = q.Exec(t.Context(), ending)
				return err
			})
			if attempts != 2 || err != nil {
				t.Errorf("with %+v, work that ends in %q ran %d times, and gave %v", options, ending, attempts, err)
			}
		}
	}
}
