package schema

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// ReadRoles gives, as JSON, what pg_dump leaves out because it lies outside the database: the roles, their memberships,
// the settings of roles and of the database, and who may do what with the database and with the server's parameters.
//
// The twin's key is enough to ask for this, so the passwords with which Tidemark commands the server are left out.
//
// pg_dump also leaves out who may use the language sql, whose OID is 14. That, the memberships among PostgreSQL's own roles and the
// grantors of privileges are missing in archives from before format 3. A copy that is not told of them leaves them as they are.
const ReadRoles = `
	SELECT jsonb_build_object(
		'roles', ARRAY(SELECT to_jsonb(r) - 'oid' - CASE WHEN oid = 10 OR rolname IN (session_user, 'tidemark_lease') THEN 'rolpassword' ELSE '' END
		                      || jsonb_build_object('rolvaliduntil', rolvaliduntil AT TIME ZONE 'UTC', 'comment', shobj_description(oid, 'pg_authid'))
		               FROM pg_authid r WHERE rolname !~ '^pg_' ORDER BY rolname),
		'lacks_secrets', EXISTS (SELECT FROM tidemark.passwords_in_doubt),
		'own', ARRAY(SELECT rolname FROM pg_authid WHERE oid IN (SELECT tidemark.own_roles()) ORDER BY 1),
		'members', ARRAY(SELECT jsonb_build_object('role', pg_get_userbyid(roleid), 'member', pg_get_userbyid(member),
		                                           'admin', admin_option, 'grantor', g.rolname, 'by_bootstrap', grantor = 10,
		                                           'inherit', to_jsonb(m) -> 'inherit_option', 'set', to_jsonb(m) -> 'set_option')
		                 FROM pg_auth_members m LEFT JOIN pg_authid g ON g.oid = grantor
		                 WHERE pg_get_userbyid(member) !~ '^pg_' OR pg_get_userbyid(roleid) !~ '^pg_' ORDER BY 1),
		'settings', ARRAY(SELECT jsonb_build_object('role', r.rolname, 'here', setdatabase <> 0, 'config', setconfig)
		                  FROM pg_db_role_setting LEFT JOIN pg_authid r ON r.oid = setrole WHERE setdatabase IN (0, d.oid) ORDER BY 1),
		'owner', pg_get_userbyid(datdba),
		'comment', shobj_description(d.oid, 'pg_database'),
		'grants', ARRAY(SELECT jsonb_build_object('role', r.rolname, 'privilege', privilege_type, 'grantable', is_grantable)
		                       || CASE WHEN grantor <> datdba THEN jsonb_build_object('grantor', pg_get_userbyid(grantor)) ELSE '{}' END
		                FROM aclexplode(coalesce(datacl, acldefault('d', datdba))) LEFT JOIN pg_authid r ON r.oid = grantee ORDER BY 1),
		'parameters', ARRAY(SELECT jsonb_build_object('name', parname, 'role', r.rolname, 'privilege', privilege_type, 'grantable', is_grantable)
		                           || CASE WHEN grantor <> 10 THEN jsonb_build_object('grantor', pg_get_userbyid(grantor)) ELSE '{}' END
		                    FROM pg_parameter_acl, aclexplode(paracl) LEFT JOIN pg_authid r ON r.oid = grantee
		                    WHERE grantee <> 10 ORDER BY 1),
		'sql_users', ARRAY(SELECT jsonb_build_object('role', r.rolname, 'privilege', privilege_type, 'grantable', is_grantable,
		                                             'grantor', pg_get_userbyid(nullif(grantor, lanowner)))
		                   FROM pg_language l, aclexplode(coalesce(lanacl, acldefault('l', lanowner))) LEFT JOIN pg_authid r ON r.oid = grantee
		                   WHERE l.oid = 14 AND grantee <> 10 ORDER BY 1),
		'built_in_members', ARRAY(SELECT jsonb_build_object('role', pg_get_userbyid(roleid), 'member', pg_get_userbyid(member))
		                          FROM pg_auth_members WHERE pg_get_userbyid(member) ~ '^pg_' AND pg_get_userbyid(roleid) ~ '^pg_' ORDER BY 1)
	)::text
	FROM pg_database d WHERE datname = current_database()`

