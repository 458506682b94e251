package initcopy_test

import (
	"log/slog"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// These tests are about a refill from a part of the archive that has no secrets, as before version 2.0.

const (
	secretsInPlace = `SELECT coalesce(string_agg(object || ' ' || s, ', ' ORDER BY object COLLATE "C", s), '')
		FROM tidemark.present_secrets(), unnest(secrets) s WHERE s !~ '^host='`
	secretsStored = `SELECT coalesce(string_agg(object || ' ' || s, ', ' ORDER BY object COLLATE "C", s), '')
		FROM tidemark.kept_secrets, unnest(secrets) s WHERE u = 0 AND s !~ '^host='`
	// PostgreSQL would hash a password that is given in a statement.
	nameAsPassword = `UPDATE pg_authid SET rolpassword = 'of ' || rolname WHERE rolname IN ('pay', 'fees', 'cards', 'later')`
)

func TestARefillWithoutSecretsGivesTheNodeItsOwnBack(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t ()`)
	w.finish()
	// After U = 5, fees was renamed to "later", and the standby replayed a drop of cards and of a server before it was upgraded.
	w.onStandby(`
		CREATE ROLE pay LOGIN; CREATE ROLE later LOGIN; CREATE FOREIGN DATA WRAPPER nowhere; ` + nameAsPassword + `;
		CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (host 'b', token 'a later one');
		CREATE SERVER new FOREIGN DATA WRAPPER nowhere OPTIONS (token 'of new');
		CREATE USER MAPPING FOR pay SERVER far OPTIONS (password 'mapped');
		UPDATE tidemark.batches SET u = 9;
		INSERT INTO tidemark.history VALUES (6, 1, 0, '{"role_was": "fees", "role_is": "later"}'), (6, 2, 1, '\xff');
		INSERT INTO tidemark.kept_secrets VALUES (7, 1, 'ROLE cards', '{of cards}', true), (7, 1, 'SERVER far', '{host=a,token=first}', true),
			(8, 1, 'SERVER far', '{token=second}', true), (4, 1, 'ROLE pay', '{an earlier one}', true)`)

	statements := &pgx.Batch{}
	initcopy.QueueKeepSecrets(statements, 5)
	statements.Queue(`DELETE FROM tidemark.batches`)
	statements.Queue(`DELETE FROM tidemark.history`)
	statements.Queue(`DROP SERVER far, new CASCADE`)
	statements.Queue(`DROP ROLE pay, later`)
	statements.Queue(`DO $$ BEGIN CREATE ROLE pay LOGIN; CREATE ROLE fees LOGIN; CREATE ROLE cards LOGIN; CREATE ROLE unknown LOGIN;
		CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (host 'a'); CREATE USER MAPPING FOR pay SERVER far; END $$`)
	initcopy.QueueKeepSecrets(statements, 5) // the refill begins again
	initcopy.QueueReturnSecrets(statements, slog.New(slog.DiscardHandler))
	pgtest.Must(t, w.admin.SendBatch(t.Context(), statements).Close())

	const want = "FOR pay SERVER far password=mapped, ROLE cards of cards, ROLE fees of later, ROLE pay of pay, SERVER far token=first"
	if got := w.ask(secretsInPlace); got != want {
		t.Errorf("the node has\n%s, not\n%s", got, want)
	}
	if got := w.ask(secretsStored); got != "SERVER new token=of new" {
		t.Errorf("it has stored %s", got)
	}
	if roles, err := initcopy.Passwordless(t.Context(), w.admin); err != nil || len(roles) != 1 || roles[0] != "unknown" {
		t.Errorf("it names %v as having no password: %v", roles, err)
	}
}

func TestARefillWithoutSecretsSendsNoneToAnotherServer(t *testing.T) {
	t.Parallel()
	const (
		create = `CREATE SERVER bank FOREIGN DATA WRAPPER nowhere; CREATE SERVER mint FOREIGN DATA WRAPPER nowhere;`
		noted  = `INSERT INTO tidemark.names_at_upgrade SELECT 'SERVER ' || srvname, oid FROM pg_foreign_server;`
	)
	w := startTwins(t, `CREATE TABLE t ()`)
	w.finish()
	w.onStandby(`CREATE FOREIGN DATA WRAPPER nowhere; ` + create)
	for _, c := range []struct{ name, before, inPlace, stored string }{
		{"since the upgrade", noted + `UPDATE tidemark.batches SET u = 9;`, "SERVER bank token=of bank, SERVER mint token=of mint", ""},
		{"on a node that is behind", `UPDATE tidemark.batches SET u = 4;`, "", "SERVER bank token=of mint, SERVER mint token=of bank"},
	} {
		w.onStandby(`UPDATE pg_foreign_server SET srvoptions = ARRAY['token=of ' || srvname]; DELETE FROM tidemark.names_at_upgrade;` + c.before + `
			ALTER SERVER bank RENAME TO aside; ALTER SERVER mint RENAME TO bank; ALTER SERVER aside RENAME TO mint`)
		statements := &pgx.Batch{}
		initcopy.QueueKeepSecrets(statements, 5)
		statements.Queue(`DO $$ BEGIN DROP SERVER bank, mint; ` + create + ` END $$`)
		initcopy.QueueReturnSecrets(statements, slog.New(slog.DiscardHandler))
		pgtest.Must(t, w.admin.SendBatch(t.Context(), statements).Close())
		if inPlace, stored := w.ask(secretsInPlace), w.ask(secretsStored); inPlace != c.inPlace || stored != c.stored {
			t.Errorf("after a swap %s, the node has %q, and has stored %q", c.name, inPlace, stored)
		}
	}
}

func TestACopyFromANodeThatLacksSecretsErasesNoneAndGivesNoneToAnotherObject(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE pay LOGIN; CREATE ROLE fees LOGIN; CREATE ROLE cards LOGIN; CREATE TABLE t AS SELECT 1 n; CREATE FOREIGN DATA WRAPPER nowhere;
		CREATE SERVER bank FOREIGN DATA WRAPPER nowhere OPTIONS (host 'a', token 'of bank');
		CREATE SERVER mint FOREIGN DATA WRAPPER nowhere OPTIONS (host 'a', token 'of mint');
		CREATE USER MAPPING FOR pay SERVER bank OPTIONS (password 'mapped')`)
	w.finish()
	w.onStandby(nameAsPassword)

	// The primary is left as such a refill leaves a new disk. Names then change hands, and an operator sets one secret again.
	statements := &pgx.Batch{}
	statements.Queue(`UPDATE pg_foreign_server SET srvoptions = '{host=a}'`)
	statements.Queue(`UPDATE pg_user_mapping SET umoptions = NULL`)
	initcopy.QueueReturnSecrets(statements, slog.New(slog.DiscardHandler))
	pgtest.Must(t, w.connect(w.server("east", w.primary)).SendBatch(t.Context(), statements).Close())
	w.primary.Exec(`
		ALTER ROLE pay RENAME TO aside; ALTER ROLE fees RENAME TO pay; ALTER ROLE aside RENAME TO fees;
		ALTER SERVER bank RENAME TO aside; ALTER SERVER mint RENAME TO bank; ALTER SERVER aside RENAME TO mint;
		ALTER SERVER mint OPTIONS (ADD token 'new')`)

	// What the first attempt has found must outlast the objects that it drops.
	pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
	w.interrupt(0)
	w.recopy()
	if got := w.ask(secretsInPlace); got != "SERVER mint token=new" {
		t.Errorf("the standby has %s", got)
	}
	const want = "FOR pay SERVER bank password=mapped, ROLE cards of cards, ROLE fees of fees, ROLE pay of pay, SERVER bank token=of bank, SERVER mint token=of mint"
	if got := w.ask(secretsStored); got != want {
		t.Errorf("the standby has stored\n%s, not\n%s", got, want)
	}
}
