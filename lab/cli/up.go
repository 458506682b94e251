package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

const shardsPerNode = 40

func upCommand() *cobra.Command {
	var start startFlags
	var data dataFlags
	var hooks []string
	o := &start.options
	cmd := &cobra.Command{
		Use:     "up",
		Short:   "Start the clusters east and west on this machine, and wait for a sync point",
		Example: "  tidemark-lab up --dir lab --nodes 4 --shards 160\n  tidemark-lab up --dir lab --replicas 1 --rtt 20ms --empty",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("shards") {
				o.Shards = shardsPerNode * o.Nodes
			}
			for _, hook := range hooks {
				name, command, _ := strings.Cut(hook, "=")
				if command == "" {
					return fmt.Errorf("--hook must be NAME=COMMAND, not %q", hook)
				}
				if err := o.Hooks.Set(config.HookName(name), command); err != nil {
					return err
				}
			}
			o.Populate = data.populate
			return start.run(cmd, rig.Up)
		},
	}
	start.add(cmd)
	start.addServerFlags(cmd)
	flags := cmd.Flags()
	flags.IntVar(&o.Nodes, "nodes", 2, "nodes in each cluster")
	flags.IntVar(&o.Shards, "shards", 0, "shards in all (default 40 a node)")
	flags.IntVar(&o.Replicas, "replicas", 0, "synchronous replicas of each node")
	flags.IntVar(&o.Reserve, "reserve", 0, "further nodes that \"fault add-node\" can add")
	flags.BoolVar(&o.AutomaticFailover, "automatic-failover", false, "let the standby take over by itself when the primary's region is lost")
	flags.DurationVar(&o.RTT, "rtt", 80*time.Millisecond, "round trip between east and west; the witness is half as far from each")
	regionFlags(cmd, &o.LocalRTT, &o.Flush)
	flags.Var((*byteRate)(&o.Bandwidth), "bandwidth", "cap on each direction between east and west, such as 100MB (a second)")
	flags.StringArrayVar(&hooks, "hook", nil, "a hook for the configuration, as `NAME=COMMAND`")
	data.add(cmd, 2000)
	return cmd
}

// regionFlags bring back the waits that one machine hides.
func regionFlags(cmd *cobra.Command, rtt, flush *time.Duration) {
	cmd.Flags().DurationVar(rtt, "local-rtt", 0, "round trip inside each region, such as 1ms: to replicas, partners, coordinators and etcd")
	cmd.Flags().DurationVar(flush, "flush", 0, "least time of each flush to disk, such as 500us")
}

// startFlags are what the commands that start a lab have in common.
type startFlags struct {
	options rig.Options
	mode    string
	timeout time.Duration
	json    bool
}

func (s *startFlags) add(cmd *cobra.Command) {
	dirFlag(cmd, &s.options.Dir)
	cmd.Flags().StringVar(&s.mode, "mode", "replicated", "replicated, or with no Tidemark process: extension-only or plain")
	cmd.Flags().DurationVar(&s.timeout, "timeout", 30*time.Minute, "give up after this long")
	cmd.Flags().BoolVar(&s.json, "json", false, "print the servers as JSON")
}

func (s *startFlags) addServerFlags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&s.options.Settings, "set", nil, "a line for every postgresql.conf, such as work_mem=64MB")
	cmd.Flags().BoolVar(&s.options.FakeClocks, "fake-clocks", false, `let "fault clock" step a server's clock without a restart`)
}

func (s *startFlags) run(cmd *cobra.Command, start func(context.Context, rig.Options) (*rig.Lab, error)) error {
	mode, known := map[string]rig.Mode{"replicated": rig.Replicated, "extension-only": rig.ExtensionOnly, "plain": rig.Plain}[s.mode]
	if !known {
		return fmt.Errorf("--mode must be replicated, extension-only or plain, not %q", s.mode)
	}
	s.options.Mode, s.options.Progress = mode, progress(cmd)
	ctx, cancel := context.WithTimeout(cmd.Context(), s.timeout)
	defer cancel()
	lab, err := start(ctx, s.options)
	if err != nil {
		return err
	}
	s.options.Progress("up")
	if s.json {
		return printJSON(cmd, map[string]any{"dir": lab.Dir, "config": lab.ConfigPath(), "servers": lab.Servers()})
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Servers:  %s\nConnect:  psql '%s'\nOperate:  tidemark -c %s status\nStop:     tidemark-lab down --dir %s\n",
		filepath.Join(lab.Dir, "lab.json"), lab.Leaders(topology.East)[0].Conninfo, lab.ConfigPath(), lab.Dir)
	return err
}

// byteRate is a flag in bytes a second.
type byteRate int64

func (r *byteRate) Type() string { return "bytes" }

func (r *byteRate) String() string {
	if *r == 0 {
		return "0"
	}
	return humanize.Bytes(uint64(*r))
}

func (r *byteRate) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	*r = byteRate(n)
	return err
}
