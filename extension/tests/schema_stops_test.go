package extension_test

import "testing"

// Each statement here once committed on the primary, and then stopped the standby or left it with another schema.

func TestSchemaStatementsAroundAnInterruptedDetach(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (i int PRIMARY KEY, j int, k int CONSTRAINT small CHECK (j < 9)) PARTITION BY LIST (i); CREATE INDEX by_j ON p (j);
		CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1) PARTITION BY LIST (i); CREATE TABLE p11 PARTITION OF p1 DEFAULT;
		CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); INSERT INTO p VALUES (1), (2);
		CREATE TABLE pointing (i int CONSTRAINT one REFERENCES p CONSTRAINT another REFERENCES p);
		CREATE TRIGGER quiet BEFORE UPDATE ON p FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	reader := w.primary.Connect("app")
	w.exec(reader, "BEGIN; SELECT FROM p")
	w.interrupts("ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY")
	w.exec(reader, "COMMIT")
	w.ship()

	w.refuses(w.app, "DROP INDEX by_j")
	w.refuses(w.app, "ALTER TABLE p DROP CONSTRAINT p_pkey CASCADE")
	w.refuses(w.app, "DROP TRIGGER quiet ON p")
	for _, change := range []string{"RENAME k TO l", "DROP k", "RENAME CONSTRAINT small TO little", "DROP CONSTRAINT small"} {
		w.refuses(w.app, "ALTER TABLE p "+change)
	}
	w.exec(w.app, "ALTER TABLE p ADD l int")
	w.exec(w.app, "ALTER TABLE pointing DROP CONSTRAINT one")
	w.replicates("DROP TABLE p CASCADE")
	w.expect(w.reader, "SELECT string_agg(relname, ' ') FROM pg_class WHERE relnamespace = 's'::regnamespace", "pointing")
}

// On the standby the bad row dies in the same transaction as the index is built, so the build would see it.
func TestSchemaIndexBuildsPassOverRowsDeletedInTheSameBatch(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int); INSERT INTO t VALUES (0), (1)", "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
		"CREATE TABLE u AS TABLE t; CREATE TABLE v AS TABLE t; CREATE TABLE p (i int) PARTITION BY LIST (i); CREATE INDEX ON p ((1 / i))")
	w.fails(w.app, "CREATE INDEX CONCURRENTLY failed ON t ((1 / i))", "22012")
	w.replicates("COMMENT ON TABLE t IS 'the batch is one transaction from here on'",
		"DELETE FROM t WHERE i = 0; DELETE FROM u WHERE i = 0; DELETE FROM v WHERE i = 0", "VACUUM t, u, v",
		"REINDEX INDEX failed", "CREATE INDEX ON u ((i::positive))", "ALTER TABLE p ATTACH PARTITION v DEFAULT")
}

func TestSchemaChangesThatGoRoundTheStatementsAreRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (note varchar(5), long text)")
	toast := w.text(w.admin, "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 't'")
	w.exec(w.admin, "SET allow_system_table_mods = on")
	for _, sql := range []string{
		"DELETE FROM pg_enum WHERE enumlabel = 'sad'", "UPDATE pg_attribute SET atttypmod = 104 WHERE attname = 'note'",
		"WITH changed AS (UPDATE pg_class SET relname = 'u' WHERE relname = 't') SELECT", "COPY pg_description FROM PROGRAM 'true'",
		"ALTER TABLE " + toast + " RENAME TO renamed", "CREATE TABLE pg_catalog.homemade ()", "CREATE INDEX ON pg_description (objsubid)",
		"SELECT pg_import_system_collations('s')",
	} {
		w.refuses(w.admin, sql)
	}
	w.exec(w.admin, "UPDATE pg_class SET reltuples = 1000 WHERE relname = 't'", "DELETE FROM pg_statistic", "SELECT FROM pg_class FOR SHARE",
		"UPDATE pg_database SET datallowconn = true WHERE datname = 'template1'", "UPDATE pg_settings SET setting = '5MB' WHERE name = 'work_mem'")
	w.fails(w.app, "DELETE FROM pg_enum", "42501")
	w.replicates()
}

