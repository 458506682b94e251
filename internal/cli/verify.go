package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const defaultScanMiB = 64

// scanFlags are shared by the commands that scan stored rows.
type scanFlags struct {
	shard   string
	rateMiB int64
	schemas bool // in place of the rows
}

func (s *scanFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.shard, "shard", "", "only the tables of this shard")
	cmd.Flags().Int64Var(&s.rateMiB, "rate", defaultScanMiB, "read at most this many `MiB` a second on each server; 0 for no bound")
}

func (d *deployment) fleet() verify.Fleet {
	return verify.Fleet{Config: d.config, Store: d.store, Transport: d.transport}
}

// run verifies, and tells of its progress on standard error every few seconds.
func (s scanFlags) run(ctx context.Context, d *deployment, point uint64, deep bool, scanned func(context.Context, []verify.Mismatch) error) (verify.Report, error) {
	if err := d.transport.RequireOperator("read rows"); err != nil {
		return verify.Report{}, err
	}
	told := time.Now()
	return d.fleet().Run(ctx, verify.Options{Point: point, Deep: deep, Schemas: s.schemas, Shard: s.shard, BytesPerSecond: s.rateMiB << 20, Scanned: scanned,
		Progress: func(rows, bytes int64) {
			if time.Since(told) > 5*time.Second {
				told = time.Now()
				fmt.Fprintf(os.Stderr, "read %s rows, %s\n", humanize.Comma(rows), humanize.IBytes(uint64(bytes)))
			}
		}})
}

func verifyCommand(o *options) *cobra.Command {
	var point uint64
	var deep, archived bool
	var scan scanFlags
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check the standby's rows against a sync point's checksum",
		Long: `Check the standby's rows against a sync point's checksum.

It checks the chain of markers, reads every table of the standby at the sync point, and hashes the rows. With --deep it
scans the rows that both clusters store, and all of the standby's history, and names the rows that differ. Neither stops
writes or replication. The exit code is 6 if anything differs.

--deep also compares the two clusters' schemas and roles, and names the objects that differ. --schemas does only that,
which takes seconds whatever the size of the tables. If they cannot be compared, the exit code is 1.

With --archive it hashes the archive's rows instead, which reaches every sync point that is kept. The part of a node that
has been retired is always read from there.`,
		Example: "  tidemark verify --point 812\n  tidemark verify --deep --rate 20\n  tidemark verify --archive --point 12",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			var report verify.Report
			if !archived {
				report, err = scan.run(cmd.Context(), d, point, deep, nil)
			} else if point == 0 {
				err = problem.New(problem.BadConfig, "cannot tell which sync point to verify in the archive").WithHint(`Give --point. "tidemark archive list" shows what is kept.`)
			} else {
				report, err = d.fleet().RunArchived(cmd.Context(), point, o.log)
			}
			if err != nil {
				return err
			}
			report.OK = report.OK && len(report.Uncompared) == 0
			print := printReport
			if scan.schemas {
				print = printSchemaReport
			}
			if err := o.print(report, func(w io.Writer) { print(w, report) }); err != nil || report.OK {
				return err
			}
			return unproven(report)
		},
	}
	cmd.Flags().Uint64Var(&point, "point", 0, "the sync point's `number` (default: the newest)")
	// This also finds damage on the primary and in the history. It is off because the primary then reads and hashes all its rows.
	// Pass it when damage is suspected. See journal/deep-verification.md.
	cmd.Flags().BoolVar(&deep, "deep", false, "also scan the primary's stored rows, and the history")
	cmd.Flags().BoolVar(&archived, "archive", false, "read the archive's rows, not the standby's")
	cmd.Flags().BoolVar(&scan.schemas, "schemas", false, "compare the clusters' schemas and roles, and read no rows")
	scan.addFlags(cmd)
	for _, other := range []string{"point", "deep", "archive", "shard", "rate"} {
		cmd.MarkFlagsMutuallyExclusive("schemas", other)
	}
	for _, other := range []string{"deep", "shard", "rate"} {
		cmd.MarkFlagsMutuallyExclusive("archive", other)
	}
	return cmd
}

