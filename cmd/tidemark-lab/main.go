// Command tidemark-lab starts Tidemark deployments, loads them, breaks them and checks them. See docs/lab.md.
package main

import (
	"os"

	"github.com/tidemark-db/tidemark/lab/cli"
)

// version is set by the build.
var version = "unknown"

func main() { os.Exit(cli.Main(version)) }
