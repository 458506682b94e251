package extension_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// lossServer is a primary whose agent the test plays.
type lossServer struct {
	*pgtest.Server
	t     *testing.T
	admin *pgx.Conn
}

func startLossServer(t *testing.T) lossServer {
	s, admin, _ := commitPrimary(t, "tidemark.max_loss_timeout = 10min")
	s.Exec(`CREATE TABLE k (a int PRIMARY KEY); GRANT ALL ON k TO app;
		CREATE FUNCTION pay(id int) RETURNS void LANGUAGE plpgsql AS $$BEGIN IF NOT EXISTS (SELECT FROM k WHERE a = id) THEN INSERT INTO k VALUES (id); END IF; END$$;
		CREATE FUNCTION careful() RETURNS void LANGUAGE sql SET tidemark.max_loss = 0 AS 'INSERT INTO t VALUES (1)';
		CREATE TABLE loud (a int); GRANT ALL ON loud TO app`)
	return lossServer{s, t, admin}
}

// tell puts the watermark at the server's clock, less some seconds.
func (s lossServer) tell(behind int) {
	s.t.Helper()
	commitExpect(s.t, s.admin, fmt.Sprintf(`SELECT '' FROM tidemark.note_secured(1, tidemark.clock() - %d * 1000000, false, 0)`, behind), "")
}

func (s lossServer) session(setup string) *pgx.Conn {
	app := s.Connect("app")
	commitExpect(s.t, app, setup, "")
	return app
}

// wireCall is a request whose answer is being read message by message.
type wireCall struct {
	app *pgx.Conn
	// told counts the messages that could tell of a commit.
	told   atomic.Int64
	answer chan string // the codes of errors and notices, and "cut off" if the connection ends
}

func callOnWire(t *testing.T, app *pgx.Conn, messages ...pgproto3.FrontendMessage) *wireCall {
	c := &wireCall{app: app, answer: make(chan string, 1)}
	frontend := app.PgConn().Frontend()
	for _, message := range messages {
		frontend.Send(message)
	}
	pgtest.Must(t, frontend.Flush())
	_, endsAtError := messages[len(messages)-1].(*pgproto3.Flush)
	done := make(chan struct{})
	t.Cleanup(func() { app.PgConn().Conn().Close(); <-done })
	go func() {
		defer close(done)
		var codes []string
		for over := false; !over; {
			message, err := frontend.Receive()
			switch m := message.(type) {
			case *pgproto3.ErrorResponse:
				codes, over = append(codes, m.Code), endsAtError
			case *pgproto3.NoticeResponse:
				codes = append(codes, m.Code)
			case *pgproto3.ReadyForQuery:
				over = true
			case *pgproto3.CopyInResponse:
				continue
			}
			if err != nil {
				codes, over = append(codes, "cut off"), true
			} else {
				c.told.Add(1)
			}
		}
		c.answer <- strings.Join(codes, " ")
	}()
	return c
}

// held returns once a request has committed and waits. On a slow machine the watermark is too old by then, and it tries again.
func (s lossServer) held(setup string, messages ...pgproto3.FrontendMessage) *wireCall {
	s.t.Helper()
	for {
		app := s.session(setup)
		s.tell(0)
		c := callOnWire(s.t, app, messages...)
		// The wait for the agent's first word comes before the commit, and so with the locks of a write.
		waits := fmt.Sprintf(`SELECT wait_event ~ '^(Extension|Tidemark(?!Pace))' AND NOT EXISTS (SELECT FROM pg_locks l WHERE l.pid = a.pid AND relation IN ('t'::regclass, 'k'::regclass))
			FROM pg_stat_activity a WHERE pid = %d`, app.PgConn().PID())
		pgtest.Eventually(s.t, "the reply waits", func() bool {
			return len(c.answer) > 0 || commitAsk(s.t, s.admin, waits) == "t"
		})
		if len(c.answer) == 0 {
			if c.told.Load() != 0 {
				s.t.Fatalf("%+v: the client was told something before its commit was secured", messages[0])
			}
			return c
		}
		if got := <-c.answer; got != "TM001" {
			s.t.Fatalf("%+v: the server did not wait, and answered %q", messages[0], got)
		}
	}
}

