package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// unappliedTimeout is how long an agent may take to send the first line of its report.
const unappliedTimeout = 5 * time.Second

// unappliedResult is the JSON of unapplied.
type unappliedResult struct {
	Epoch  fleet.Epoch               `json:"epoch"`
	Point  uint64                    `json:"point"`
	File   string                    `json:"file"`
	Notice string                    `json:"notice"`
	Count  int                       `json:"transactions"`
	Nodes  []rejoin.UnappliedHeading `json:"nodes"`
}

func unappliedCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unapplied",
		Short: "List the changes that had reached the standby, but that a failover could not promote",
		Long: `List the changes that had reached the standby, but that a failover could not promote. A failover promotes a sync point, which
is the same moment on every node. A node that had received more than the others is left with commits above that point.

Each agent writes those into its state_dir, and this command collects them into one file. It needs nothing from the lost
region. For each node the file has a heading, and then a line of JSON for each transaction, as "tidemark rejoin" writes them.

The report is not for replay. A transaction across nodes may be in it in part, so it can hold half of a transfer. It is also
not complete: what never crossed the link is listed only by "tidemark rejoin", when the old primary is back.`,
		Example: "  tidemark unapplied --out unapplied.jsonl",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("out", "", "the `FILE` to write (default: unapplied-before-epoch-N.jsonl)")
	epoch := cmd.Flags().Uint64("epoch", 0, "the epoch `N` that the failover began (default: that of the last failover)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		d, err := o.connect()
		if err != nil {
			return err
		}
		defer d.close()
		if err := d.transport.RequireOperator("read the rows of unapplied changes"); err != nil {
			return err
		}
		failover, err := d.findFailover(cmd.Context(), fleet.Epoch(*epoch))
		if err != nil {
			return err
		}
		result := unappliedResult{Epoch: failover.Epoch + 1, Point: failover.Point.Number, File: *path, Notice: rejoin.NotForReplay}
		if result.File == "" {
			result.File = fmt.Sprintf("unapplied-before-epoch-%d.jsonl", result.Epoch)
		}
		if err := o.collectUnapplied(cmd.Context(), d, failover.To, &result); err != nil {
			return err
		}
		return o.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "%s lists %d transactions above sync point %d.\n%s\n", result.File, result.Count, result.Point, result.Notice)
		})
	}
	return cmd
}

// findFailover gives the failover that began an epoch, or the last one for 0.
func (d *deployment) findFailover(ctx context.Context, epoch fleet.Epoch) (fleet.Handoff, error) {
	handoffs, err := d.store.Handoffs(ctx, 0)
	if err != nil {
		return fleet.Handoff{}, err
	}
	for _, h := range slices.Backward(handoffs) {
		if h.Kind == fleet.Failover && h.Point.Number != 0 && (epoch == 0 || h.Epoch+1 == epoch) {
			return h, nil
		}
	}
	return fleet.Handoff{}, problem.New(problem.NoSuchPoint, "cannot find that failover").WithHint(`"tidemark handoffs" lists them.`)
}

// collectUnapplied writes the reports of all nodes that have one, and then fails if any has none.
func (o *options) collectUnapplied(ctx context.Context, d *deployment, cluster fleet.ClusterName, result *unappliedResult) error {
	role, err := d.store.Role(ctx)
	if err != nil {
		return err
	}
	file, err := durable.Create(result.File, 0o600)
	if err != nil {
		return problem.New(problem.BadConfig, "cannot write the report: %w", err).WithHint("Give another file with --out.")
	}
	defer file.Cleanup()
	var failures []error
	for _, node := range d.config.Cluster(cluster).Nodes {
		if slices.Contains(role.Nodes, node.Name) {
			failures = append(failures, d.copyUnapplied(ctx, node, result, file.File))
		}
	}
	if err := o.putInPlace(file, result.File); err != nil {
		return err
	}
	if err := errors.Join(failures...); err != nil {
		return problem.New(problem.Unreachable, "could not collect every server's report, so %s may be short; it covers %d nodes", result.File, len(result.Nodes)).
			WithDetail("%v", err).WithHint("An agent writes its report soon after the failover, once its server answers. Try again.")
	}
	return nil
}

// copyUnapplied takes the report of the node's server that had received the most. It then fails if another could not say what it has.
func (d *deployment) copyUnapplied(ctx context.Context, node config.Node, result *unappliedResult, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var best *unappliedStream
	var failures []error
	for _, server := range node.Servers {
		s, err := d.openUnapplied(ctx, server, result.Epoch)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", server.Name, err))
		} else if best == nil || s.heading.ReceivedThrough > best.heading.ReceivedThrough {
			best = s
		}
	}
	if best == nil {
		return errors.Join(failures...)
	}
	lines := 0
	for part, err := best.first, error(nil); !errors.Is(err, io.EOF); part, err = best.stream.Recv() {
		if err != nil {
			return fmt.Errorf("%s: %w", best.heading.Server, wire.FromStatus(err))
		}
		if _, err := out.Write(part.Text); err != nil {
			return err
		}
		lines += bytes.Count(part.Text, []byte("\n"))
	}
	result.Count += lines - 1
	result.Nodes = append(result.Nodes, best.heading)
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return problem.Has(err, problem.NoSuchPoint) })...)
}

type unappliedStream struct {
	stream  wire.Spool_UnappliedClient
	first   *wire.UnappliedPart
	heading rejoin.UnappliedHeading
}

func (d *deployment) openUnapplied(ctx context.Context, server config.Server, epoch fleet.Epoch) (*unappliedStream, error) {
	conn, err := d.transport.Shared(server.Address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(unappliedTimeout, cancel)
	defer timer.Stop()
	s := &unappliedStream{}
	if s.stream, err = wire.NewSpoolClient(conn).Unapplied(ctx, &wire.UnappliedRequest{Reign: uint64(epoch)}); err == nil {
		s.first, err = s.stream.Recv()
	}
	if err != nil {
		return nil, wire.FromStatus(err)
	}
	return s, json.NewDecoder(bytes.NewReader(s.first.Text)).Decode(&s.heading)
}