// adoptRoles ends the claim of this server to a role that the primary has too, such as an application's. The roles that
// run the server keep their own passwords, whatever the other region's are.
var adoptRoles = `DELETE FROM tidemark.local_roles USING pg_authid r WHERE r.oid = role AND ` + isAdopted(`$1`)

// isAdopted is a condition on a role. roles is SQL for the result of ReadRoles.
func isAdopted(roles string) string {
	return `NOT rolsuper AND NOT rolreplication AND NOT ` + roles + `::jsonb -> 'own' ? rolname
		AND ` + roles + `::jsonb -> 'roles' @> jsonb_build_array(jsonb_build_object('rolname', rolname))`
}

// keptRoles are those that a copy leaves as they are: the ones that either twin calls its own, if they exist here.
const keptRoles = `
	SELECT ARRAY(SELECT rolname::text FROM pg_authid
	             WHERE rolname ~ '^pg_' OR oid IN (SELECT tidemark.own_roles()) OR $1::jsonb -> 'own' ? rolname)`

// strayRoles are those that are not kept ($2), that the primary lacks, and that are not known ever to have been the primary's. Somebody may
// have made them here. With each comes the SQL that gives back what a copy takes from it.
const strayRoles = `
	SELECT rolname::text, format('ALTER ROLE %I %s', rolname,
		(SELECT string_agg(CASE WHEN has THEN '' ELSE 'NO' END || word, ' ')
		 FROM unnest(ARRAY[rolcanlogin, rolsuper, rolcreaterole, rolcreatedb, rolreplication, rolbypassrls],
		             '{LOGIN,SUPERUSER,CREATEROLE,CREATEDB,REPLICATION,BYPASSRLS}'::text[]) a (has, word)))
		|| (SELECT coalesce(string_agg(format('; GRANT %s TO %s%s', roleid::regrole, member::regrole, CASE WHEN admin_option THEN ' WITH ADMIN OPTION' END), ''), '')
		    FROM pg_auth_members WHERE r.oid IN (roleid, member))
	FROM pg_authid r
	WHERE rolname <> ALL ($2::text[]) AND oid NOT IN (TABLE tidemark.replicated_roles)
	  AND rolname NOT IN (SELECT jsonb_array_elements($1::jsonb -> 'roles') ->> 'rolname')`

