package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

func archiveCheckCommand(o *options) *cobra.Command {
	var expected archive.Expected
	var wait time.Duration
	var format0 formatFlag
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Read every object of the archive, and name any damage",
		Long: `Read every object of the archive, and name any damage and the sync points that it affects.

It checks each object's checksums, that every node's markers are one chain, and that nothing is missing: no node, no
sync point within retention, and none that is held. The archive must reach the sync point that is etcd's newest when the
check begins. That marker is compared with the published one, which vouches for all before it.

An archive that has lost its newest objects looks sound by itself. So without etcd the check does not pass unless
--through says how far the archive must reach.

Each hold is stored twice, so one that was deleted is found. If both objects were, only --hold can tell.`,
		Example: "  tidemark archive check\n  tidemark archive check --from 1200 --through 98000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			cfg, err := config.Load(o.configPath)
			if err != nil {
				return err
			}
			choice, done, err := o.archiveChoice()
			if err != nil {
				return err
			}
			defer done()
			choice.Archive.Format0 = bool(format0)
			if !cmd.Flags().Changed("wait") {
				wait += cfg.Archive.Every
			}
			view, err := awaitExpected(ctx, cfg, &choice, &expected, wait)
			if err != nil {
				return err
			}
			audit, err := view.Check(ctx, expected, choice.Published())
			if err != nil {
				return err
			}
			if err := o.print(audit, func(w io.Writer) { printAudit(w, audit) }); err != nil || audit.OK {
				return err
			}
			if len(audit.Findings) == 0 {
				return problem.New(problem.Unreachable, "could not tell whether the archive is complete: etcd gave no sync point to compare its end with").
					WithHint("Give --through with the newest sync point that you know to have been published.")
			}
			if slices.ContainsFunc(audit.Findings, func(f archive.Finding) bool { return strings.Contains(f.Detail, "--format 0") }) {
				return problem.New(archive.Damaged, "cannot trust the archive: some of its objects are forged, or of format 0").
					WithHint("If it is known to be from before format 1, pass --format 0. If not, keep those objects as evidence, and put the true ones back from a copy.")
			}
			return problem.New(archive.Damaged, "cannot restore all that the archive should keep").
				WithHint(`Put the objects back from a copy of the archive. If it only ends early, "tidemark status" says what holds it back. Sync points outside the ranges that are named can still be restored.`)
		},
	}
	cmd.Flags().Uint64Var(&expected.From, "from", 0, "the archive must reach back to sync point `N`")
	cmd.Flags().Uint64Var(&expected.Through, "through", 0, "the archive must reach sync point `N` (default: the newest in etcd)")
	cmd.Flags().StringArrayVar(&expected.HoldNames, "hold", nil, "the archive must have a hold of this `NAME`; may be repeated")
	cmd.Flags().DurationVar(&wait, "wait", restore.DefaultWait, "how long it may take to get there, beyond archive.every if this is not given")
	format0.add(cmd)
	return cmd
}

// awaitExpected completes what is expected of the archive, and lists it once it has reached that far, or the wait is over.
// The newest sync points are always some seconds from being archived.
func awaitExpected(ctx context.Context, cfg *config.Config, choice *restore.Choice, e *archive.Expected, wait time.Duration) (view *archive.View, err error) {
	e.Retention = cfg.Retention.Archive
	for _, node := range cfg.Clusters[0].Nodes {
		e.Members = append(e.Members, node.Name)
	}
	if e.Holds, err = choice.Archive.Holds(ctx); err != nil {
		return nil, err
	}
	if e.Through == 0 && choice.Ledger != nil {
		head, err := choice.Ledger.Head(ctx)
		if err != nil {
			choice.Log.Warn("etcd has no answer", "error", err)
			choice.Ledger = nil
		}
		e.Through, e.Nodes = head.Number, head.Nodes
	}
	for deadline := time.Now().Add(wait); ; {
		view, err = choice.Archive.View(ctx)
		if err != nil || e.Through == 0 || view.Reaches(ctx, *e) || !time.Now().Before(deadline) {
			return view, err
		}
		if _, err := view.Marker(ctx, e.Through); e.Nodes == 0 && problem.Has(err, archive.Damaged) {
			return view, nil // only that marker could say how many nodes to wait for
		}
		if err := supervise.Pause(ctx, 500*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

func printAudit(w io.Writer, a archive.Audit) {
	verdict, anchor := "OK", "etcd has not confirmed its markers"
	if len(a.Findings) > 0 {
		verdict = "DAMAGED"
	} else if !a.OK {
		verdict = "SOUND, BUT ITS END IS UNCHECKED"
	}
	if a.Confirmed != 0 {
		anchor = fmt.Sprintf("etcd confirms its markers through %d", a.Confirmed)
	}
	fmt.Fprintf(w, "Archive: %s\nRead %s objects (%s), for sync points %d to %d; %s\n", verdict, humanize.Comma(int64(a.Objects)), humanize.IBytes(uint64(a.Bytes)),
		a.Span.From.Number, a.Span.To.Number, anchor)
	for _, f := range a.Findings {
		where := "Sync points"
		if f.Node != "" {
			where = fmt.Sprintf("Node %s, sync points", f.Node)
		}
		if f.Last == 0 {
			fmt.Fprintf(w, "\n%s\n", f.Detail)
		} else {
			fmt.Fprintf(w, "\n%s %d to %d: %s\n", where, f.First, f.Last, f.Detail)
		}
		if f.Object != "" {
			fmt.Fprintf(w, "  %s\n", f.Object)
		}
	}
}
