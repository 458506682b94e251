package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
)

const strangersVault = `CREATE FUNCTION fingerprint(pan text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
		DECLARE digits text := replace(pan, ' ', ''); BEGIN RETURN md5(digits); END $$;
	CREATE TABLE cards (pan text, came_from regclass); CREATE INDEX ON cards (fingerprint(pan));
	INSERT INTO cards VALUES ('4111 1111 1111 1111', NULL); GRANT USAGE ON SCHEMA s TO PUBLIC`

func TestAStatementThatChangesNoNameLocksNoOtherTable(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE nobody LOGIN`)
	w.replicates(strangersVault)
	nobody := w.primary.Connect("nobody")

	// With this lock held, any statement that wants the table would wait, and time out.
	w.exec(w.app, `BEGIN; LOCK cards IN ACCESS SHARE MODE`)
	w.exec(nobody, `SET statement_timeout = '1min'`, `DROP FUNCTION IF EXISTS nothing()`, `DROP OWNED BY nobody`,
		`CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1`, `ALTER FUNCTION pg_temp.f RENAME TO g`, `DROP FUNCTION pg_temp.g`)
	for _, sql := range []string{
		`DROP FUNCTION s.fingerprint`, `ALTER FUNCTION s.fingerprint RENAME TO f`, `ALTER TABLE s.cards RENAME TO c`,
		`ALTER FUNCTION s.fingerprint SET SCHEMA public`, `DROP ROLE app`, `ALTER ROLE app RENAME TO other`, `DROP SCHEMA s CASCADE`,
	} {
		w.fails(nobody, sql, "42501")
	}
	w.exec(w.app, `ROLLBACK`)
}

func TestADropShowsItsCallerNoRowOfAnotherRole(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE tenant LOGIN; CREATE SCHEMA AUTHORIZATION tenant`)
	w.replicates(strangersVault)
	tenant := w.primary.Connect("tenant")
	// The function is compiled in this backend while "text" means a domain whose check shows the value.
	w.exec(tenant, `CREATE TABLE tenant.own ()`, `CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (VALUE::int > 0)`, `SELECT s.fingerprint('1')`)
	if _, err := tenant.Exec(t.Context(), `DROP TABLE tenant.own`); err != nil {
		t.Errorf("the drop gave %v: %s", err, database.ServerError(err).Detail)
	}
	w.replicates()
}
