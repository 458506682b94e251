package database_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestATwinOfAnotherMajorVersionIsRefused(t *testing.T) {
	conn, own := pgtest.Start(t).Connect(pgserver.Superuser), int32(pgtest.Major(t))
	for twin, refused := range map[int32]bool{own: false, 0: true, own + 1: true, own - 1: true} {
		if err := database.RequireMajor(t.Context(), conn, "s", twin); problem.Has(err, problem.Refused) != refused {
			t.Errorf("with a twin on %d it gave %v", twin, err)
		}
	}
}
