package schema

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// ExtensionTables is a query for the identities of the tables that belong to extensions.
const ExtensionTables = `
	SELECT id FROM tidemark.tables JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = relid WHERE deptype = 'e'`

const versionClause = "\nVERSION "

// keepExtensions adds each extension's version and owner, which pg_dump leaves out. A later ALTER EXTENSION or DROP EXTENSION
// is replayed as the role that ran it on the primary, and needs both.
func keepExtensions(ctx context.Context, q database.Querier, steps []*wire.CopyStep) error {
	var name, owner, version string
	rows, _ := q.Query(ctx, `SELECT extname, pg_get_userbyid(extowner), quote_literal(extversion) FROM pg_extension`)
	_, err := pgx.ForEachRow(rows, []any{&name, &owner, &version}, func() error {
		for _, step := range steps {
			if step.Kind == "EXTENSION" && step.Name == name {
				step.Owner, step.Sql = owner, strings.TrimSuffix(step.Sql, ";")+versionClause+version+";"
			}
		}
		return nil
	})
	return err
}

// createExtension runs the script as the extension's owner, so that its objects belong to whom they do on the primary.
//
// PostGIS's scripts go back to the search path that their session started with, and expect to find the extensions that they
// require there. So each script has a session of its own that started with such a path.
func (l *Loader) createExtension(ctx context.Context, worker *pgx.Conn, s step) error {
	var path string
	if err := worker.QueryRow(ctx, `
		SELECT concat_ws(', ', 'pg_catalog', string_agg(DISTINCT extnamespace::regnamespace::text, ', ')) FROM pg_extension
		WHERE extname IN (SELECT unnest(requires) FROM pg_available_extension_versions WHERE name = $1)`, s.Name).Scan(&path); err != nil {
		return err
	}
	conn, err := connectWithPath(ctx, l.Server, "copy", path)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if _, err := conn.Exec(ctx, useDumpedPath); err != nil {
		return err
	}
	return l.inAnyVersion(s, func(s step) error { return l.runScript(ctx, conn, s) })
}

// inAnyVersion creates an extension in the primary's version, or else in the default one. create must change nothing if it fails.
func (l *Loader) inAnyVersion(s step, create func(step) error) error {
	err := create(s)
	// Packages often keep no script that installs an old version, although a server that has it goes on working.
	if at := clauseAt(s.SQL, versionClause); at >= 0 && database.ServerError(err).Code == invalidParameterValue {
		l.Log.Warn("the primary's version of an extension cannot be installed here, so the default one is", "extension", s.Name, "error", err)
		s.SQL = s.SQL[:at]
		err = create(s)
	}
	return err
}

// runScript lends the owner the least of the rights that it has lost since it created the extension. The loan begins and ends
// within one transaction, so no other session sees it. The script is the operator's, and may run as a superuser.
func (l *Loader) runScript(ctx context.Context, conn *pgx.Conn, s step) (err error) {
	var databaseName string
	if err := conn.QueryRow(ctx, `SELECT quote_ident(current_database())`).Scan(&databaseName); err != nil {
		return err
	}
	owner := pgx.Identifier{s.Owner}.Sanitize()
	for _, loan := range []struct{ lend, takeBack string }{
		{`SELECT`, `SELECT`},
		{`GRANT CREATE ON DATABASE ` + databaseName + ` TO ` + owner, `REVOKE CREATE ON DATABASE ` + databaseName + ` FROM ` + owner},
		{`ALTER ROLE ` + owner + ` SUPERUSER`, `ALTER ROLE ` + owner + ` NOSUPERUSER`},
	} {
		statements := l.Term.Statements()
		statements.Queue(loan.lend)
		s.queueOnce(statements, way{asOwner: true})
		statements.Queue(loan.takeBack)
		err = conn.SendBatch(ctx, statements).Close()
		if database.ServerError(err).Code != insufficientPrivilege {
			break
		}
	}
	return err
}

