package extension_test

import (
	"strings"
	"testing"
)

func TestAStatementMayNotNameAnObjectByItsOID(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TEMP TABLE uses_oids (); CREATE SEQUENCE invoices; CREATE SEQUENCE orders; CREATE TABLE t (id bigint, source regclass)`)
	oid := w.text(w.admin, `'s.invoices'::regclass::oid`)
	for _, sql := range []string{
		`ALTER TABLE t ALTER id SET DEFAULT nextval(#)`, `ALTER TABLE t ALTER id SET DEFAULT nextval('#')`, `CREATE TABLE u (id int DEFAULT nextval('#'::oid))`,
		`ALTER TABLE t ADD CHECK (source <> #::bigint::regclass)`, `CREATE VIEW v AS SELECT (SELECT '#'::regclass)`, `CREATE INDEX ON t (id) WHERE source = '#'::regclass`,
		`CREATE POLICY p ON t USING (source = #::regclass)`, `CREATE DOMAIN d AS bigint DEFAULT nextval(#)`, `CREATE FUNCTION f() RETURNS bigint RETURN nextval(#)`,
	} {
		w.refuses(w.app, strings.ReplaceAll(sql, "#", oid))
	}
	w.replicates(strings.ReplaceAll(`CREATE TABLE t_# (id bigint DEFAULT nextval('invoices'), source regclass DEFAULT 'orders', catalog regclass DEFAULT 1259);
		ALTER TABLE t ALTER id SET DEFAULT #; CREATE TEMP TABLE own (id bigint DEFAULT nextval(#))`, "#", oid))
}

func TestABodyMayNotNameAnObjectByItsOID(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE SEQUENCE invoices`)
	oid := w.text(w.admin, `'s.invoices'::regclass::oid`)
	function := func(body string) string {
		return `CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$` + strings.ReplaceAll(body, "#", oid) + `$$`
	}
	for _, use := range []string{
		`nextval(#)`, `NEXTVAL ('#')`, `#::regclass`, `'#'::bigint::oid`, `CAST(# AS pg_catalog.regclass)`, `regclass '#'`, `pg_relation_size(#)`,
		`(SELECT relname FROM pg_class WHERE oid = #)`,
	} {
		w.refuses(w.app, function(`BEGIN RETURN `+use+`; END`))
	}
	w.refuses(w.app, function(`DECLARE s regclass := #; BEGIN RETURN nextval(s); END`))
	w.replicates(function(`BEGIN RETURN # + nextval('invoices') + register(#) + 1259::regclass::int; END`))
}

func TestAStatementMayNotNameAConstraintsTrigger(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE payments (account int REFERENCES accounts)`)
	name := w.text(w.admin, `SELECT quote_ident(min(tgname::text)) FROM pg_trigger WHERE tgrelid = 's.payments'::regclass`)
	for _, sql := range []string{`ALTER TABLE s.payments DISABLE TRIGGER #`, `ALTER TRIGGER # ON s.payments RENAME TO x`, `COMMENT ON TRIGGER # ON s.payments IS 'x'`} {
		w.refuses(w.admin, strings.ReplaceAll(sql, "#", name))
	}
	w.exec(w.admin, `ALTER TABLE s.payments DISABLE TRIGGER ALL`)
	w.replicates()
}

const bucketSize = `CREATE TABLE settings AS SELECT 100 AS size;
	CREATE FUNCTION looked_up() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT size FROM settings); END';`

func TestAPartitionKeyMayNotLookUpAConstant(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(bucketSize + `CREATE FUNCTION fixed() RETURNS int IMMUTABLE RETURN 100; CREATE FUNCTION size() RETURNS int IMMUTABLE RETURN fixed();
		CREATE TABLE payments (id int) PARTITION BY LIST ((id / size()))`)
	w.refuses(w.app, `CREATE TABLE refunds (id int) PARTITION BY LIST ((id / looked_up()))`)
	w.refuses(w.app, `CREATE OR REPLACE FUNCTION fixed() RETURNS int IMMUTABLE RETURN (SELECT size FROM settings)`)
	w.replicates(`CREATE OR REPLACE FUNCTION fixed() RETURNS int IMMUTABLE RETURN 50 * 2`,
		`CREATE TABLE scratch.own (id int) PARTITION BY LIST ((id / looked_up())); DROP TABLE scratch.own`)
}

func TestInitRefusesAPartitionKeyThatLooksUpAConstant(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.run(bucketSize + `CREATE TABLE payments (id int) PARTITION BY LIST ((id / looked_up())); CREATE TABLE every PARTITION OF payments DEFAULT`)
	s.refuses("0A000", `SELECT tidemark.track('every')`)
}
