// Tidemark keeps a standby fleet of PostgreSQL servers in step with a primary fleet.
package main

import (
	"os"

	"github.com/tidemark-db/tidemark/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