func (c *wireCall) expect(t *testing.T, want string) {
	t.Helper()
	if got := <-c.answer; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func simpleQuery(sql string) []pgproto3.FrontendMessage {
	return []pgproto3.FrontendMessage{&pgproto3.Query{String: sql}}
}

func extendedQueries(last pgproto3.FrontendMessage, statements ...string) (messages []pgproto3.FrontendMessage) {
	for _, sql := range statements {
		messages = append(messages, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Execute{})
	}
	return append(messages, last)
}

// The wait for order has the same event in pg_stat_activity, so it is turned off.
const (
	anyLoss = `SET tidemark.order_delay = 0`
	noLoss  = anyLoss + `; SET tidemark.max_loss = 0`
	payment = `INSERT INTO t VALUES (1)`
)

func TestNoMessageTellsOfACommitBeforeItIsSecured(t *testing.T) {
	s := startLossServer(t)
	for _, c := range []struct {
		setup    string
		messages []pgproto3.FrontendMessage
		want     string
	}{
		{noLoss, simpleQuery(payment), ""},
		{anyLoss, simpleQuery(`BEGIN; SET LOCAL tidemark.max_loss = 0; ` + payment + `; COMMIT`), ""},
		{anyLoss, simpleQuery(`BEGIN; ` + payment + `; SET LOCAL tidemark.max_loss = 0; COMMIT AND CHAIN; SELECT 1; COMMIT`), ""},
		{anyLoss, simpleQuery(payment + `; SELECT careful()`), ""},
		{noLoss, simpleQuery(`DELETE FROM t WHERE false`), ""},
		{noLoss, extendedQueries(&pgproto3.Sync{}, payment), ""},
		{noLoss, append(extendedQueries(&pgproto3.Flush{}, `BEGIN`, payment, `COMMIT`), &pgproto3.Sync{}), ""},
		{noLoss, extendedQueries(&pgproto3.Flush{}, `BEGIN`, payment, `COMMIT`, `SELECT 1 / 0`), "22012"},
		{noLoss, extendedQueries(&pgproto3.Flush{}, `BEGIN`, payment, `COMMIT`, `BEGIN`, `SAVEPOINT a`, `SELECT 1 / 0`), "22012"},
		{noLoss, simpleQuery(`BEGIN; ` + payment + `; COMMIT; SELECT generate_series(1, 100000)`), ""},
		{noLoss, simpleQuery(`BEGIN; ` + payment + `; COMMIT; SELECT repeat('x', 1000000)`), ""},
		{noLoss, simpleQuery(`BEGIN; ` + payment + `; COMMIT; COPY (SELECT generate_series(1, 100000)) TO STDOUT`), ""},
		{noLoss, simpleQuery(`DO $$BEGIN ` + payment + `; COMMIT; RAISE NOTICE 'paid'; END$$`), "00000"},
		{noLoss, simpleQuery(`DO $$BEGIN ` + payment + `; COMMIT; INSERT INTO loud VALUES (1); RAISE 'paid'; END$$`), "P0001"},
		{noLoss, append(simpleQuery(`COPY t FROM STDIN`), &pgproto3.CopyData{Data: []byte("1\n")}, &pgproto3.CopyDone{}), ""},
	} {
		call := s.held(c.setup, c.messages...)
		s.tell(0)
		call.expect(t, c.want)
		call.app.PgConn().Conn().Close()
	}
	// The setting of one transaction ends with it, and a read never waits.
	call := s.held(anyLoss, simpleQuery(`SELECT careful()`)...)
	commitExpect(t, s.session(noLoss), `SELECT count(*) > 0 FROM t`, "t")
	s.tell(0)
	call.expect(t, "")
	commitExpect(t, call.app, payment, "")
}

func TestARetryWaitsForTheCommitThatItFinds(t *testing.T) {
	s := startLossServer(t)
	for id, retry := range []struct{ sql, want string }{
		{`INSERT INTO k VALUES (%d) ON CONFLICT DO NOTHING`, ""},
		{`SELECT pay(%d)`, ""},
		{`INSERT INTO k VALUES (%d)`, "23505"},
	} {
		first := s.held(noLoss, simpleQuery(fmt.Sprintf(`SELECT pay(%d)`, id))...)
		sql := fmt.Sprintf(retry.sql, id)
		s.unanswered(noLoss, sql)
		s.tell(0)
		first.expect(t, "")
		if id > 0 { // these have no timestamp of their own to wait for
			commitExpect(t, s.session(noLoss), sql, retry.want)
		}
	}
}

func TestAWaitForTheWatermarkThatFailsClosesTheSocket(t *testing.T) {
	s := startLossServer(t)
	for _, interruption := range []string{
		`SELECT pg_cancel_backend(%d)`,
		`SELECT pg_terminate_backend(%d)`,
		// A later reign's watermark is above the commit, and says nothing of it.
		`SELECT tidemark.take_side('primary', 2), %d; COMMIT; SELECT tidemark.note_secured(2, tidemark.clock(), false, 0)`,
	} {
		call := s.held(noLoss, simpleQuery(payment)...)
		s.Exec(fmt.Sprintf(interruption, call.app.PgConn().PID()))
		if call.expect(t, "cut off"); call.told.Load() != 0 {
			t.Errorf("%s: the client was told something", interruption)
		}
	}
	commitExpect(t, s.admin, `SELECT count(*) FROM t`, "3")
}

func TestACommitIsRefusedOnceTheWatermarkIsTooOld(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`ALTER ROLE app SET tidemark.max_loss = '10min'`)
	app := s.Connect("app")
	refused := func(sql, cause string) {
		t.Helper()
		// An agent that has been silent for a while is the first cause to be named.
		pgtest.Eventually(t, cause, func() bool {
			commitAsk(t, s.admin, sql)
			_, err := app.Exec(t.Context(), payment)
			refusal := database.ServerError(err)
			if refusal.Code != "TM001" || !strings.Contains(refusal.Hint, "tidemark max-loss suspend") {
				t.Fatalf("got %v", err)
			}
			return strings.Contains(refusal.Detail, cause)
		})
	}
	const note = `SELECT '' FROM tidemark.note_secured(1, tidemark.clock() - 700000000, %v, %d)`
	refused(``, "agent does not say")
	refused(fmt.Sprintf(note, false, 0), "s old")
	refused(fmt.Sprintf(note, true, 0), "a failover")
	commitExpect(t, app, `BEGIN; `+payment+`; PREPARE TRANSACTION 'tidemark:n0:a'`, "TM001", `SELECT count(*) FROM t`, "0",
		`BEGIN; SET LOCAL tidemark.max_loss = off; `+payment+`; COMMIT`, "",
		`BEGIN; SET LOCAL tidemark.max_loss = '1d'; `+payment+`; COMMIT`, "",
		`SELECT tidemark.note_secured(1, tidemark.clock(), false, 0)`, "42501")

	commitExpect(t, s.admin, fmt.Sprintf(note, true, 600_000), "")
	callOnWire(t, app, simpleQuery(payment)...).expect(t, "TM002")
	commitExpect(t, s.admin, fmt.Sprintf(note, true, 1), "")
	commitAwait(t, s.admin, `NOT suspended FROM tidemark.max_loss_state()`)
	commitExpect(t, app, payment, "TM001")

	s.tell(60)
	commitExpect(t, app, payment, "", `SELECT count(*) FROM t`, "4")
	for _, bad := range []string{`-2`, `'-1s'`, `'-0.4'`, `on`, `''`, `'5 parsecs'`, `'25d'`, `'1MB'`, `'NaN'`} {
		_, err := app.Exec(t.Context(), `SET tidemark.max_loss = `+bad)
		if e := database.ServerError(err); e.Code != "22023" || e.Hint == "" {
			t.Errorf("%s: got %v", bad, err)
		}
	}
	commitExpect(t, app, `SHOW tidemark.max_loss`, "10min")
}

