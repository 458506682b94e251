package cli

import (
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/doctor"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
)

func doctorCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Check every prerequisite, and print the fix for each that is missing",
		Long: `Check certificates, etcd's placement, privileges, the extension, PostgreSQL's settings, tables, clocks and disk room
on every server. It changes nothing, so run it before "tidemark init" and at any time after.`,
		Example: "  tidemark doctor",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := config.Load(o.configPath)
			if err != nil {
				return err
			}
			t, noCertificate := transport.New(cfg, o.person)
			if t != nil {
				defer t.Close()
			}
			report := doctor.Examine(cmd.Context(), cfg, t, noCertificate)
			if err := o.print(report, report.Print); err != nil || report.OK {
				return err
			}
			return problem.New(problem.Unhealthy, "cannot rely on this deployment: %d of its checks failed", report.Count(doctor.Failure)).
				WithHint("Apply the fixes above, and run this again.")
		},
	}
}
