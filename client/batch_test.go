package client_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestABatchThatWidensAColumnGivesItTheWholeValue(t *testing.T) {
	c, servers := startNodes(t, "a")
	const pay, widen = "INSERT INTO shard_x.payments VALUES ($1)", "ALTER TABLE shard_x.payments ALTER amount TYPE numeric"
	servers[0].Exec("CREATE FUNCTION shard_x.widen() RETURNS void LANGUAGE plpgsql AS 'BEGIN " + widen + "; END'")
	admin := servers[0].Connect("postgres")
	commit := func(batch *pgx.Batch) error {
		_, err := c.Commit(t.Context(), client.Part{Shard: "shard_x", Batch: batch})
		return err
	}
	transact := func(batch *pgx.Batch) error {
		_, err := c.Transact(t.Context(), []string{"shard_x"}, pgx.TxOptions{}, func(tx client.Tx) error {
			return tx.On("shard_x").SendBatch(t.Context(), batch).Close()
		})
		return err
	}
	for name, send := range map[string]func(*pgx.Batch) error{"Commit": commit, "Transact": transact} {
		for _, change := range []string{widen, "SELECT shard_x.widen()"} {
			servers[0].Exec("DROP TABLE IF EXISTS shard_x.payments; CREATE TABLE shard_x.payments (amount int)")
			batch := &pgx.Batch{}
			batch.Queue(pay, 1.0)
			batch.Queue(change)
			batch.Queue(pay, 12.75)
			pgtest.Must(t, send(batch))
			if got := ask[string](t, admin, "SELECT sum(amount)::text FROM shard_x.payments"); got != "13.75" {
				t.Errorf("with %s and %q the sum is %s", name, change, got)
			}
		}
	}
}

func TestABatchThatIsSentInRunsGivesEachResultAndStopsAtAFailure(t *testing.T) {
	c, _ := startNodes(t, "a")
	var first, second, third, queued int
	var failure, later error
	_, err := c.Transact(t.Context(), []string{"shard_x"}, pgx.TxOptions{}, func(tx client.Tx) error {
		q, batch := tx.On("shard_x"), &pgx.Batch{}
		batch.Queue("SELECT $1::int", 1)
		batch.Queue("SELECT $1::int", 2)
		batch.Queue("SELECT $1::int + 1", 2)
		batch.Queue("SELECT $1::int + 2", 2).QueryRow(func(row pgx.Row) error { return row.Scan(&queued) })
		results := q.SendBatch(t.Context(), batch)
		pgtest.Must(t, errors.Join(results.QueryRow().Scan(&first), results.QueryRow().Scan(&second), results.QueryRow().Scan(&third), results.Close(),
			q.SendBatch(t.Context(), &pgx.Batch{}).Close()))

		batch = &pgx.Batch{}
		batch.Queue("SELECT 1 / $1::int", 0)
		batch.Queue("SELECT $1::int", 1)
		results = q.SendBatch(t.Context(), batch)
		_, failure = results.Exec()
		later = results.QueryRow().Scan(new(int))
		return results.Close()
	})
	if first != 1 || second != 2 || third != 3 || queued != 4 {
		t.Errorf("the results are %d, %d, %d and %d", first, second, third, queued)
	}
	for _, err := range []error{failure, later, err} {
		if database.ServerError(err).Code != "22012" {
			t.Errorf("want the division by zero, got %v", err)
		}
	}
}
