package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

// formatFlag is true if format 0 is to be read. Every later format is recognised by itself.
//
// It gains the reading of archives and proofs from before format 1. It is off because those have no signatures on their objects, and weaker
// checksums. Pass it only for files that are known to be so old. See journal/format-0.md.
type formatFlag bool

func (f *formatFlag) add(cmd *cobra.Command) {
	cmd.Flags().Var(f, "format", "give `0` to read what was written before format 1, whose checksums are weaker and whose archives are not signed")
}

func (f *formatFlag) Set(text string) error {
	if *f = text == "0"; !*f {
		return errors.New("only 0 can be given, since every later format is recognised")
	}
	return nil
}

func (f *formatFlag) String() string { return map[formatFlag]string{true: "0"}[*f] }

func (f *formatFlag) Type() string { return "format" }