func TestTheHomeHoldsItsReplyIfAnyPartHasAsked(t *testing.T) {
	s := startLossServer(t)
	part := s.session(noLoss + `; SET tidemark.max_loss_timeout = 1`)
	ticket := "TM001"
	for ticket == "TM001" {
		s.tell(0)
		ticket = commitAsk(t, part, commitPrepare("tidemark:n0:a"))
	}
	home := s.held(anyLoss, simpleQuery(payment+`; SELECT tidemark.decide('tidemark:n0:a', '`+ticket+`')`)...)
	ts := commitAsk(t, s.admin, `SELECT ts FROM tidemark.decisions`)
	commitExpect(t, part, `COMMIT PREPARED 'tidemark:n0:a@`+ts+`'`, "cut off")
	commitExpect(t, s.admin, `SELECT count(*) FROM pg_prepared_xacts`, "0")
	s.tell(0)
	home.expect(t, "")
}

// unanswered expects a session that will not wait to get no answer that tells of a commit.
func (s lossServer) unanswered(setup, sql string) {
	s.t.Helper()
	if got := commitAsk(s.t, s.session(setup+`; SET tidemark.max_loss_timeout = 1`), sql); got != "cut off" && got != "TM001" {
		s.t.Errorf("%s: got %q while the first commit was not secured", sql, got)
	}
}

