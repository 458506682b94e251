package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/feed"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func feedCommand(o *options) *cobra.Command {
	var f feed.Options
	var since, until, format string
	var key []string
	cmd := &cobra.Command{
		Use:   "feed",
		Short: "Print every commit after a sync point, in order",
		Long: `Print every commit after a sync point, in order of timestamp, as one JSON object a line.

A transaction across nodes is one line, and a line follows each sync point. Pass the last of those to --after-point to
go on, also after a switchover, a failover or a shard's move. A line "undo" says that a failover has gone back.

It reads the standby and the archive, and needs the keys that a restore does. See docs/change-feed.md.`,
		Example: `  tidemark feed --after-point 81200 --follow
  tidemark feed --table shard_0017.accounts --key id=42 --since 2027-01-01T00:00:00Z --until 2027-01-31T23:59:59.999999Z`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			f.Config, f.As, f.Log = o.configPath, o.person, o.log
			if f.Since, err = timeFlag(cmd, "since", since); err != nil {
				return err
			}
			if f.Until, err = timeFlag(cmd, "until", until); err != nil {
				return err
			}
			if f.Key, err = parseKey(key); err != nil {
				return err
			}
			if cmd.Flags().Changed("to-point") && f.ToPoint == 0 {
				return problem.New(problem.BadConfig, "cannot end the feed at sync point 0").WithHint("Give --to-point a number from 1 up.")
			}
			err = feed.Write(cmd.Context(), o.out, feed.Format(format), f)
			if endless := f.Follow && f.ToPoint == 0 && f.Until.IsZero(); endless && cmd.Context().Err() != nil {
				return nil // it runs until it is stopped
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.AfterPoint, "after-point", 0, "start with the commits that sync point `N` lacks")
	flags.Uint64Var(&f.ToPoint, "to-point", 0, "end with sync point `M` (default: the newest)")
	flags.StringVar(&since, "since", "", "start with the commits at this `TIME`")
	flags.StringVar(&until, "until", "", "end with the commits at this `TIME`")
	flags.BoolVarP(&f.Follow, "follow", "f", false, "wait for new sync points, and wait out any fault")
	flags.StringArrayVar(&f.Shards, "shard", nil, "only this `SHARD`; may be repeated")
	flags.StringArrayVar(&f.Tables, "table", nil, "only this `TABLE`, or SCHEMA.TABLE; may be repeated")
	flags.StringArrayVar(&key, "key", nil, "only rows with this `COLUMN=VALUE`, or this primary key; may be repeated for further columns")
	flags.StringVar(&format, "format", string(feed.Tidemark), "tidemark or debezium")
	flags.DurationVar(&f.Wait, "wait", feed.DefaultWait, "how long commits may be out of reach")
	return cmd
}

func timeFlag(cmd *cobra.Command, flag, text string) (time.Time, error) {
	if !cmd.Flags().Changed(flag) {
		return time.Time{}, nil
	}
	t, err := parseTime(text)
	if err != nil || t.Year() < 1970 {
		err = problem.New(problem.BadConfig, "cannot read %q as a time", text).
			WithHint("Give --%s a time from 1970 on, with its zone, such as 2027-01-31T23:59:59Z.", flag)
	}
	return t, err
}

func parseKey(pairs []string) (map[string]string, error) {
	key := map[string]string{}
	for _, pair := range pairs {
		column, value, named := strings.Cut(pair, "=")
		if !named {
			column, value = "", pair
		}
		if _, twice := key[column]; twice {
			return nil, problem.New(problem.BadConfig, "cannot look for two values of one column").WithHint("Run the feed once for each key.")
		}
		key[column] = value
	}
	return key, nil
}
