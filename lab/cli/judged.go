package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// judgedFlags are what the commands that start a lab of their own, and judge it, have in common.
type judgedFlags struct {
	dir  string
	seed uint64
	keep bool
}

func (j *judgedFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&j.dir, "dir", "", "make the run's folder inside this one (default: the temporary folder)")
	cmd.Flags().Uint64Var(&j.seed, "seed", 0, "seed for the data, the load and the faults (default: a new one)")
	cmd.Flags().BoolVar(&j.keep, "keep", false, "keep the run's folder even if it passes")
}

// run plays something in a new folder, and prints its report for people and then as one line of JSON. If it fails, the
// folder stays.
func (j *judgedFlags) run(cmd *cobra.Command, play func(dir string) (report fmt.Stringer, violations int, err error)) error {
	if !cmd.Flags().Changed("seed") {
		j.seed = freshSeed()
	}
	if j.dir != "" {
		if err := os.MkdirAll(j.dir, 0o755); err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp(j.dir, "tidemark-"+cmd.Name()+"-")
	if err != nil {
		return err
	}
	if err := os.Chmod(dir, 0o755); err != nil { // the servers may run as another user
		return err
	}
	report, violations, err := play(dir)
	if err == nil && violations == 0 && !j.keep || cmd.Context().Err() != nil {
		defer os.RemoveAll(dir)
	} else {
		fmt.Fprintf(cmd.ErrOrStderr(), "The record and the logs are in %s. To replay:\n  %s\n", dir, j.replay(cmd))
	}
	if err != nil {
		return err
	}
	return printReport(cmd, report, violations)
}

func (j *judgedFlags) replay(cmd *cobra.Command) string {
	words := []string{cmd.CommandPath(), fmt.Sprint("--seed ", j.seed)}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			if flag.Name != "seed" {
				words = append(words, "--"+flag.Name+"="+value)
			}
		}
	})
	return strings.Join(words, " ")
}

// errReported ends the program with a failure and no more words, so that the JSON stays the last line.
var errReported = errors.New("there were violations")

func printReport(cmd *cobra.Command, report fmt.Stringer, violations int) error {
	fmt.Fprintln(cmd.OutOrStdout(), report)
	if err := printJSON(cmd, report); err != nil || violations == 0 {
		return err
	}
	return errReported
}