// memberStatements gives what may have been done to an extension's objects since its script ran. Each statement is harmless if
// the script has had the same effect. Tables come before sequences, which follow their table's owner.
const memberStatements = `
	WITH members AS (
		SELECT classid, objid FROM pg_depend JOIN pg_extension e ON e.oid = refobjid JOIN pg_namespace n ON n.oid = extnamespace
		WHERE refclassid = e.tableoid AND deptype = 'e' AND NOT ` + LocalExtension + `
	), tables AS (
		SELECT c.oid, nspname, relname, relkind, pg_get_userbyid(relowner) AS owner
		FROM members JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) JOIN pg_namespace n ON n.oid = relnamespace)
	SELECT kind, class, oid, schema, name, owner, sql FROM (
		SELECT 'MEMBER OWNER', 0::oid, 0::oid, '', o.identity, '', format('ALTER %s %s OWNER TO %I;', replace(o.type, 'aggregate', 'routine'), o.identity, rolname), o.type = 'sequence'
		FROM members m JOIN pg_shdepend s USING (classid, objid) JOIN pg_authid r ON r.oid = refobjid, pg_identify_object(classid, objid, 0) o
		WHERE deptype = 'o' AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND NOT rolsuper
		  AND o.type IN ('table', 'view', 'materialized view', 'sequence', 'function', 'procedure', 'aggregate', 'type', 'schema', 'foreign table',
		                 'server', 'language', 'operator', 'operator class', 'operator family', 'collation', 'conversion', 'text search configuration',
		                 'text search dictionary')
		UNION ALL
		SELECT 'INDEX', i.tableoid, i.oid, nspname, format('%s.%s', nspname, i.relname), owner,
		       regexp_replace(pg_get_indexdef(indexrelid), 'INDEX', 'INDEX IF NOT EXISTS') || ';', false
		FROM tables t JOIN pg_index ON indrelid = t.oid JOIN pg_class i ON i.oid = indexrelid
		WHERE t.relkind IN ('r', 'm') AND indisvalid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND conrelid = indrelid AND contype <> 'f')
		UNION ALL
		SELECT 'TRIGGER', g.tableoid, g.oid, nspname, format('%s.%s %s', nspname, relname, tgname), owner,
		       regexp_replace(pg_get_triggerdef(g.oid), 'CREATE', 'CREATE OR REPLACE') || ';' || CASE WHEN tgenabled <> 'O' THEN
		           format(' ALTER TABLE %s %s TRIGGER %I;', t.oid::regclass,
		                  CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE REPLICA' END, tgname) ELSE '' END, false
		FROM tables t JOIN pg_trigger g ON tgrelid = t.oid WHERE tgconstraint = 0 AND tgparentid = 0
		UNION ALL
		SELECT 'ROW SECURITY', 0, 0, nspname, format('%s.%s', nspname, relname), pg_get_userbyid(relowner),
		       format('ALTER TABLE %s %s ROW LEVEL SECURITY, %s ROW LEVEL SECURITY;', c.oid::regclass,
		              CASE WHEN relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END, CASE WHEN relforcerowsecurity THEN 'FORCE' ELSE 'NO FORCE' END), false
		FROM members JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')
		UNION ALL
		SELECT 'POLICY', p.tableoid, p.oid, nspname, format('%s.%s %s', nspname, relname, policyname), pg_get_userbyid(relowner),
		       format('DROP POLICY IF EXISTS %1$I ON %2$s; CREATE POLICY %1$I ON %2$s AS %3$s FOR %4$s TO %5$s%6$s%7$s;',
		              policyname, c.oid::regclass, permissive, cmd, (SELECT string_agg(quote_ident(r), ', ') FROM unnest(roles) r),
		              ' USING (' || qual || ')', ' WITH CHECK (' || with_check || ')'), false
		FROM members JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) JOIN pg_namespace n ON n.oid = relnamespace
		JOIN pg_policies ON (schemaname, tablename) = (nspname, relname) JOIN pg_policy p ON (polrelid, polname) = (c.oid, policyname)
		UNION ALL
		SELECT 'MEMBER DICTIONARY', 0, 0, nspname, format('%s.%s', nspname, dictname), pg_get_userbyid(dictowner),
		       format('ALTER TEXT SEARCH DICTIONARY %I.%I (%s);', nspname, dictname, dictinitoption), false
		FROM members JOIN pg_ts_dict d ON (d.tableoid, d.oid) = (classid, objid) JOIN pg_namespace n ON n.oid = dictnamespace WHERE dictinitoption <> ''
	) statements (kind, class, oid, schema, name, owner, sql, late) ORDER BY kind, late, name`

// keepMembers adds the owners, indexes, triggers, policies and dictionary options of extensions' objects, all of which pg_dump
// leaves to the script.
// extension/src/admit/members.c refuses the changes to their tables that this could not make up for.
func keepMembers(ctx context.Context, q database.Querier, dump *script) error {
	var dictionaries, owners, parts []*wire.CopyStep
	var kind, schema, name, owner, sql string
	var object address
	rows, _ := q.Query(ctx, memberStatements)
	_, err := pgx.ForEachRow(rows, []any{&kind, &object.class, &object.oid, &schema, &name, &owner, &sql}, func() error {
		step := &wire.CopyStep{Kind: kind, Schema: schema, Name: name, Owner: owner, Sql: sql}
		if object.class != 0 {
			dump.of[object] = step
		}
		switch kind {
		case "MEMBER DICTIONARY":
			dictionaries = append(dictionaries, step)
		case "MEMBER OWNER":
			owners = append(owners, step)
		default:
			parts = append(parts, step)
		}
		return nil
	})
	// Some releases of pg_dump have an extension's policies themselves.
	steps := slices.DeleteFunc(dump.steps, func(s *wire.CopyStep) bool {
		return (s.Kind == "POLICY" || s.Kind == "ROW SECURITY") &&
			slices.ContainsFunc(parts, func(p *wire.CopyStep) bool { return p.Kind == s.Kind && p.Schema == s.Schema && p.Name == s.Name })
	})
	// An index can rest on a dictionary's options.
	steps = slices.Insert(steps, afterExtensions(steps), dictionaries...)
	// pg_dump puts foreign keys, which may rest on such an index, and privileges after all that an index or a trigger can need.
	late := slices.IndexFunc(steps, func(s *wire.CopyStep) bool { return s.Kind == "FK CONSTRAINT" || s.Kind == "ACL" })
	if late < 0 {
		late = len(steps)
	}
	dump.steps = slices.Concat(steps[:late], owners, parts, steps[late:])
	return err
}

// afterExtensions gives the place that follows the last step which creates an extension.
func afterExtensions(steps []*wire.CopyStep) int {
	place := 0
	for i, s := range steps {
		if s.Kind == "EXTENSION" {
			place = i + 1
		}
	}
	return place
}
