//go:build ignore

// Takes a standby's node to the newer PostgreSQL. Arguments: the lab's folder, and the node.
package main

import (
	"context"
	"log"
	"os"

	"github.com/tidemark-db/tidemark/lab/rig"
)

func main() {
	lab, err := rig.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if err := lab.UpgradePostgres(context.Background(), os.Args[2]); err != nil {
		log.Fatal(err)
	}
}
