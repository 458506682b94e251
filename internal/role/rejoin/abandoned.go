package rejoin

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"maps"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/role/promote"
)

// describeStep gives the changes in one step of a fork's abandoned history. definitions follows the schema changes.
func describeStep(a promote.Abandoned, definitions map[change.TableID]change.Definition) (changes []Change, err error) {
	if a.Table == 0 {
		return describeSchemaChange(a.Delta, definitions)
	}
	err = change.Delta(a.Delta).Each(func(p change.Pair) { changes = append(changes, describe(a.Table, definitions[a.Table], p)) })
	return changes, err
}

func describeSchemaChange(text []byte, definitions map[change.TableID]change.Definition) ([]Change, error) {
	statement, err := change.ParseSchemaChange(text)
	for _, d := range statement.Defined {
		definitions[d.ID] = d
	}
	return statementsOf(statement), err
}

func statementsOf(s change.SchemaChange) (changes []Change) {
	for _, sql := range s.Statements() {
		changes = append(changes, Change{Operation: "schema", SQL: sql})
	}
	return changes
}

// WriteAbandoned writes, node by node, the published changes that the primary's nodes undid when they went back to an earlier
// sync point in one reign or a later one. It needs nothing from the other cluster. Each line is a batch, and it counts them.
func WriteAbandoned(ctx context.Context, w io.Writer, nodes []config.Node, since fleet.Epoch, base fleet.Timestamp) (count int, err error) {
	out := bufio.NewWriter(w)
	for _, node := range nodes {
		lines, err := writeAbandoned(ctx, out, node, since, base)
		if err != nil {
			return count, err
		}
		count += lines
	}
	return count, out.Flush()
}

// writeAbandoned leaves errors of writing for Flush to give.
func writeAbandoned(ctx context.Context, out *bufio.Writer, node config.Node, since fleet.Epoch, base fleet.Timestamp) (lines int, err error) {
	conn, _, err := database.ConnectLeader(ctx, node, "lost writes")
	if err != nil {
		return 0, err
	}
	defer database.Close(conn)
	before, err := promote.ContentsBeforeFork(ctx, conn, since)
	if err != nil {
		return 0, err
	}
	// Only the definitions at the base know a table that was dropped since.
	if contents, err := history.ContentsAt(ctx, conn, base); err == nil {
		maps.Copy(before.Definitions, contents.Definitions)
	}
	var open fleet.Timestamp
	err = promote.EachAbandoned(ctx, conn, since, func(a promote.Abandoned) error {
		changes, err := describeStep(a, before.Definitions)
		for _, c := range changes {
			if a.U == open {
				out.WriteString(",")
			} else {
				if lines > 0 {
					out.WriteString("]}\n")
				}
				start, _ := json.Marshal(heading{Node: node.Name, Timestamp: a.U, Time: a.U.Time(), Folded: true})
				out.Write(start[:len(start)-1])
				out.WriteString(`,"changes":[`)
				open = a.U
				lines++
			}
			text, _ := json.Marshal(c)
			out.Write(text)
		}
		return err
	})
	if lines > 0 {
		out.WriteString("]}\n")
	}
	return lines, err
}
