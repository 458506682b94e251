// For T4605. Arguments: CONNINFO CLAUSE. It makes one payment with a bound of 0, and prints what it is told.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

func main() {
	c, err := client.New(client.Config{Servers: []client.Server{{Node: "n0", Conninfo: os.Args[1]}}})
	if err != nil {
		panic(err)
	}
	defer c.Close()
	batch := &pgx.Batch{}
	batch.Queue("SET LOCAL tidemark.max_loss_timeout = '3s'")
	batch.Queue("INSERT INTO shard_0000.payments VALUES (1) " + os.Args[2])
	r, err := c.WithMaxLoss(0).Commit(context.Background(), client.Part{Shard: "shard_0000", Batch: batch})
	fmt.Printf("%v unprotected=%v %v\n", r.Outcome, r.Unprotected, err)
}
