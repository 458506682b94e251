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
		n.result.SchemaDifferences = append(n.result.SchemaDifferences, fmt.Sprintf("%s on node %s", object, n.Base.Node))
	}
	n.result.SchemaNotCompared = proof.NotCompared
	return nil
}
