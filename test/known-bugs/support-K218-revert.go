//go:build ignore

// Stands in for a hypervisor: takes a snapshot of an idle server with its memory, prints a line, and takes the server back when it reads one.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	lab, err := rig.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	machine, err := lab.SnapshotMachine(ctx, os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("saved")
	bufio.NewScanner(os.Stdin).Scan()
	if err := machine.TakeBack(ctx); err != nil {
		log.Fatal(err)
	}
	fmt.Println("reverted")
}
