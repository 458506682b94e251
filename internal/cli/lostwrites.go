package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
)

func lostWritesCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "lost-writes FILE",
		Short: "After a failover to an earlier sync point, list what the new primary undid",
		Long: `After a failover to an earlier sync point, list what the new primary undid, one JSON object a line. It needs nothing from
the old primary. Once that is back, "tidemark rejoin --lost-writes" lists the same changes, and the later ones too.

History keeps the net change to each row in each batch, so a line with "folded" stands for all the transactions of one node
between two sync points. If the failover took the place of one that was stuck, the transactions that were committed in between
follow, with all those of a node that was added meanwhile.`,
		Example: "  tidemark lost-writes undone.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if err := d.transport.RequireOperator("read the rows of lost writes"); err != nil {
				return err
			}
			role, err := d.store.Role(ctx)
			if err != nil {
				return err
			}
			since := role.FirstWithoutPoint()
			nodes, err := admittedNodes(ctx, d, role, role.Primary)
			if err != nil {
				return err
			}
			undid := role.Forked() || role.Course == fleet.Again || role.Discard
			if !undid && role.Course == fleet.Across { // it may have been promoted again after its own rejoin
				saved, err := rejoin.WriteReport(ctx, io.Discard, nodes, since, role.Reign-1)
				if err != nil {
					return err
				}
				undid = saved > 0
			}
			if role.Course == fleet.Back || !undid {
				return problem.New(problem.Refused, "cannot list what %q undid: it did not go back to an earlier sync point", role.Primary).
					WithHint(`"tidemark rejoin --lost-writes FILE" lists what the old primary lost.`)
			}
			// Asked first, so that a node which saves its history meanwhile is not counted as listed.
			unlisted, err := rejoin.LackReport(ctx, nodes, since, role.Reign, role.Fork)
			if err != nil {
				return err
			}
			gone, err := retiredSince(ctx, d, role, since)
			if err != nil {
				return err
			}
			unlisted = append(unlisted, gone...)
			dropped, short, err := o.saveDroppedOfPrimary(ctx, d, role)
			if err != nil {
				return err
			}
			unlisted = append(unlisted, short...)
			lines, err := o.saveLostWrites(args[0], func(w io.Writer) (int, error) {
				lines, err := rejoin.WriteAbandoned(ctx, w, nodes, since, role.Base.U)
				if err != nil {
					return lines, err
				}
				more, err := rejoin.WriteReport(ctx, w, nodes, since, role.Reign-1)
				if err != nil {
					return lines, err
				}
				ofDropped, err := rejoin.WriteReport(ctx, w, dropped, role.Reign, role.Reign)
				return lines + more + ofDropped, err
			})
			if err != nil {
				return err
			}
			disabled, err := rejoin.DisabledSubscriptions(ctx, nodes, since, role.Reign)
			if err != nil {
				return err
			}
			nameDisabled(o.commentary(), disabled)
			if len(unlisted) > 0 {
				return problem.New(rejoin.Unreported, "cannot list all that %q undid: the list is incomplete for %s", role.Primary, handoff.NameNodes(unlisted)).
					WithDetail("%s has the %d lines that are known. A node can list only the history that it had, and none before it has opened.", args[0], lines).
					WithHint(`The old primary's tables may hold the rest. Compare them with the new primary's before you run "tidemark rejoin --discard-unreported".`)
			}
			result := struct {
				Point uint64 `json:"point"`
				Lines int    `json:"lines"`
			}{role.Origin().Number, lines}
			return o.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "%s has %d lines: what %s undid to go back to sync point %d.\n", args[0], lines, role.Primary, result.Point)
			})
		},
	}
}

// saveDroppedOfPrimary stores the reports of the primary's own nodes that a failover has retired since the last sync point, such as one
// that was added while the failover before was stuck. short names those whose report is missing or incomplete.
func (o *options) saveDroppedOfPrimary(ctx context.Context, d *deployment, role fleet.Role) (saved []config.Node, short []fleet.NodeName, err error) {
	dropped, err := droppedNodes(ctx, d, role, role.Primary, role.FirstWithoutPoint(), role.Reign)
	for _, name := range dropped {
		node, incomplete, err := saveDropped(ctx, d, role, role.Primary, name, role.Reign, false)
		if err == nil {
			saved = append(saved, node)
		} else {
			fmt.Fprintf(o.commentary(), "Could not list the commits of %s, which the failover has retired: %v\n", name, err)
		}
		if incomplete || err != nil {
			short = append(short, name)
		}
	}
	return saved, short, err
}
