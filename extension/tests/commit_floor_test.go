package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// crashedReplica first puts the ceiling far ahead, which lets the clock and the marks run on without the replica.
func crashedReplica(t *testing.T, s *pgtest.Server, admin *pgx.Conn) *pgtest.Server {
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
	commitAsk(t, admin, `SELECT tidemark.advance_clock(tidemark.clock() + 500000)`)
	commitAwait(t, admin, `ceiling > clock + 300e6 FROM tidemark.state()`)
	replica := commitReplica(t, s, admin)
	replica.Crash()
	return replica
}

func TestAPromiseLiesBelowADecisionThatIsLoggedAndNotYetVisible(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := crashedReplica(t, s, admin)
	decided := commitStart(t, app, `BEGIN; `+commitDecide("tidemark:n0:a")+`; COMMIT; SELECT tidemark.last_commit_ts()`)
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep')`)
	commitAwait(t, admin, `resolved > `+commitAsk(t, admin, `SELECT tidemark.clock()`)+` FROM tidemark.state()`)
	promised := commitAsk(t, admin, `SELECT promised FROM tidemark.inquire('tidemark:n0:a')`)
	replica.Boot()
	ts := <-decided
	commitExpect(t, admin, `SELECT `+promised+` < `+ts, "t",
		`SELECT promised IS NULL AND ts = `+ts+` FROM tidemark.inquire('tidemark:n0:a')`, "t",
		`SELECT tidemark.forget_decisions(`+ts+`); SELECT count(*) FROM tidemark.decisions`, "0",
		`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tidemark.inquire('tidemark:n0:b')`, "55000")
}

func TestAPromiseBindsTheHomesSuccessor(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	replica.Crash()
	leap := commitStart(t, s.Connect("postgres"), `SELECT tidemark.advance_clock(tidemark.clock() + 3600e6::bigint)`)
	commitAwait(t, admin, `tidemark.next_ceiling() > tidemark.clock() + 1800e6`)
	promised := commitAsk(t, admin, `SELECT promised FROM tidemark.inquire('tidemark:n0:a')`)
	s.Crash()
	<-leap

	replica.Boot()
	commitExpect(t, replica.Connect("postgres"), `SELECT pg_promote(wait_seconds => 120)`, "t",
		`SELECT tidemark.inquire('tidemark:n0:a')`, "25006", fmt.Sprintf(commitGrant, 1, 600_000), "t")
	commitExpect(t, replica.Connect("app"), `BEGIN; `+commitDecide("tidemark:n0:a")+`; COMMIT; SELECT tidemark.last_commit_ts() > `+promised, "t")
}

