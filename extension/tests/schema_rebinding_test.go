package extension_test

import "testing"

// A small table is found to need emptying for its new key only after all of a change's statements have run.
func TestSchemaForeignKeyToATableThatIsEmptiedLater(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (id int NOT NULL, parent int, note text) PARTITION BY LIST (id);
		CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2);
		INSERT INTO p VALUES (1, NULL, repeat('x', 600)), (2, 1, 'short');
		CREATE TABLE t AS SELECT 1 AS id, repeat('x', 600) AS note; CREATE TABLE child AS SELECT 1 AS id`)
	w.replicates("ALTER TABLE p ADD PRIMARY KEY (id), ADD FOREIGN KEY (parent) REFERENCES p (id)")

	w.exec(w.admin, `CREATE FUNCTION s.refer() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF NOT EXISTS (SELECT FROM pg_constraint WHERE conname = 'refers') THEN
				ALTER TABLE s.child ADD CONSTRAINT refers FOREIGN KEY (id) REFERENCES s.t;
			END IF;
		END $$`, "CREATE EVENT TRIGGER refer ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION s.refer()")
	w.replicates("ALTER TABLE t ADD PRIMARY KEY (id)")
}
