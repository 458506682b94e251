package initcopy_test

import "testing"

// Before version 16 a membership has no options but ADMIN, and its grantor is only a note.
func TestACopyKeepsTheOptionsAndGrantorsOfMemberships(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE treasury; CREATE ROLE c_head; CREATE ROLE b_deputy; CREATE ROLE a_clerk;
		GRANT treasury TO c_head WITH ADMIN OPTION;
		GRANT treasury TO b_deputy WITH ADMIN OPTION GRANTED BY c_head;
		GRANT treasury TO a_clerk GRANTED BY b_deputy;
		DO $$BEGIN
			IF current_setting('server_version_num')::int >= 160000 THEN
				EXECUTE 'GRANT treasury TO a_clerk WITH INHERIT FALSE, SET FALSE GRANTED BY b_deputy';
				EXECUTE 'GRANT treasury TO a_clerk WITH INHERIT FALSE, SET TRUE GRANTED BY c_head';
			END IF;
		END$$`)
	const memberships = `SELECT ARRAY(
		SELECT (member::regrole, grantor::regrole, to_jsonb(m) - '{oid,roleid,member,grantor}'::text[])::text
		FROM pg_auth_members m WHERE roleid = 'treasury'::regrole ORDER BY 1)`
	w.finish()
	w.mustAgree(memberships)

	w.primary.Exec(`REVOKE treasury FROM a_clerk GRANTED BY b_deputy`)
	w.recopy()
	w.mustAgree(memberships)
}

func TestACopyCarriesThePrivilegesOnWhatItDoesNotDrop(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE author; REVOKE USAGE ON LANGUAGE sql FROM PUBLIC; GRANT USAGE ON LANGUAGE sql TO author;
		REVOKE pg_read_all_settings FROM pg_monitor; GRANT pg_read_all_data TO pg_monitor;
		GRANT EXECUTE ON FUNCTION tidemark.rows_at TO author; GRANT EXECUTE ON FUNCTION tidemark.tables_at TO PUBLIC`)
	const rights = `SELECT ARRAY[has_language_privilege('author', 'sql', 'USAGE'), has_language_privilege('public', 'sql', 'USAGE'),
		pg_has_role('pg_monitor', 'pg_read_all_settings', 'USAGE'), pg_has_role('pg_monitor', 'pg_read_all_data', 'USAGE'),
		has_function_privilege('author', 'tidemark.rows_at'::regproc, 'EXECUTE'), has_function_privilege('author', 'tidemark.tables_at'::regproc, 'EXECUTE')]::text[]`
	w.finish()
	w.mustAgree(rights)

	w.primary.Exec(`GRANT USAGE ON LANGUAGE sql TO PUBLIC; GRANT pg_read_all_settings TO pg_monitor; REVOKE pg_read_all_data FROM pg_monitor;
		REVOKE ALL ON FUNCTION tidemark.rows_at, tidemark.tables_at FROM author, PUBLIC`)
	w.recopy()
	w.mustAgree(rights)
}

func TestACopyGivesPublicThePrimarysPrivilegesOnBuiltInObjects(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `GRANT SELECT ON pg_authid TO PUBLIC; GRANT SELECT (umoptions) ON pg_user_mapping TO PUBLIC; REVOKE SELECT ON tidemark.sync_points FROM PUBLIC;
		REVOKE ALL ON FUNCTION pg_sleep FROM PUBLIC; REVOKE ALL ON LANGUAGE plpgsql FROM PUBLIC; REVOKE ALL ON TYPE money FROM PUBLIC`)
	const rights = `SELECT ARRAY[has_table_privilege('public', 'pg_authid', 'SELECT'), has_column_privilege('public', 'pg_user_mapping', 'umoptions', 'SELECT'),
		has_table_privilege('public', 'tidemark.sync_points', 'SELECT'), has_function_privilege('public', 'pg_sleep(float8)', 'EXECUTE'),
		has_language_privilege('public', 'plpgsql', 'USAGE'), has_type_privilege('public', 'money', 'USAGE'),
		has_column_privilege('public', 'pg_subscription', 'subname', 'SELECT')]::text[]`
	w.finish()
	w.mustAgree(rights)

	w.primary.Exec(`REVOKE ALL ON pg_authid, pg_user_mapping FROM PUBLIC; GRANT SELECT ON tidemark.sync_points TO PUBLIC;
		GRANT ALL ON FUNCTION pg_sleep TO PUBLIC; GRANT ALL ON LANGUAGE plpgsql TO PUBLIC; GRANT ALL ON TYPE money TO PUBLIC`)
	w.recopy()
	w.mustAgree(rights)
}

func TestACopyKeepsTheGrantorsOfPrivileges(t *testing.T) {
	t.Parallel()
	sql := `CREATE ROLE c_head; CREATE ROLE b_deputy; CREATE ROLE a_clerk;`
	for _, right := range []string{"CREATE ON DATABASE postgres", "SET ON PARAMETER log_statement", "USAGE ON LANGUAGE sql"} {
		sql += `GRANT ` + right + ` TO c_head WITH GRANT OPTION; SET ROLE c_head; GRANT ` + right + ` TO b_deputy WITH GRANT OPTION;
			SET ROLE b_deputy; GRANT ` + right + ` TO a_clerk; RESET ROLE;`
	}
	w := startTwins(t, sql)
	const grants = `SELECT ARRAY(SELECT unnest(datacl || paracl || lanacl)::text FROM pg_database, pg_parameter_acl, pg_language
		WHERE datname = 'postgres' AND lanname = 'sql' ORDER BY 1)`
	w.finish()
	w.mustAgree(grants)
	w.recopy()
	w.mustAgree(grants)
}
