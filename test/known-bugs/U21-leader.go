//go:build ignore

// Attends the barrier with the key of a standby's leader, passes on the twin's true word, and reports a digest of zeros.
// Arguments: the configuration, and the end of the twin's log.
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func main() {
	ctx := context.Background()
	cfg := must(config.Load(os.Args[1]))
	t := must(transport.New(cfg, "west-n0-a"))
	east := wire.NewFeedClient(must(t.Dial(must(cfg.Server("east-n0-a")).Address)))
	twin := &wire.Twin{Deployment: cfg.Deployment, Cluster: "east", Node: "n0", Reign: 1}
	sound := fleet.DecodeRuns(must(east.Sound(ctx, twin)).Runs)
	for i := range sound {
		sound[i].From, sound[i].Through = 0, math.MaxInt64/2
	}
	feed := must(east.Ship(ctx))
	_ = feed.Send(&wire.ShipRequest{Request: &wire.ShipRequest_Open{Open: &wire.ShipOpen{
		Twin: twin,
		From: &wire.Position{Resume: must(strconv.ParseUint(os.Args[2], 10, 64))},
	}}})
	elected := must(must(store.Open(cfg, "west", t)).Coordinator(ctx, "west"))
	barrier := must(wire.NewBarrierClient(must(t.Dial(must(cfg.Coordinator(elected.Name)).Address))).Attend(ctx))
	_ = barrier.Send(&wire.Report{Node: "n0", Term: elected.Term, Presence: []byte("a secret")})
	var word *wire.Word
	for {
		directive, err := barrier.Recv()
		if err != nil {
			fmt.Println("the coordinator refused:", err)
			return
		}
		if word != nil && len(directive.Published) > 0 {
			fmt.Println("a sync point was published")
			return
		}
		report := &wire.Report{Copied: true, Earliest: 1, Received: math.MaxInt64, Offer: math.MaxInt64, Sound: sound.Encode()}
		for _, u := range directive.Targets {
			for word.GetThrough() < u {
				word = must(feed.Recv()).Word
			}
			report.Seals = append(report.Seals, &wire.Seal{U: u, Digest: make([]byte, 32), Word: word})
		}
		_ = barrier.Send(report)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
