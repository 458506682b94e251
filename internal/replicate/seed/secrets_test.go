package seed_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/replicate/seed"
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
	seed.QueueReturnSecrets(statements)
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
	seed.QueueReturnSecrets(statements)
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
	seed.QueueReturnSecrets(statements)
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
