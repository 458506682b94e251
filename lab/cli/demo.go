package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/demo"
)

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		Short:   "Show the whole story on this machine, and clean up",
		Example: "  tidemark-lab demo",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "tidemark-demo-")
			if err != nil {
				return err
			}
			if err := os.Chmod(dir, 0o755); err != nil {
				return err
			}
			err = demo.Play(cmd.Context(), demo.Options{Dir: dir, Seed: freshSeed(), Out: cmd.OutOrStdout(), Beat: time.Second})
			if err != nil && cmd.Context().Err() == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "The lab is stopped. Its logs and data are in %s.\n", dir)
				return err
			}
			if failure := os.RemoveAll(dir); failure != nil || err != nil {
				return errors.Join(failure, cmd.Context().Err())
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "\nAll is stopped and removed. For a lab of your own: bin/tidemark-lab up --dir /tmp/lab")
			return err
		},
	}
}
