package schema

import (
	"context"
	"regexp"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Describe dumps a server's schema and roles under a new snapshot. It leaves the definitions to the caller.
func Describe(ctx context.Context, server config.Server) (*wire.CopySchema, error) {
	const purpose = "archive dump" // tidemark.end_blockers knows it by this name, and lets no schema change wait for it
	conn, err := database.Connect(ctx, server, purpose)
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	dump := &wire.CopySchema{}
	return dump, OutlastReindexing(ctx, server, purpose, func() error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) (err error) {
			var export string
			if err := tx.QueryRow(ctx, `SELECT pg_export_snapshot(), to_regnamespace('public') IS NOT NULL, (`+ReadRoles+`)`).
				Scan(&export, &dump.HasPublic, &dump.Roles); err != nil {
				return err
			}
			dump.Steps, dump.Fingerprint, err = Dump(ctx, server, tx, export, purpose)
			return err
		})
	})
}

// mayHaveSecrets spares most steps the way to the server, which has the last word.
var mayHaveSecrets = regexp.MustCompile(`(?i)\b(OPTIONS|SET)\b`)

// OpenForms gives the text of each step without the values of foreign objects' options and of custom settings.
func OpenForms(ctx context.Context, q database.Querier, steps []*wire.CopyStep) ([]string, error) {
	open := make([]string, len(steps))
	statements := &pgx.Batch{}
	for i, step := range steps {
		if open[i] = step.Sql; step.Kind != KindTraits && mayHaveSecrets.MatchString(step.Sql) {
			statements.Queue(`SELECT tidemark.without_secrets($1, true)`, step.Sql).QueryRow(func(row pgx.Row) error { return row.Scan(&open[i]) })
		}
	}
	return open, q.SendBatch(ctx, statements).Close()
}
