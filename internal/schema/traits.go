package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// ImpliedMember is a condition on a row of pg_depend that makes an object an extension's member. It holds for a type that comes with
// another object, as an array or a table's row type does. Only from version 17 on are all of those listed.
const ImpliedMember = `(classid = 'pg_type'::regclass AND EXISTS (
	SELECT FROM pg_depend whole WHERE (whole.classid, whole.objid, whole.deptype) = (pg_depend.classid, pg_depend.objid, 'i')))`

// An extension's script gives its objects comments, options, indexes and more, and the primary may have changed or dropped any of
// them since. It cannot tell which, because only running the script shows what that makes. So the primary lists how they all
// stand, as traits. The server that has just run the script lists its own, and mends the ones that differ.

// KindTraits is the kind of a step whose Name is an extension's. Its Sql is a JSON object that maps each trait to its statement.
const KindTraits = "EXTENSION TRAITS"

// traitsOfExtensions defines traits (extension, trait, statement, removal).
//
// A trait with a statement is one that its object always has, such as its comment, and the statement sets it. A trait with a removal
// is a part that may be absent, such as an index, and the removal drops it. keepMembers makes the parts that the script does not.
const traitsOfExtensions = `
	WITH members AS (
		SELECT extname, classid, objid FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
		WHERE refclassid = e.tableoid AND deptype = 'e' AND extname = ANY ($1) AND NOT ` + ImpliedMember + `
	), relations AS (
		SELECT extname, c.oid, c.oid::regclass::text AS name, relkind, reloptions FROM members JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid)
	), traits (extension, trait, statement, removal) AS (
		SELECT extname, format('comment on %s %s', o.type, o.identity),
		       format('COMMENT ON %s %s IS %L;', replace(replace(o.type, 'aggregate', 'routine'), '-', ' '), o.identity, description), NULL
		FROM members m CROSS JOIN pg_identify_object(classid, objid, 0) o
		LEFT JOIN pg_description d ON (d.classoid, d.objoid, d.objsubid) = (classid, m.objid, 0)
		WHERE o.type NOT IN ('transform', 'user mapping', 'default acl')
		UNION ALL
		SELECT extname, format('comment on column %s.%I', name, attname),
		       format('COMMENT ON COLUMN %s.%I IS %L;', name, attname, col_description(r.oid, attnum)), NULL
		FROM relations r JOIN pg_attribute ON attrelid = r.oid WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'S'
		UNION ALL
		SELECT extname, 'options of sequence ' || name,
		       format('ALTER SEQUENCE %s AS %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s RESTART CACHE %s %s;', name, seqtypid::regtype,
		              seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN seqcycle THEN 'CYCLE' ELSE 'NO CYCLE' END), NULL
		FROM relations r JOIN pg_sequence ON seqrelid = r.oid
		UNION ALL
		SELECT extname, 'options of view ' || name,
		       format('ALTER VIEW %s RESET (check_option, security_barrier, security_invoker)%s;', name,
		              (SELECT ', SET (' || string_agg(format('%I = %L', option_name, option_value), ', ' ORDER BY option_name) || ')'
		               FROM pg_options_to_table(reloptions))), NULL
		FROM relations WHERE relkind = 'v'
		UNION ALL
		SELECT extname, format('state of event trigger %I', evtname),
		       format('ALTER EVENT TRIGGER %I %s;', evtname,
		              CASE evtenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE' END), NULL
		FROM members JOIN pg_event_trigger e ON (e.tableoid, e.oid) = (classid, objid)
		UNION ALL
		SELECT extname, pg_get_indexdef(indexrelid), NULL, format('DROP INDEX %s;', indexrelid::regclass)
		FROM relations r JOIN pg_index ON indrelid = r.oid
		WHERE relkind = 'r' AND indisvalid AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND deptype IN ('i', 'P'))
		UNION ALL
		SELECT extname, format('trigger %I on %s', tgname, name), NULL, format('DROP TRIGGER %I ON %s;', tgname, name)
		FROM relations r JOIN pg_trigger ON tgrelid = r.oid WHERE tgconstraint = 0 AND tgparentid = 0
		UNION ALL
		SELECT extname, format('policy %I on %s', polname, name), NULL, format('DROP POLICY %I ON %s;', polname, name)
		FROM relations r JOIN pg_policy ON polrelid = r.oid
		UNION ALL
		SELECT extname, format('rule %I on %s', rulename, name), NULL, format('DROP RULE %I ON %s;', rulename, name)
		FROM relations r JOIN pg_rewrite ON ev_class = r.oid WHERE rulename <> '_RETURN')`

// keepTraits adds a step for each replicated extension, directly after the last of their scripts.
func keepTraits(ctx context.Context, q database.Querier, steps []*wire.CopyStep) ([]*wire.CopyStep, error) {
	var names []string
	for _, s := range steps {
		if s.Kind == "EXTENSION" {
			names = append(names, s.Name)
		}
	}
	if len(names) == 0 {
		return steps, nil
	}
	rows, _ := q.Query(ctx, traitsOfExtensions+`SELECT extension, jsonb_object_agg(trait, statement)::text FROM traits GROUP BY 1 ORDER BY 1`, names)
	added, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.CopyStep, error) {
		s := &wire.CopyStep{Kind: KindTraits}
		return s, row.Scan(&s.Name, &s.Sql)
	})
	return slices.Insert(steps, afterExtensions(steps), added...), err
}

// queueTraits makes this server's traits of an extension those of a step. If the versions of the extension differ, so may its
// objects. One that only one of the servers has is passed over, and so is an index that the script's own foreign key rests on.
func (s step) queueTraits(statements *pgx.Batch) {
	statements.Queue(traitsOfExtensions+`, wanted AS (SELECT * FROM jsonb_each_text($2::text::jsonb))
		SELECT tidemark.run_dumped(string_agg(coalesce(value, removal), ' '), NULL)
		FROM traits LEFT JOIN wanted ON key = trait
		WHERE (value <> statement OR key IS NULL)
		  AND trait NOT IN (SELECT pg_get_indexdef(conindid) FROM pg_constraint WHERE contype = 'f')`, []string{s.Name}, s.SQL)
}
