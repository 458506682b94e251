package initcopy_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// mustAgreeOn takes a query of one value.
func (w *twins) mustAgreeOn(query string) {
	w.t.Helper()
	var want string
	pgtest.Must(w.t, w.connect(w.server("east", w.primary)).QueryRow(w.t.Context(), query).Scan(&want))
	if got := w.ask(query); got != want {
		w.t.Errorf("the copy has\n%s\nand the primary\n%s", got, want)
	}
}

func TestACopyOf18GivesAChildItsOwnFormula(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	var major int
	pgtest.Must(t, w.connect(w.server("east", w.primary)).QueryRow(t.Context(), `SELECT `+database.MajorSQL).Scan(&major))
	if major < 17 {
		t.Skip("SET EXPRESSION came with PostgreSQL 17")
	}
	w.primary.Exec(`
		CREATE TABLE sales (id int, net int, gross int GENERATED ALWAYS AS (net * 120 / 100) STORED,
		                    label text COLLATE "C" GENERATED ALWAYS AS (id::text) STORED);
		CREATE TABLE books () INHERITS (sales); CREATE TABLE comics (title text) INHERITS (books);
		ALTER TABLE books ALTER gross SET EXPRESSION AS (net * 107 / 100), ALTER label SET EXPRESSION AS (net::text);
		CREATE TABLE food (own int) INHERITS (sales); ALTER TABLE food ALTER gross SET EXPRESSION AS (net + own);
		CREATE TABLE exports (net int, gross int GENERATED ALWAYS AS (net * 120 / 100) STORED); CREATE TABLE wine () INHERITS (sales, exports);
		ALTER TABLE ONLY exports ALTER gross SET EXPRESSION AS (net); ALTER TABLE sales ADD later int;
		INSERT INTO comics (id, net) VALUES (1, 100)`)
	w.enrol()
	w.finish()
	w.mustBeEqual()
	w.mustAgreeOn(`SELECT string_agg(concat_ws(' ', adrelid::regclass, attname, attislocal, pg_get_expr(adbin, adrelid)), E'\n' ORDER BY adrelid::regclass::text, attname)
		FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid::regclass::text ~ '^public'`)
}

func TestACopyKeepsTheNamesAndTheStatesOfConstraintsTriggers(t *testing.T) {
	t.Parallel()
	const trigger = ` DEFERRABLE FOR EACH ROW EXECUTE FUNCTION pass(';');`
	w := startTwins(t, `
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TABLE entries (id int); CREATE CONSTRAINT TRIGGER first AFTER INSERT ON entries`+trigger+`
		ALTER TRIGGER first ON entries RENAME TO "Second"; ALTER TABLE entries ADD CONSTRAINT "Second" CHECK (id > 0), DISABLE TRIGGER "Second";
		CREATE TABLE whole (id int, UNIQUE (id) DEFERRABLE) PARTITION BY LIST (id); CREATE TABLE early PARTITION OF whole FOR VALUES IN (1);
		CREATE CONSTRAINT TRIGGER old AFTER INSERT ON whole`+trigger+`
		ALTER TRIGGER old ON whole RENAME TO new; CREATE TABLE late PARTITION OF whole FOR VALUES IN (2); ALTER TABLE late DISABLE TRIGGER ALL;
		CREATE TABLE seats (id int PRIMARY KEY DEFERRABLE, span int4range, EXCLUDE USING gist (span WITH &&) DEFERRABLE);
		ALTER TABLE seats DISABLE TRIGGER ALL; ALTER TABLE seats ADD UNIQUE (id) DEFERRABLE`)
	w.finish()
	w.mustAgreeOn(`SELECT string_agg(concat_ws(' ', conrelid::regclass, conname, CASE WHEN NOT tgisinternal THEN tgname END, tgenabled), E'\n'
		ORDER BY conrelid::regclass::text, conname) FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint`)
}

// The primary's view fails on a longer text. Its cast is printed like one that was written, which cuts the text.
func TestACopyNamesACastThatWouldCutAValueAndNoneOfAConstant(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE DOMAIN currency AS char(3); CREATE FUNCTION rate(currency) RETURNS int RETURN 1; CREATE TABLE t (plain text, fitting char(3), own currency);
		CREATE VIEW cutting AS SELECT rate(plain) FROM t;
		CREATE VIEW sound AS SELECT rate('EUR') AS a, rate('EUR'::text) AS b, rate(fitting) AS c, rate(own) AS d, rate(plain::currency) AS e FROM t;
		CREATE VIEW unrelated AS SELECT * FROM t NATURAL LEFT JOIN (SELECT 1 AS other) o`)
	w.finishNaming("view public.cutting")
}
