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
