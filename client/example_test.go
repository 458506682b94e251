package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

// A transfer between two shards. It has one timestamp even if they are on different nodes.
func ExampleClient_Commit() {
	c, err := client.New(client.Config{Servers: []client.Server{
		{Node: "n0", Conninfo: "host=east-n0,west-n0 dbname=payments"},
		{Node: "n1", Conninfo: "host=east-n1,west-n1 dbname=payments"},
	}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var debit, credit pgx.Batch
	debit.Queue(`UPDATE shard_0003.accounts SET balance = balance - $2 WHERE id = $1`, 17, 100)
	credit.Queue(`UPDATE shard_0042.accounts SET balance = balance + $2 WHERE id = $1`, 90, 100)
	receipt, err := c.Commit(context.Background(),
		client.Part{Shard: "shard_0003", Batch: &debit}, client.Part{Shard: "shard_0042", Batch: &credit})
	switch {
	case errors.Is(err, client.ErrRefused):
		fmt.Println("nothing happened, so it is safe to try again:", err)
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("look before you try again:", err)
	default:
		fmt.Println("committed at", receipt.Timestamp)
	}
}
