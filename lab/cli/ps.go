package cli

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
)

func psCommand() *cobra.Command {
	var dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "ps",
		Short:   "List a lab's processes and partitions",
		Example: "  tidemark-lab ps --dir lab",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			conditions, _ := lab.Conditions() // a lab over several machines has none
			if asJSON {
				return printJSON(cmd, map[string]any{"processes": lab.Processes(), "link": conditions})
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "PROCESS\tSTATE\tPID\tLOG")
			for _, p := range lab.Processes() {
				fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", p.ID, p.State, p.Pid, p.Log)
			}
			for _, cut := range conditions.Cuts {
				fmt.Fprintf(table, "cut: %s -> %s\n", cut.From, cut.To)
			}
			return table.Flush()
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
