package seed

import (
	"context"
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
func (c *copier) createExtension(ctx context.Context, worker *pgx.Conn, s step) error {
	var path string
	if err := worker.QueryRow(ctx, `
		SELECT concat_ws(', ', 'pg_catalog', string_agg(DISTINCT extnamespace::regnamespace::text, ', ')) FROM pg_extension
		WHERE extname IN (SELECT unnest(requires) FROM pg_available_extension_versions WHERE name = $1)`, s.Name).Scan(&path); err != nil {
		return err
	}
	conn, err := connectWithPath(ctx, c.Server, "copy", path)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if _, err := conn.Exec(ctx, `SET search_path = pg_catalog`); err != nil {
		return err
	}
	err = c.attempt(ctx, conn, s, &s.Owner)
	// Packages often keep no script that installs an old version, although a server that has it goes on working.
	if at := clauseAt(s.SQL, versionClause); at >= 0 && database.ServerError(err).Code == invalidParameterValue {
		c.Log.Warn("the primary's version of an extension cannot be installed here, so the default one is", "extension", s.Name, "error", err)
		s.SQL = s.SQL[:at]
		err = c.attempt(ctx, conn, s, &s.Owner)
	}
	if database.ServerError(err).Code != insufficientPrivilege {
		return err
	}
	// The owner has lost the rights that it had then. The script is the operator's, so a superuser may run it.
	statements := c.stepStatements(s, &conn.Config().User)
	statements.Queue(`SELECT tidemark.give_extension($1, $2)`, s.Name, s.Owner)
	return conn.SendBatch(ctx, statements).Close()
}
