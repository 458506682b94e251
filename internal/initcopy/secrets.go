package initcopy

import (
	"context"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// doubtfulPassword is a condition on pg_authid r. See tidemark.doubtful_passwords.
const doubtfulPassword = `EXISTS (SELECT FROM tidemark.doubtful_passwords d WHERE d.role = r.oid AND d.password IS NOT DISTINCT FROM r.rolpassword)`

// twinKeepsPassword is a condition on pg_authid r. It holds if a copy is to leave the password of the twin's role of that name.
const twinKeepsPassword = doubtfulPassword + ` AND (r.oid, r.rolname) IN (SELECT role, name FROM tidemark.doubtful_passwords WHERE name IS NOT NULL)`

// tookName is a condition on pg_authid r. It holds if another role has had that name here. See tidemark.former_role_names.
const tookName = `EXISTS (SELECT FROM tidemark.former_role_names f WHERE f.name = r.rolname AND f.role <> r.oid)`

// currentSecrets is true on a node that has applied all changes through the timestamp $1, and so has missed no change to a password.
const currentSecrets = `EXISTS (SELECT FROM tidemark.batches WHERE u >= $1)`

// HasCurrentSecrets reports whether a node has the secrets to give back after a refill to u.
func HasCurrentSecrets(ctx context.Context, q database.Querier, u fleet.Timestamp) (current bool, err error) {
	err = q.QueryRow(ctx, `SELECT `+currentSecrets, int64(u)).Scan(&current)
	return current, err
}

// QueueKeepSecrets sets aside the passwords of a node's roles, user mappings and foreign servers before a refill to u, which drops many of them and
// makes them again from an archive that has no secrets. What an unfinished refill has set aside stays as it is.
func QueueKeepSecrets(statements *pgx.Batch, u fleet.Timestamp) {
	// A node that still has its books has dropped nothing yet.
	statements.Queue(`DELETE FROM tidemark.kept_passwords WHERE EXISTS (SELECT FROM tidemark.batches)`)
	statements.Queue(`DELETE FROM tidemark.kept_options WHERE EXISTS (SELECT FROM tidemark.batches)`)
	statements.Queue(`
		INSERT INTO tidemark.kept_passwords
		SELECT rolname, rolpassword, `+currentSecrets+` AND NOT `+doubtfulPassword+` FROM pg_authid r
		ON CONFLICT DO NOTHING`, int64(u))
	statements.Queue(`SELECT tidemark.rewind_kept_passwords($1)`, int64(u)) // history goes together with the books
	queueKeepOptions(statements)
	// Of the objects that have had a name since u, the first to be dropped is the one that had it then.
	statements.Queue(`
		INSERT INTO tidemark.kept_options SELECT DISTINCT ON (object) object, options FROM tidemark.former_options WHERE u > $1 ORDER BY object, u, step
		ON CONFLICT (object) DO UPDATE SET options = excluded.options, description = NULL`, int64(u))
}

// QueueReturnSecrets ends a refill. It gives back what QueueKeepSecrets set aside, to each object of the same name that
// lacks it. The catalogs are written directly, so that no secret is in the text of a statement.
func QueueReturnSecrets(statements *pgx.Batch) {
	statements.Queue(`UPDATE pg_authid SET rolpassword = password FROM tidemark.kept_passwords WHERE role = rolname AND rolpassword IS NULL AND password IS NOT NULL`)
	queueReturnOptions(statements)
	statements.Queue(`DELETE FROM tidemark.doubtful_passwords`)
	statements.Queue(`
		INSERT INTO tidemark.doubtful_passwords
		SELECT oid, rolpassword, rolname FROM pg_authid WHERE rolname NOT IN (SELECT role FROM tidemark.kept_passwords WHERE current)`)
	statements.Queue(`DELETE FROM tidemark.kept_passwords`)
	statements.Queue(`DELETE FROM tidemark.doubtful_options`)
	statements.Queue(`INSERT INTO tidemark.doubtful_options SELECT id, object FROM tidemark.option_holders()`)
}

// Passwordless names some of the roles that can log in, and for which the node's last refill had no password.
func Passwordless(ctx context.Context, q database.Querier) (roles []string, err error) {
	err = q.QueryRow(ctx, `
		SELECT ARRAY(SELECT rolname::text FROM pg_authid r
		             WHERE rolcanlogin AND rolpassword IS NULL AND oid NOT IN (SELECT tidemark.own_roles()) AND `+doubtfulPassword+` ORDER BY 1 LIMIT 20)`).
		Scan(&roles)
	return roles, err
}

// withKeptSecrets is an expression for a column of options, plus those of tidemark.kept_options k that it lacks and whose names match $1.
func withKeptSecrets(column string) string {
	return `nullif(` + column + ` || ARRAY(
		SELECT option FROM unnest(k.options) option, split_part(option, '=', 1) name
		WHERE name ~* $1 AND name <> 'password_required' AND name NOT IN (SELECT option_name FROM pg_options_to_table(` + column + `))), '{}')`
}

func queueKeepOptions(statements *pgx.Batch) {
	statements.Queue(`
		INSERT INTO tidemark.kept_options SELECT object, options, CASE WHEN NOT took_name THEN description END FROM tidemark.option_holders()
		ON CONFLICT DO NOTHING`)
}

func queueReturnOptions(statements *pgx.Batch) {
	statements.Queue(`
		UPDATE pg_user_mapping m SET umoptions = `+withKeptSecrets("m.umoptions")+`
		FROM tidemark.kept_options k WHERE k.object = tidemark.user_mapping_name(m.oid)`, secretNames)
	statements.Queue(`
		UPDATE pg_foreign_server s SET srvoptions = `+withKeptSecrets("s.srvoptions")+`
		FROM tidemark.kept_options k WHERE k.object = 'SERVER ' || s.srvname`, secretNames)
	statements.Queue(`DELETE FROM tidemark.kept_options`)
}

// queueSecretsOfCopy begins a copy, which brings the primary's secrets. But a primary that was refilled on a new disk has none, and its
// roles say so. This node's user mappings and foreign servers then keep theirs, which may be the only ones left. That holds
// only for an object whose name has been no other's on either twin, and whose other options are those that the primary has.
//
// A password that the copy drops or replaces may be that of a role which such a primary has under another name. So it is stored for
// an operator, at the timestamp 0, which no refill reads.
func queueSecretsOfCopy(statements *pgx.Batch, roles []byte, log *slog.Logger) {
	statements.Queue(`DELETE FROM tidemark.kept_passwords`)
	statements.Queue(`DELETE FROM tidemark.doubtful_passwords`)
	statements.Queue(`DELETE FROM tidemark.doubtful_options`)
	queueKeepOptions(statements)
	statements.Queue(`DELETE FROM tidemark.kept_options WHERE NOT $1::jsonb @> '{"lacks_secrets": true}'`, string(roles))
	statements.Queue(`UPDATE tidemark.kept_options SET description = NULL WHERE description IS DISTINCT FROM $1::jsonb -> 'doubtful_options' ->> object`,
		string(roles))
	statements.Queue(`
		INSERT INTO tidemark.dropped_passwords
		SELECT 0, (SELECT coalesce(max(step), 0) + 1 FROM tidemark.dropped_passwords WHERE u = 0), rolname, rolpassword, false FROM pg_authid r
		WHERE $1::jsonb @> '{"lacks_secrets": true}' AND rolpassword IS NOT NULL AND oid IN (TABLE tidemark.replicated_roles)
		  AND NOT EXISTS (
			SELECT FROM jsonb_array_elements($1::jsonb -> 'roles') theirs
			WHERE theirs ->> 'rolname' = rolname
			  AND (theirs -> 'doubtful' = 'true' AND NOT `+tookName+` OR NOT theirs ? 'rolpassword' OR theirs ->> 'rolpassword' = rolpassword))
		  AND NOT EXISTS (SELECT FROM tidemark.dropped_passwords WHERE (u, role, password) = (0, rolname, rolpassword))`, string(roles))
	// The primary's role of that name may be another one. Only a password that has been stored is taken away.
	statements.Queue(`
		UPDATE pg_authid r SET rolpassword = NULL
		WHERE `+tookName+` AND oid NOT IN (SELECT tidemark.own_roles()) AND NOT $1::jsonb -> 'own' ? rolname
		  AND $1::jsonb -> 'roles' @> jsonb_build_array(jsonb_build_object('rolname', rolname, 'doubtful', true))
		  AND EXISTS (SELECT FROM tidemark.dropped_passwords WHERE (u, role, password) = (0, rolname, rolpassword))
		RETURNING rolname::text`, string(roles)).Query(warnOfStoredSecrets(log, "tidemark.dropped_passwords"))
	statements.Queue(`DELETE FROM tidemark.former_role_names`)
	statements.Queue(`DELETE FROM tidemark.former_server_names`)
}

// queueEndSecretsOfCopy gives back the options that queueSecretsOfCopy kept. Those of objects that the copy did not make again are
// stored for an operator, as the passwords of such roles are. So are secrets that may belong to another object of the same name.
func queueEndSecretsOfCopy(statements *pgx.Batch, log *slog.Logger) {
	statements.Queue(`
		INSERT INTO tidemark.former_options
		SELECT 0, (SELECT coalesce(max(step), 0) + 1 FROM tidemark.former_options WHERE u = 0), object, k.options
		FROM tidemark.kept_options k LEFT JOIN tidemark.present_options() p USING (object)
		WHERE p.object IS NULL OR k.description IS NULL AND NOT k.options <@ (p.options || tidemark.open_options(k.options))
		RETURNING object`).Query(warnOfStoredSecrets(log, "tidemark.former_options"))
	statements.Queue(`DELETE FROM tidemark.kept_options WHERE description IS NULL`)
	queueReturnOptions(statements)
}

// warnOfStoredSecrets logs the names that a query gives, if there are any.
func warnOfStoredSecrets(log *slog.Logger, table string) func(pgx.Rows) error {
	return func(rows pgx.Rows) error {
		names, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if len(names) > 0 {
			log.Warn("setting secrets aside, because the primary has no object of that name, or may have another one: set them again there",
				"count", len(names), "among_them", names[:min(len(names), 20)], "stored_in", table)
		}
		return err
	}
}
