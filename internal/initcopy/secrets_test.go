package initcopy_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACopyFromANewDiskErasesNoLastSecret(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE pay LOGIN PASSWORD 'first'; CREATE FOREIGN DATA WRAPPER nowhere;
		CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'second');
		CREATE USER MAPPING FOR pay SERVER far OPTIONS (password 'third')`)
	w.finish()
	password := w.ask(`SELECT rolpassword FROM pg_authid WHERE rolname = 'pay'`)

	// The primary is left as a refill on a new disk leaves it.
	primary := w.connect(w.server("east", w.primary))
	statements := &pgx.Batch{}
	statements.Queue(`ALTER ROLE pay PASSWORD NULL`)
	statements.Queue(`ALTER SERVER far OPTIONS (DROP token)`)
	statements.Queue(`ALTER USER MAPPING FOR pay SERVER far OPTIONS (DROP password)`)
	initcopy.QueueReturnSecrets(statements)
	statements.Queue(`ALTER ROLE pay RENAME TO payments`)
	pgtest.Must(t, primary.SendBatch(t.Context(), statements).Close())

	w.recopy()
	if got := w.ask(`ARRAY(SELECT password FROM tidemark.dropped_passwords WHERE role = 'pay') = ARRAY['` + password + `']`); got != "true" {
		t.Error("the password of a role that has another name on the primary is gone")
	}
	if got := w.ask(`ARRAY(SELECT object || ' ' || options::text FROM tidemark.former_options)`); got != `{"FOR pay SERVER far {password=third}"}` {
		t.Errorf("of that role's user mapping, the standby has kept %s", got)
	}

	t.Log("an operator gives every role a password, and has not come to the foreign server yet")
	_, err := primary.Exec(t.Context(), `DO $$ DECLARE role name; BEGIN
		FOR role IN SELECT rolname FROM pg_authid WHERE rolname !~ '^pg_' LOOP EXECUTE format('ALTER ROLE %I PASSWORD %L', role, 'new'); END LOOP; END $$`)
	pgtest.Must(t, err)
	w.recopy()
	if got := w.ask(`SELECT coalesce(srvoptions, '{}') FROM pg_foreign_server`); got != "{token=second}" {
		t.Errorf("the foreign server has the options %s", got)
	}
}

func TestACopyFromANewDiskLeavesNoPasswordThatWasRevokedOrIsAnotherRoles(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE pay LOGIN PASSWORD 'first'; CREATE ROLE fees LOGIN PASSWORD 'second'; CREATE ROLE cards LOGIN PASSWORD 'third';
		CREATE ROLE loans LOGIN PASSWORD 'fourth'; CREATE ROLE untouched LOGIN PASSWORD 'fifth'; CREATE ROLE debts LOGIN PASSWORD 'sixth'`)
	w.finish()

	// The primary is left as a refill on a new disk leaves it.
	primary := w.connect(w.server("east", w.primary))
	statements := &pgx.Batch{}
	statements.Queue(`UPDATE pg_authid SET rolpassword = NULL WHERE oid >= 16384`)
	initcopy.QueueReturnSecrets(statements)
	pgtest.Must(t, primary.SendBatch(t.Context(), statements).Close())

	w.primary.Exec(`
		ALTER ROLE pay RENAME TO aside; ALTER ROLE fees RENAME TO pay; ALTER ROLE aside RENAME TO fees;
		ALTER ROLE cards PASSWORD NULL; ALTER ROLE untouched CONNECTION LIMIT 5`)
	elsewhere := primary.Config()
	elsewhere.Database = "template1"
	elsewhere.RuntimeParams = nil
	conn, err := pgx.ConnectConfig(t.Context(), elsewhere)
	pgtest.Must(t, err)
	defer conn.Close(t.Context())
	w.primary.Exec(`ALTER ROLE debts RENAME TO aside`)
	_, err = conn.Exec(t.Context(), `ALTER ROLE loans PASSWORD NULL; ALTER ROLE aside PASSWORD NULL`)
	pgtest.Must(t, err)
	w.primary.Exec(`SELECT tidemark.log_role_changes()`) // as the agent does
	w.primary.Exec(`ALTER ROLE aside RENAME TO debts`)

	w.recopy()
	if got := w.ask(`ARRAY(SELECT rolname FROM pg_authid WHERE oid >= 16384 AND rolpassword IS NOT NULL ORDER BY 1)`); got != "{untouched}" {
		t.Errorf("on the standby, the roles %s have passwords", got)
	}
	if got := w.ask(`ARRAY(SELECT role FROM tidemark.dropped_passwords ORDER BY 1)`); got != "{cards,debts,fees,loans,pay}" {
		t.Errorf("the standby has stored the passwords of %s for an operator", got)
	}
}

