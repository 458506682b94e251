package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// unheardServer is a primary whose partner the test plays.
type unheardServer struct {
	lossServer
	peer *pgx.Conn
	note hearingNote
}

func startUnheardServer(t *testing.T) *unheardServer {
	s := startLossServer(t)
	return &unheardServer{lossServer: s, peer: hearingPeer(s.Server)}
}

// commitUnheard returns once a payment is visible, and its reply waits for the partner.
func (s *unheardServer) commitUnheard(more string) chan string {
	const count = `SELECT count(*) FROM t`
	before := commitAsk(s.t, s.admin, count)
	hearingGrant(s.t, s.admin, "p", hearingSecret)
	answer := frozenSend(s.t, s.Connect("app"), payment+more)
	for s.note = hearingNext(s.t, s.peer, s.note); commitAsk(s.t, s.admin, count) == before; s.note = hearingNext(s.t, s.peer, s.note) {
		hearingCall(s.t, s.peer, hearingSecret, s.note.Question, 0)
	}
	return answer
}

// hearUntil answers all questions until these clients have their replies.
func (s *unheardServer) hearUntil(first, second chan string) {
	pgtest.Eventually(s.t, "both are answered once the partner has heard", func() bool {
		s.note = hearingCall(s.t, s.peer, hearingSecret, s.note.Question, 0)
		return len(first) > 0 && len(second) > 0
	})
}

// A commit wakes its listeners only after its wait. But one that an earlier notification has woken reads the whole queue.
func TestANotificationTellsOfNoCommitWhoseReplyIsHeld(t *testing.T) {
	s := startUnheardServer(t)
	for _, isHeard := range []bool{true, false} {
		s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
		listener := s.session(`LISTEN paid`)
		commitExpect(t, listener, `BEGIN`, "")
		s.Exec(`NOTIFY paid, 'earlier'`)
		paid := s.commitUnheard(`; NOTIFY paid, 'payment'`)
		told := frozenSend(t, listener, `COMMIT`)
		frozenAwaitWait(t, s.admin, listener, "Extension", told)
		if !isHeard {
			commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
			hearingExpect(t, told, "cut off")
			break
		}
		s.hearUntil(paid, told)
		hearingExpect(t, told, "")
		for _, want := range []string{"earlier", "payment"} {
			if got, err := listener.WaitForNotification(t.Context()); err != nil || got.Payload != want {
				t.Fatalf("got %+v and %v, want %q", got, err, want)
			}
		}
	}
}

// PostgreSQL passes a worker's notice on while it holds interrupts. Here no other message comes before it.
func TestAParallelWorkersNoticeTellsOfNoCommitWhoseReplyIsHeld(t *testing.T) {
	s := startUnheardServer(t)
	s.Exec(`CREATE FUNCTION tell() RETURNS bool LANGUAGE plpgsql PARALLEL SAFE AS $$BEGIN RAISE NOTICE '% paid', (SELECT count(*) FROM t); RETURN false; END$$`)
	app := s.session(`SELECT '' FROM pg_settings, set_config(name, 'on', false) WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`)
	paid := s.commitUnheard("")
	call := callOnWire(t, app, simpleQuery(`DO $$BEGIN PERFORM WHERE tell(); END$$`)...)
	frozenAwaitWait(t, s.admin, app, "Extension", call.answer)
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	hearingExpect(t, paid, "cut off")
	call.expect(t, "25006 25006") // the warning that stands for the notice, and the refusal
}

// Its workers can take no new snapshot, so its rows tell of no later commit (T4803).
func TestAParallelQueryWithoutFunctionsDoesNotWaitForLaterCommits(t *testing.T) {
	s := startUnheardServer(t)
	s.Exec(`CREATE FUNCTION set_tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN ''; END$$`)
	app := s.session(`SELECT '' FROM pg_settings, set_config(name, 'on', false) WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`)
	commitExpect(t, app, `BEGIN; SELECT set_tenant()`, "")
	answer := frozenSend(t, app, `SELECT count(*) >= 0 FROM pg_sleep(2) LEFT JOIN t ON true`)
	pgtest.Eventually(t, "the query has its snapshot", func() bool {
		return len(answer) > 0 || commitAsk(t, s.admin, `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'`) == "t"
	})
	paid := s.commitUnheard("")
	hearingExpect(t, answer, "t")
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	hearingExpect(t, paid, "cut off")
}

// The log has a commit before the replica or the partner does.
func TestALogicalSlotGivesNoCommitWhoseReplyIsHeld(t *testing.T) {
	s := startUnheardServer(t)
	reader := s.Connect("postgres")
	commitExpect(t, reader, `SELECT '' FROM pg_create_logical_replication_slot('theirs', 'pgoutput')`, "", `CREATE PUBLICATION p FOR TABLE t`, "")
	const inserts = `SELECT count(*) FROM pg_logical_slot_peek_binary_changes('theirs', NULL, NULL, 'proto_version', '1', 'publication_names', 'p') WHERE get_byte(data, 0) = ascii('I')`
	paid := s.commitUnheard("")
	read := frozenSend(t, reader, inserts)
	frozenAwaitWait(t, s.admin, reader, "Extension", read)
	s.hearUntil(paid, read)
	hearingExpect(t, read, "1")

	paid = s.commitUnheard("")
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	hearingExpect(t, paid, "cut off")
	commitExpect(t, reader, inserts, "25006", commitInspect, "", inserts, "2")
}

// A tool that lost its connection amid a migration looks whether that is done.
func TestTheCatalogsShowNoMigrationWhoseReplyIsHeld(t *testing.T) {
	s := startUnheardServer(t)
	s.Exec(`GRANT CREATE ON SCHEMA public TO app`)
	for i, look := range []string{`SELECT to_regclass('%s') IS NOT NULL`, `SELECT count(*) = 1 FROM information_schema.tables WHERE table_name = '%s'`} {
		table := fmt.Sprint("made", i)
		tool := s.Connect("app")
		migrated := s.commitUnheard(`; CREATE TABLE ` + table + ` ()`)
		commitExpect(t, tool, `SELECT count(*) > 0 FROM pg_stat_activity`, "t")
		found := frozenSend(t, tool, fmt.Sprintf(look, table))
		frozenAwaitWait(t, s.admin, tool, "Extension", found)
		s.hearUntil(migrated, found)
		hearingExpect(t, found, "t")
	}
	// Rows that nobody has heard of keep no catalog from being read.
	paid := s.commitUnheard("")
	commitExpect(t, s.Connect("app"), `SELECT count(*) FROM pg_class WHERE relname ~ '^made'`, "2")
	s.hearUntil(paid, paid)
}
