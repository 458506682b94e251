package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func benchCommand() *cobra.Command {
	var judged judgedFlags
	var o bench.Options
	var week bench.WeekOptions
	var events []string
	var workload, file string
	var drain, cost, audit, growth, maxLoss, timetable bool
	var backlog, memoryMiB int64
	var cores, rounds int
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure the age of the standby under the payments load, on a new lab",
		Long:  "The last line is JSON. Every run is checked, and one with violations exits with 1. docs/internals/benchmark.md defines the figures.",
		Example: `  tidemark-lab bench --size small
  tidemark-lab bench --size local --peer logical --series age.csv
  tidemark-lab bench --size local --drain --workload hot
  tidemark-lab bench --size large --memory 4096
  tidemark-lab bench --size local --nodes 2 --cost --replicas 1 --local-rtt 1ms --flush 500us`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if workload == bench.BadHourWorkload && o.Name == "local" {
				o.Rate = cmp.Or(o.Rate, bench.BadHourRate)
			}
			if err := completeBench(&o); err != nil {
				return err
			}
			if o.Name == bench.LargeSize && (drain || cost || maxLoss || o.Peer != bench.Tidemark) {
				return problem.New(problem.BadConfig, "cannot measure the size large with --drain, --cost, --max-loss or --peer").WithHint("Leave those out.")
			}
			if o.PrimaryDir != "" && !cost {
				return problem.New(problem.BadConfig, "cannot use --primary-dir without --cost").WithHint("Use --dir.")
			}
			if (len(events) > 0 || file != "") && workload != bench.BadHourWorkload {
				return problem.New(problem.BadConfig, "cannot use --events or --topology with the workload %s", workload).WithHint("Add --workload bad-hour.")
			}
			if workload == bench.BadHourWorkload {
				if drain || cost || audit || growth || o.Name == bench.LargeSize || o.Peer != bench.Tidemark || o.Replicas > 0 {
					return problem.New(problem.BadConfig, "cannot measure the workload bad-hour in that way").
						WithHint("It measures Tidemark's age, and chooses the replicas itself.")
				}
				if !cmd.Flags().Changed("for") {
					o.For = bench.ShortestBadHour
				}
			} else if workload == bench.WeekWorkload {
				if drain || cost || audit || growth || o.Name == bench.LargeSize || o.Peer == bench.Logical {
					return problem.New(problem.BadConfig, "cannot measure the workload week in that way").
						WithHint("It measures age, with Tidemark or --peer physical. Logical replication carries no schema changes.")
				}
				if !cmd.Flags().Changed("for") {
					o.For = 10 * time.Minute
				}
			} else if o.Hot, err = isHot(workload); err != nil {
				return err
			}
			if file != "" {
				if o.Topology, err = topology.Load(file); err != nil {
					return err
				}
			}
			if timetable {
				return printTimetable(cmd, o, judged.seed, events)
			}
			o.Commit, o.Log = cmd.Root().Annotations["commit"], cmd.ErrOrStderr()
			return judged.run(cmd, func(dir string) (fmt.Stringer, int, error) {
				o.Dir, o.Seed = dir, judged.seed
				switch {
				case workload == bench.WeekWorkload:
					report, err := bench.Week(cmd.Context(), o, week)
					return report, report.Violations, err
				case workload == bench.BadHourWorkload:
					report, err := bench.BadHour(cmd.Context(), o, week, events)
					return report, report.Violations, err
				case o.Name == bench.LargeSize:
					report, err := bench.Large(cmd.Context(), o, memoryMiB<<20)
					return report, report.Violations, err
				case cost:
					report, err := bench.Cost(cmd.Context(), o, cmp.Or(cores, min(4*o.Nodes, runtime.NumCPU()/2)), rounds)
					return report, report.Violations, err
				case audit:
					report, err := bench.Audit(cmd.Context(), o, max(rounds, 1))
					return report, report.Violations, err
				case maxLoss:
					report, err := bench.MaxLoss(cmd.Context(), o)
					return report, report.Violations, err
				case growth:
					report, err := bench.Growth(cmd.Context(), o)
					return report, report.Violations, err
				case drain:
					report, err := bench.Drain(cmd.Context(), o, cmp.Or(backlog, max(1, int64(float64(o.Rate)*o.For.Seconds()))))
					return report, report.Violations, err
				}
				report, err := bench.Age(cmd.Context(), o)
				return report, report.Violations, err
			})
		},
	}
	judged.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.Name, "size", "small", "small, local, dense or large")
	flags.Int64Var(&memoryMiB, "memory", 0, "with --size large: hold all of the machine's memory but this many MiB (default: hold none)")
	flags.IntVar(&o.Nodes, "nodes", 0, "nodes in each region, of 40 shards each (default: the size's)")
	flags.IntVar(&o.Accounts, "accounts", 0, "accounts in each shard (default: the size's)")
	flags.Int64Var(&o.Rate, "rate", 0, "transfers offered a second (default: the size's)")
	workloadFlag(cmd, &workload)
	flags.Lookup("workload").Usage += "; week, which adds documents, slow clients and a DBA's chores; or bad-hour, which adds failing machines too"
	flags.StringSliceVar(&events, "events", nil, "with --workload bad-hour: only these of "+strings.Join(bench.EventNames(), ", "))
	flags.StringVar(&file, "topology", "", `with --workload bad-hour: play on the new deployment that "host" starts from this file, while you carry out the timetable`)
	flags.BoolVar(&timetable, "timetable", false, "with --topology and --seed: only print what is to be done to which hosts, and when")
	flags.IntVar(&o.Replicas, "replicas", 0, "synchronous replicas of each node")
	regionFlags(cmd, &o.LocalRTT, &o.Flush)
	flags.IntVar(&week.Rows, "rows", 5_000_000, "with --workload week or bad-hour: rows in the large table")
	flags.BoolVar(&week.Bulk, "bulk", true, "with --workload week: do the bulk work too, after the window")
	flags.StringSliceVar(&week.Long, "long", nil, "with --workload week: in place of its chores, these of "+strings.Join(bench.LongChoreNames(), ", "))
	flags.BoolVar(&o.SlowClients, "slow-clients", false, "one commit across nodes in 1,000 pauses for 2 s, as in the workload week")
	flags.BoolVar(&week.Stock, "stock", true, "with --workload week or bad-hour: first measure PostgreSQL alone, for comparison")
	flags.DurationVar(&o.For, "for", time.Minute, "length of the measured window (10m for the workload week)")
	flags.DurationVar(&o.Warmup, "warmup", 10*time.Second, "load before the window")
	flags.StringVar((*string)(&o.Peer), "peer", "", "measure PostgreSQL's own replication instead: logical or physical")
	flags.DurationVar(&o.Interval, "interval", 0, "the grid of sync points (default: Tidemark's)")
	flags.DurationVar(&o.WitnessRTT, "witness-rtt", 0, "round trip between the standby and the witness, which lies between the regions (default: half of theirs)")
	flags.StringArrayVar(&o.Settings, "set", nil, "a line for every postgresql.conf")
	flags.StringVar(&o.Series, "series", "", "write age over time to this file, as CSV")
	flags.BoolVar(&drain, "drain", false, "measure how fast one node pair works off a backlog")
	flags.Int64Var(&backlog, "backlog", 0, "with --drain: transfers in the backlog (default: the rate times --for)")
	flags.BoolVar(&cost, "cost", false, "measure the primary's peak throughput, and commit p50 and p99 at half of it, with and without replication")
	flags.IntVar(&cores, "cores", 0, "with --cost: cores for the primary and its agents (default: 4 a node, and at most half)")
	flags.StringVar(&o.PrimaryDir, "primary-dir", "", "with --cost: keep the primary's data in this folder, such as on a disk of its own")
	flags.IntVar(&rounds, "rounds", 3, "with --cost or --audit: rounds of runs")
	flags.BoolVar(&audit, "audit", false, "measure keyed reads of the past, and restore and deep verification beside pg_dump and pg_restore")
	flags.BoolVar(&growth, "growth", false, "check that history, spool and etcd stay flat under a short retention")
	flags.BoolVar(&maxLoss, "max-loss", false, "measure commits with tidemark.max_loss = 0, and one hot row beside synchronous replication")
	cmd.MarkFlagsMutuallyExclusive("workload", "max-loss")
	cmd.MarkFlagsMutuallyExclusive("drain", "cost", "audit", "growth", "max-loss")
	cmd.MarkFlagsMutuallyExclusive("peer", "audit", "growth", "max-loss")
	cmd.MarkFlagsMutuallyExclusive("topology", "nodes")
	cmd.MarkFlagsMutuallyExclusive("topology", "set")
	cmd.MarkFlagsMutuallyExclusive("topology", "interval")
	return cmd
}

