//go:build ignore

// Looks a payment up with the Go package, whenever a line with its id comes on the standard input. The arguments are the conninfos of the node's servers.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

func main() {
	var config client.Config
	for _, conninfo := range os.Args[1:] {
		config.Servers = append(config.Servers, client.Server{Node: "n0", Conninfo: conninfo})
	}
	c, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		receipt, err := c.Transact(ctx, []string{"shard_0000"}, pgx.TxOptions{}, func(tx client.Tx) error {
			var id int
			return tx.On("shard_0000").QueryRow(ctx, "SELECT id FROM shard_0000.payments WHERE id = "+lines.Text()).Scan(&id)
		})
		switch {
		case err == nil:
			fmt.Println("found on", receipt.Server)
		case errors.Is(err, pgx.ErrNoRows):
			fmt.Println("no such payment on", receipt.Server)
		default:
			fmt.Println("failed:", err)
		}
	}
}
