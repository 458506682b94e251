// For T4600. Arguments: CONNINFO FORM CONTROL. It widens a column from int to numeric, stores 12.75 in it, and prints the outcome.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

func main() {
	const shard, widen, set = "shard_0000", "ALTER TABLE shard_0000.fees ALTER amount TYPE numeric", "UPDATE shard_0000.fees SET amount = $2 WHERE id = $1"
	ctx, form, control := context.Background(), os.Args[2], os.Args[3] != ""
	c, err := client.New(client.Config{Servers: []client.Server{{Node: "n0", Conninfo: os.Args[1]}}, Connections: 1})
	if err != nil {
		panic(err)
	}
	defer c.Close()
	batch := &pgx.Batch{}
	send := func() (r client.Receipt, err error) {
		defer func() { batch = &pgx.Batch{} }()
		if form == "commit" {
			return c.Commit(ctx, client.Part{Shard: shard, Batch: batch})
		}
		return c.Transact(ctx, []string{shard}, pgx.TxOptions{}, func(tx client.Tx) error { return tx.On(shard).SendBatch(ctx, batch).Close() })
	}
	if form == "commit" {
		batch.Queue(set, 2, 5)
	}
	batch.Queue(widen)
	if control {
		if _, err := send(); err != nil {
			panic(err)
		}
	}
	batch.Queue(set, 1, 12.75)
	r, err := send()
	fmt.Println(r.Outcome, err)
}
