package extension_test

import "testing"

func TestSchemaAColumnMayLoseWhatGuardsItAsItIsDropped(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int, a int NOT NULL, b int GENERATED ALWAYS AS (id + 1) STORED, c int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE parent (id int, a int NOT NULL); CREATE TABLE child () INHERITS (parent);
		INSERT INTO t VALUES (1, 1); INSERT INTO parent VALUES (1, 1); INSERT INTO child VALUES (2, 2)`)
	w.replicates(`ALTER TABLE t ALTER a DROP NOT NULL, DROP a`)
	w.replicates(`ALTER TABLE t ALTER b DROP EXPRESSION, DROP b`)
	w.replicates(`ALTER TABLE t ALTER c DROP IDENTITY, ALTER c DROP NOT NULL, DROP c`)
	w.replicates(`ALTER TABLE ONLY parent ALTER a DROP NOT NULL, DROP a`)
}

// The standby's sequence stands still, so every row fails these checks there.
func TestSchemaNoCheckIsValidatedBesideAnotherSubcommand(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE SEQUENCE numbers; CREATE FUNCTION issued() RETURNS bigint LANGUAGE sql AS 'SELECT last_value FROM s.numbers'; SELECT setval('numbers', 9);
		CREATE TABLE target (i int PRIMARY KEY); INSERT INTO target VALUES (5);
		CREATE TABLE t (i int, j int); CREATE TABLE heirs () INHERITS (t); INSERT INTO t VALUES (5, 5); INSERT INTO heirs VALUES (5, 5);
		CREATE TABLE elder (j int CONSTRAINT e CHECK (j <= issued())); CREATE TABLE joiner (i int, j int CONSTRAINT e CHECK (j <= issued())); INSERT INTO joiner VALUES (5, 5);
		ALTER TABLE t ADD CONSTRAINT a CHECK (i <= issued()) NOT VALID, ADD CONSTRAINT b CHECK (i <= issued()) NOT VALID,
			ADD CONSTRAINT c CHECK (i <= issued()) NOT VALID, ADD CONSTRAINT key FOREIGN KEY (j) REFERENCES target NOT VALID`)
	for _, sql := range []string{
		`ALTER TABLE t VALIDATE CONSTRAINT a, ALTER j SET NOT NULL, VALIDATE CONSTRAINT key`,
		`ALTER TABLE t VALIDATE CONSTRAINT b, ALTER i TYPE bigint`,
		`ALTER TABLE t DROP CONSTRAINT c, ADD CONSTRAINT c CHECK (j <= issued()) NOT VALID, VALIDATE CONSTRAINT c`,
		`ALTER TABLE t ALTER i TYPE int, ADD k int, ADD CHECK (j > 0)`,
		`ALTER TABLE joiner ALTER j TYPE int, ALTER i TYPE bigint, INHERIT elder`,
		`ALTER TABLE heirs ADD CONSTRAINT own CHECK (j <= issued()); ALTER TABLE t ALTER j TYPE bigint, ADD CONSTRAINT own CHECK (j <= issued())`,
	} {
		w.replicates(sql)
	}
	w.expect(w.reader, `SELECT count(*) FROM pg_constraint WHERE NOT convalidated`, "0")
}

func TestSchemaATypeMayNotLoseTheFieldThatKeptKeysApart(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE account AS (number int, branch int, note text); CREATE TABLE payees (account account UNIQUE);
		INSERT INTO payees VALUES (ROW(1, 1, 'a')), (ROW(1, 2, 'b'))`)
	w.replicates(`ALTER TYPE account DROP ATTRIBUTE note`)
	w.refuses(w.app, `ALTER TYPE account DROP ATTRIBUTE branch`)
	w.replicates(`BEGIN; DELETE FROM payees WHERE (account).branch = 2; ALTER TYPE account DROP ATTRIBUTE branch; COMMIT`)
}
