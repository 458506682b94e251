package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAStatementThatNamesItsDatabaseRunsInOneWithAnotherName(t *testing.T) {
	w := startSchemaTwins(t)

	// The standby gets a database "audit", and keeps one with the primary's name beside it.
	w.standby = pgtest.Start(t)
	w.standby.Exec("CREATE DATABASE audit")
	w.standby.Crash()
	pgtest.Must(t, w.standby.Configure("tidemark.database = 'audit'"))
	w.standby.Boot()
	w.applier = connectTo(t, w.standby.Conninfo(pgserver.Superuser)+" dbname=audit")
	w.reader = connectTo(t, w.standby.Conninfo(pgserver.Superuser)+" dbname=audit")
	w.exec(w.applier, "CREATE EXTENSION tidemark",
		"CREATE ROLE app LOGIN; GRANT CREATE ON DATABASE audit TO app; CREATE SCHEMA s AUTHORIZATION app; ALTER ROLE app SET search_path = s",
		"SELECT tidemark.enrol('test', 'standby', 'n0', 'standby', 1, 'shard_*', '{scratch}')", "SET tidemark.internal = on")
	pgtest.Must(t, w.applier.QueryRow(t.Context(), "SELECT tidemark.take_term()").Scan(&w.term))

	w.replicates("CREATE SEQUENCE postgres.s.ids", "CREATE TYPE postgres.s.mood AS ENUM ('glad')",
		`CREATE TABLE "postgres".s.t (id int DEFAULT nextval('postgres.s.ids'), m POSTGRES.s.mood, note text DEFAULT 'postgres.s.t')`,
		"INSERT INTO t (m) VALUES ('glad')", "CREATE INDEX ON postgres.s.t (postgres.pg_catalog.abs(id))",
		"CREATE VIEW v AS SELECT postgres.s.t.id FROM postgres.s.t",
		// Here the same word is a schema.
		"CREATE SCHEMA postgres", "CREATE TABLE postgres.s (t int)", "COMMENT ON COLUMN postgres.s.t IS 'a column'")
	w.exec(w.admin, "GRANT TEMPORARY ON DATABASE postgres TO app", "DROP OWNED BY app CASCADE", "ALTER DATABASE postgres SET work_mem = '5MB'")
	w.ship()
	w.expect(w.applier, "SELECT current_database()", "audit")
	w.expect(w.reader, "SELECT string_agg(datname, ' ') FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase", "audit")
}