func unproven(r verify.Report) error {
	if len(r.Mismatches) == 0 {
		node := slices.Min(slices.Collect(maps.Keys(r.Uncompared)))
		return problem.New(verify.Interrupted, "could not compare the schemas of node %q: %s", node, r.Uncompared[node]).
			WithHint("Try again when sync points flow and no migration is running.")
	}
	return problem.New(problem.Diverged, "cannot prove sync point %d: %s", r.Point, mismatches(len(r.Mismatches))).WithHint("%s", r.Mismatches[0].Hint())
}

func mismatches(n int) string { return english.Plural(n, "mismatch", "") }

func failure(r verify.Report) string {
	if len(r.Mismatches) == 0 {
		return "INCOMPLETE, though nothing that was compared differs"
	}
	return "FAILED, " + mismatches(len(r.Mismatches))
}

func printReport(w io.Writer, r verify.Report) {
	verdict, sides := "OK, checksum "+r.Checksum.Short(), "the standby"
	if !r.OK {
		verdict = failure(r)
	}
	if r.Deep {
		sides = "both clusters"
	}
	size := " (" + humanize.IBytes(uint64(r.Bytes)) + ")"
	if len(r.Archived) == r.Nodes {
		sides, size = "the archive", ""
	} else if len(r.Archived) > 0 {
		sides += fmt.Sprintf(" (%v from the archive)", r.Archived)
	}
	fmt.Fprintf(w, "Sync point %d: %s\nRead %s rows%s of %d tables on %s of %s in %v\n", r.Point, verdict,
		humanize.Comma(r.Rows), size, r.Tables, english.Plural(r.Nodes, "node", ""), sides, time.Duration(r.ElapsedMS)*time.Millisecond)
	printUncompared(w, r)
	printMismatches(w, r.Mismatches)
}

func printSchemaReport(w io.Writer, r verify.Report) {
	verdict := "OK"
	if !r.OK {
		verdict = failure(r)
	}
	fmt.Fprintf(w, "Schemas and roles of %s: %s\n", english.Plural(r.Nodes, "node", ""), verdict)
	printUncompared(w, r)
	printMismatches(w, r.Mismatches)
}

func printUncompared(w io.Writer, r verify.Report) {
	for _, node := range slices.Sorted(maps.Keys(r.Uncompared)) {
		fmt.Fprintf(w, "The schemas and roles of node %s were NOT compared: %s\n", node, r.Uncompared[node])
	}
}

func printMismatches(w io.Writer, found []verify.Mismatch) {
	for _, m := range found {
		fmt.Fprintf(w, "\n%s: %s\n", m.Subject(), m.Detail)
		for _, row := range m.Rows {
			fmt.Fprintf(w, "  %s\n", describeRow(row))
		}
		if more := m.Differing - len(m.Rows); more > 0 {
			fmt.Fprintf(w, "  and %s more rows\n", humanize.Comma(int64(more)))
		}
	}
}

func describeRow(row verify.Row) string {
	list := func(values map[string]string) string {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(values)) {
			parts = append(parts, fmt.Sprintf("%s=%.40q", name, values[name]))
		}
		return "(" + strings.Join(parts, ", ") + ")"
	}
	switch {
	case row.Standby == nil:
		return "only on the primary: " + list(row.Primary)
	case row.Primary == nil:
		return "only on the standby: " + list(row.Standby)
	}
	primary, standby := maps.Clone(row.Primary), maps.Clone(row.Standby)
	for name, value := range row.Primary {
		if other, has := row.Standby[name]; has && other == value {
			delete(primary, name)
			delete(standby, name)
		}
	}
	return fmt.Sprintf("row %s: the primary has %s, the standby %s", list(row.Key), list(primary), list(standby))
}