// roleStatements turns the JSON in $1 into statements that first take away all that the roles here have, apart from the
// kept ones in $2, and then give them what the primary's have. A role that comes with no word on its password, as in a
// restore without the key, keeps the one that it has.
//
// A role that the primary has dropped is dropped. If it owns something that is local to this server it cannot be, and is left
// with no way to log in, no members and no attributes. The strays in $3 lose their login, their memberships and their attributes,
// in case the primary did drop them, and keep the rest: their passwords, settings and privileges.
const roleStatements = `
	WITH RECURSIVE server AS (
		-- From version 16 on, each grantor's gift of a membership is a row of its own, with options.
		SELECT current_setting('server_version_num')::int >= 160000 AS has_options
	), memberships AS (
		SELECT * FROM jsonb_to_recordset($1::jsonb -> 'members') m (role text, member text, admin boolean, grantor text, by_bootstrap boolean, inherit boolean, set boolean)
	), admins (role, name, depth) AS (
		-- There a grantor must have got the right to grant first. The depth is the number of hands that it has passed through.
		SELECT role, member, 1 FROM memberships WHERE admin AND by_bootstrap
		UNION
		SELECT role, member, depth + 1 FROM admins JOIN memberships USING (role)
		WHERE admin AND grantor = name AND depth < (SELECT count(*) FROM memberships WHERE admin)
	), wanted AS (
		SELECT r.*, role ->> 'comment' AS comment, l.oid IS NOT NULL AS present, l.rolvaliduntil IS NOT NULL AS expires,
		       CASE WHEN role ? 'rolpassword' THEN r.rolpassword ELSE l.rolpassword END AS password
		FROM jsonb_array_elements($1::jsonb -> 'roles') role CROSS JOIN jsonb_populate_record(NULL::pg_authid, role) r
		LEFT JOIN pg_authid l USING (rolname)
		WHERE rolname <> ALL ($2::text[])
	), replaced AS (
		SELECT oid, rolname, rolname NOT IN (SELECT rolname FROM wanted) AS surplus, rolname = ANY ($3::text[]) AS stray
		FROM pg_authid WHERE rolname <> ALL ($2::text[])
	), grants AS (
		SELECT * FROM jsonb_to_recordset(($1::jsonb -> 'grants') || ($1::jsonb -> 'parameters') || coalesce($1::jsonb -> 'sql_users', '[]'))
		              g (name text, role text, privilege text, grantable boolean, grantor text)
	), holders (name, privilege, role, depth) AS (
		-- A REVOKE takes away only what the same role has granted. So each grantor grants again, once it has got its own grant option.
		SELECT name, privilege, role, 1 FROM grants WHERE grantable AND grantor IS NULL
		UNION
		SELECT g.name, g.privilege, g.role, depth + 1 FROM holders h JOIN grants g ON (g.name, g.privilege, g.grantor) IS NOT DISTINCT FROM (h.name, h.privilege, h.role)
		WHERE grantable AND depth < (SELECT count(*) FROM grants WHERE grantable)
	), present_built_in AS (
		SELECT pg_get_userbyid(roleid)::text AS role, pg_get_userbyid(member)::text AS member FROM pg_auth_members
		WHERE pg_get_userbyid(member) ~ '^pg_' AND pg_get_userbyid(roleid) ~ '^pg_' AND $1::jsonb ? 'built_in_members'
	), wanted_built_in AS (
		SELECT * FROM jsonb_to_recordset($1::jsonb -> 'built_in_members') m (role text, member text)
	)
	SELECT statement FROM (
		SELECT 1, format('%s ROLE %I %s CONNECTION LIMIT %s PASSWORD %L %s; COMMENT ON ROLE %2$I IS %7$L',
			CASE WHEN present THEN 'ALTER' ELSE 'CREATE' END, rolname,
			(SELECT string_agg(CASE WHEN has THEN '' ELSE 'NO' END || word, ' ')
			 FROM unnest(ARRAY[rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls],
			             '{SUPERUSER,INHERIT,CREATEROLE,CREATEDB,LOGIN,REPLICATION,BYPASSRLS}'::text[]) a (has, word)),
			rolconnlimit, password, 'VALID UNTIL ' || quote_literal(coalesce(rolvaliduntil, CASE WHEN expires THEN timestamptz 'infinity' END)::text), comment)
		FROM wanted
		UNION ALL
		SELECT 2, format('REVOKE %s FROM %s %s', roleid::regrole, member::regrole, CASE WHEN has_options THEN format('GRANTED BY %s CASCADE', grantor::regrole) END)
		FROM pg_auth_members, server
		WHERE member IN (SELECT oid FROM replaced) OR roleid IN (SELECT oid FROM replaced WHERE surplus OR pg_get_userbyid(member) ~ '^pg_')
		UNION ALL
		SELECT 3 + coalesce(depth / (depth + 1.0), 0), format('GRANT %I TO %I %s %s', role, member,
			CASE WHEN has_options AND inherit IS NOT NULL THEN format('WITH ADMIN %s, INHERIT %s, SET %s', admin::text, inherit::text, set::text)
			     WHEN admin THEN 'WITH ADMIN OPTION' END,
			CASE WHEN NOT has_options OR depth IS NOT NULL THEN 'GRANTED BY ' || quote_ident(grantor) END)
		FROM memberships m, server, LATERAL (
			SELECT min(depth) AS depth FROM admins a WHERE has_options AND NOT by_bootstrap AND (a.role, name) = (m.role, grantor)) chain
		UNION ALL
		SELECT 2, format('REVOKE %I FROM %I', role, member) FROM (TABLE present_built_in EXCEPT TABLE wanted_built_in) surplus
		UNION ALL
		SELECT 3, format('GRANT %I TO %I', role, member) FROM (TABLE wanted_built_in EXCEPT TABLE present_built_in) lacking
		UNION ALL
		-- Privileges on what is not dropped with the replicated schemas. The dump grants those on PostgreSQL's and Tidemark's own objects again.
		SELECT 4, format('REVOKE ALL ON %s %s FROM %I CASCADE', word, identity, rolname)
		FROM pg_shdepend JOIN replaced r ON r.oid = refobjid JOIN (VALUES
			('pg_class'::regclass, 'TABLE'), ('pg_proc', 'ROUTINE'), ('pg_type', 'TYPE'), ('pg_namespace', 'SCHEMA'), ('pg_language', 'LANGUAGE'),
			('pg_database', 'DATABASE'), ('pg_parameter_acl', 'PARAMETER')) k (class, word) ON class = classid, pg_identify_object(classid, objid, 0)
		WHERE deptype = 'a' AND NOT stray AND dbid IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND CASE word
			WHEN 'DATABASE' THEN identity = quote_ident(current_database())
			WHEN 'PARAMETER' THEN true
			WHEN 'LANGUAGE' THEN objid < 16384 AND (objid <> 14 OR $1::jsonb ? 'sql_users')
			ELSE objid < 16384 OR schema = 'tidemark' END
		UNION ALL
		SELECT * FROM (` + resetPublic + `) public
		UNION ALL
		SELECT 4, format('REVOKE ALL ON LANGUAGE %I FROM PUBLIC', lanname) FROM pg_language
		WHERE oid = 14 AND NOT $1::jsonb -> 'sql_users' @> '[{"role": null}]'
		UNION ALL
		SELECT 4, format('REVOKE ALL ON PARAMETER %I FROM PUBLIC', parname) FROM pg_parameter_acl
		UNION ALL
		SELECT 5, format('ALTER DATABASE %I OWNER TO %I; REVOKE ALL ON DATABASE %1$I FROM PUBLIC; COMMENT ON DATABASE %1$I IS %3$L',
			current_database(), $1::jsonb ->> 'owner', $1::jsonb ->> 'comment')
		UNION ALL
		SELECT 6 + coalesce(depth / (depth + 1.0), 0), format('SET LOCAL ROLE %s; GRANT %s ON %s TO %s %s; SET LOCAL ROLE NONE',
			CASE WHEN depth IS NULL THEN 'NONE' ELSE quote_ident(grantor) END, privilege,
			coalesce('PARAMETER ' || quote_ident(name), (SELECT 'LANGUAGE ' || quote_ident(lanname) FROM pg_language WHERE oid = 14 AND privilege = 'USAGE'),
			         'DATABASE ' || quote_ident(current_database())),
			coalesce(quote_ident(role), 'PUBLIC'), CASE WHEN grantable THEN 'WITH GRANT OPTION' END)
		FROM grants g, LATERAL (SELECT min(depth) AS depth FROM holders h WHERE (g.name, g.privilege, g.grantor) IS NOT DISTINCT FROM (h.name, h.privilege, h.role)) chain
		WHERE privilege IN ('CREATE', 'CONNECT', 'TEMPORARY', 'SET', 'ALTER SYSTEM', 'USAGE')
		UNION ALL
		SELECT 7, format('DO %L', format($$
			BEGIN
				DROP ROLE %I;
			EXCEPTION WHEN dependent_objects_still_exist THEN
				ALTER ROLE %1$I NOLOGIN NOSUPERUSER NOCREATEROLE NOCREATEDB NOREPLICATION NOBYPASSRLS PASSWORD NULL;
			END $$, rolname))
		FROM replaced WHERE surplus AND NOT stray
		UNION ALL
		SELECT 7, format('ALTER ROLE %I NOLOGIN NOSUPERUSER NOCREATEROLE NOCREATEDB NOREPLICATION NOBYPASSRLS', rolname) FROM replaced WHERE stray
		UNION ALL
		SELECT 8, format('SELECT tidemark.note_replicated_roles(%L)', ARRAY(SELECT rolname FROM wanted))
	) statements (rank, statement) ORDER BY rank`

