package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
)

func releaseCloneCommand(o *options) *cobra.Command {
	var c consent
	cmd := &cobra.Command{
		Use:   "release-clone CONNINFO",
		Short: "Lift the fence of a copy that is no part of the deployment",
		Long: `A copy of a server, as from pg_basebackup or a disk snapshot, refuses writes: nothing tells it from an old primary. This
makes such a copy plain PostgreSQL, for a rehearsal or a test. It deletes the copy's enrolment and slot, and turns off
tidemark.require_enrolment and synchronous_standby_names there. CONNINFO leads to the copy, as a superuser.

It is refused for a server that the configuration lists, under whatever address. Keep applications away from the copy.

It is also refused for a copy of a standby's server, whose sequences are behind its rows. Use "tidemark restore" instead.`,
		Example: `  tidemark release-clone "host=rehearsal dbname=payments user=postgres"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := config.Load(o.configPath)
			if err != nil {
				return err
			}
			clone, err := enrol.FindClone(cmd.Context(), cfg, args[0])
			if err != nil {
				return err
			}
			defer clone.Close()
			fmt.Fprintln(o.commentary(), "This server is none of the deployment's. Once released, it takes writes that are replicated nowhere.")
			if c.dryRun {
				return o.print(map[string]any{"released": false, "dry_run": true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
			}
			if err := c.ask(cmd); err != nil {
				return err
			}
			if err := clone.Release(cmd.Context()); err != nil {
				return err
			}
			return o.print(map[string]any{"released": true}, func(w io.Writer) { fmt.Fprintln(w, "The clone takes writes.") })
		},
	}
	c.addFlags(cmd)
	return cmd
}
