package database

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// CreateExtension gives a server the version of the extension that the rest of its deployment has, unless it has one.
func CreateExtension(ctx context.Context, q Querier, role fleet.Role) error {
	version := FormerExtensionVersion
	if role.Upgraded() {
		version = ExtensionVersion
	}
	_, err := q.Exec(ctx, `CREATE EXTENSION IF NOT EXISTS tidemark VERSION '`+version+`'`)
	return err
}

// operatorsGrants gives the statements that repeat what their owner has granted on our objects since a script last set their rights.
// An update's script sets them again. The script's own are in pg_init_privs. What another role has passed on is left out: the
// script's REVOKE does not reach it, and once repeated in the owner's name it would outlive that role's REVOKE.
const operatorsGrants = `
	SELECT format('GRANT %s %s TO %s %s', privilege_type, target, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
	              CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), id
	FROM (SELECT oid, tableoid, oid, 0, 'ON SCHEMA tidemark', nspowner, nspacl FROM pg_namespace
	      UNION ALL SELECT pronamespace, tableoid, oid, 0, 'ON ROUTINE ' || oid::regprocedure::text, proowner, proacl FROM pg_proc
	      UNION ALL SELECT relnamespace, tableoid, oid, 0, 'ON TABLE ' || oid::regclass::text, relowner, relacl FROM pg_class
	      UNION ALL SELECT relnamespace, c.tableoid, oid, attnum, format('(%I) ON TABLE %s', attname, oid::regclass), relowner, attacl
	                FROM pg_class c JOIN pg_attribute ON attrelid = oid AND NOT attisdropped
	) o (schema, class, id, part, target, owner, acl), aclexplode(acl) given
	WHERE schema = 'tidemark'::regnamespace AND grantor = owner AND NOT EXISTS (
		SELECT FROM pg_init_privs, aclexplode(initprivs) scripted WHERE (classoid, objoid, objsubid) = (class, id, part) AND scripted = given)`

// Commits and apply queue behind a lock that an update waits for. So it soon gives way, and leaves them a pause before it tries again.
const (
	updateLockPatience = "200ms"
	updatePause        = 500 * time.Millisecond
)

// UpdateExtension brings a leader's extension to this release's version, while the server is in use. It tries until ctx ends.
func UpdateExtension(ctx context.Context, conn *pgx.Conn) error {
	return updateUntilLocked(ctx, conn, pgx.Tx.Commit)
}

// RehearseUpdate fails where UpdateExtension would, and changes nothing.
func RehearseUpdate(ctx context.Context, conn *pgx.Conn) error {
	return updateUntilLocked(ctx, conn, pgx.Tx.Rollback)
}

func updateUntilLocked(ctx context.Context, conn *pgx.Conn, end func(pgx.Tx, context.Context) error) error {
	if updated, err := Updated(ctx, conn); err != nil || updated {
		return err
	}
	for {
		err := tryUpdate(ctx, conn, end)
		if code := ServerError(err).Code; code != "55P03" && code != "40P01" || supervise.Pause(ctx, updatePause) != nil {
			return err
		}
	}
}

func tryUpdate(ctx context.Context, conn *pgx.Conn, end func(pgx.Tx, context.Context) error) error {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback(ctx) }()
	// An application's event triggers would fire for each statement of the script, on both twins and past the fence.
	if _, err := tx.Exec(ctx, `SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = '`+updateLockPatience+`'`); err != nil {
		return err
	}
	var grants []string
	var objects []uint32
	if err := tx.QueryRow(ctx, `SELECT array_agg(format), array_agg(id) FROM (`+operatorsGrants+`) g`).Scan(&grants, &objects); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, `ALTER EXTENSION tidemark UPDATE TO '`+ExtensionVersion+`'`); err != nil {
		return err
	}
	var again string
	if err := tx.QueryRow(ctx, `
		SELECT coalesce(string_agg(statement, ';'), '') FROM unnest($1::text[], $2::oid[]) g (statement, id)
		WHERE id = 'tidemark'::regnamespace
		   OR id IN (SELECT objid FROM pg_depend WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, 'tidemark'::regnamespace))`,
		grants, objects).Scan(&again); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, again+`; SELECT tidemark.keep_needed_rights(on_database => false)`); err != nil {
		return err
	}
	return end(tx, ctx)
}
