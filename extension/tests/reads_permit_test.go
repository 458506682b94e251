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

func TestAReplicaOfTheStandbyHasNoPermitWhileABatchIsPrepared(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t)
	finish()
	replica := commitReplica(t, s.Server, s.Connect("postgres"))
	give := `SELECT tidemark.give_permit(` + commitAsk(t, replica.Connect("postgres"), `SELECT tidemark.incarnation()`) + `, true) IS NOT NULL`
	leader := s.internal()
	leader.run(`SELECT tidemark.await_replica(0)`)
	var asked time.Time
	pgtest.Eventually(t, "it gets a permit", func() bool { asked = time.Now(); return rowsValue[bool](leader, give) })
	leader.run(`BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'batch'`)
	leader.run(`SELECT tidemark.await_replica(0)`)
	if took := time.Since(asked); took < standbysPermit {
		t.Errorf("the batch may be published %v after a permit was given", took)
	}
	leader.expect("false", give)

	s.Crash()
	s.Boot()
	leader = s.internal()
	pgtest.Eventually(t, "the replica is back", func() bool {
		return rowsValue[bool](leader, `SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND flush_lsn = pg_current_wal_flush_lsn())`)
	})
	leader.expect("false", give)
	leader.run(`COMMIT PREPARED 'batch'`)
	pgtest.Eventually(t, "it gets a permit again", func() bool { return rowsValue[bool](leader, give) })
}

// The replica has no agent, so its reader would wait for 10 s.
func TestAReaderThatWaitsDoesNotHoldUpReplay(t *testing.T) {
	s, admin, app := commitPrimary(t, "hot_standby_feedback = off", "max_standby_streaming_delay = -1")
	s.Exec(`CREATE TABLE other (); GRANT SELECT ON other TO app`)
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	replica := commitReplica(t, s, admin)
	operator := replica.Connect("postgres")
	for _, c := range []struct{ before, onLeader string }{
		{`SELECT 1`, `VACUUM t`},
		{`BEGIN; LOCK other IN ACCESS SHARE MODE`, `TRUNCATE other`},
	} {
		commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
		reader := replica.Connect("app")
		commitAsk(t, reader, `SET statement_timeout = '9s'; `+c.before)
		answer := frozenSend(t, reader, `TABLE t`)
		frozenAwaitWait(t, operator, reader, "Extension", answer)
		commitExpect(t, app, `DELETE FROM t`, "")
		commitExpect(t, admin, c.onLeader, "")
		hearingExpect(t, answer, "40001")
	}
}
