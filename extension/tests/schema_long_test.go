package extension_test

import "testing"

func TestASchemaChangeThatAnAgentCouldNotHoldIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	comment := func(text string) string {
		return `DO $$ BEGIN EXECUTE format('COMMENT ON TABLE t IS %L', ` + text + `); END $$`
	}
	w.replicates(`CREATE TABLE t (id int)`, comment(`repeat('x', 1000000)`))
	w.refuses(w.app, comment(`repeat('x', 32000000)`))
	w.refuses(w.app, comment(`repeat(chr(1), 6000000)`)) // each of these takes six bytes in JSON

	// Only what travels counts: a new table's rows go as rows, and a temporary object stays here.
	w.replicates(`DO $$ BEGIN EXECUTE format('CREATE TABLE measured AS SELECT length(%L)', repeat('x', 32000000)); END $$`)
	w.exec(w.app, `CREATE TEMP TABLE t (id int)`, comment(`repeat('x', 32000000)`))
}
