package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/pace"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

func initCommand(o *options) *cobra.Command {
	var primary string
	var dryRun, wait, joinNow, acceptDifferences bool
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Enrol the servers and start replication",
		Long: `Create the extension and the slot on every node that is not a member yet, and record the nodes in etcd.
The agents then copy the primary, which takes writes throughout. It is safe to repeat. Run "tidemark doctor" first.

This is also how a new pair of nodes is added. That pair is copied while sync points go on without it, and the command
waits to record it until it has caught up. It takes no writes until then. If the command is interrupted, the copy goes on: run it again.`,
		Example: "  tidemark init --primary east --dry-run\n  tidemark init --primary east --wait",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if dryRun {
				return o.rehearseInit(ctx, d, fleet.ClusterName(primary), acceptDifferences)
			}
			if err := d.transport.RequireOperator("enrol servers"); err != nil {
				return err
			}
			if err := enrol.CheckClocks(ctx, d.config, d.store, d.transport, fleet.ClusterName(primary)); err != nil {
				return err
			}
			awaitCopies := d.awaitCaughtUp
			if joinNow {
				awaitCopies = nil
			}
			role, added, err := enrol.Deployment(ctx, d.config, d.store, fleet.ClusterName(primary), acceptDifferences, awaitCopies)
			if err != nil {
				return err
			}
			fmt.Fprintf(o.commentary(), "%s -> %s, epoch %d: %s, %d new\n", role.Primary, role.Standby, role.Epoch, english.Plural(len(role.Nodes), "node", ""), len(added))
			result := map[string]any{"primary": role.Primary, "epoch": role.Epoch, "nodes": len(role.Nodes), "added": len(added)}
			if !wait {
				return o.print(result, func(io.Writer) {})
			}
			if result["point"], err = awaitCopy(ctx, d); err != nil {
				return err
			}
			if err := enrol.AwaitFences(ctx, d.config, added); err != nil {
				return err
			}
			if err := enrol.AwaitJoined(ctx, d.config, role); err != nil {
				return err
			}
			return o.print(result, func(w io.Writer) { fmt.Fprintf(w, "Every node is in sync point %d.\n", result["point"]) })
		},
	}
	cmd.Flags().StringVar(&primary, "primary", "", "the `CLUSTER` that holds the data (default: the first in the configuration)")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "check, say what would happen, and change nothing")
	cmd.Flags().BoolVar(&wait, "wait", false, "show the copy's progress until a sync point covers every node")
	// This gains no speed. It is off because all sync points then wait for the new node's copy. Pass it if the node must take
	// writes during its copy. See journal/a-node-joins-once-it-has-caught-up.md.
	cmd.Flags().BoolVar(&joinNow, "join-now", false, "record a new node before it is copied, and let sync points wait for it")
	// This enrols a database whose extension was changed by hand; there is no gain to measure. It is off because the standby would
	// lack that change. Pass it once you know that the change does not matter. See
	// journal/bugs/N44b-an-extension-that-was-changed-before-init.md.
	cmd.Flags().BoolVar(&acceptDifferences, "accept-schema-differences", false, "go ahead although an extension's objects are not what its script makes")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return cmd
}

func (o *options) rehearseInit(ctx context.Context, d *deployment, primary fleet.ClusterName, acceptDifferences bool) error {
	role, added, err := enrol.Plan(ctx, d.config, d.store, primary)
	if err != nil {
		return err
	}
	steps, err := enrol.Rehearse(ctx, d.config, role, added, acceptDifferences)
	if err != nil {
		return err
	}
	result := map[string]any{"primary": role.Primary, "epoch": role.Epoch, "nodes": len(role.Nodes), "added": len(added), "dry_run": true, "steps": steps}
	return o.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s -> %s, epoch %d: %s, %d new\n", role.Primary, role.Standby, role.Epoch, english.Plural(len(role.Nodes), "node", ""), len(added))
		for _, step := range steps {
			fmt.Fprintf(w, "  would %s\n", step)
		}
		fmt.Fprintln(w, "Nothing was changed.")
	})
}

