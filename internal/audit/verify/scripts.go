package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// listExtensions gives the extensions outside the schemas in $1, each after all that it requires.
const listExtensions = `
	WITH RECURSIVE depths (extension, depth) AS (
		SELECT oid, 0 FROM pg_extension
		UNION SELECT objid, depth + 1 FROM depths JOIN pg_depend ON refobjid = extension
		WHERE classid = 'pg_extension'::regclass AND refclassid = classid AND depth < 100)
	SELECT extname, quote_ident(nspname), quote_literal(extversion) FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace
	WHERE e.oid >= 16384 AND extname <> 'tidemark' AND nspname <> ALL ($1)
	ORDER BY (SELECT max(depth) FROM depths WHERE extension = e.oid), extname`

// readScripted describes the objects of the extensions that are named in $1.
const readScripted = `
	WITH members AS (
		SELECT classid, objid FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
		WHERE refclassid = e.tableoid AND deptype = 'e' AND extname = ANY ($1) AND NOT ` + schema.ImpliedMember + `)` + describeMembers + `
	UNION ALL
	SELECT 'EXTENSION SEARCH CONFIGURATION', objid::regconfig::text, string_agg(maptokentype::text || ' ' || mapdict::regdictionary::text, ',' ORDER BY maptokentype, mapseqno)
	FROM members JOIN pg_ts_config_map ON ('pg_ts_config'::regclass, mapcfg) = (classid, objid) GROUP BY objid`

// extension has its schema and version quoted for SQL.
type extension struct{ Name, Schema, Version string }

// TryScripts says in what a copy's extensions would differ from the primary's. Once a server is enrolled it refuses to change an
// extension's objects, but the catalogs do not show what was done to them earlier. So the twin runs their scripts, in a
// transaction that it rolls back, and what they make is compared. A script that fails there is a difference too.
func TryScripts(ctx context.Context, primary database.Querier, twin config.Server, excluded []string) ([]string, error) {
	rows, _ := primary.Query(ctx, listExtensions, append([]string{}, excluded...))
	extensions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[extension])
	if err != nil || len(extensions) == 0 {
		return nil, err
	}
	wanted, err := describeExtensions(ctx, primary, extensions)
	if err != nil {
		return nil, err
	}

	conn, err := connectForScripts(ctx, twin, extensions)
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	tx, err := conn.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback(ctx)
	for _, e := range extensions {
		_, err := tx.Exec(ctx, e.createAnew())
		if database.ServerError(err).SeverityUnlocalized == "ERROR" {
			return []string{fmt.Sprintf("version %s of extension %q cannot be created on %q: %v", e.Version, e.Name, twin.Name, err)}, nil
		}
		if err != nil {
			return nil, err
		}
	}
	// Names are printed by the search path, and a script may have left that changed.
	if _, err := tx.Exec(ctx, `SET LOCAL search_path = pg_catalog, pg_temp`); err != nil {
		return nil, err
	}
	made, err := describeExtensions(ctx, tx, extensions)
	if err != nil {
		return nil, err
	}

	var differences []string
	for name, definition := range wanted {
		if scripted, found := made[name]; !found || scripted != definition {
			differences = append(differences, name+" is not as the extension's script makes it")
		}
	}
	for name := range made {
		if _, found := wanted[name]; !found {
			differences = append(differences, name+" is missing, and the extension's script makes it")
		}
	}
	slices.Sort(differences)
	return differences, nil
}

// connectForScripts starts the session with the extensions' schemas on its path. PostGIS's scripts go back to that path, and
// expect to find the extensions that they require there.
func connectForScripts(ctx context.Context, server config.Server, extensions []extension) (*pgx.Conn, error) {
	settings, err := database.Settings(server, "init")
	if err != nil {
		return nil, err
	}
	path := []string{"pg_catalog"}
	for _, e := range extensions {
		path = append(path, e.Schema)
	}
	settings.RuntimeParams["search_path"] = strings.Join(append(path, "pg_temp"), ", ")
	settings.RuntimeParams["session_replication_role"] = "replica"
	settings.RuntimeParams["lock_timeout"] = "1min"
	conn, err := pgx.ConnectConfig(ctx, settings)
	if err != nil {
		return nil, database.Unreachable(server, err)
	}
	return conn, nil
}

// createAnew gives the statements that run the script, also on a server that has the extension already.
func (e extension) createAnew() string {
	name := pgx.Identifier{e.Name}.Sanitize()
	sql := `DROP EXTENSION IF EXISTS ` + name + ` CASCADE;`
	if e.Schema != "pg_catalog" {
		sql += `CREATE SCHEMA IF NOT EXISTS ` + e.Schema + `;`
	}
	return sql + `CREATE EXTENSION ` + name + ` SCHEMA ` + e.Schema + ` VERSION ` + e.Version
}

// describeExtensions maps the kind and name of each object of the extensions to its definition.
func describeExtensions(ctx context.Context, q database.Querier, extensions []extension) (map[string]string, error) {
	var names []string
	for _, e := range extensions {
		names = append(names, e.Name)
	}
	definitions := map[string]string{}
	var kind, name, definition string
	rows, _ := q.Query(ctx, readScripted, names)
	_, err := pgx.ForEachRow(rows, []any{&kind, &name, &definition}, func() error {
		definitions[strings.ToLower(kind)+" "+name] = definition
		return nil
	})
	return definitions, err
}
