package verify

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// Each server builds its own indexes, and records which version of a collation it sorted them by. An upgrade of the C library or of
// ICU can change that order, and queries by such an index then miss rows. PostgreSQL only warns the sessions that use the collation,
// and on a standby there may be none. Nor does a REINDEX on the primary reach it.

// readOutdatedCollations gives each collation that an index of a replicated table sorts by, if the version that the server has recorded
// for it is not its library's.
const readOutdatedCollations = `
	WITH used AS MATERIALIZED (
		SELECT DISTINCT unnest(indcollation) AS oid FROM pg_index WHERE indrelid IN (SELECT relid FROM tidemark.tables)
	), versions (name, recorded, actual) AS (
		SELECT c.oid::regcollation::text, CASE collprovider WHEN 'd' THEN datcollversion ELSE collversion END,
		       CASE collprovider WHEN 'd' THEN pg_database_collation_actual_version(d.oid) ELSE pg_collation_actual_version(c.oid) END
		FROM used JOIN pg_collation c USING (oid) JOIN pg_database d ON datname = current_database())
	SELECT name, recorded, actual FROM versions WHERE recorded <> actual ORDER BY name`

func outdatedCollations(ctx context.Context, standby database.Querier) ([]Mismatch, error) {
	rows, _ := standby.Query(ctx, readOutdatedCollations)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Mismatch, error) {
		var name, recorded, actual string
		err := row.Scan(&name, &recorded, &actual)
		detail := fmt.Sprintf("The standby's indexes were sorted by its version %s, and the library now has %s.", recorded, actual)
		return Mismatch{Object: "collation " + name, In: InIndexes, Detail: detail}, err
	})
}
