package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A constraint's row in the catalog shows how it came about. A key that PARTITION OF made is marked as inheritable, and one that was made
// first and attached afterwards, as in a dump, is not. A child's check may have been validated before its parent's. No statement sets
// these marks, yet later statements go by them, and could pass on one twin and fail on the other. So a copy takes over the primary's.

// KindMarks is the kind of the step whose Sql is a JSON array of constraints with their marks.
const KindMarks = "CONSTRAINT MARKS"

// keepMarks adds that step, after all others. It lists the constraints that have a parent, or had one.
//
// From version 18 on NOT NULL is a constraint too. A dump leaves out its name if that is the usual one, and PostgreSQL then chooses another
// if any constraint in the schema has it already. So those that share a name are listed as well, and each NOT NULL ends with its column.
func keepMarks(ctx context.Context, q database.Querier, dump *script) error {
	var marks *string
	err := q.QueryRow(ctx, `
		SELECT jsonb_agg(jsonb_build_array(nspname, relname, conname, connoinherit, conislocal, coninhcount, convalidated)
		                 || to_jsonb(ARRAY(SELECT attname FROM pg_attribute WHERE contype = 'n' AND (attrelid, attnum) = (conrelid, conkey[1])))
		                 ORDER BY nspname, relname, conname)::text
		FROM (SELECT *, count(*) OVER (PARTITION BY connamespace, conname) > 1 AS shares_name FROM pg_constraint) k
		JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE (coninhcount > 0 OR contype = 'n' AND shares_name OR contype IN ('f', 'p', 'u', 'x') AND NOT connoinherit) AND `+replicatedSchema).Scan(&marks)
	if marks != nil {
		dump.steps = append(dump.steps, &wire.CopyStep{Kind: KindMarks, Name: "of inheritance", Sql: *marks})
	}
	return err
}

// keepOrphanedChecks mends a flaw of pg_dump. A parent that drops a column with ONLY loses its checks on that column, but its children's
// stay marked as inherited, and so are in no statement of the dump. They are added as NOT VALID, and get their marks afterwards.
func keepOrphanedChecks(ctx context.Context, q database.Querier, dump *script) error {
	rows, _ := q.Query(ctx, `
		SELECT nspname, format('%s.%s %s', nspname, relname, conname), pg_get_userbyid(relowner),
		       format('ALTER TABLE %I.%I ADD CONSTRAINT %I CHECK (%s) NOT %s;', nspname, relname, conname, pg_get_expr(conbin, conrelid),
		              CASE to_jsonb(k)->>'conenforced' WHEN 'false' THEN 'ENFORCED' ELSE 'VALID' END), k.oid
		FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE contype = 'c' AND NOT conislocal AND NOT relispartition AND `+replicatedSchema+` AND NOT EXISTS (
			SELECT FROM pg_inherits JOIN pg_constraint p ON p.conrelid = inhparent WHERE inhrelid = c.oid AND p.conname = k.conname AND NOT p.connoinherit)
		ORDER BY 2`)
	added, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.CopyStep, error) {
		s, check := &wire.CopyStep{Kind: "CHECK CONSTRAINT"}, address{class: pgConstraint}
		err := row.Scan(&s.Schema, &s.Name, &s.Owner, &s.Sql, &check.oid)
		dump.of[check] = s
		return s, err
	})
	dump.steps = append(dump.steps, added...)
	return err
}

func (s step) queueMarks(statements *pgx.Batch) {
	// There are two rounds, because one NOT NULL may hold the name that another wants.
	for _, name := range []string{`'not_null_' || k.oid::text`, `m->>2`} {
		statements.Queue(`
			UPDATE pg_constraint k SET conname = `+name+`
			FROM jsonb_array_elements($1::text::jsonb) m JOIN pg_namespace n ON nspname = m->>0 JOIN pg_class c ON relnamespace = n.oid AND relname = m->>1
			JOIN pg_attribute ON attrelid = c.oid AND attname = m->>7
			WHERE contype = 'n' AND (conrelid, conkey[1]) = (attrelid, attnum) AND conname <> m->>2 AND `+replicatedSchema, s.SQL)
	}
	statements.Queue(`
		UPDATE pg_constraint SET (connoinherit, conislocal, coninhcount, convalidated) = (noinherit, islocal, inhcount, validated)
		FROM (SELECT c.oid, m->>2, (m->3)::bool, (m->4)::bool, (m->5)::int, (m->6)::bool
		      FROM jsonb_array_elements($1::text::jsonb) m JOIN pg_namespace n ON nspname = m->>0 JOIN pg_class c ON relnamespace = n.oid AND relname = m->>1
		      WHERE `+replicatedSchema+`) wanted (relid, name, noinherit, islocal, inhcount, validated)
		WHERE conrelid = relid AND conname = name AND (connoinherit, conislocal, coninhcount, convalidated) <> (noinherit, islocal, inhcount, validated)`, s.SQL)
}

// keepConstructors mends a flaw of pg_dump. A range type comes with functions of its own name, which keep their name and schema when the
// type changes its own. The dump would name them after the type, and whatever calls one could not be created.
func keepConstructors(ctx context.Context, q database.Querier, dump *script) error {
	rangeType := address{class: pgType}
	var sql string
	rows, _ := q.Query(ctx, `
		SELECT r.oid, concat(
		       CASE WHEN proname <> t.typname THEN format('ALTER FUNCTION %s.%I(%s) RENAME TO %I;', r.typnamespace::regnamespace, t.typname, arguments, proname) END,
		       CASE WHEN pronamespace <> r.typnamespace THEN
		           format('ALTER FUNCTION %s.%I(%s) SET SCHEMA %s;', r.typnamespace::regnamespace, proname, arguments, pronamespace::regnamespace) END)
		FROM pg_range JOIN pg_type r ON r.oid = rngtypid
		JOIN pg_type t ON t.oid IN (rngtypid, rngmultitypid)
		JOIN pg_depend ON (refclassid, refobjid, deptype) = (t.tableoid, t.oid, 'i')
		JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid), pg_get_function_identity_arguments(p.oid) arguments
		WHERE (proname, pronamespace) <> (t.typname, r.typnamespace) ORDER BY p.oid`)
	_, err := pgx.ForEachRow(rows, []any{&rangeType.oid, &sql}, func() error {
		if step := dump.of[rangeType]; step != nil {
			step.Sql += "\n" + sql
		}
		return nil
	})
	return err
}
