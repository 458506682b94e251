package cli

import (
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/suites"
)

func suitesCommand() *cobra.Command {
	var o suites.Options
	cmd := &cobra.Command{
		Use:   "suites --source DIR --regress-library FILE [PART | SUITE | TEST]...",
		Short: "Run PostgreSQL's own test suites as workloads, and check that the standby follows",
		Long: `Run PostgreSQL's own test suites as workloads, and check that the standby follows.

Each part has a lab of its own, and ends with a restore, a switchover and a fresh copy. The last line is JSON. A run in which
the stream stops or the two sides differ exits with 1, and keeps the logs of those labs.`,
		Example: "  tidemark-lab suites --source postgresql-15 --regress-library regress.so\n" +
			"  tidemark-lab suites --source postgresql-15 --regress-library regress.so regress/2 contrib alter_table",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.Only, o.Log = args, cmd.ErrOrStderr()
			if o.Dir, err = os.MkdirTemp("", "tidemark-suites-"); err != nil {
				return err
			}
			if err := os.Chmod(o.Dir, 0o755); err != nil {
				return err
			}
			report, err := suites.Run(cmd.Context(), o)
			if report == nil || err == nil && len(report.Findings) == 0 {
				_ = os.RemoveAll(o.Dir)
			}
			if err != nil {
				return err
			}
			return printReport(cmd, report, report.Failures())
		},
	}
	cmd.Flags().StringVar(&o.Source, "source", "", "PostgreSQL's source tree, of the servers' major version")
	cmd.Flags().StringVar(&o.RegressLibrary, "regress-library", "", "regress.so, from a build of that version")
	cmd.Flags().IntVar(&o.Labs, "labs", max(1, runtime.NumCPU()/3), "how many labs run at once")
	cmd.Flags().BoolVar(&o.Thorough, "thorough", false, "also compare the schemas before a test drops what it has made")
	_ = cmd.MarkFlagRequired("source")
	_ = cmd.MarkFlagRequired("regress-library")
	return cmd
}
