package initcopy

import (
	"context"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// What the archive took before version 2.0 has no secrets. A refill from that gives the node back those that it had, and the copy that
// follows stores the twin's for an operator, if the node lacks them. extension/sql/71_unsealed.sql has the rules.

// QueueKeepSecrets sets a node's secrets aside before a refill to u.
func QueueKeepSecrets(statements *pgx.Batch, u fleet.Timestamp) {
	statements.Queue(`SELECT tidemark.keep_secrets($1)`, int64(u))
}

// QueueReturnSecrets ends such a refill.
func QueueReturnSecrets(statements *pgx.Batch, log *slog.Logger) {
	statements.Queue(`SELECT tidemark.return_passwords()`)
	statements.Queue(`DELETE FROM tidemark.passwords_in_doubt`)
	statements.Queue(`
		INSERT INTO tidemark.passwords_in_doubt SELECT oid, rolpassword FROM pg_authid
		WHERE 'ROLE ' || rolname NOT IN (SELECT object FROM tidemark.kept_secrets WHERE u = -1 AND current)`)
	statements.Queue(`SELECT tidemark.return_options()`)
	queueStoreLeftovers(statements, log)
}

// QueueForgetSecrets ends a refill that has opened all its secrets, and so leaves none in doubt.
func QueueForgetSecrets(statements *pgx.Batch) {
	statements.Queue(`DELETE FROM tidemark.passwords_in_doubt`)
	statements.Queue(`DELETE FROM tidemark.kept_secrets WHERE u = -1`)
}

// queueSecretsOfCopy begins a copy. If the primary may lack secrets, this node's may be the only ones left, and are set aside.
func queueSecretsOfCopy(statements *pgx.Batch, roles []byte) {
	statements.Queue(`DELETE FROM tidemark.passwords_in_doubt`)
	statements.Queue(`
		INSERT INTO tidemark.kept_secrets SELECT -1, 0, object, secrets, false FROM tidemark.present_secrets()
		ON CONFLICT DO NOTHING`)
	statements.Queue(`DELETE FROM tidemark.kept_secrets WHERE u = -1 AND NOT $1::jsonb @> '{"lacks_secrets": true}'`, string(roles))
}

// queueStoreLeftovers also ends a copy, which gives nothing back: on either twin a name may have passed to another object.
func queueStoreLeftovers(statements *pgx.Batch, log *slog.Logger) {
	statements.Queue(`SELECT tidemark.store_leftover_secrets()`).QueryRow(func(row pgx.Row) error {
		var names []string
		err := row.Scan(&names)
		if len(names) > 0 {
			log.Warn("these objects no longer have the secrets that they had here, which are now in tidemark.kept_secrets",
				"count", len(names), "among_them", names[:min(len(names), 20)])
		}
		return err
	})
}

// Passwordless names some of the roles that can log in, and for which the node's last refill had no password.
func Passwordless(ctx context.Context, q database.Querier) (roles []string, err error) {
	err = q.QueryRow(ctx, `
		SELECT ARRAY(SELECT rolname::text FROM pg_authid JOIN tidemark.doubtful_roles() role ON role = oid
		             WHERE rolcanlogin AND rolpassword IS NULL AND oid NOT IN (SELECT tidemark.own_roles()) ORDER BY 1 LIMIT 20)`).
		Scan(&roles)
	return roles, err
}
