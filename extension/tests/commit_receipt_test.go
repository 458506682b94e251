package extension_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

type commitReceipt struct{ ts, clock, epoch int64 }

// receiptSession is an application's, and keeps the receipts that it is sent.
type receiptSession struct {
	*pgx.Conn
	t        *testing.T
	receipts []commitReceipt
	ticket   string // of the last receipt
}

func openReceiptSession(t *testing.T, s *pgtest.Server) *receiptSession {
	r := &receiptSession{t: t}
	config, err := pgx.ParseConfig(s.Conninfo("app") + " client_min_messages=error")
	pgtest.Must(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		var got commitReceipt
		if _, err := fmt.Sscan(notice.Message, &got.ts, &got.clock, &got.epoch); err != nil || notice.Code != "TM000" {
			t.Errorf("got the notice %+v", notice)
		}
		r.receipts, r.ticket = append(r.receipts, got), notice.Detail
	}
	r.Conn, err = pgx.ConnectConfig(t.Context(), config)
	pgtest.Must(t, err)
	return r
}

// end binds the arguments to a statement, and wants that SQLSTATE. Only a success may bring a receipt, and it must.
func (r *receiptSession) end(want, sql string, arguments ...any) (got commitReceipt) {
	r.t.Helper()
	values, types := make([][]byte, len(arguments)), make([]uint32, len(arguments))
	for i, argument := range arguments {
		if types[i] = pgtype.Int8OID; argument != nil {
			values[i] = fmt.Append(nil, argument)
		}
		if _, text := argument.(string); text {
			types[i] = pgtype.TextOID
		}
		if list, ok := argument.([]string); ok {
			types[i], values[i] = pgtype.TextArrayOID, []byte("{"+strings.Join(list, ",")+"}")
		}
	}
	r.receipts = nil
	_, err := r.PgConn().ExecParams(r.t.Context(), sql, values, types, nil, nil).Close()
	code := database.ServerError(err).Code
	if err != nil && code == "" {
		code = "cut off"
	}
	if receipts := map[string]int{"": 1}[want]; code != want || len(r.receipts) != receipts {
		r.t.Errorf("%s with %v gave %v and %v, want %q", sql, arguments, err, r.receipts, want)
	}
	if len(r.receipts) > 0 {
		got = r.receipts[0]
	}
	return got
}

func commitNumber(t *testing.T, conn *pgx.Conn, sql string) int64 {
	t.Helper()
	number, err := strconv.ParseInt(commitAsk(t, conn, sql), 10, 64)
	pgtest.Must(t, err)
	return number
}

func TestACommitsParametersOrderItAndBringAReceipt(t *testing.T) {
	s, admin, _ := commitPrimary(t, "tidemark.max_clock_skew = 10s")
	app := openReceiptSession(t, s)
	const write = `BEGIN; INSERT INTO t VALUES (1)`

	ahead := commitNumber(t, admin, `SELECT tidemark.clock() + 5000000`)
	commitExpect(t, app.Conn, write, "")
	wrote := app.end("", `COMMIT`, ahead)
	if want := commitNumber(t, app.Conn, `SELECT tidemark.last_commit_ts()`); want <= ahead || wrote != (commitReceipt{want, want, 1}) {
		t.Errorf("a write at %d, after %d, got %+v", want, ahead, wrote)
	}

	later := commitNumber(t, admin, write+`; COMMIT; SELECT tidemark.last_commit_ts()`)
	commitExpect(t, app.Conn, `BEGIN; SELECT count(*) FROM t`, "2")
	if read := app.end("", `COMMIT`, 0); read.ts != 0 || read.clock < later || read.epoch != 1 {
		t.Errorf("a read of the commit at %d got %+v", later, read)
	}

	for _, c := range []struct {
		code      string
		arguments []any
	}{
		{"22008", []any{ahead + 3600e6}}, {"22023", []any{nil}}, {"22023", []any{"1"}}, {"22023", []any{0, "tidemark:n0:a"}},
		{"22023", []any{0, "tidemark:n0:a", nil}}, {"22023", []any{0, "tidemark:n1:a", commitTickets("tidemark:n1:a", 1)}},
		{"25006", []any{0, "tidemark:n0:a", commitTickets("tidemark:n0:a", 2)}}, {"0A000", []any{0, "tidemark:n0:a", 1}},
		{"22004", []any{0, "tidemark:n0:a", []string{}}},
	} {
		commitExpect(t, app.Conn, write, "")
		app.end(c.code, `COMMIT`, c.arguments...)
		app.end("25P02", `COMMIT`, 0)
		commitExpect(t, app.Conn, `ROLLBACK`, "")
	}
	commitExpect(t, app.Conn, `SELECT count(*) FROM t`, "2", write+`; COMMIT`, "", `SHOW tidemark.receipt_format`, "1")
	if len(app.receipts) > 0 {
		t.Errorf("a plain commit got %v", app.receipts)
	}

	commitExpect(t, app.Conn, write, "")
	s.Exec(`SELECT tidemark.void_lease(false)`)
	app.end("25006", `COMMIT`, 0)
	commitExpect(t, app.Conn, commitInspect, "", `BEGIN; SELECT count(*) FROM t`, "3")
	if read := app.end("", `COMMIT`, 0); read.ts != 0 || read.epoch != -1 {
		t.Errorf("a read on a fenced server got %+v", read)
	}
}

func TestACommitsParametersDecide(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	part, home := openReceiptSession(t, s), openReceiptSession(t, s)
	commitExpect(t, part.Conn, `BEGIN; INSERT INTO t VALUES (1)`, "")
	prepared := part.end("", `PREPARE TRANSACTION 'tidemark:n0:a'`, 0)
	if prepared.ts != 0 || prepared.epoch != 1 {
		t.Errorf("PREPARE got %+v", prepared)
	}
	commitExpect(t, part.Conn, fmt.Sprintf(`COMMIT PREPARED 'tidemark:n0:a@%d'`, prepared.clock), "22023")
	commitExpect(t, home.Conn, `BEGIN`, "")
	decided := home.end("", `COMMIT`, 0, "tidemark:n0:a", []string{part.ticket})
	commitExpect(t, admin, commitIsNamed, "t", `SELECT tidemark.resolve('tidemark:n0:a')`, fmt.Sprint(decided.ts), `SELECT tidemark.resolve('tidemark:n0:refused')`, "")
	commitExpect(t, part.Conn, fmt.Sprintf(`COMMIT PREPARED 'tidemark:n0:a@%d'`, decided.ts), "")

	commitExpect(t, home.Conn, `BEGIN`, "")
	home.end("40001", `COMMIT`, 0, "tidemark:n0:refused", commitTickets("tidemark:n0:refused", 1))

	// The lease ends between the fence's two checks.
	holder := s.Connect("postgres")
	commitExpect(t, holder, commitHold, "")
	commitExpect(t, home.Conn, `BEGIN`, "")
	done := make(chan struct{})
	go func() {
		defer close(done)
		home.end("cut off", `COMMIT`, 0, "tidemark:n0:b", commitTickets("tidemark:n0:b", 1))
	}()
	commitAwait(t, admin, commitHeld)
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
	commitExpect(t, holder, `ROLLBACK`, "")
	<-done
	commitExpectLog(t, s, "The lease ran out before the commit was durable.")
}
