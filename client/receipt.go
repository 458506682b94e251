package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// The statement that ends a transaction carries our clock as a parameter, and the node answers in a notice. So a commit
// takes no more statements than it would without Tidemark. docs/reference/sql.md has the format.
const (
	receiptFormat = "1"
	receiptCode   = "TM000"
	receiptKey    = "tidemark.receipt"

	// The server refuses a plain COMMIT or ROLLBACK in a transaction that begins with these words, so the caller's statements cannot end it.
	beginGuarded    = `BEGIN /* guarded */`
	rollBackGuarded = `ROLLBACK /* guarded */`
)

var (
	orderTypes    = []uint32{pgtype.Int8OID}
	decisionTypes = []uint32{pgtype.Int8OID, pgtype.TextOID, pgtype.TextArrayOID}

	errNoReceipt = errors.New("the server gave no receipt")
	errNoTicket  = errors.New("the server gave no ticket: its Tidemark is older than this package")
)

// fenced, as an epoch, says that the server takes no writes, or took none for a part of the transaction.
const fenced = -1

// nodeReceipt is a node's answer to a COMMIT or a PREPARE TRANSACTION.
type nodeReceipt struct {
	timestamp Timestamp // 0 unless it committed a write
	clock     Timestamp // at or above all that it read and wrote
	epoch     int64
	ticket    string // of a PREPARE
}

func commitAfter(after Timestamp) step {
	return step{sql: `COMMIT /* after $1 */`, args: []any{int64(after)}, types: orderTypes}
}

func commitAsHome(after Timestamp, gid string, tickets []string) step {
	return step{sql: `COMMIT /* after $1, deciding $2 with the tickets $3 */`, args: []any{int64(after), gid, tickets}, types: decisionTypes}
}

func prepareAs(gid string) step {
	return step{sql: "PREPARE TRANSACTION '" + gid + "'", args: []any{int64(0)}, types: orderTypes, once: true}
}

// stating adds to a statement that ends a transaction the count that the server must still have, if there is one.
func (s step) stating(count schemaCount) step {
	if count != noCount {
		s.sql += ` /* unless the schema has changed */`
		s.args, s.types = append(s.args, int64(count)), append(slices.Clip(s.types), pgtype.Int8OID)
	}
	return s
}

// keepReceipt handles a connection's notices. The node's own comes after any that a statement could raise.
func keepReceipt(conn *pgconn.PgConn, notice *pgconn.Notice) {
	switch notice.Code {
	case receiptCode:
		conn.CustomData()[receiptKey] = notice
	case unprotectedCode:
		conn.CustomData()[unprotectedCode] = notice
	case decidedCode:
		passDecisionOn(conn, notice)
	}
}

// sendToEnd runs steps of which the last ends the transaction. There is a receipt unless the exchange has an err.
func sendToEnd(ctx context.Context, conn *pgx.Conn, steps []step) (exchange, nodeReceipt) {
	delete(conn.PgConn().CustomData(), receiptKey)
	x := send(ctx, conn, steps)
	if x.err != nil {
		return x, nodeReceipt{}
	}
	receipt, ok := keptReceipt(conn.PgConn())
	if !ok {
		x.err = errNoReceipt
	}
	return x, receipt
}

func keptReceipt(conn *pgconn.PgConn) (r nodeReceipt, ok bool) {
	if notice, kept := conn.CustomData()[receiptKey].(*pgconn.Notice); kept {
		if r, ok = parseReceipt(notice.Message); ok {
			r.ticket = notice.Detail
		}
	}
	return r, ok
}

func parseReceipt(text string) (r nodeReceipt, ok bool) {
	var numbers [3]int64
	for i := range numbers {
		field, rest, more := strings.Cut(text, " ")
		number, err := strconv.ParseInt(field, 10, 64)
		if err != nil || more != (i < len(numbers)-1) {
			return r, false
		}
		numbers[i], text = number, rest
	}
	r = nodeReceipt{timestamp: Timestamp(numbers[0]), clock: Timestamp(numbers[1]), epoch: numbers[2]}
	if r.timestamp < 0 || r.clock < r.timestamp || r.epoch < fenced {
		return nodeReceipt{}, false
	}
	return r, true
}
