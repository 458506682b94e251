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
