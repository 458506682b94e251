package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

func pointsCommand(o *options) *cobra.Command {
	var last, from uint64
	var follow bool
	cmd := &cobra.Command{
		Use:   "points",
		Short: "List the sync points, oldest first",
		Long: `List the sync points, oldest first. The standby read at D equals the primary at U.

Each one is checked against the hash chain before it is printed, so none is skipped or repeated. With --follow, each
new one is printed as soon as it is published, and the command waits out any loss of etcd.`,
		Example: `  tidemark points --last 10
  tidemark points --last 1 --follow --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			head, err := d.store.Head(ctx)
			for follow && problem.Has(err, problem.Unreachable) {
				o.log.Warn("waiting for etcd", "error", err)
				head, err = d.store.Head(ctx)
			}
			if err == nil && head.Number == 0 && !follow {
				_, err = d.store.Role(ctx) // an empty ledger is not the same as no deployment
			}
			if err != nil {
				return err
			}
			older := ledger.NewOlder(d.config)
			if cmd.Flags().Changed("last") {
				from, err = ledger.StartOfLast(ctx, d.store, older, head, last)
				for follow && problem.Has(err, problem.Unreachable) {
					o.log.Warn("waiting to read the ledger", "error", err)
					if supervise.Pause(ctx, time.Second) != nil {
						return nil // a follower runs until it is stopped
					}
					from, err = ledger.StartOfLast(ctx, d.store, older, head, last)
				}
				if err != nil {
					return err
				}
			}
			if !cmd.Flags().Changed("last") && !cmd.Flags().Changed("from") {
				return o.listPoints(ctx, ledger.NewCursor(d.store, older, older.Retained(ctx)).OrLater(), head, follow)
			}
			return o.listPoints(ctx, ledger.NewCursor(d.store, older, from), head, follow)
		},
	}
	cmd.Flags().Uint64Var(&last, "last", 0, "start with the newest `N` (default: all within retention)")
	cmd.Flags().Uint64Var(&from, "from", 1, "start with sync point `N`")
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "go on printing new ones")
	cmd.MarkFlagsMutuallyExclusive("last", "from")
	return cmd
}

func (o *options) listPoints(ctx context.Context, cursor *ledger.Cursor, head fleet.Marker, follow bool) error {
	encoder := json.NewEncoder(o.out)
	each := func(m fleet.Marker) error {
		return encoder.Encode(struct {
			fleet.Marker
			ClockAheadMillis int64 `json:"clock_ahead_ms,omitempty"`
		}{m, m.ClockAhead().Milliseconds()})
	}
	if !o.json {
		const row = "%10v  %5v  %-24v  %-16v  %-16v  %v\n"
		fmt.Fprintf(o.out, row, "POINT", "EPOCH", "PUBLISHED", "U", "D", "CHECKSUM")
		each = func(m fleet.Marker) error {
			checksum := m.Checksum.Short() + clockNote(m)
			if m.BackTo != 0 {
				checksum += fmt.Sprintf("  (a failover went back to %d)", m.BackTo)
			}
			_, err := fmt.Fprintf(o.out, row, m.Number, m.Epoch, m.Time.UTC().Format("2006-01-02T15:04:05.000Z"), m.U, m.D, checksum)
			return err
		}
	}
	if !follow {
		return cursor.ReadThrough(ctx, head, each)
	}
	return cursor.Follow(ctx, each, func(err error) { o.log.Warn("waiting to read the ledger", "error", err) })
}

func clockNote(m fleet.Marker) string {
	if m.ClockAhead() == 0 {
		return ""
	}
	return fmt.Sprintf("  (U is %v ahead of the time of day)", m.ClockAhead().Round(time.Second))
}