func TestARetryWaitsIfOnlyItsFunctionHasTheSetting(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`ALTER FUNCTION pay SET tidemark.max_loss = 0`)
	first := s.held(anyLoss, simpleQuery(`SELECT pay(1)`)...)
	s.unanswered(anyLoss, `SELECT pay(1)`)
	s.unanswered(anyLoss, payment+`; SELECT pay(1)`)
	s.tell(0)
	first.expect(t, "")
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "")
}

func TestARetryWaitsForAPartThatItFinds(t *testing.T) {
	s := startLossServer(t)
	part := s.session(anyLoss)
	commitExpect(t, part, `BEGIN; SELECT pay(1); PREPARE TRANSACTION 'tidemark:n1:a'`, "")
	s.tell(0)
	commitExpect(t, part, `COMMIT PREPARED 'tidemark:n1:a@`+commitAsk(t, s.admin, `SELECT tidemark.clock() + 1`)+`'`, "")
	s.unanswered(noLoss, `SELECT pay(1)`)
	s.unanswered(noLoss, `INSERT INTO k VALUES (1)`)
	s.tell(0)
	commitExpect(t, s.session(noLoss), `SELECT pay(1)`, "", `INSERT INTO k VALUES (1)`, "23505")
}

// The watermark waits for prepared parts, and their agents ask the home. Coordinators renew leases also while the link is cut.
func TestADatabasesBoundHoldsUpNoOtherMachine(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE ROLE tidemark_peer LOGIN; CREATE ROLE tidemark_lease LOGIN; ALTER ROLE app SET tidemark.max_loss_timeout = '10min';
		DO $$BEGIN EXECUTE format('ALTER DATABASE %1$I SET tidemark.max_loss = 0; ALTER DATABASE %1$I SET tidemark.max_loss_timeout = 1', current_database()); END$$`)
	first := s.held(anyLoss, simpleQuery(payment)...)
	commitExpect(t, loginAs(t, s.Server, database.PeerLogin), `SELECT ts IS NULL FROM tidemark.peer_inquire('tidemark:n0:a')`, "t",
		`SELECT ts IS NULL FROM tidemark.peer_resolve('tidemark:n0:a')`, "t")
	commitExpect(t, loginAs(t, s.Server, database.LeaseLogin), `SELECT tidemark.lease_facts() -> 'state' ->> 'writable'`, "true")
	s.tell(0)
	first.expect(t, "")
}

// A restored database is such a one.
func TestAServerThatIsNotEnrolledSaysHowToLiftItsDefault(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE EXTENSION IF NOT EXISTS tidemark; CREATE TABLE t (a int); ALTER DATABASE postgres SET tidemark.max_loss = '5s'`)
	conn := s.Connect("postgres")
	_, err := conn.Exec(t.Context(), payment)
	if e := database.ServerError(err); e.Code != "TM001" || !strings.Contains(e.Hint, "RESET tidemark.max_loss") {
		t.Errorf("got %v", err)
	}
	commitExpect(t, conn, `SET tidemark.max_loss = off`, "", `ALTER DATABASE postgres RESET tidemark.max_loss`, "")
	commitExpect(t, s.Connect("postgres"), payment, "")
}
