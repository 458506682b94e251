package database_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAServerIsUnfencedIfItTakesWritesToItsTablesWithoutALease(t *testing.T) {
	t.Parallel()
	s, ctx := pgtest.Start(t), t.Context()
	expect := func(unfenced bool, server string) {
		t.Helper()
		conn, err := database.Connect(ctx, config.Server{Conninfo: s.Conninfo(pgserver.Superuser)}, "test")
		pgtest.Must(t, err)
		defer database.Close(conn)
		why, err := database.Unfenced(ctx, conn, []string{"scratch"})
		if err != nil || (why != "") != unfenced {
			t.Fatalf("a server %s gave %q and %v", server, why, err)
		}
	}
	restartWith := func(setting string) {
		s.Stop()
		pgtest.Must(t, s.Configure(setting))
		s.Boot()
	}
	s.Exec(`CREATE SCHEMA scratch; CREATE TABLE scratch.notes ()`)
	expect(false, "with no table to replicate")
	s.Exec(`CREATE TABLE payments ()`)
	expect(true, "that is not enrolled")
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{scratch}')`)
	expect(true, "that has never had a lease")
	s.Exec(`SELECT tidemark.take_side('primary', 2)`)
	expect(false, "whose fence is armed")
	s.Exec(`SET tidemark.internal = on; DELETE FROM tidemark.node`)
	expect(true, "that was released")
	s.Exec(`DROP EXTENSION tidemark`)
	expect(true, "without the extension")
	restartWith("tidemark.require_enrolment = on")
	expect(false, "that requires its enrolment")
	restartWith("shared_preload_libraries = ''")
	expect(true, "that has the setting, but not the library")
}
