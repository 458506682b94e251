package cli

import (
	"context"
	"fmt"
	"io"
	"os/user"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
)

// replacing is one run of "tidemark replace".
type replacing struct {
	*options
	node, id, role string
	statements     []string
	skip           bool
	timeout        time.Duration
	consent        consent
}

func replaceCommand(o *options) *cobra.Command {
	r := &replacing{options: o}
	cmd := &cobra.Command{
		Use:   "replace --node NAME [--statement ID (--with SQL... | --skip)]",
		Short: "Replace or skip a statement that a standby node cannot replay",
		Long: `Replace or skip a statement that a standby node cannot replay.

With only --node, it shows the statement, its id and its error. The replacement runs in its place, in the same transaction and with
the same role and settings. It is refused unless it leaves every table with the primary's columns and rows, and can then be
given again. It goes into history and the archive, so a restore runs it too. The primary is not changed.

The command returns once the node has passed the statement, or has failed again.`,
		Example: "  tidemark replace --node n3\n" +
			"  tidemark replace --node n3 --statement 5c1e7a09b2d4 --with 'ALTER TABLE shard_0017.fees ADD CHECK (rate < 1) NOT VALID'",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return r.run(cmd) },
	}
	cmd.Flags().StringVar(&r.node, "node", "", "the node that has stopped")
	cmd.Flags().StringVar(&r.id, "statement", "", `the statement's id, as "tidemark status" gives it`)
	cmd.Flags().StringArrayVar(&r.statements, "with", nil, "one statement to run in its place; repeat the flag for several")
	// This gets the stream past a statement with no replacement; there is no gain to measure. It is off because the standby then
	// lacks what the statement did. Pass it if the standby needs none of that. See journal/replacing-a-statement.md.
	cmd.Flags().BoolVar(&r.skip, "skip", false, "run nothing in its place")
	cmd.Flags().StringVar(&r.role, "role", "", "run the replacement as this role, and not as the original one")
	cmd.Flags().DurationVar(&r.timeout, "timeout", 10*time.Minute, "how long to wait for the outcome")
	cmd.MarkFlagsMutuallyExclusive("with", "skip")
	r.consent.addFlags(cmd)
	return cmd
}

func (r *replacing) run(cmd *cobra.Command) error {
	ctx := cmd.Context()
	d, err := r.connect()
	if err != nil {
		return err
	}
	defer d.close()
	conn, _, _, err := d.connectStandbyNode(ctx, fleet.NodeName(r.node), "replace a statement")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	failed, err := history.FailedChanges(ctx, conn)
	if err != nil {
		return err
	}
	failed = slices.DeleteFunc(failed, func(f history.FailedChange) bool { return f.Passed })
	if !r.skip && len(r.statements) == 0 {
		return r.print(failed, func(w io.Writer) { r.printFailed(w, failed) })
	}

	i := slices.IndexFunc(failed, func(f history.FailedChange) bool { return f.ID == r.id })
	if i < 0 {
		return problem.New(problem.Refused, "cannot replace statement %q: node %s is not stopped at it", r.id, r.node).
			WithHint(`Run "tidemark replace --node %s", and give --statement the id that it shows.`, r.node)
	}
	r.printFailed(r.commentary(), failed[i:i+1])
	if r.skip {
		fmt.Fprintln(r.commentary(), "The standby will skip it. What it did will be missing after a handoff, and in restores.")
	} else {
		fmt.Fprintf(r.commentary(), "The standby, and every restore, will run this in its place:\n%s", indented(r.statements))
	}
	if !r.consent.dryRun {
		if err := r.consent.ask(cmd); err != nil {
			return err
		}
		if err := r.replace(ctx, conn); err != nil {
			return err
		}
	}
	return r.print(map[string]any{"node": r.node, "statement": r.id, "replaced": !r.consent.dryRun}, func(w io.Writer) {
		if !r.consent.dryRun {
			fmt.Fprintf(w, "Node %s has passed the statement. \"tidemark verify --deep\" shows whatever now differs from the primary.\n", r.node)
		}
	})
}

