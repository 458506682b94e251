package extension_test

import "testing"

// Each statement here once committed on the primary and stopped the standby, which now takes it.

func TestSchemaSerialColumnBesideATypeOfThatName(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE serial (number text); CREATE TYPE bigserial AS ENUM ('a'); CREATE TABLE t (name text); INSERT INTO t VALUES (1), (2)`)
	w.replicates(`ALTER TABLE t ADD id serial`)
	w.replicates(`ALTER TABLE t ADD big bigserial`)
	w.logs(`ALTER TABLE t ADD other s.serial`, 1, 0)
	w.replicates()
}

func TestSchemaValidationPassesOverRowsThatCameMeanwhile(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE payments (created timestamptz DEFAULT now()); CREATE TABLE refunds () INHERITS (payments);
		ALTER TABLE payments ADD CONSTRAINT past CHECK (created <= now()) NOT VALID, ADD CONSTRAINT own CHECK (created <= now()) NO INHERIT NOT VALID;
		ALTER TABLE refunds ADD CONSTRAINT never CHECK (false) NOT VALID;
		CREATE TABLE fees () INHERITS (payments); ALTER TABLE fees ADD CONSTRAINT own CHECK (true) NOT VALID`)
	w.exec(w.app, `BEGIN; ALTER TABLE payments VALIDATE CONSTRAINT past, VALIDATE CONSTRAINT own`)
	w.exec(w.primary.Connect("app"), `INSERT INTO payments DEFAULT VALUES; INSERT INTO fees DEFAULT VALUES`)
	w.replicates(`COMMIT`)
	w.expect(w.reader, `SELECT string_agg(conrelid::regclass || ' ' || conname, ', ' ORDER BY conname) FROM pg_constraint WHERE NOT convalidated`, "s.refunds never, s.fees own")
}

func TestSchemaTableFromAQueryNeedsNoRightToItsTypesSchema(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE SCHEMA core; CREATE TYPE core.state AS ENUM ('open', 'paid'); CREATE COLLATION core.bytes FROM "C";
		CREATE TABLE core.payments (state core.state, past core.state[], note varchar(9) COLLATE core.bytes, amount numeric(8, 2), span interval day);
		INSERT INTO core.payments VALUES ('paid', '{open}', 'a', 1, '1 day'); CREATE VIEW s.payments AS TABLE core.payments; GRANT SELECT ON s.payments TO app`)
	w.replicates(`CREATE TABLE snapshot AS TABLE payments`, `SELECT * INTO another FROM payments`, `CREATE TABLE alike (LIKE payments)`)
}
