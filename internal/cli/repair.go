package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

func repairCommand(o *options) *cobra.Command {
	var scan scanFlags
	var consent consent
	cmd := &cobra.Command{
		Use:   "repair",
		Short: "Find the standby's rows that differ from the primary's, and mend them",
		Long: `Find the standby's rows that differ from the primary's, and mend them.

It verifies deeply, mends what it can, and scans those tables again. Every past sync point then reads what its checksum
says. If the damage had stopped publication, that resumes by itself. The primary is never written to.

If it is the primary whose rows have changed without being logged, the standby may have the only good copy. It asks
before it follows the primary there.`,
		Example: "  tidemark repair --dry-run\n  tidemark repair --shard shard_0017",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			role, err := d.store.Role(cmd.Context())
			if err != nil {
				return err
			}
			if err := store.RequireUnpaused(role, "repair"); err != nil && !consent.dryRun {
				return err
			}
			// Another node's scan may wait for a schema change, which waits for the sync point that this damage holds back.
			var mu sync.Mutex
			early := verify.Repaired{Mended: []verify.Mismatch{}, Remaining: []verify.Mismatch{}}
			report, err := scan.run(cmd.Context(), d, 0, true, func(ctx context.Context, found []verify.Mismatch) error {
				if consent.dryRun {
					return nil
				}
				found = slices.DeleteFunc(found, func(m verify.Mismatch) bool { return !isInStandby(m) })
				done, err := d.fleet().Repair(ctx, role.Reign, found, false, scan.rateMiB<<20)
				mu.Lock()
				defer mu.Unlock()
				early.Mended, early.Remaining = append(early.Mended, done.Mended...), append(early.Remaining, done.Remaining...)
				return err
			})
			if err != nil {
				return err
			}
			printReport(o.commentary(), report)
			if report.OK {
				if err := requireNoDivergence(cmd.Context(), d, scan.shard); err != nil {
					return err
				}
			}
			result := verify.Repaired{OK: report.OK, Mended: []verify.Mismatch{}, Remaining: report.Mismatches}
			if consent.dryRun || report.OK {
				return o.print(result, func(w io.Writer) { fmt.Fprintln(w, "\nNothing was changed.") })
			}
			follow := slices.ContainsFunc(report.Mismatches, func(m verify.Mismatch) bool { return m.In == verify.InPrimary })
			if follow {
				fmt.Fprintln(o.commentary(), "\nWhere the primary's rows are not those of its log, the standby's will be replaced with them.")
				follow = consent.ask(cmd) == nil
			}
			if result, err = d.fleet().Repair(cmd.Context(), role.Reign, slices.DeleteFunc(report.Mismatches, isInStandby), follow, scan.rateMiB<<20); err != nil {
				return err
			}
			result.Mended, result.Remaining = append(early.Mended, result.Mended...), append(early.Remaining, result.Remaining...)
			result.OK = len(result.Remaining) == 0
			if err := o.print(result, func(w io.Writer) {
				fmt.Fprintln(w)
				for _, m := range result.Mended {
					fmt.Fprintf(w, "Mended %s\n", m.Subject())
				}
			}); err != nil || result.OK {
				return err
			}
			left := result.Remaining[0]
			hint := `Run "tidemark recopy --node ` + string(left.Node) + `".`
			if left.In == verify.InPrimary && !follow {
				hint = "To follow the primary, pass --yes."
			} else if left.In == verify.InMarkers {
				hint = "Neither etcd nor another node has a good copy. The archive keeps the markers of its sync points."
			} else if left.In != verify.InStandby && left.In != verify.InPrimary {
				hint = left.Hint()
			}
			return problem.New(problem.Diverged, "cannot mend %s", mismatches(len(result.Remaining))).
				WithDetail("%s: %s", left.Subject(), left.Detail).WithHint("%s", hint)
		},
	}
	scan.addFlags(cmd)
	consent.addFlags(cmd)
	return cmd
}

// isInStandby includes misplaced rows, which a damaged key may be behind.
func isInStandby(m verify.Mismatch) bool {
	return m.In == verify.InStandby || m.In == verify.InPartitions
}

// requireNoDivergence fails if a node cannot apply its stream. A scan sees only the rows that are stored, so it can find
// nothing wrong with a node that is stuck at a change which does not fit them.
func requireNoDivergence(ctx context.Context, d *deployment, shard string) error {
	for giveUp := time.Now().Add(resumePatience); ; {
		holdups := status.Diagnose(status.Take(ctx, d.sources(), status.Patience)).HoldingBack
		at := slices.IndexFunc(holdups, func(h status.Holdup) bool {
			return h.Code == string(problem.Diverged) && (shard == "" || h.Pinpointed && slices.Contains(h.Shards, shard))
		})
		if at < 0 {
			return nil
		}
		if time.Now().After(giveUp) || supervise.Pause(ctx, time.Second) != nil {
			return problem.New(problem.Diverged, "cannot repair node %q: its stored rows are right, and yet it cannot apply its stream", holdups[at].Node).
				WithDetail("Nothing was changed. %s", holdups[at].Cause).WithHint(`Run "tidemark recopy --node %s".`, holdups[at].Node)
		}
	}
}

