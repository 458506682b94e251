package schema

import (
	"context"
	"strings"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// LocalData is the code for a copy or a refill that would destroy values in an excluded schema, which no other server has.
const LocalData problem.Code = "local_data"

// reachedLocalData follows pg_depend as DROP ... CASCADE does, from all that a copy drops. An object takes with it whatever depends on
// it, and also the whole of which it is an internal part, as an expression takes its generated column. It lists the local tables,
// materialized views and columns that would go, unless they have never had a row.
// An attribute of a composite type counts, since other tables store it. So does a column of a table whose row type is in such use.
//
// It takes no lock on a table, as pg_relation_size would. A prepared batch may hold one until the copy has begun.
const reachedLocalData = `
	WITH RECURSIVE dropped (class, object, part) AS (
		SELECT tableoid, oid, 0 FROM pg_namespace n WHERE ` + replicatedSchema + `
		UNION
		SELECT e.tableoid, e.oid, 0 FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace WHERE e.oid >= 16384 AND NOT ` + LocalExtension + `
		UNION
		SELECT class, object, 0 FROM (` + objectsInNoSchema + `) o
		UNION
		SELECT next.* FROM dropped, LATERAL (
			SELECT classid, objid, objsubid FROM pg_depend WHERE (refclassid, refobjid) = (class, object) AND part IN (0, refobjsubid)
			UNION ALL
			SELECT refclassid, refobjid, refobjsubid FROM pg_depend WHERE (classid, objid) = (class, object) AND part = 0 AND deptype IN ('i', 'e')
		) next)
	SELECT ARRAY(
		SELECT pg_describe_object(class, object, part)
		FROM dropped JOIN pg_class c ON (c.tableoid, c.oid) = (class, object) JOIN pg_namespace n ON n.oid = relnamespace
		WHERE n.nspname = ANY ((SELECT excluded_schemas FROM tidemark.node)::name[])
		  AND (CASE WHEN relkind IN ('r', 'm') THEN (pg_stat_file(pg_relation_filepath(c.oid), true)).size > 0 ELSE relkind = 'c' AND part > 0 END
		       OR part > 0 AND relkind IN ('r', 'p', 'f') AND EXISTS (
		           SELECT FROM pg_type t JOIN pg_depend d ON d.refclassid = t.tableoid AND d.refobjid IN (t.oid, t.typarray)
		           WHERE t.oid = c.reltype AND d.deptype = 'n' AND d.classid IN (c.tableoid, t.tableoid) OFFSET 0))
		ORDER BY 1 LIMIT 10)`

// RequireNoLocalData fails if dropping the replicated schemas would take values of an excluded schema with them.
func RequireNoLocalData(ctx context.Context, q database.Querier) error {
	var reached []string
	if err := q.QueryRow(ctx, reachedLocalData).Scan(&reached); err != nil || len(reached) == 0 {
		return err
	}
	return problem.New(LocalData, "cannot replace the replicated schemas: that would drop %s", strings.Join(reached, ", ")).
		WithDetail("They are in an excluded schema and depend on a replicated object, so this server may have the only copy of their values.").
		WithHint("On that server, with tidemark.internal on, give such a column a type that is not replicated, or save it and drop it. " +
			"Save a materialized view's rows too, and drop it. The agent then goes on by itself.")
}
