package restore

import (
	"context"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

var namesExtension = regexp.MustCompile(`(?i)extension`)

// extensionTables gives the tables that belong to extensions and have rows. They are loaded before all others, because an
// extension's types and functions may read them: PostGIS looks up the reference system of a value that it parses.
//
// Only the target's catalog can tell which they are. So if there may be any, the tables are created first, and the archive
// is not read meanwhile.
func (n *node) extensionTables(ctx context.Context) (map[change.TableID]bool, error) {
	if !slices.ContainsFunc(n.Manifest.Schema.Steps, func(s *wire.CopyStep) bool { return s.Kind == "EXTENSION" }) &&
		!slices.ContainsFunc(n.SchemaChanges, namesExtension.Match) {
		return nil, nil
	}
	if err := n.prepareTables(ctx); err != nil {
		return nil, err
	}
	tables := map[change.TableID]bool{}
	var id change.TableID
	rows, _ := n.conn.Query(ctx, schema.ExtensionTables)
	_, err := pgx.ForEachRow(rows, []any{&id}, func() error {
		if n.wanted[id] && n.Contents.Tables[id].Rows > 0 {
			tables[id] = true
		}
		return nil
	})
	return tables, err
}
