package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/check"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func checkCommand() *cobra.Command {
	scenarios := check.Scenarios()
	var list strings.Builder
	for _, s := range scenarios {
		fmt.Fprintf(&list, "\n  %-18s %s", s.Name, s.Summary)
	}
	var judged judgedFlags
	var name, file string
	var length, handoffs, hold time.Duration
	var short bool
	var nodes, shards, replicas, faults int
	var rate int64
	var hands uint64
	var settings []string
	cmd := &cobra.Command{
		Use:     "check",
		Short:   "Run faults under load on a new lab, and judge the record by the promises",
		Long:    "The last line is JSON. A run with violations exits with 1, and keeps its record.\n\nScenarios:" + list.String(),
		Example: "  tidemark-lab check --for 10m\n  tidemark-lab check --scenario kills --seed 7",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			i := slices.IndexFunc(scenarios, func(s check.Scenario) bool { return s.Name == name })
			if i < 0 {
				return problem.New(problem.BadConfig, "cannot find the scenario %q", name).WithHint("Choose one of:%s", list.String())
			}
			scenario := scenarios[i]
			var spread *topology.Topology
			if file != "" {
				var err error
				if spread, err = topology.Load(file); err != nil {
					return err
				}
				scenario = check.Outside(max(handoffs, time.Second))
				if hold > 0 {
					scenario = check.OutsideLosses(hold)
				}
			}
			extent := scenario.Full
			if length > 0 || faults > 0 {
				extent = check.Extent{For: length, Faults: faults}
			} else if short {
				extent = scenario.Short
			}
			resize := func(s *check.Setup) {
				s.Layout.Nodes, s.Layout.Shards = cmp.Or(nodes, s.Layout.Nodes), cmp.Or(shards, s.Layout.Shards)
				s.Lab.Replicas = cmp.Or(replicas, s.Lab.Replicas)
				s.Lab.Settings = append(s.Lab.Settings, settings...)
				if rate != 0 {
					s.Load.Rate, s.Load.Workers = rate, max(s.Load.Workers, bench.Workers(rate, s.Layout.Nodes))
				}
			}
			return judged.run(cmd, func(dir string) (fmt.Stringer, int, error) {
				report, err := check.Play(cmd.Context(), scenario, check.Options{
					Dir: dir, Seed: judged.seed, Extent: extent, Log: cmd.ErrOrStderr(), Topology: spread, Resize: resize, Hands: hands,
				})
				return report, report.Violations, err
			})
		},
	}
	judged.add(cmd)
	cmd.Flags().StringVar(&name, "scenario", scenarios[0].Name, "what to do to the lab")
	cmd.Flags().DurationVar(&length, "for", 0, "go on for this long (default: as far as the scenario says)")
	cmd.Flags().IntVar(&faults, "faults", 0, "go on for this many faults (default: as far as the scenario says)")
	cmd.Flags().Uint64Var(&hands, "hands", 0, "deal the kinds of fault among this many consecutive seeds, and draw this seed's first")
	cmd.Flags().IntVar(&nodes, "nodes", 0, "nodes a region (default: the scenario's)")
	cmd.Flags().IntVar(&shards, "shards", 0, "shards in all (default: the scenario's)")
	cmd.Flags().IntVar(&replicas, "replicas", 0, "replicas of each node (default: the scenario's)")
	cmd.Flags().Int64Var(&rate, "rate", 0, "transfers a second (default: the scenario's)")
	cmd.Flags().StringArrayVar(&settings, "set", nil, "a line for every postgresql.conf")
	cmd.Flags().BoolVar(&short, "short", false, "go only as far as the tests do")
	cmd.Flags().StringVar(&file, "topology", "", `judge the new deployment that "host" starts from this file, while faults come from outside`)
	cmd.Flags().DurationVar(&handoffs, "handoffs", 30*time.Second, "with --topology: the mean time between handoffs")
	cmd.Flags().DurationVar(&hold, "hold-apply", 0, "with --topology: only fail over, after each loss of the primary's region, and hold apply for this long before every other one")
	for _, own := range []string{"scenario", "nodes", "shards", "replicas", "set", "short"} {
		cmd.MarkFlagsMutuallyExclusive("topology", own)
	}
	return cmd
}

func judgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "judge RECORD",
		Short:   "Judge the record that a check or a benchmark kept, once more",
		Example: "  tidemark-lab judge /tmp/tidemark-check-123/record",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			verdict, err := oracle.Folder(args[0]).Judge()
			if err != nil {
				return err
			}
			return printReport(cmd, trial.FindingsOf(verdict), verdict.Violations())
		},
	}
}