// awaitCaughtUp returns once some nodes that are being added would not hold a sync point back, or once they cannot join in this reign.
func (d *deployment) awaitCaughtUp(ctx context.Context, role fleet.Role, nodes []fleet.NodeName) error {
	over := errors.New("over")
	shownAt := time.Now()
	err := supervise.Every(ctx, 250*time.Millisecond, func(ctx context.Context) error {
		survey := status.Take(ctx, d.sources(), status.Patience)
		if survey.EtcdErr != nil {
			return nil
		}
		if survey.Role.Phase == fleet.Revoked && survey.Role.Reign == role.Reign {
			return nil // the handoff may yet be given up, and no node is listed meanwhile
		}
		joining := status.Diagnose(survey).Joining
		behind := slices.IndexFunc(joining, func(j status.Joining) bool { return !j.CaughtUp && slices.Contains(nodes, j.Node) })
		if behind < 0 || survey.Role.Reign != role.Reign {
			return over
		}
		if time.Since(shownAt) > 5*time.Second {
			shownAt = time.Now()
			fmt.Fprintln(os.Stderr, joining[behind])
		}
		return nil
	})
	if err == over {
		return nil
	}
	return err
}

// awaitCopy returns the first sync point that it sees with every node in it. The copy goes on without it.
func awaitCopy(ctx context.Context, d *deployment) (point uint64, err error) {
	show, finish := logProgress(os.Stderr)
	if term.IsTerminal(int(os.Stderr.Fd())) {
		show, finish = drawProgress(os.Stderr)
	}
	defer finish()
	covered := errors.New("covered")
	copiedAt := uint64(math.MaxUint64) // a node that was copied again is in none of the sync points up to here
	err = supervise.Every(ctx, 250*time.Millisecond, func(ctx context.Context) error {
		r := status.Diagnose(status.Take(ctx, d.sources(), status.Patience))
		copied := r.Copied()
		if show(r, copied); copied < 1 {
			copiedAt = math.MaxUint64
		} else {
			copiedAt = min(copiedAt, r.Point)
		}
		if r.Point <= copiedAt || r.Marker.Nodes != len(r.Nodes) {
			return nil
		}
		point = r.Point
		return covered
	})
	if err == covered {
		err = nil
	}
	return point, err
}

func describeCopy(r *status.Report) string {
	var rows, bytes int64
	var together pace.Pace
	for _, node := range r.Nodes {
		if node.Copy != nil {
			rows, bytes = rows+node.Copy.Rows, bytes+node.Copy.Bytes
			together = together.With(node.Copy.Pace)
		}
	}
	doing := ""
	if len(r.HoldingBack) > 0 {
		doing = r.HoldingBack[0].Who() + ": " + r.HoldingBack[0].Cause
	}
	if rows == 0 {
		return doing
	}
	return fmt.Sprintf("%s rows, %s; %s", humanize.Comma(rows), together.After(humanize.IBytes(uint64(bytes))), doing)
}

// drawProgress keeps one bar for the whole fleet, with the node that it waits for beside it.
func drawProgress(w io.Writer) (show func(*status.Report, float64), finish func()) {
	const steps = 1000
	var caption atomic.Value
	screen := mpb.New(mpb.WithOutput(w), mpb.WithWidth(30))
	bar := screen.AddBar(0,
		mpb.PrependDecorators(decor.Name("copying "), decor.Percentage(decor.WC{W: 5})),
		mpb.AppendDecorators(decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpaceR), decor.Any(func(decor.Statistics) string {
			text, _ := caption.Load().(string)
			return text
		})))
	bar.SetTotal(steps, false)
	return func(r *status.Report, copied float64) {
			caption.Store(describeCopy(r))
			bar.SetCurrent(int64(copied * steps))
		}, func() {
			bar.Abort(false)
			screen.Wait()
		}
}

// logProgress is for a log file: a line now and then.
func logProgress(w io.Writer) (show func(*status.Report, float64), finish func()) {
	var last time.Time
	return func(r *status.Report, copied float64) {
		if time.Since(last) > 5*time.Second {
			last = time.Now()
			fmt.Fprintf(w, "copying %3.0f%%  %s\n", 100*copied, describeCopy(r))
		}
	}, func() {}
}
