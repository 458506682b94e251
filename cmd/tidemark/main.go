// Tidemark keeps a standby fleet of PostgreSQL servers in step with a primary fleet.
package main

import (
	"os"

	"github.com/tidemark-db/tidemark/internal/cli"
)

// version is set by the Makefile.
var version = "unknown"

func main() { os.Exit(cli.Main(version, os.Args[1:])) }