// replace stores the replacement, and waits for the agent's next try.
func (r *replacing) replace(ctx context.Context, conn *pgx.Conn) error {
	operator := "unknown"
	if self, err := user.Current(); err == nil {
		operator = self.Username
	}
	if err := history.Replace(ctx, conn, r.id, r.statements, r.role, operator); err != nil {
		return err
	}
	deadline := time.Now().Add(r.timeout)
	return promote.Await(ctx, func() (bool, error) {
		failed, err := history.FailedChanges(ctx, conn)
		if err != nil {
			return false, err
		}
		for _, f := range failed {
			if f.ID == r.id && f.Passed {
				return true, nil
			}
			if f.Passed || f.Error == "" || f.ID != r.id && f.Replacement != nil {
				continue
			}
			if f.ID == r.id {
				return false, problem.New(apply.SchemaChangeFailed, "cannot use that replacement: %s", f.Error).
					WithDetail("It was rolled back.").WithHint("Run the command again with another.")
			}
			return false, problem.New(apply.SchemaChangeFailed, "the replacement is stored, but statement %s of the same batch fails too: %s", f.ID, f.Error).
				WithHint(`Run "tidemark replace --node %s" to see that one.`, r.node)
		}
		if time.Now().After(deadline) {
			return false, problem.New(problem.Unreachable, "could not see node %s pass the statement within %v", r.node, r.timeout).
				WithDetail("The replacement is stored, and the agent keeps trying it.").WithHint(`"tidemark status" says what holds the node back.`)
		}
		return false, nil
	})
}

func (r *replacing) printFailed(w io.Writer, failed []history.FailedChange) {
	if len(failed) == 0 {
		fmt.Fprintf(w, "Node %s is not stopped at a statement.\n", r.node)
	}
	for _, f := range failed {
		fmt.Fprintf(w, "Statement %s, committed at %s by role %s:\n%s", f.ID, f.Committed.Time().UTC().Format(time.RFC3339), f.Role, indented(f.Statements))
		if f.Replacement != nil && len(f.Replacement) == 0 {
			fmt.Fprintln(w, "It is being skipped.")
		} else if f.Replacement != nil {
			fmt.Fprintf(w, "It is being replaced with:\n%s", indented(f.Replacement))
		}
		if f.Error != "" {
			fmt.Fprintf(w, "The last error: %s\n", f.Error)
		}
		fmt.Fprintln(w)
	}
}

func indented(statements []string) (text string) {
	for _, sql := range statements {
		text += "    " + strings.ReplaceAll(sql, "\n", "\n    ") + ";\n"
	}
	return text
}

// connectStandbyNode lets an operator at the leader of one of the standby's nodes. purpose completes "cannot ...".
func (d *deployment) connectStandbyNode(ctx context.Context, node fleet.NodeName, purpose string) (*pgx.Conn, config.Server, fleet.Role, error) {
	if err := d.transport.RequireOperator(purpose); err != nil {
		return nil, config.Server{}, fleet.Role{}, err
	}
	role, err := d.store.Role(ctx)
	if err != nil {
		return nil, config.Server{}, role, err
	}
	if !slices.Contains(role.Nodes, node) {
		return nil, config.Server{}, role, problem.New(problem.BadConfig, "cannot find node %q", node).WithHint("Give --node one of %v.", role.Nodes)
	}
	standby, err := d.store.Admitted(ctx, d.config.Cluster(role.Standby))
	if err != nil {
		return nil, config.Server{}, role, err
	}
	conn, server, err := database.ConnectLeader(ctx, standby.Node(node), "operator")
	if err != nil {
		return nil, server, role, err
	}
	if err := database.CheckIdentity(ctx, conn, d.config.Deployment, server); err != nil {
		database.Close(conn)
		return nil, server, role, err
	}
	return conn, server, role, nil
}
