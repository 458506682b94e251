package extension_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const standbysPermit = 300 * time.Millisecond

func TestTheStandbysLeaderIsReadWhileItsPermitLasts(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t, "tidemark.clock_freezes = never")
	finish()
	s.run(`UPDATE tidemark.pins SET follows_ledger = true`)
	reader := s.as(pgserver.Superuser)
	reader.run(`SET statement_timeout = 100`)
	isRead := func() bool {
		_, err := reader.Exec(t.Context(), wholeSums)
		return err == nil
	}
	// The question of a reader that has given up is answered, and nothing else.
	permit := func(etcdTakes time.Duration) {
		_ = isRead()
		pgtest.Must(t, history.AnswerNextReaders(t.Context(), s.rowsConn.Conn, func(context.Context) (history.Answer, error) {
			time.Sleep(etcdTakes)
			return history.Answer{Head: 200, Permit: &history.Permit{OnStandby: true}}, nil
		}))
	}
	permit(standbysPermit)
	if isRead() {
		t.Error("a permit runs from its answer, and not from its question")
	}
	pgtest.Eventually(t, "it is read without a question", func() bool { permit(0); return isRead() })
	time.Sleep(standbysPermit)
	if isRead() {
		t.Error("it is read after its permit has ended")
	}
}

func TestTheStandbysNewLeaderOutlastsThePermitsOfTheLast(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	finish()
	for term := range int64(2) {
		admitted := time.Now()
		pgtest.Must(t, history.NoteAdmission(t.Context(), s.rowsConn.Conn, term+1))
		s.run(`SELECT tidemark.await_replica(0)`)
		if took := time.Since(admitted); took < standbysPermit {
			t.Errorf("it may report a seal %v after its admission", took)
		}
	}
}
