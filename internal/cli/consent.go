package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// consent holds the flags of a command that must not run by accident.
type consent struct{ yes, dryRun bool }

func (c *consent) addFlags(cmd *cobra.Command) {
	// This lets a script run the command; there is no gain to measure. It is off so that a person reads the plan first. Pass it where
	// nobody is there to answer. See journal/bugs/M6-a-late-yes.md for what is checked again after a yes.
	cmd.Flags().BoolVarP(&c.yes, "yes", "y", false, "do not ask")
	cmd.Flags().BoolVar(&c.dryRun, "dry-run", false, "check, say what would happen, and change nothing")
}

func (c consent) ask(cmd *cobra.Command) error {
	if c.yes {
		return nil
	}
	fmt.Fprint(cmd.ErrOrStderr(), "Go ahead? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return problem.New(problem.Refused, "cannot %s without a yes", cmd.Name()).WithDetail("Nothing was changed.").WithHint("In a script, pass --yes.")
}

// commentary is where a command tells a person what it is doing: standard output, unless that is taken by JSON.
func (o *options) commentary() io.Writer {
	if o.json {
		return harmless{os.Stderr}
	}
	return harmless{o.out}
}
