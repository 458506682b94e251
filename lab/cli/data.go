package cli

import (
	"context"
	"hash/fnv"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/seed"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// dataFlags say what a new lab is filled with.
type dataFlags struct {
	empty    bool
	accounts int
}

func (d *dataFlags) add(cmd *cobra.Command, accounts int) {
	cmd.Flags().BoolVar(&d.empty, "empty", false, "create no schemas")
	cmd.Flags().IntVar(&d.accounts, "accounts", accounts, "accounts in each shard")
}

func (d *dataFlags) layout(lab *rig.Lab) payments.Layout {
	layout := payments.Layout{Nodes: len(lab.Leaders(topology.East)), Shards: lab.Shards(), Accounts: d.accounts, Seed: freshSeed()}
	if secret := lab.Topology.Password; secret != "" {
		// Every machine of a topology must arrive at the same seed, and this is all that is random in it.
		hash := fnv.New32()
		hash.Write([]byte(secret))
		layout.Seed = uint64(hash.Sum32())
	}
	return layout
}

// populate is the hook that fills a new lab.
func (d *dataFlags) populate(ctx context.Context, lab *rig.Lab) error {
	if d.empty || lab.Shards() == 0 {
		return nil
	}
	return trial.Populate(d.layout(lab))(ctx, lab)
}

// freshSeed is short enough to type, and exact in any JSON reader. Under a test it is that test's seed.
func freshSeed() uint64 {
	if given, ok, _ := seed.Given(); ok { // Main has refused a bad one
		return given
	}
	return rand.Uint64N(1 << 32)
}
