package session

import (
	"io"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
)

func TestSyncPointsAreGivenUpOnlyOnEvidenceAgainstTheirData(t *testing.T) {
	gap := problem.New(problem.StreamGap, "the log is gone")
	for _, c := range []struct {
		failure      error
		silentKeeper string
		givenUp      bool
	}{
		{failure: spool.ErrRewound},
		{failure: io.ErrUnexpectedEOF},
		{failure: syscall.ENOSPC},
		{failure: &pgconn.PgError{Code: "57P01"}},
		{failure: lastChance(&pgconn.PgError{Code: "40P01"})},
		{failure: lastChance(problem.New(problem.Unreachable, "another node is down"))},
		{failure: gap, silentKeeper: "west-n1-a"},
		{failure: errNoSource, silentKeeper: "west-n1-a"},
		{failure: gap, givenUp: true},
		{failure: errNoSource, givenUp: true},
		{failure: problem.New(problem.Corrupt, "a part is damaged")},
		{failure: problem.New(archive.Damaged, "its signer is not known")},
		{failure: problem.New(archive.Gap, "an object is missing")},
		{failure: &pgconn.PgError{Code: "23505"}},
		{failure: errUnsalvageable, silentKeeper: "west-n1-a"},
		{failure: lastChance(problem.New(problem.Diverged, "another checksum")), givenUp: true},
	} {
		s := &session{Env: Env{Monitor: &Monitor{}}, silentKeeper: c.silentKeeper}
		givenUp := false
		for range 6 {
			givenUp = givenUp || s.whyTryAgain(t.Context(), c.failure) == nil
		}
		if givenUp != c.givenUp {
			t.Errorf("after %q, with the silent partner %q: given up is %t", c.failure, c.silentKeeper, givenUp)
		}
	}
}
