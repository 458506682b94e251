package database

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// Each server builds its own indexes, and records which version of a collation it sorted them by. An upgrade of the C library or of
// ICU can change that order, and queries by such an index then miss rows. PostgreSQL only warns the sessions that use the collation,
// and on a standby there may be none. Nor does a REINDEX on the primary reach it.

// OutdatedCollation is one whose version, as the server has recorded it, is not its library's.
type OutdatedCollation struct {
	Name     string
	Recorded string
	Actual   string
}

func (c OutdatedCollation) String() string {
	return fmt.Sprintf("collation %s (version %s, and now %s)", c.Name, c.Recorded, c.Actual)
}

// RebuildIndexes says how a standby's node gets rid of an OutdatedCollation.
const RebuildIndexes = `On the node's leader, with tidemark.internal on, REINDEX what uses it. ` +
	`Then run ALTER COLLATION ... REFRESH VERSION there, or for "default" ALTER DATABASE ... REFRESH COLLATION VERSION.`

// outdatedCollationsSQL looks at the database's default and at each collation that anything depends on. The catalogs do not show all that
// an index sorts by: it may lie in a predicate, a range, a composite type or jsonb. The work does not grow with the number of tables,
// since OFFSET keeps the subquery to one probe of pg_depend's index for each collation.
const outdatedCollationsSQL = `
	WITH used AS MATERIALIZED (
		SELECT oid, collversion FROM pg_collation c WHERE collversion IS NOT NULL
		   AND EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_collation'::regclass AND refobjid = c.oid OFFSET 0)
	), versions (name, recorded, actual) AS (
		SELECT oid::regcollation::text, collversion, pg_collation_actual_version(oid) FROM used
		UNION ALL
		SELECT '"default"', datcollversion, pg_database_collation_actual_version(oid) FROM pg_database WHERE datname = current_database())
	SELECT name, recorded, actual FROM versions WHERE recorded <> actual ORDER BY name`

// OutdatedCollations gives those that the database uses. It locks no table of the application.
func OutdatedCollations(ctx context.Context, q Querier) ([]OutdatedCollation, error) {
	rows, _ := q.Query(ctx, outdatedCollationsSQL)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[OutdatedCollation])
}