func TestNoClientCommitsAPartBelowAMarkThatHasPassedItsFirstFloor(t *testing.T) {
	s, admin, app := commitPrimary(t)
	const gid = "tidemark:n1:a"
	commitAsk(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '`+gid+`'`)
	early := commitAsk(t, admin, `SELECT floor + 1 FROM tidemark.prepared_part('`+gid+`')`)
	commitAwait(t, admin, `resolved > `+early+` FROM tidemark.state(), tidemark.raise_floor('`+gid+`', tidemark.clock())`)
	rightful := commitAsk(t, admin, `SELECT floor + 1 FROM tidemark.prepared_part('`+gid+`')`)
	commitExpect(t, app, `COMMIT PREPARED '`+gid+`@`+early+`'`, "22023")

	s.Crash()
	s.Boot()
	admin, app = s.Connect("postgres"), s.Connect("app")
	commitExpect(t, admin, fmt.Sprintf(commitGrant, 1, 600_000), "t")
	commitExpect(t, app, `COMMIT PREPARED '`+gid+`@`+early+`'`, "55000", `COMMIT PREPARED '`+gid+`@`+rightful+`'`, "")
}

func TestALateCommitSucceedsOnlyIfAnAgentHasCommittedThatPartAtThatTimestamp(t *testing.T) {
	s, admin, app := commitPrimary(t)
	takeOver := func(gid string) (commit, ts string) {
		commitAsk(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '`+gid+`'`)
		ts = commitAsk(t, admin, `SELECT tidemark.clock()`)
		commitExpect(t, admin, `SET tidemark.internal = on`, "", `SELECT tidemark.take_over('`+gid+`', `+ts+`, xid) FROM tidemark.prepared_part('`+gid+`')`, "")
		return `COMMIT PREPARED '` + gid + `@` + ts + `'`, ts
	}
	commit, _ := takeOver("tidemark:n1:undone")
	commitExpect(t, app, `ROLLBACK PREPARED 'tidemark:n1:undone'`, "", commit, "42704")

	// The client comes while the agent's commit waits for the replica.
	replica := commitReplica(t, s, admin)
	commit, ts := takeOver("tidemark:n1:a")
	watcher := s.Connect("postgres")
	replica.Crash()
	agent := commitStart(t, admin, commit)
	commitAwait(t, watcher, `EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'COMMIT%' AND wait_event = 'SyncRep')`)
	client := commitStart(t, app, commit)
	commitAwait(t, watcher, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event ~ '^(Extension|Tidemark(?!Pace))')`)
	replica.Boot()
	if got := <-agent + <-client; got != "" {
		t.Fatalf("the two commits gave %q", got)
	}
	commitExpect(t, app, `SELECT tidemark.last_commit_ts()`, ts, `SELECT count(*) FROM t`, "1",
		`COMMIT PREPARED 'tidemark:n1:a@1'`, "42704", `COMMIT PREPARED 'tidemark:n1:b@`+ts+`'`, "42704")
	commitExpect(t, admin, `UPDATE tidemark.taken_over SET reign = reign - 1`, "")
	commitExpect(t, app, commit, "42704")
	commitExpect(t, admin, `UPDATE tidemark.taken_over SET reign = reign + 1`, "", `SELECT tidemark.void_lease(false)`, "")
	commitExpect(t, app, commit, "55000")
}

func TestAHomeTellsADecisionWithoutAWriteAndOnlyOnceThePartnerHasHeard(t *testing.T) {
	s, admin, app := commitPrimary(t)
	peer, asker := hearingPeer(s), s.Connect("tidemark_peer")
	hearingGrant(t, admin, "p", hearingSecret)
	decided := frozenSend(t, app, `BEGIN; `+commitDecide("tidemark:n0:a")+`; COMMIT; SELECT ''`)
	// Questions may also come before the commit.
	note := hearingNext(t, peer, hearingNote{})
	for commitAsk(t, admin, `SELECT count(*) FROM tidemark.decisions`) != "1" {
		hearingCall(t, peer, hearingSecret, note.Question, 0)
		note = hearingNext(t, peer, note)
	}
	version := commitAsk(t, admin, `SELECT xmin FROM tidemark.decisions`)
	answer := frozenSend(t, asker, `SELECT ts > 0 FROM tidemark.peer_inquire('tidemark:n0:a')`)
	frozenAwaitWait(t, admin, asker, "Extension", answer)
	pgtest.Eventually(t, "both are answered once the partner has heard", func() bool {
		note = hearingCall(t, peer, hearingSecret, note.Question, 0)
		return len(decided) > 0 && len(answer) > 0
	})
	hearingExpect(t, answer, "t")
	commitExpect(t, admin, `SELECT xmin FROM tidemark.decisions`, version)
}

func TestAHomeTellsNoDecisionThatItsReplicaLacks(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	replica := crashedReplica(t, s, admin)
	decided := commitStart(t, s.Connect("app"), `BEGIN; `+commitDecide("tidemark:n0:a")+`; COMMIT`)
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep')`)
	commitExpect(t, admin, `SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep'`, "t")
	if got := <-decided; got != "cut off" {
		t.Fatalf("the cancelled commit gave %q", got)
	}
	asker := s.Connect("postgres")
	answer := frozenSend(t, asker, `SELECT ts > 0 FROM tidemark.inquire('tidemark:n0:a')`)
	frozenAwaitWait(t, admin, asker, "SyncRep", answer)
	replica.Boot()
	hearingExpect(t, answer, "t")
}
