// Command tidemark-lab starts Tidemark deployments, loads them, breaks them and checks them. See docs/internals/lab.md.
package main

import (
	"os"

	"github.com/tidemark-db/tidemark/lab/cli"
)

// commit is set by "make". Measurements and verdicts are filed under it.
var commit = "unknown"

func main() { os.Exit(cli.Main(commit)) }
