// For T4603. Arguments: CONTROL FORM DIR EAST WEST. It prints what a lookup says of an account that exists.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
)

const shard = "shard_0000"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, control, form, dir := context.Background(), os.Args[1] != "", os.Args[2], os.Args[3]
	switchTo := func(site string) {
		must(exec.Command("tidemark", "-c", dir+"/tidemark.yaml", "switchover", "--to", site, "--yes").Output())
	}
	config := client.Config{Servers: []client.Server{{Node: "n0", Cluster: "east", Conninfo: os.Args[4]}, {Node: "n0", Cluster: "west", Conninfo: os.Args[5]}}}
	reader, teller := must(client.New(config)), must(client.New(config))
	east := must(pgx.Connect(ctx, os.Args[4]))
	open := func(id int) {
		batch := &pgx.Batch{}
		batch.Queue("INSERT INTO shard_0000.accounts VALUES ($1)", id)
		must(teller.Commit(ctx, client.Part{Shard: shard, Batch: batch}))
	}
	options := pgx.TxOptions{}
	if form == "read-only" {
		options.AccessMode = pgx.ReadOnly
	}
	lookUp := func(id int, meanwhile func()) (found int, r client.Receipt) {
		r = must(reader.Transact(ctx, []string{shard}, options, func(tx client.Tx) error {
			defer meanwhile()
			return tx.On(shard).QueryRow(ctx, "SELECT count(*) FROM shard_0000.accounts WHERE id = $1", id).Scan(&found)
		}))
		return found, r
	}
	lookUp(0, func() {})
	time.Sleep(2 * time.Second)
	switchTo("west")
	open(1)
	time.Sleep(5 * time.Second)

	// The hook before_seal only says when the switchover is about to stop writes.
	must(0, os.WriteFile(dir+"/armed", nil, 0o666))
	done := make(chan struct{})
	go func() { switchTo("east"); close(done) }()
	for _, err := os.Stat(dir + "/sealing"); err != nil; _, err = os.Stat(dir + "/sealing") {
		time.Sleep(5 * time.Millisecond)
	}
	open(2)
	began := time.Now()
	found, r := lookUp(2, func() {
		must(0, os.WriteFile(dir+"/go-on", nil, 0o666))
		for opened := control; !opened; time.Sleep(20 * time.Millisecond) { // the application is busy with something else
			must(0, east.QueryRow(ctx, "SELECT tidemark.current_epoch() IS NOT NULL").Scan(&opened))
		}
	})
	fmt.Printf("%d rows, %v on %s after %.1f s\n", found, r.Outcome, r.Cluster, time.Since(began).Seconds())
	<-done
}