// printTimetable prints one order a line.
func printTimetable(cmd *cobra.Command, o bench.Options, seed uint64, events []string) error {
	if o.Topology == nil || !cmd.Flags().Changed("seed") {
		return problem.New(problem.BadConfig, "cannot print a timetable without --topology and --seed").WithHint("Give those that the run will have.")
	}
	o.Seed = seed
	orders, err := bench.Timetable(o, events)
	for _, order := range orders {
		err = errors.Join(err, printJSON(cmd, order))
	}
	return err
}

// completeBench fills in what the flags left to the size.
func completeBench(o *bench.Options) error {
	i := slices.IndexFunc(bench.Sizes(), func(s bench.Size) bool { return s.Name == o.Name })
	if i < 0 {
		return problem.New(problem.BadConfig, "cannot run the size %q on one machine", o.Name).
			WithHint(`Choose small, local, dense or large. For full, see "Several machines" in docs/internals/benchmark.md.`)
	}
	size := bench.Sizes()[i]
	o.Nodes, o.Accounts, o.Rate = cmp.Or(o.Nodes, size.Nodes), cmp.Or(o.Accounts, size.Accounts), cmp.Or(o.Rate, size.Rate)
	if o.Peer = cmp.Or(o.Peer, bench.Tidemark); !slices.Contains([]bench.Peer{bench.Tidemark, bench.Logical, bench.Physical}, o.Peer) {
		return problem.New(problem.BadConfig, "cannot measure the peer %q", o.Peer).WithHint("Choose logical or physical.")
	}
	if o.Rate < 1 || o.For <= 0 {
		return problem.New(problem.BadConfig, "cannot measure %d transfers a second for %v", o.Rate, o.For).WithHint("Both must be above zero.")
	}
	return nil
}