func TestACopyFromANewDiskLeavesNoPasswordUnderANameThatWasAnotherRoles(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE pay LOGIN; CREATE ROLE fees LOGIN; CREATE ROLE cards LOGIN; CREATE ROLE loans LOGIN`)
	statements := &pgx.Batch{}
	initcopy.QueueReturnSecrets(statements)
	pgtest.Must(t, w.connect(w.server("east", w.primary)).SendBatch(t.Context(), statements).Close())

	// The standby has a term as the primary, in which it renames roles.
	side := func(side string) {
		_, err := w.admin.Exec(t.Context(), `UPDATE tidemark.node SET side = $1, armed = false`, side)
		pgtest.Must(t, err)
	}
	side("primary")
	w.standby.Exec(`CREATE ROLE pay PASSWORD 'first'; CREATE ROLE fees PASSWORD 'second'; CREATE ROLE cards PASSWORD 'third'; CREATE ROLE credit PASSWORD 'fourth'`)
	w.standby.Exec(`
		ALTER ROLE pay RENAME TO aside; ALTER ROLE fees RENAME TO pay; ALTER ROLE aside RENAME TO fees;
		ALTER ROLE cards RENAME TO aside; ALTER ROLE aside RENAME TO cards; ALTER ROLE credit RENAME TO loans`)
	side("standby")

	w.finish()
	if got := w.ask(`ARRAY(SELECT rolname FROM pg_authid WHERE oid >= 16384 AND rolpassword IS NOT NULL ORDER BY 1)`); got != "{cards,loans}" {
		t.Errorf("on the standby, the roles %s have passwords", got)
	}
	if got := w.ask(`ARRAY(SELECT role FROM tidemark.dropped_passwords ORDER BY 1)`); got != "{fees,pay}" {
		t.Errorf("the standby has stored the passwords of %s for an operator", got)
	}
}

func TestACopyFromANewDiskGivesNoSecretToAnotherObjectOfTheSameName(t *testing.T) {
	t.Parallel()
	// Each server and each role has a secret of its own, if the argument is true.
	objects := func(secrets bool) string {
		return fmt.Sprintf(`DO $$ DECLARE n text; BEGIN
			CREATE FOREIGN DATA WRAPPER nowhere; CREATE FOREIGN DATA WRAPPER doomed;
			FOREACH n IN ARRAY '{same,back,bank,mint,remade,moved,east_a,east_b}'::text[] LOOP
				EXECUTE format('CREATE SERVER %%I FOREIGN DATA WRAPPER %%s OPTIONS (host ''a''%%s)', n,
					CASE n WHEN 'remade' THEN 'doomed' ELSE 'nowhere' END, CASE WHEN %[1]t THEN format(', token %%L', n) END);
				EXECUTE format('CREATE USER MAPPING FOR PUBLIC SERVER %%I %%s', n, CASE WHEN %[1]t THEN format('OPTIONS (password %%L)', n) END);
			END LOOP;
			FOREACH n IN ARRAY '{kept,pay,fees,cards,loans}'::text[] LOOP
				EXECUTE format('CREATE ROLE %%I PASSWORD %%L', n, CASE WHEN %[1]t THEN n END);
				CONTINUE WHEN n IN ('cards', 'loans');
				EXECUTE format('CREATE USER MAPPING FOR %%I SERVER same %%s', n, CASE WHEN %[1]t THEN format('OPTIONS (password %%L)', n) END);
			END LOOP; END $$`, secrets)
	}
	// The primary is left as a refill on a new disk leaves it, and two of its servers then swap names.
	w := startTwins(t, objects(false), `CREATE TABLE t AS SELECT 1 n`)
	statements := &pgx.Batch{}
	initcopy.QueueReturnSecrets(statements)
	pgtest.Must(t, w.connect(w.server("east", w.primary)).SendBatch(t.Context(), statements).Close())
	w.primary.Exec(`ALTER SERVER east_a RENAME TO aside; ALTER SERVER east_b RENAME TO east_a; ALTER SERVER aside RENAME TO east_b`)

	// The standby has a term as the primary, of which its twin knows nothing.
	w.onStandby(`UPDATE tidemark.node SET side = 'primary', armed = false`)
	w.standby.Exec(objects(true))
	w.standby.Exec(`
		ALTER SERVER bank RENAME TO aside; ALTER SERVER mint RENAME TO bank; ALTER SERVER aside RENAME TO mint;
		ALTER SERVER back RENAME TO aside; ALTER SERVER aside RENAME TO back;
		DROP FOREIGN DATA WRAPPER doomed CASCADE; CREATE FOREIGN DATA WRAPPER doomed;
		CREATE SERVER remade FOREIGN DATA WRAPPER doomed OPTIONS (host 'a', token 'another');
		ALTER SERVER moved OPTIONS (SET host 'b', SET token 'of b');
		ALTER ROLE pay RENAME TO aside; ALTER ROLE fees RENAME TO pay; ALTER ROLE aside RENAME TO fees;
		DROP ROLE cards; CREATE ROLE cards PASSWORD 'another'`)
	elsewhere := w.admin.Config()
	elsewhere.Database = "template1"
	elsewhere.RuntimeParams = nil
	conn, err := pgx.ConnectConfig(t.Context(), elsewhere)
	pgtest.Must(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), `DROP ROLE loans`)
	pgtest.Must(t, err)
	w.standby.Exec(`CREATE ROLE loans PASSWORD 'another'`)
	w.onStandby(`UPDATE tidemark.node SET side = 'standby'`)

	// What the first attempt has found must outlast the objects that it drops.
	w.interrupt(0)
	w.recopy()
	for _, c := range []struct{ what, sql, want string }{
		{"the roles with passwords", `SELECT rolname::text FROM pg_authid WHERE oid >= 16384 AND rolpassword IS NOT NULL`, "kept"},
		{"the stored passwords", `SELECT role::text FROM tidemark.dropped_passwords`, "cards, fees, loans, pay"},
		{"the secrets in place", `SELECT object || ' ' || o FROM tidemark.present_options(), unnest(options) o WHERE o <> 'host=a'`,
			"FOR PUBLIC SERVER back password=back, FOR PUBLIC SERVER same password=same, FOR kept SERVER same password=kept, " +
				"SERVER back token=back, SERVER same token=same"},
		{"the stored secrets", `SELECT o FROM tidemark.former_options, unnest(options) o WHERE o !~ '^host='`,
			"password=bank, password=east_a, password=east_b, password=fees, password=mint, password=moved, password=pay, " +
				"token=another, token=bank, token=east_a, token=east_b, token=mint, token=of b"},
	} {
		if got := w.ask(`SELECT coalesce(string_agg(v, ', ' ORDER BY v COLLATE "C"), '') FROM (` + c.sql + `) q (v)`); got != c.want {
			t.Errorf("%s are\n%s, not\n%s", c.what, got, c.want)
		}
	}
}
