package seed

import (
	"context"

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
		ON CONFLICT (object) DO UPDATE SET options = excluded.options`, int64(u))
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
	statements.Queue(`INSERT INTO tidemark.kept_options SELECT tidemark.user_mapping_name(oid), umoptions FROM pg_user_mapping ON CONFLICT DO NOTHING`)
	statements.Queue(`INSERT INTO tidemark.kept_options SELECT 'SERVER ' || srvname, srvoptions FROM pg_foreign_server ON CONFLICT DO NOTHING`)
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
// roles say so. This node's user mappings and foreign servers then keep theirs, which may be the only ones left.
//
// A password that the copy drops or replaces may be that of a role which such a primary has under another name. So it is stored for
// an operator, at the timestamp 0, which no refill reads.
func queueSecretsOfCopy(statements *pgx.Batch, roles []byte) {
	statements.Queue(`DELETE FROM tidemark.kept_passwords`)
	statements.Queue(`DELETE FROM tidemark.doubtful_passwords`)
	queueKeepOptions(statements)
	statements.Queue(`DELETE FROM tidemark.kept_options WHERE NOT $1::jsonb @> '{"lacks_secrets": true}'`, string(roles))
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
		  AND EXISTS (SELECT FROM tidemark.dropped_passwords WHERE (u, role, password) = (0, rolname, rolpassword))`, string(roles))
	statements.Queue(`DELETE FROM tidemark.former_role_names`)
}

// queueEndSecretsOfCopy gives back the options that queueSecretsOfCopy kept. Those of objects that the copy did not make again are
// stored for an operator, as the passwords of such roles are.
func queueEndSecretsOfCopy(statements *pgx.Batch) {
	statements.Queue(`
		INSERT INTO tidemark.former_options
		SELECT 0, (SELECT coalesce(max(step), 0) + 1 FROM tidemark.former_options WHERE u = 0), object, options FROM tidemark.kept_options
		WHERE object NOT IN (SELECT object FROM tidemark.present_options())`)
	queueReturnOptions(statements)
}
