package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// faultAction does one action of "fault". The parameters are in the order of a method expression of rig.Lab.
type faultAction func(lab *rig.Lab, ctx context.Context, args ...string) error

// faults builds the actions of "fault".
type faults struct {
	parent  *cobra.Command
	dir     string
	timeout time.Duration
}

func (f *faults) add(use, short string, args cobra.PositionalArgs, action faultAction) *cobra.Command {
	example := "  tidemark-lab fault --dir lab " + strings.NewReplacer("TARGET...", "east-n0", "SERVER", "east-n0-b", "SHARD [NODE]", "shard_0003 n1", "retire-node NODE", "retire-node n1", "NODE", "east-n0").Replace(use)
	cmd := &cobra.Command{Use: use, Short: short, Example: example, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
		lab, err := rig.Open(f.dir)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		return action(lab, ctx, args...)
	}}
	f.parent.AddCommand(cmd)
	return cmd
}

func (f *faults) addForTargets(name, short string, action faultAction) *cobra.Command {
	cmd := f.add(name+" TARGET...", short, cobra.MinimumNArgs(1), action)
	cmd.Long = short + ".\n\n" + rig.TargetHelp
	return cmd
}

func faultCommand() *cobra.Command {
	f := &faults{parent: &cobra.Command{
		Use:     "fault",
		Short:   "Break or mend a running lab",
		Long:    "Break or mend a running lab.\n\n" + rig.TargetHelp,
		Example: "  tidemark-lab fault --dir lab kill agent:west-n1\n  tidemark-lab fault --dir lab mend",
		// With no action, or an unknown one, fail: a script must not take a misspelt fault for one that happened.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return errors.Join(cmd.Usage(), errors.New("name an action"))
		},
	}}
	dirFlag(f.parent, &f.dir)
	f.parent.PersistentFlags().DurationVar(&f.timeout, "timeout", 10*time.Minute, "give up after this long")

	f.addForTargets("kill", "End processes with SIGKILL, a server with all its backends", (*rig.Lab).Kill)
	f.addForTargets("pause", "Freeze processes", (*rig.Lab).Pause)
	f.addForTargets("resume", "Wake frozen processes", (*rig.Lab).Resume)
	f.addForTargets("start", "Start the processes that are down", (*rig.Lab).Start)
	f.addForTargets("restart", "Kill processes, if they are there, and start them again", (*rig.Lab).Restart)
	f.addForTargets("snapshot-disk", "Save the folders of processes, for old-disk", (*rig.Lab).SnapshotDisk)
	f.addForTargets("cut-power", "Kill servers, and wipe what their machines' memory knows of their commits", (*rig.Lab).CutPower)
	f.addForTargets("old-disk", "Restart processes from their saved folders", (*rig.Lab).RollBackDisk)
	f.addForTargets("empty-disk", "Restart processes with nothing stored", (*rig.Lab).EmptyDisk)
	f.addForTargets("lose-second-spools", "Take away every second spool of some nodes", (*rig.Lab).LoseSecondSpools)
	f.addForTargets("drop-slot", "Drop Tidemark's replication slot on servers", (*rig.Lab).DropSlot)
	f.add("heal", "End every partition and all congestion", cobra.NoArgs, func(lab *rig.Lab, ctx context.Context, _ ...string) error { return lab.Heal(ctx) })
	f.add("mend", "Heal, wake what is paused, and start what is down", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error { return lab.Mend(ctx) })
	f.add("lose-etcd", "Restart every member of etcd with an empty disk", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error { return lab.LoseEtcd(ctx) })
	f.add("snapshot-etcd", "Save all of etcd at one instant, for roll-back-etcd", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error { return lab.SnapshotEtcd(ctx) })
	f.add("roll-back-etcd", "Restart every member of etcd from that snapshot", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error { return lab.RollBackEtcd(ctx) })
	f.add("roll-back-etcd-unseen", "The same, while no agent or coordinator can tell the members, so that they run", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error { return lab.RollBackEtcdUnseen(ctx) })
	f.addPartition()
	f.addSlowLink()
	f.addSlowness()
	f.addClock()
	f.addMoveLeader()
	f.add("promote SERVER", "Promote a node's only replica, whose leader is on a machine that is down", cobra.ExactArgs(1),
		func(lab *rig.Lab, ctx context.Context, servers ...string) error { return lab.Promote(ctx, servers[0]) })
	f.addReshards()
	return f.parent
}

func (f *faults) addPartition() {
	var oneWay bool
	cmd := f.add("partition PLACE [OTHER...]", "Silently cut a site or node off from the others named, or from all other sites",
		cobra.MinimumNArgs(1), func(lab *rig.Lab, ctx context.Context, places ...string) error {
			if oneWay {
				return lab.PartitionOneWay(ctx, places[0], places[1:]...)
			}
			return lab.Partition(ctx, places[0], places[1:]...)
		})
	cmd.Flags().BoolVar(&oneWay, "one-way", false, "stop only what PLACE sends")
	cmd.Example = `  partition east                  the region is lost
  partition east west             only the link between the regions; both still reach the witness
  partition witness               only the witness
  partition west-n1               one node loses the other sites
  partition --one-way west east   east hears nothing from west`
}

