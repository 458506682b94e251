// Package cli is the command line of tidemark-lab, one command a file. Data goes to stdout, and progress to stderr.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/lab/seed"
)

// Main runs the program and gives its exit status.
func Main(commit string) int {
	root := &cobra.Command{
		Use:           "tidemark-lab",
		Short:         "Start Tidemark deployments, load them, break them and check them",
		Version:       release.Version + " (commit " + commit + ")",
		Annotations:   map[string]string{"commit": commit},
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(*cobra.Command, []string) error {
			_, _, err := seed.Given()
			return err
		},
	}
	root.AddCommand(
		demoCommand(),
		upCommand(),
		downCommand(),
		upgradeCommand(),
		psCommand(),
		loadCommand(),
		faultCommand(),
		checkCommand(),
		judgeCommand(),
		suitesCommand(),
		benchCommand(), crowdCommand(),
		observeCommand(),
		reconcileCommand(),
		mergeCommand(),
		plotCommand(),
		spareCommand(),
		agedArchiveCommand(),
		topologyCommand(),
		hostCommand(),
		enrolCommand(),
		daemonCommand(),
	)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second interrupt ends the program at once
	if err := root.ExecuteContext(ctx); err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprint(os.Stderr, problem.Render(err))
		}
		return 1
	}
	return 0
}

// dirFlag adds the --dir that names a lab.
func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.PersistentFlags().StringVar(dir, "dir", "", "the lab's folder")
	_ = cmd.MarkPersistentFlagRequired("dir")
}

// progress prints each step with the time since the first.
func progress(cmd *cobra.Command) func(string) {
	began := time.Now()
	return func(step string) { fmt.Fprintf(cmd.ErrOrStderr(), "%6.1fs  %s\n", time.Since(began).Seconds(), step) }
}

func printJSON(cmd *cobra.Command, value any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
}
