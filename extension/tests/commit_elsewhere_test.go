package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const revokeLogin = `ALTER ROLE app NOLOGIN`

// connectElsewhere logs in to a database that is not replicated, as createuser does.
func connectElsewhere(t *testing.T, s *pgtest.Server) *pgx.Conn {
	return connectTo(t, s.Conninfo("postgres")+" dbname=template1")
}

func TestARoleChangeFromAnotherDatabaseWaitsForThePartner(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	peer, elsewhere := hearingPeer(s), connectElsewhere(t, s)
	hearingGrant(t, admin, "p", hearingSecret)
	commitExpect(t, elsewhere, `CREATE TABLE unreplicated ()`, "")
	answer := frozenSend(t, elsewhere, revokeLogin)
	frozenAwaitWait(t, admin, elsewhere, "Extension", answer)
	hearingCall(t, peer, hearingSecret, hearingNext(t, peer, hearingNote{}).Question, 0)
	hearingExpect(t, answer, "")
}

func TestARoleChangeFromAnotherDatabaseNeedsTheReplicaAndThenTheLease(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	for _, fault := range []string{`SELECT pg_cancel_backend(%d)`, `SELECT %d FROM tidemark.void_lease(false)`} {
		elsewhere := connectElsewhere(t, s)
		pid := elsewhere.PgConn().PID()
		// Without the replica the clock soon reaches its ceiling, and the transaction then waits before it commits.
		for waits := ""; waits != "SyncRep"; {
			commitExpect(t, elsewhere, `SET synchronous_commit = off; BEGIN; `+revokeLogin, "")
			replica.Crash()
			answer := frozenSend(t, elsewhere, `COMMIT`)
			pgtest.Eventually(t, "the commit waits", func() bool {
				waits = commitAsk(t, admin, fmt.Sprintf(`SELECT wait_event FROM pg_stat_activity WHERE pid = %d AND wait_event ~ '^(SyncRep|Extension|Tidemark)'`, pid))
				return waits != "" || len(answer) > 0
			})
			want := ""
			if len(answer) > 0 {
				t.Fatalf("the server did not wait, and answered %q", <-answer)
			} else if waits == "SyncRep" {
				commitAsk(t, admin, fmt.Sprintf(fault, pid))
				want = "cut off"
			}
			replica.Boot()
			hearingExpect(t, answer, want)
		}
	}
}

// The watermark would say nothing of such a change, since it enters the stream with a later timestamp.
func TestARoleChangeFromAnotherDatabaseIsRefusedUnderMaxLoss(t *testing.T) {
	s := startLossServer(t)
	s.tell(0)
	commitExpect(t, connectElsewhere(t, s.Server), `BEGIN; `+revokeLogin+`; SET LOCAL tidemark.max_loss = 0; COMMIT`, "0A000",
		`SET tidemark.max_loss = '5s'`, "", revokeLogin, "0A000", `CREATE TABLE unreplicated ()`, "")
	commitExpect(t, s.admin, `SELECT rolcanlogin FROM pg_roles WHERE rolname = 'app'`, "t")
}

func TestARoleChangeFromAnotherDatabaseDoesNotOutlastItsReign(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	open, idle := connectElsewhere(t, s), connectElsewhere(t, s)
	commitExpect(t, open, `BEGIN; `+revokeLogin, "")
	commitExpect(t, idle, `BEGIN; CREATE TABLE unreplicated ()`, "")
	s.Exec(`SELECT tidemark.take_side('standby', 2)`)
	commitAwait(t, admin, fmt.Sprintf(`NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d)`, open.PgConn().PID()))
	s.Exec(`SELECT tidemark.take_side('primary', 3)`)
	s.Exec(fmt.Sprintf(commitGrant, 3, 600_000))
	commitExpect(t, idle, revokeLogin, "25006", `ROLLBACK`, "", revokeLogin, "")
}
