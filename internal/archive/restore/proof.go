package restore

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// SchemaDiffers is the code for an object that the archive's dump does not rebuild as it was.
const SchemaDiffers problem.Code = "schema_differs"

// mostNamed bounds the objects that an error names.
const mostNamed = 10

// judgeSchema refuses a schema that differs from its dump's fingerprint, unless the user has accepted that.
func (n *node) judgeSchema(ctx context.Context, proof schema.Proof) error {
	var unwanted []string
	if n.shard != "" {
		if err := n.conn.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM tidemark.shards WHERE name <> $1)`, n.shard).Scan(&unwanted); err != nil {
			return err
		}
	}
	var objects []string
	for _, d := range proof.Differences {
		if !slices.Contains(unwanted, d.Schema) {
			objects = append(objects, d.String())
		}
	}
	if len(objects) > 0 && !n.acceptsDifferences {
		named := strings.Join(objects[:min(len(objects), mostNamed)], ", ")
		if len(objects) > mostNamed {
			named += fmt.Sprintf(" and %d more", len(objects)-mostNamed)
		}
		return problem.New(SchemaDiffers, "cannot restore node %q as it was: its dump does not rebuild %s", n.Base.Node, named).
			WithDetail("The catalog here differs from the one that was dumped, so such an object may give other answers.").
			WithHint("To go on, run the command again with --accept-schema-differences, and then create those objects again from your own definitions. " +
				"Create them again on the primary too, so that later base snapshots restore.")
	}
	for _, object := range objects {
		n.log.Warn("accepted an object that is not as it was", "node", n.Base.Node, "object", object) // a run that goes on after this one does not compare again
		n.result.SchemaDifferences = append(n.result.SchemaDifferences, fmt.Sprintf("%s on node %s", object, n.Base.Node))
	}
	n.result.SchemaNotCompared = proof.NotCompared
	return nil
}

// concede warns of a departure from the primary's schema that no fingerprint may show, and keeps it for the result. It is called by
// several goroutines. The result has the name of the object, if there is one, but not the details, which may quote rows.
func (n *node) concede(what, object string, details ...any) {
	if object != "" {
		details = append([]any{"object", object}, details...)
		object += " "
	}
	n.log.Warn(what, append([]any{"node", n.Base.Node}, details...)...)
	n.conceding.Lock()
	defer n.conceding.Unlock()
	n.result.Concessions = append(n.result.Concessions, fmt.Sprintf("%son node %s: %s", object, n.Base.Node, what))
}
