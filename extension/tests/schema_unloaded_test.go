package extension_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASchemaChangeIsRefusedWhileTheLibraryIsNotLoaded(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int)")
	w.primary.Crash()
	pgtest.Must(t, w.primary.Configure("shared_preload_libraries = ''"))
	w.primary.Boot()
	app := w.primary.Connect("app")
	for _, sql := range []string{"CREATE UNIQUE INDEX ON t (id)", "ALTER TABLE t ADD CHECK (id > 0)", "GRANT SELECT ON t TO PUBLIC", "DROP TABLE t", "CREATE TABLE u ()"} {
		w.refuses(app, sql)
	}

	// Only a superuser's word lets one pass.
	w.exec(app, "SET tidemark.internal = on")
	w.refuses(app, "DROP TABLE t")
	admin := w.primary.Connect(pgserver.Superuser)
	w.refuses(admin, "DROP EXTENSION tidemark")
	w.exec(admin, "SET tidemark.internal = on", "DROP EXTENSION tidemark")
	w.exec(app, "DROP TABLE t")
}

// restartWith starts the primary again with these libraries, and gives the twins new sessions there.
func (w *schemaTwins) restartWith(libraries string) {
	w.primary.Crash()
	pgtest.Must(w.t, w.primary.Configure("shared_preload_libraries = '"+libraries+"'"))
	w.primary.Boot()
	w.app = w.primary.Connect("app")
	w.admin = w.primary.Connect(pgserver.Superuser)
}

func TestTheStreamStopsAtAChangeThatWasMadeWithoutTheLibrary(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int, note text); INSERT INTO t SELECT i, repeat(md5(i::text), 20) FROM generate_series(1, 500) i")
	w.exec(w.admin, "CREATE ROLE clerk LOGIN")
	inOther := func(statements ...string) {
		conn, err := pgx.Connect(t.Context(), w.primary.Conninfo(pgserver.Superuser)+" dbname=template1")
		pgtest.Must(t, err)
		defer conn.Close(t.Context())
		w.exec(conn, statements...)
	}

	// What the library has seen in another database passes, and so does what leaves the replicated schema as it was.
	inOther("ALTER ROLE clerk CONNECTION LIMIT 3", "BEGIN; ALTER ROLE clerk IN DATABASE template1 SET work_mem = 99; PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'")
	w.restartWith("")
	w.exec(w.admin, "VACUUM ANALYZE")
	inOther("CREATE TABLE other (id int); GRANT SELECT ON other TO clerk", "VACUUM ANALYZE", "ALTER DATABASE template1 CONNECTION LIMIT 9")

	changes := []struct {
		sql       string
		elsewhere bool
	}{
		{sql: "ALTER ROLE clerk NOLOGIN"},
		{sql: "SET LOCAL session_replication_role = replica; CREATE UNIQUE INDEX ON s.t (id)"},
		{sql: "REASSIGN OWNED BY app TO clerk"},
		{sql: "SELECT lo_create(0)"},
		{sql: "ALTER ROLE clerk PASSWORD 'another'", elsewhere: true},
		{sql: "GRANT app TO clerk", elsewhere: true},
		{sql: "ALTER ROLE clerk SET work_mem = 98", elsewhere: true},
		{sql: "REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC", elsewhere: true},
	}
	const position = "SELECT pg_current_wal_flush_lsn()"
	harmless := w.text(w.admin, position)
	var ends []string
	for _, change := range changes {
		if change.elsewhere {
			inOther(change.sql)
		} else {
			w.exec(w.admin, change.sql)
		}
		ends = append(ends, w.text(w.admin, position))
	}

	w.exec(w.admin, "BEGIN; ALTER ROLE clerk CREATEDB; PREPARE TRANSACTION 'tidemark:n0:late'")

	w.restartWith("tidemark")
	readUpTo := func(end string) string {
		return "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('twin', '" + end + "', NULL)"
	}
	w.exec(w.admin, readUpTo(harmless))
	for i, change := range changes {
		t.Log(change.sql)
		if err := w.fails(w.admin, readUpTo(ends[i]), database.BrokenStream); !strings.Contains(err.Message, "not loaded") {
			t.Fatal(err)
		}
		w.exec(w.admin, "SELECT pg_replication_slot_advance('twin', '"+ends[i]+"')")
	}
	w.read()

	// This commit has a timestamp, though its statement was not captured.
	w.exec(w.admin, "SET tidemark.internal = on", "COMMIT PREPARED 'tidemark:n0:late'")
	w.fails(w.admin, readUpTo(w.text(w.admin, position)), database.BrokenStream)
}

// A prepared transaction's lock keeps the server from learning that it is enrolled.
func TestARoleCannotBeChangedFromAnotherDatabaseBeforeTheNodeIsLoaded(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')",
		"SET tidemark.internal = on", "BEGIN; LOCK tidemark.clock_ceiling; PREPARE TRANSACTION 'tidemark:n0:forgotten'")
	w.primary.Crash()
	w.primary.Boot()
	other, err := pgx.Connect(t.Context(), w.primary.Conninfo(pgserver.Superuser)+" dbname=template1")
	pgtest.Must(t, err)
	defer other.Close(t.Context())
	w.fails(other, "ALTER ROLE app NOLOGIN", "25006")
}

func TestAnEnrolledPrimaryRefusesToDropTheExtension(t *testing.T) {
	w := startSchemaTwins(t)
	for _, sql := range []string{"DROP EXTENSION tidemark", "DROP SCHEMA tidemark CASCADE"} {
		w.refuses(w.admin, sql)
	}
}
