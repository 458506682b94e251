package database_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAServerWithASubscriptionDoesNotStartWithoutTheLibrary(t *testing.T) {
	t.Parallel()
	s, ctx := pgtest.Start(t), t.Context()
	s.Exec(`ALTER SYSTEM SET tidemark.require_enrolment = on`)
	expect := func(starts bool, when string) {
		t.Helper()
		pgtest.Must(t, database.RequireLibraryForWorkers(ctx, connectInternal(t, s)))
		s.Stop()
		err := s.Install.Run("postgres", "--single", "-D", s.Dir, "-c", "shared_preload_libraries=", "template1")
		if starts && err != nil || !starts && (err == nil || !strings.Contains(err.Error(), "wal_consistency_checking")) {
			t.Errorf("%s, a start without the library gave %v", when, err)
		}
		s.Boot()
	}
	s.Stop()
	s.Boot()
	expect(true, "with only our own workers")
	_, err := connectInternal(t, s).Exec(ctx, `CREATE SUBSCRIPTION orders CONNECTION 'dbname=none' PUBLICATION orders WITH (connect = false)`)
	pgtest.Must(t, err)
	expect(false, "with a subscription")
	pgtest.Must(t, database.Waive(ctx, connectInternal(t, s)))
	expect(true, "once it is released")
}
