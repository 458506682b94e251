// For T4604. Arguments: FORM CONTROL EAST WEST COMMAND... It runs a script that credits 100 through Transact, and prints the outcome.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

func main() {
	const shard = "shard_0000"
	ctx, form, script := context.Background(), os.Args[1], "UPDATE shard_0000.accounts SET balance = balance + 100;"
	if os.Args[2] == "" {
		script = "BEGIN; " + script + " COMMIT;"
	}
	c, err := client.New(client.Config{Servers: []client.Server{{Node: "n0", Conninfo: os.Args[3]}, {Node: "n0", Conninfo: os.Args[4]}}})
	if err != nil {
		panic(err)
	}
	defer c.Close()
	attempts := 0
	r, err := c.Transact(ctx, []string{shard}, pgx.TxOptions{}, func(tx client.Tx) error {
		if _, err := tx.On(shard).Exec(ctx, script); err != nil {
			return err
		}
		next := "INSERT INTO shard_0000.done VALUES (1)"
		if attempts++; form == "error" {
			next = "INSERT INTO shard_0000.done VALUES (NULL)"
		} else if attempts == 1 { // an operator's switchover falls here
			if out, err := exec.Command(os.Args[5], os.Args[6:]...).CombinedOutput(); err != nil {
				panic(string(out))
			}
		}
		_, err := tx.On(shard).Exec(ctx, next)
		return err
	})
	fmt.Printf("%v after %d attempts (%v)\n", r.Outcome, attempts, err)
}
