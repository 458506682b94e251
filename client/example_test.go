package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

// A transfer between two shards. It has one timestamp even if they are on different nodes.
func ExampleClient_Commit() {
	// Each conninfo names the node's servers in both regions: "host=east-n0,west-n0 dbname=payments".
	c, err := client.New(client.Config{Servers: []client.Server{
		{Node: "n0", Conninfo: os.Getenv("NODE_0")},
		{Node: "n1", Conninfo: os.Getenv("NODE_1")},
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

// Closing an account: what is written on one node depends on what was read on another.
func ExampleClient_Transact() {
	c, err := client.New(client.Config{Servers: []client.Server{
		{Node: "n0", Conninfo: os.Getenv("NODE_0")},
		{Node: "n1", Conninfo: os.Getenv("NODE_1")},
	}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	receipt, err := c.Transact(ctx, []string{"shard_0003", "shard_0042"}, pgx.TxOptions{}, func(tx client.Tx) error {
		var rest int64
		if err := tx.On("shard_0003").QueryRow(ctx, `DELETE FROM shard_0003.accounts WHERE id = $1 RETURNING balance`, 17).Scan(&rest); err != nil {
			return err
		}
		_, err := tx.On("shard_0042").Exec(ctx, `UPDATE shard_0042.accounts SET balance = balance + $2 WHERE id = $1`, 90, rest)
		return err
	})
	fmt.Println(receipt.Outcome, err)
}