// resumePatience is how long a node whose rows have just been put right may take to try its stream again.
const resumePatience = 10 * time.Second

// recopyPatience is how long recopy waits for a base snapshot or a salvage to finish.
const recopyPatience = 30 * time.Second

func recopyCommand(o *options) *cobra.Command {
	var node string
	var acceptUnarchived bool
	var consent consent
	cmd := &cobra.Command{
		Use:   "recopy --node NAME",
		Short: "Drop a standby node's rows and history, and copy it again",
		Long: `Drop a standby node's rows and history, and copy it again from its twin.

Until the copy has caught up, no sync point is published. A failover meanwhile must restore that node from the archive,
and needs --accept-loss for what that lacks. Afterwards its earlier
sync points can be read only from the archive. "tidemark repair" is far cheaper, where it is enough.

A new copy would end the base snapshot of the copy before it, or a salvage, and published sync points need those. The command
waits 30 s for them to finish, and is then refused unless you pass --accept-unarchived. A dry run does not wait.

The command returns once the node's agent has the order. "tidemark status" shows the copy's progress.`,
		Example: "  tidemark recopy --node n3",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			conn, server, role, err := d.connectStandbyNode(ctx, fleet.NodeName(node), "copy a node again")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			if role.Phase != fleet.Open {
				return problem.New(problem.Refused, "cannot copy a node during a handoff").WithHint("Wait until it is over.")
			}
			if err := store.RequireUnpaused(role, "copy a node again"); err != nil {
				return err
			}
			if err := maxloss.Object(ctx, d.config, d.store, role, "copy a node again"); err != nil {
				return err
			}
			if err := enrol.RequireCopyFits(ctx, d.config, role, []fleet.NodeName{server.Node}); err != nil {
				return err
			}
			requireReplaceable := func() error {
				if acceptUnarchived {
					return nil
				}
				patience := recopyPatience
				if consent.dryRun {
					patience = 0
				}
				planner := handoff.Planner{Config: d.config, Store: d.store, Transport: d.transport}
				return planner.RequireReplaceable(ctx, conn, server, role, patience, func() {
					fmt.Fprintf(o.commentary(), "Waiting up to %v for the archive. To go ahead at once, pass --accept-unarchived.\n", patience)
				})
			}
			if err := requireReplaceable(); err != nil {
				return err
			}
			fmt.Fprintf(o.commentary(), "This drops every replicated schema on %s, and its history, and copies them from %s.\n"+
				"It also drops the roles that the primary lacks, apart from those in tidemark.local_roles.\n"+
				"Until that is done there are no new sync points, and node %s could not take part in a failover.\n", server.Name, role.Primary, node)
			fmt.Fprintf(o.commentary(), "It empties the node's spools, so commits that are secured and not yet in a sync point are then only on %s.\n"+
				"If the stream has stopped because the primary's log has forked, the commits that the primary lacks are given up.\n%s\n", role.Primary, maxloss.MayBeLost)
			if !consent.dryRun {
				if err := consent.ask(cmd); err != nil {
					return err
				}
				if !consent.yes { // a copy may have ended while the question was open
					if err := requireReplaceable(); err != nil {
						return err
					}
				}
				now, err := d.store.Role(ctx)
				if err != nil {
					return err
				}
				if now.Phase != fleet.Open || now.Reign != role.Reign {
					return problem.New(problem.Superseded, "could not order the copy: a handoff has begun meanwhile").
						WithDetail("Nothing was changed.").WithHint(`Look at "tidemark status", and run this again.`)
				}
				request := initcopy.Request
				if acceptUnarchived {
					request = initcopy.RequestAcceptingUnarchived
				}
				if err := request(ctx, conn, role.Reign); err != nil {
					return err
				}
			}
			return o.print(map[string]any{"node": node, "server": server.Name, "ordered": !consent.dryRun}, func(w io.Writer) {
				if !consent.dryRun {
					fmt.Fprintln(w, `The agent has the order. "tidemark status" shows its progress.`)
				}
			})
		},
	}
	cmd.Flags().StringVar(&node, "node", "", "the node to copy")
	// This gains a new copy while the archive is behind; the time saved was not measured. It is off because sync points are lost.
	// Pass it if the archive cannot catch up. See journal/bugs/A4h-a-new-copy-ended-what-sync-points-needed.md.
	cmd.Flags().BoolVar(&acceptUnarchived, "accept-unarchived", false, "go ahead although some published sync points could then never be restored")
	consent.addFlags(cmd)
	return cmd
}
