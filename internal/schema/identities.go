package schema

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// retypedIdentities finds each identity sequence whose type is not its column's, as after CREATE TABLE ... LIKE, and
// writes a statement that gives it its type and all its options.
const retypedIdentities = `
	SELECT c.oid,
	       format('ALTER SEQUENCE %I.%I AS %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s RESTART CACHE %s %s;', nspname, relname,
	              seqtypid::regtype, seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN seqcycle THEN 'CYCLE' ELSE 'NO CYCLE' END)
	FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
	JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = c.oid AND refclassid = classid AND deptype = 'i'
	JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
	WHERE seqtypid <> atttypid`

// keepIdentityTypes mends another flaw of pg_dump, which leaves out the type of an identity sequence. The sequence would
// take its column's type, and so have other limits than the primary's, at once or after the column is next widened.
// Its options may not fit the column's type, so they move to the statement that sets the real one.
func keepIdentityTypes(ctx context.Context, q database.Querier, dump *script) error {
	sequence := address{class: pgClass}
	var alter string
	rows, _ := q.Query(ctx, retypedIdentities)
	_, err := pgx.ForEachRow(rows, []any{&sequence.oid, &alter}, func() error {
		if step := dump.of[sequence]; step != nil {
			if at := clauseAt(step.Sql, "\n    START WITH "); at >= 0 {
				_, rest, _ := strings.Cut(step.Sql[at:], ");")
				step.Sql = step.Sql[:at] + ");\n" + alter + rest
			}
		}
		return nil
	})
	return err
}