// The settings are written straight to the catalog. ALTER ROLE would have each value parsed again, by rules that differ with
// the setting, and checked against objects that do not exist yet.
const (
	forgetSettings = `
		DELETE FROM pg_db_role_setting
		WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND pg_get_userbyid(setrole) <> ALL ($1::text[])
		  AND (setrole = 0 OR setrole IN (TABLE tidemark.replicated_roles))`
	storeSettings = `
		INSERT INTO pg_db_role_setting
		SELECT CASE WHEN here THEN (SELECT oid FROM pg_database WHERE datname = current_database()) ELSE 0 END, coalesce(r.oid, 0), config
		FROM jsonb_to_recordset($1::jsonb -> 'settings') s (role text, here boolean, config text[]) LEFT JOIN pg_authid r ON r.rolname = role
		WHERE role IS NULL OR role <> ALL ($2::text[])`
)

// CopyRoles makes this server's roles like the primary's. The replicated schemas must have been dropped.
func (l *Loader) CopyRoles(ctx context.Context, tx pgx.Tx, roles []byte) error {
	var kept []string
	statements := &pgx.Batch{}
	statements.Queue(`SET LOCAL TimeZone = UTC`)
	statements.Queue(adoptRoles, string(roles))
	statements.Queue(keptRoles, string(roles)).QueryRow(func(row pgx.Row) error { return row.Scan(&kept) })
	err := tx.SendBatch(ctx, statements).Close()
	strays := []string{}
	if err == nil {
		var name, undo string
		rows, _ := tx.Query(ctx, strayRoles, string(roles), kept)
		_, err = pgx.ForEachRow(rows, []any{&name, &undo}, func() error {
			strays = append(strays, name)
			l.Log.Warn("disabling a role that the primary lacks: drop it, or add it to tidemark.local_roles and enable it again", "role", name, "enable_with", undo)
			return nil
		})
	}
	if err == nil {
		err = runGenerated(ctx, tx, roleStatements, string(roles), kept, strays)
	}
	if err == nil {
		err = copySettings(ctx, tx, roles, kept)
	}
	if err != nil {
		return fmt.Errorf("could not copy the roles: %w", err)
	}
	return nil
}

func copySettings(ctx context.Context, tx pgx.Tx, roles []byte, kept []string) error {
	statements := &pgx.Batch{}
	statements.Queue(forgetSettings, kept)
	statements.Queue(storeSettings, string(roles), kept)
	return tx.SendBatch(ctx, statements).Close()
}

// CopySettingsAgain undoes what extensions' scripts have done to the settings. PostGIS's, for one, add a schema to the
// database's search_path, starting from the path of the session that runs them.
func CopySettingsAgain(ctx context.Context, tx pgx.Tx, roles []byte) error {
	var kept []string
	if err := tx.QueryRow(ctx, keptRoles, string(roles)).Scan(&kept); err != nil {
		return err
	}
	return copySettings(ctx, tx, roles, kept)
}

// runGenerated runs the statements that a query gives.
func runGenerated(ctx context.Context, q database.Querier, query string, args ...any) error {
	rows, _ := q.Query(ctx, query, args...)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for i := 0; err == nil && i < len(statements); i++ {
		_, err = q.Exec(ctx, statements[i])
	}
	return err
}