func TestSchemaChangeWhoseExpressionChangesSomethingIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (i int); INSERT INTO t VALUES (1); CREATE TABLE calls (i int);
		CREATE FUNCTION creates() RETURNS int LANGUAGE sql AS 'CREATE TABLE made (); SELECT 2';
		CREATE FUNCTION writes() RETURNS int LANGUAGE sql AS 'INSERT INTO s.calls VALUES (1) RETURNING i'`)
	w.refuses(w.app, "CREATE SCHEMA shard_1 CREATE TABLE p (i int) PARTITION BY LIST (i) CREATE TABLE p1 PARTITION OF p FOR VALUES IN (s.creates())")
	w.refuses(w.app, "ALTER TABLE t ADD CHECK (creates() > 0)")
	w.refuses(w.app, "ALTER TABLE t ADD CHECK (writes() > 0)")
	w.exec(w.app, `CREATE FUNCTION unlocks() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_unlock_all(); RETURN true; END';
		CREATE FUNCTION analyzes() RETURNS bool LANGUAGE plpgsql AS 'BEGIN ANALYZE s.calls; RETURN true; END'`)
	w.refuses(w.app, "ALTER TABLE t ADD CHECK (analyzes())")
	w.refuses(w.app, "CREATE INDEX CONCURRENTLY refused ON t (i) WHERE unlocks()")
	w.exec(w.app, "DROP INDEX refused")
	w.replicates("ALTER TABLE t ADD j int DEFAULT writes()", "CREATE TABLE u AS SELECT writes(), creates()")
}

func TestSchemaObjectMayNotNeedALocalExtension(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION postgres_fdw SCHEMA scratch", "GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw TO app")
	w.refuses(w.admin, "CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw")
	w.exec(w.admin, "DROP EXTENSION postgres_fdw")
	w.replicates()
}

func TestSchemaClusterMarksTheIndexesOfPartitionsAndViews(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE p (i int PRIMARY KEY) PARTITION BY LIST (i); CREATE TABLE p1 PARTITION OF p DEFAULT",
		"CREATE MATERIALIZED VIEW m AS SELECT 1 AS i; CREATE INDEX by_i ON m (i)", "CLUSTER p USING p_pkey", "CLUSTER m USING by_i")
}

func TestSchemaPartitionKeyThatGoesByOIDsIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE mood AS ENUM ('a', 'z'); CREATE DOMAIN feeling AS mood; CREATE TYPE pair AS (i int);
		CREATE TABLE shape (i int, m mood, f feeling, ms mood[], r regclass, p pair);
		CREATE FUNCTION label(mood) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text';
		CREATE FUNCTION digest(mood) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT hashenum($1)';
		CREATE FUNCTION bucket(mood) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT s.digest($1) & 1'`)
	const create = "CREATE TABLE t (LIKE shape) PARTITION BY "
	for _, key := range []string{"HASH (m)", "HASH (i, f)", "HASH (ms)", "HASH ((ms[1]))", "HASH (r)", "RANGE (r)", "RANGE (hashenum(m))", "LIST ((r::int % 4))", "LIST (bucket(m))"} {
		w.refuses(w.app, create+key)
	}
	for _, key := range []string{"LIST (m)", "RANGE (m)", "LIST (r)", "HASH ((m = 'a'))", "RANGE (hashint4(i))", "HASH (label(m))", "RANGE (hashtext(label(m)))"} {
		w.replicates(create+key, "DROP TABLE t")
	}
	w.replicates(create+"HASH (p)", "CREATE TABLE part PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0)")
	w.refuses(w.app, "ALTER TYPE pair ADD ATTRIBUTE m mood")
}

func TestSchemaEventTriggerMayNotChangeTheSchemaInsideAScript(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE TABLE s.audit (made text);
		CREATE FUNCTION s.note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO s.audit VALUES (tg_tag); END$$;
		CREATE FUNCTION s.lock_away() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
			EXECUTE (SELECT format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', object_identity) FROM pg_event_trigger_ddl_commands()); END$$;
		CREATE EVENT TRIGGER note ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION s.note();
		CREATE EVENT TRIGGER lock_away ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION s.lock_away()`)
	w.refuses(w.admin, "CREATE EXTENSION fuzzystrmatch SCHEMA s")
	w.exec(w.admin, "CREATE EXTENSION tablefunc SCHEMA scratch", "DROP EXTENSION tablefunc",
		"ALTER EVENT TRIGGER lock_away DISABLE", "CREATE EXTENSION fuzzystrmatch SCHEMA s")
	w.replicates()
}
