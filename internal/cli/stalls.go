package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

func stallsCommand(o *options) *cobra.Command {
	var since time.Duration
	cmd := &cobra.Command{
		Use:   "stalls",
		Short: "List the spells in which the newest sync point was over a second old, and why",
		Long: fmt.Sprintf(`List the spells in which the newest sync point was over a second old, oldest first.

Each has the cause that lasted longest, with its node, table and statement where those are known. etcd keeps the last %d,
for a week. A spell in which no coordinator ran, or etcd was away, is listed once they are back.`, store.MostStalls),
		Example: `  tidemark stalls
  tidemark stalls --since 168h --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if since <= 0 {
				return problem.New(problem.BadConfig, "cannot list the stalls of the last %v", since).WithHint("Give --since a span such as 24h.")
			}
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			stalls, err := d.store.Stalls(cmd.Context(), time.Now().Add(-since))
			if err == nil && len(stalls) == 0 {
				_, err = d.store.Role(cmd.Context()) // no stall is not the same as no deployment
			}
			if err != nil {
				return err
			}
			return o.listStalls(stalls, since)
		},
	}
	cmd.Flags().DurationVar(&since, "since", 24*time.Hour, "how far to look back")
	return cmd
}

func (o *options) listStalls(stalls []store.Stall, since time.Duration) error {
	if o.json {
		encoder := json.NewEncoder(o.out)
		for _, stall := range stalls {
			if err := encoder.Encode(stall); err != nil {
				return err
			}
		}
		return nil
	}
	if len(stalls) == 0 {
		_, err := fmt.Fprintf(o.out, "No stall is on record for the last %v.\n", since)
		return err
	}
	const row = "%-20v  %9v  %-8v  %v\n"
	fmt.Fprintf(o.out, row, "BEGAN", "SECONDS", "NODE", "CAUSE")
	for _, s := range stalls {
		seconds := fmt.Sprintf("%.1f", s.Seconds)
		if s.Ongoing {
			seconds = "over " + seconds
		}
		fmt.Fprintf(o.out, row, s.Began.UTC().Format(time.RFC3339), seconds, cmp.Or(s.Node, "-"), fmt.Sprintf("%s [%s]", s.Cause, s.Code))
		if s.Table != "" {
			fmt.Fprintf(o.out, row, "", "", "", "table: "+s.Table)
		}
		if s.Statement != "" {
			fmt.Fprintf(o.out, row, "", "", "", "statement: "+s.Statement)
		}
	}
	return nil
}
