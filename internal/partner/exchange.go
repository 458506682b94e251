package partner

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// callTimeout bounds one call of the server, which returns five times a second even if nothing is committed. It outlasts a lease, so
// that a server which was held up for a moment still has its partner, though etcd be away.
const callTimeout = 15 * time.Second

// question is what tidemark.peer_hear returns: see extension/src/node/partner.c.
type question struct {
	Number int64
	Note   Note
}

// numberedQuestion adds what follows it from format 4 on.
type numberedQuestion struct {
	question
	numbers numbering
}

// exchange calls tidemark.peer_hear. Every commit waits for that, so it uses the protocol's function call, which the server
// neither plans nor runs as a statement.
type exchange struct {
	conn     *pgconn.PgConn
	function uint32
	secret   int64
}

func newExchange(ctx context.Context, conn *pgx.Conn, secret int64) (*exchange, error) {
	e := &exchange{conn: conn.PgConn(), secret: secret}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := conn.QueryRow(ctx, `SELECT 'tidemark.peer_hear(bigint, bigint, bigint)'::regprocedure::oid`).Scan(&e.function)
	return e, err
}

// answer tells the server that a question has been heard, or none with 0, and waits for the next. It gives nil while the
// server's lease names another partner.
func (e *exchange) answer(number int64) (next *numberedQuestion, err error) {
	const binaryFormat = 1
	call := &pgproto3.FunctionCall{Function: e.function, ArgFormatCodes: []uint16{binaryFormat}, ResultFormatCode: binaryFormat}
	for _, argument := range []int64{e.secret, number, clock()} {
		call.Arguments = append(call.Arguments, binary.BigEndian.AppendUint64(nil, uint64(argument)))
	}
	if err := e.conn.Conn().SetDeadline(time.Now().Add(callTimeout)); err != nil {
		return nil, err
	}
	e.conn.Frontend().Send(call)
	if err := e.conn.Frontend().Flush(); err != nil {
		return nil, err
	}
	for {
		message, err := e.conn.Frontend().Receive()
		if err != nil {
			return nil, err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return nil, pgconn.ErrorResponseToPgError(m)
		case *pgproto3.FunctionCallResponse:
			if m.Result == nil {
				continue
			}
			next = new(numberedQuestion)
			size, err := binary.Decode(m.Result, binary.BigEndian, &next.question)
			if rest := len(m.Result) - size; err != nil || rest != 0 && rest != numberingSize {
				return nil, fmt.Errorf("the server sent a note of %d bytes", len(m.Result))
			}
			next.numbers = bytes.Clone(m.Result[size:])
		case *pgproto3.ReadyForQuery:
			return next, nil
		}
	}
}

// show has the server recognise a serial as its own. One that does not has fenced itself.
func (e *exchange) show(s Serial) error {
	if err := e.conn.Conn().SetDeadline(time.Now().Add(callTimeout)); err != nil {
		return err
	}
	const binaryFormat = 1
	result := e.conn.ExecParams(context.Background(), `SELECT WHERE tidemark.peer_recognise($1)`, [][]byte{s[:]}, nil, []int16{binaryFormat}, nil).Read()
	if result.Err == nil && len(result.Rows) == 0 {
		return errors.New("the server has been taken back to before its last note")
	}
	return result.Err
}