func (f *faults) addSlowLink() {
	var rtt time.Duration
	var bandwidth byteRate
	var cmd *cobra.Command
	cmd = f.add("slow-link", "Set the link's round trip and bandwidth; with no flags, the first round trip and no cap", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error {
			if !cmd.Flags().Changed("rtt") {
				rtt = lab.RTT()
			}
			return lab.SetLink(ctx, rtt, int64(bandwidth))
		})
	cmd.Flags().DurationVar(&rtt, "rtt", 0, "round trip between east and west")
	cmd.Flags().Var(&bandwidth, "bandwidth", "cap on each direction, such as 1MB (a second)")
}

func (f *faults) addSlowness() {
	var rtt time.Duration
	var loss float64
	cmd := f.add("congest SITE [OTHER...]", "Slow a site's links to the others named, or to all other sites, until heal",
		cobra.MinimumNArgs(1), func(lab *rig.Lab, ctx context.Context, sites ...string) error {
			return lab.Congest(ctx, rtt, loss, sites[0], sites[1:]...)
		})
	cmd.Flags().DurationVar(&rtt, "rtt", 0, "added to each round trip")
	cmd.Flags().Float64Var(&loss, "loss", 0, "share of packets that are lost each way, such as 0.1")
	cmd.Example = "  tidemark-lab fault --dir lab congest west --rtt 3s"

	addLasting := func(name, short string, fault func(*rig.Lab, context.Context, time.Duration, ...string) error) {
		var stall, span time.Duration
		cmd := f.addForTargets(name, short, func(lab *rig.Lab, ctx context.Context, targets ...string) error {
			ctx, cancel := context.WithTimeout(ctx, span)
			defer cancel()
			return fault(lab, ctx, stall, targets...)
		})
		cmd.Flags().DurationVar(&stall, "stall", 2*time.Second, "how long each stall takes")
		cmd.Flags().DurationVar(&span, "for", 20*time.Second, "how long the fault lasts; the command returns then")
	}
	addLasting("stall-disk", "Make each sync of agents, coordinators or members of etcd slow; it needs strace", (*rig.Lab).StallDisk)
	addLasting("stutter", "Freeze processes again and again, and let them run for a moment in between", (*rig.Lab).Stutter)
}

func (f *faults) addClock() {
	var offset time.Duration
	cmd := f.addForTargets("clock", "Set the wall clock of servers ahead or back", func(lab *rig.Lab, ctx context.Context, targets ...string) error {
		return lab.SetClock(ctx, offset, targets...)
	})
	cmd.Flags().DurationVar(&offset, "offset", 0, "from the true time, such as -30s; a server's first offset restarts it, unless up had --fake-clocks")
	var span time.Duration
	cmd = f.addForTargets("lose-time", "Set all the clocks of paused servers back, as if a hypervisor had frozen them", func(lab *rig.Lab, ctx context.Context, targets ...string) error {
		return lab.LoseTime(ctx, span, targets...)
	})
	cmd.Flags().DurationVar(&span, "span", 0, "how long they were frozen, such as 30s; it needs up --fake-clocks")
}

func (f *faults) addMoveLeader() {
	var move rig.Move
	cmd := f.add("move-leader NODE", "Promote a replica of a node such as east-n0, and rejoin the old leader as a replica", cobra.ExactArgs(1),
		func(lab *rig.Lab, ctx context.Context, nodes ...string) error {
			return lab.MoveLeader(ctx, nodes[0], move)
		})
	cmd.Flags().StringVar((*string)(&move.How), "how", string(rig.Planned), "how the old leader leaves: planned, kill or pause")
	cmd.Flags().DurationVar(&move.Unnoticed, "unnoticed", 0, "the time from its leaving to the promotion")
	cmd.Flags().DurationVar(&move.Away, "away", 0, "how long it stays away after the promotion")
	cmd.Flags().DurationVar(&move.Deluded, "deluded", 2*time.Second, "with --how pause: how long it runs as a leader after it wakes")
}

func (f *faults) addReshards() {
	f.add("move-shard SHARD [NODE]", "Move a shard's rows to a node such as n1, by default the next", cobra.RangeArgs(1, 2),
		func(lab *rig.Lab, ctx context.Context, args ...string) error {
			return trial.MoveShard(ctx, lab, args[0], append(args, "")[1])
		})
	f.add("split SHARD [NODE]", "Make half of a shard a new one, by default on the same node, and print its name", cobra.RangeArgs(1, 2),
		func(lab *rig.Lab, ctx context.Context, args ...string) error {
			return f.printName(trial.SplitShard(ctx, lab, args[0], append(args, "")[1]))
		})
	var joinNow bool
	f.add("add-node", "Add a node of the reserve to both clusters, and print its name", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error {
			return f.printName(lab.AddNode(ctx, fmt.Sprint("--join-now=", joinNow)))
		}).Flags().BoolVar(&joinNow, "join-now", false, "make it a member before it is copied")
	f.add("start-node", "Start a node of the reserve without adding it, and print its name", cobra.NoArgs,
		func(lab *rig.Lab, ctx context.Context, _ ...string) error { return f.printName(lab.StartNode(ctx)) })
	f.add("retire-node NODE", "Retire a node such as n1, which must hold no shard", cobra.ExactArgs(1),
		func(lab *rig.Lab, ctx context.Context, nodes ...string) error { return lab.RetireNode(ctx, nodes[0]) })
}

func (f *faults) printName(name string, err error) error {
	if err == nil {
		_, err = fmt.Fprintln(f.parent.OutOrStdout(), name)
	}
	return err
}
