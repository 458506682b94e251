package database

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/internal/change"
)

// pieceSize is that of tidemark.pieces.
const pieceSize = 4 << 20

// EachDelta reads a query whose last column is tidemark.pieces of a delta, and scans the other columns. A Flow is good
// only until visit returns.
func EachDelta(rows pgx.Rows, scans []any, visit func(change.Flow) error) error {
	defer rows.Close()
	p := &pieces{rows: rows}
	p.scans = append(scans[:len(scans):len(scans)], &p.unread)
	for rows.Next() {
		if err := p.scan(); err != nil {
			return err
		}
		flow := change.Flow{Head: p.unread}
		if p.more {
			flow = change.Flow{Rest: p}
		}
		if err := visit(flow); err != nil {
			return err
		}
		if p.more {
			if _, err := io.Copy(io.Discard, p); err != nil {
				return err
			}
		}
	}
	return rows.Err()
}

// pieces reads one value from the rows that it was cut into.
type pieces struct {
	rows   pgx.Rows
	scans  []any
	unread pgtype.DriverBytes
	more   bool
}

func (p *pieces) scan() error {
	err := p.rows.Scan(p.scans...)
	p.more = len(p.unread) == pieceSize
	return err
}

func (p *pieces) Read(b []byte) (int, error) {
	for len(p.unread) == 0 {
		if !p.more {
			return 0, io.EOF
		}
		if !p.rows.Next() {
			return 0, cmp.Or(p.rows.Err(), io.ErrUnexpectedEOF)
		}
		if err := p.scan(); err != nil {
			return 0, err
		}
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}

// ExecLong runs a statement whose one parameter is a bytea of the given size, and sends that as write produces it. pgx
// would hold the value, and copy it twice. If write fails, the connection is closed.
func ExecLong(ctx context.Context, conn *pgx.Conn, sql string, size int64, write func(io.Writer) error) error {
	pg := conn.PgConn()
	if err := pg.SyncConn(ctx); err != nil {
		return err
	}
	if err := sendLong(ctx, pg, sql, size, write); err != nil {
		pg.Conn().Close() // half a message has gone, so not even a goodbye may follow
		Close(conn)
		return cmp.Or(context.Cause(ctx), err)
	}
	var failure error
	for {
		message, err := pg.ReceiveMessage(ctx)
		if err != nil {
			Close(conn)
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			return failure
		}
	}
}

func sendLong(ctx context.Context, pg *pgconn.PgConn, sql string, size int64, write func(io.Writer) error) error {
	socket := pg.Conn()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	start, err := (&pgproto3.Parse{Query: sql, ParameterOIDs: []uint32{pgtype.ByteaOID}}).Encode(nil)
	if err != nil {
		return err
	}
	// Bind: no portal and no statement name, one format which is binary, and one parameter. It ends with no result formats.
	fields, end := []byte{0, 0, 0, 1, 0, 1, 0, 1}, []byte{0, 0}
	start = binary.BigEndian.AppendUint32(append(start, 'B'), uint32(4+len(fields)+4+len(end))+uint32(size))
	start = binary.BigEndian.AppendUint32(append(start, fields...), uint32(size))
	if _, err := socket.Write(start); err != nil {
		return err
	}
	value := &exactWriter{socket, size}
	if err := write(value); err != nil {
		return err
	}
	if value.left != 0 {
		return fmt.Errorf("a value of %d bytes ended %d bytes early", size, value.left)
	}
	end, _ = (&pgproto3.Execute{}).Encode(end)
	end, _ = (&pgproto3.Sync{}).Encode(end)
	_, err = socket.Write(end)
	return err
}

// exactWriter keeps a value that is longer than promised from being taken for further messages.
type exactWriter struct {
	to   io.Writer
	left int64
}

func (w *exactWriter) Write(b []byte) (int, error) {
	if w.left -= int64(len(b)); w.left < 0 {
		return 0, io.ErrShortWrite
	}
	return w.to.Write(b)
}
