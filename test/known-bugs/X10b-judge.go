//go:build ignore

// Has the primary's key sign a stream that begins later in the log than the standby's spool ends, and asks the standby's judge of
// relayed frames about it during a failover. Argument: the configuration.
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func main() {
	cfg := must(config.Load(os.Args[1]))
	signer := word.Signer{Keys: must(transport.New(cfg, "east-n0-a")).Keyring(), Reign: 1, From: fleet.Position{U: 10, Resume: 900}}
	frame := &wire.Frame{Cuts: []*wire.Cut{{Position: wire.NewPosition(fleet.Position{U: 20, Resume: 1000})}}}
	must(0, signer.Sign(frame))
	role := fleet.Role{Primary: "east", Reign: 1, CatchingUp: true}
	checker := word.Checker{Keys: must(transport.New(cfg, "west-n0-a")).Keyring(), Role: role, Node: "n0"}
	relayed := word.Relayed{Checker: checker, At: fleet.Position{U: 10, Resume: 100}}
	if err := relayed.Admit(frame); err != nil {
		fmt.Println("refused:", err)
		return
	}
	fmt.Println("admitted")
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
