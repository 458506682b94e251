package seed

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// readRoles gives, as JSON, what pg_dump leaves out because it lies outside the database: the roles, their memberships,
// the settings of roles and of the database, and who may do what with the database.
const readRoles = `
	SELECT jsonb_build_object(
		'roles', ARRAY(SELECT to_jsonb(r) - 'oid' || jsonb_build_object('rolvaliduntil', rolvaliduntil AT TIME ZONE 'UTC')
		               FROM pg_authid r WHERE rolname !~ '^pg_' ORDER BY rolname),
		'members', ARRAY(SELECT jsonb_build_object('role', pg_get_userbyid(roleid), 'member', pg_get_userbyid(member), 'admin', admin_option)
		                 FROM pg_auth_members WHERE pg_get_userbyid(member) !~ '^pg_' ORDER BY 1),
		'settings', ARRAY(SELECT jsonb_build_object('role', r.rolname, 'here', setdatabase <> 0, 'config', setconfig)
		                  FROM pg_db_role_setting LEFT JOIN pg_authid r ON r.oid = setrole WHERE setdatabase IN (0, d.oid) ORDER BY 1),
		'owner', pg_get_userbyid(datdba),
		'grants', ARRAY(SELECT jsonb_build_object('role', r.rolname, 'privilege', privilege_type, 'grantable', is_grantable)
		                FROM aclexplode(coalesce(datacl, acldefault('d', datdba))) LEFT JOIN pg_authid r ON r.oid = grantee ORDER BY 1))::text
	FROM pg_database d WHERE datname = current_database()`

// roleStatements turns that JSON into statements. The node's own superusers are left as they are: the operator and the
// agent log in with them. A role that comes with no word on its password, as in the archive, keeps the one that it has.
const roleStatements = `
	WITH roles AS (
		SELECT r.*, l.oid IS NOT NULL AS present, l.rolvaliduntil IS NOT NULL AS expires,
		       CASE WHEN role ? 'rolpassword' THEN r.rolpassword ELSE l.rolpassword END AS password
		FROM jsonb_array_elements($1::jsonb -> 'roles') role CROSS JOIN jsonb_populate_record(NULL::pg_authid, role) r
		LEFT JOIN pg_authid l USING (rolname)
		WHERE l.rolsuper IS NOT TRUE)
	SELECT statement FROM (
		SELECT 1, format('%s ROLE %I %s CONNECTION LIMIT %s PASSWORD %L %s', CASE WHEN present THEN 'ALTER' ELSE 'CREATE' END, rolname,
			(SELECT string_agg(CASE WHEN has THEN '' ELSE 'NO' END || word, ' ')
			 FROM unnest(ARRAY[rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls],
			             '{SUPERUSER,INHERIT,CREATEROLE,CREATEDB,LOGIN,REPLICATION,BYPASSRLS}'::text[]) a (has, word)),
			rolconnlimit, password, 'VALID UNTIL ' || quote_literal(coalesce(rolvaliduntil, CASE WHEN expires THEN timestamptz 'infinity' END)))
		FROM roles
		UNION ALL
		SELECT 2, format('REVOKE %I FROM %I', pg_get_userbyid(roleid), rolname)
		FROM pg_auth_members JOIN roles ON rolname = pg_get_userbyid(member)
		UNION ALL
		SELECT 3, format('GRANT %I TO %I %s', role, member, CASE WHEN admin THEN 'WITH ADMIN OPTION' END)
		FROM jsonb_to_recordset($1::jsonb -> 'members') m (role text, member text, admin boolean)
		UNION ALL
		SELECT 4, format('ALTER DATABASE %I OWNER TO %I; REVOKE ALL ON DATABASE %1$I FROM PUBLIC', current_database(), $1::jsonb ->> 'owner')
		UNION ALL
		SELECT 5, format('GRANT %s ON DATABASE %I TO %s %s', privilege, current_database(), coalesce(quote_ident(role), 'PUBLIC'),
			CASE WHEN grantable THEN 'WITH GRANT OPTION' END)
		FROM jsonb_to_recordset($1::jsonb -> 'grants') g (role text, privilege text, grantable boolean)
		WHERE privilege IN ('CREATE', 'CONNECT', 'TEMPORARY')
	) statements (rank, statement) ORDER BY rank`

// roleSettings writes the catalog directly. ALTER ROLE would have each value parsed again, by rules that differ with
// the setting, and checked against objects that do not exist yet.
const roleSettings = `
	WITH wanted (setdatabase, setrole, setconfig) AS (
		SELECT CASE WHEN here THEN (SELECT oid FROM pg_database WHERE datname = current_database()) ELSE 0 END, coalesce(r.oid, 0), config
		FROM jsonb_to_recordset($1::jsonb -> 'settings') s (role text, here boolean, config text[]) LEFT JOIN pg_authid r ON r.rolname = role
		WHERE r.rolsuper IS NOT TRUE
	), changed AS (
		UPDATE pg_db_role_setting s SET setconfig = w.setconfig FROM wanted w WHERE (s.setdatabase, s.setrole) = (w.setdatabase, w.setrole))
	INSERT INTO pg_db_role_setting
	SELECT * FROM wanted WHERE (setdatabase, setrole) NOT IN (SELECT setdatabase, setrole FROM pg_db_role_setting)`

// createRoles makes this server's roles like the primary's. It drops none. tx must be a transaction.
func createRoles(ctx context.Context, tx database.Querier, roles []byte) error {
	if _, err := tx.Exec(ctx, `SET LOCAL TimeZone = UTC`); err != nil {
		return err
	}
	rows, _ := tx.Query(ctx, roleStatements, string(roles))
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for i := 0; err == nil && i < len(statements); i++ {
		_, err = tx.Exec(ctx, statements[i])
	}
	if err == nil {
		_, err = tx.Exec(ctx, roleSettings, string(roles))
	}
	if err != nil {
		return fmt.Errorf("could not copy the roles: %w", err)
	}
	return nil
}
