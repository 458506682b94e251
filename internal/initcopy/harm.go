package initcopy

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// InstallWouldHarm names something that Install would destroy or change on a server that Tidemark has not enrolled, or is empty.
//
// Install drops every object outside the excluded schemas. It also makes each role of a name that the schema has like the primary's,
// and a role belongs to all of a server's databases.
func InstallWouldHarm(ctx context.Context, q database.Querier, schema *wire.CopySchema, excluded []string) (string, error) {
	var object, role, other *string
	err := q.QueryRow(ctx, `
		WITH here AS (SELECT oid FROM pg_database WHERE datname = current_database())
		SELECT (SELECT pg_describe_object(class, object, 0) FROM (
		            SELECT classid, objid FROM pg_depend JOIN pg_namespace n ON (n.tableoid, n.oid) = (refclassid, refobjid)
		            WHERE nspname !~ '^pg_' AND nspname <> ALL ($1)
		            UNION ALL SELECT class, object FROM (`+objectsInNoSchema+`) o
		        ) objects (class, object) ORDER BY object LIMIT 1),
		       (SELECT min(rolname::text) FROM pg_roles WHERE `+isAdopted(`$2`)+`),
		       (SELECT min(datname::text) FROM pg_database d WHERE oid <> (TABLE here) AND NOT datistemplate
		        AND (oid >= 16384 AND datname <> 'postgres' OR EXISTS (SELECT FROM pg_shdepend WHERE dbid = d.oid)))`,
		append([]string{"information_schema", "tidemark"}, excluded...), string(schema.Roles)).Scan(&object, &role, &other)
	switch {
	case object != nil:
		return fmt.Sprintf("It is not empty: it has the %s.", *object), err
	case role != nil && other != nil:
		return fmt.Sprintf("Its role %q would be made like the deployment's role of that name, also for its database %q.", *role, *other), err
	}
	return "", err
}
