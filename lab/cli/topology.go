package cli

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func topologyCommand() *cobra.Command {
	var shape topology.Shape
	var east, west topology.Hosts
	var witness, archive string
	var firstPort int
	var interval, badHour time.Duration
	var seed uint64
	cmd := &cobra.Command{
		Use:     "topology",
		Short:   `Print a plan for a lab over several machines, for "host" and "enrol"`,
		Example: "  tidemark-lab topology --east e1,e2,e3 --west w1,w2,w3 --witness x1 > topology.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if shape.Nodes == 0 {
				shape.Nodes = max(1, min(len(east.Servers), len(west.Servers))/max(1, shape.Replicas+1))
			}
			if !cmd.Flags().Changed("shards") {
				shape.Shards = shardsPerNode * shape.Nodes
			}
			if badHour > 0 {
				shape.ReplicasOf = bench.BadHourReplicas(shape.Nodes, seed)
			}
			t, err := topology.Spread(shape, east, west, witness, firstPort)
			if err != nil {
				return err
			}
			if badHour > 0 {
				bench.SetUpBadHour(t, badHour)
			}
			t.Archive, t.Interval = archive, interval
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(t)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&east.Servers, "east", nil, "hosts for east's servers")
	flags.StringSliceVar(&west.Servers, "west", nil, "hosts for west's servers")
	flags.StringVar(&witness, "witness", "", "host for the third etcd member")
	flags.StringSliceVar(&east.Control, "east-control", nil, "hosts for east's etcd member and coordinators (default: those of --east)")
	flags.StringSliceVar(&west.Control, "west-control", nil, "the same for west")
	flags.IntVar(&shape.Nodes, "nodes", 0, "nodes in each cluster (default: one server a host)")
	flags.IntVar(&shape.Shards, "shards", 0, "shards in all (default 40 a node)")
	flags.IntVar(&shape.Replicas, "replicas", 0, "synchronous replicas of each node")
	flags.StringVar(&archive, "archive", "", "URL of an archive that every host can reach (default: no archive)")
	flags.DurationVar(&interval, "interval", 0, "the grid of sync points (default: Tidemark's)")
	flags.IntVar(&firstPort, "first-port", 7000, "the lowest port")
	flags.DurationVar(&badHour, "bad-hour", 0, `plan the replicas and settings for a "bench --workload bad-hour" of this length`)
	flags.Uint64Var(&seed, "seed", 0, "with --bad-hour: seed for which nodes have replicas")
	cmd.MarkFlagsMutuallyExclusive("bad-hour", "replicas")
	return cmd
}
