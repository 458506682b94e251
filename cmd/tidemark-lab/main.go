// Command tidemark-lab starts Tidemark deployments, loads them, breaks them and checks them. See docs/internals/lab.md.
package main

import (
	"os"

	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/lab/cli"
)

func main() { os.Exit(cli.Main(release.Version())) }
