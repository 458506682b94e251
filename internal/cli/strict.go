package cli

import (
	"errors"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimal is a flag's number in base 10. pflag alone takes a leading zero for octal, and the archive's names pad a sync point's number with zeros.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	number, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("it is not a whole decimal number")
	}
	return d.Value.Set(number.String())
}

// readStrictly keeps a command line from meaning something other than it says, for this command and all below it.
func readStrictly(cmd *cobra.Command) {
	// A command that only groups others would take any word, print its help and exit with 0. A nightly check takes that for a pass.
	if !cmd.Runnable() && cmd.HasParent() {
		cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if kind := strings.TrimRight(flag.Value.Type(), "123468"); kind == "int" || kind == "uint" {
			flag.Value = decimal{flag.Value}
		}
	})
	for _, below := range cmd.Commands() {
		readStrictly(below)
	}
}
