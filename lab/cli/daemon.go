package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
)

// daemonCommand is how the rig runs its own background processes.
func daemonCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{Use: "daemon", Hidden: true}
	dirFlag(cmd, &dir)
	for name, body := range map[string]func(*rig.Lab, context.Context, *slog.Logger) error{
		"supervisor": (*rig.Lab).Supervise,
		"link":       (*rig.Lab).ServeLink,
		"regions":    (*rig.Lab).ServeRegions,
		"keeper":     (*rig.Lab).Keep,
	} {
		cmd.AddCommand(&cobra.Command{Use: name, RunE: func(cmd *cobra.Command, _ []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			return body(lab, cmd.Context(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
		}})
	}
	return cmd
}
