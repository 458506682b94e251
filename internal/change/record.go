package change

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Kind is a record's type byte.
type Kind byte

// The kinds of record.
const (
	KindBegin  Kind = 'B'
	KindRow    Kind = 'R'
	KindSchema Kind = 'S'
	KindMark   Kind = 'M'
	// KindSetval is a position that a transaction has given a sequence, from format 5 on. It needs no KindBegin, and the twin is not sent it.
	KindSetval Kind = 'Q'
	// KindVerdict comes just before a mark, from format 4 on.
	KindVerdict Kind = 'V'
	// These two end a transaction that came in pieces, or a part of one. Each has a message to itself.
	KindCommit Kind = 'C'
	KindAbort  Kind = 'A'
)

// Commit identifies a committed transaction. In a piece of an open one it has no Timestamp, and its LSN is that of the changes that follow.
// In an abort, the LSN is the first that is taken back.
type Commit struct {
	Timestamp fleet.Timestamp
	LSN       fleet.LSN // where its commit record starts
	XID       uint32
	Home      Home
}

// Record is one entry of a message from the output plugin.
type Record struct {
	Kind   Kind
	Commit Commit     // for all but a mark: the transaction that it belongs to
	Table  TableID    // for a row or a setval
	Row    Pair       // for a row
	Schema []byte     // for a schema change: its JSON
	Mark   fleet.Mark // for a mark
	Sound  []byte     // for a verdict: fleet.Runs
	Value  int64      // for a setval
	Called bool       // likewise
	Raw    []byte     // the whole record
}

// EachRecord calls visit for every record of a message, until it fails. The record is reused between calls.
func EachRecord(message []byte, visit func(*Record) error) error {
	var r Record
	inCommit := false
	for c := (cursor{rest: message}); len(c.rest) > 0; {
		start := c.rest
		r.Kind = Kind(c.take(1)[0])
		valid := inCommit
		switch r.Kind {
		case KindBegin, KindCommit, KindAbort:
			r.Commit = c.commit()
			inCommit, valid = r.Kind == KindBegin, true
		case KindSetval:
			r.Commit = c.commit()
			r.Table, r.Value = TableID(c.uint64()), int64(c.uint64())
			called := string(c.take(1))
			r.Called, valid = called == "\x01", called <= "\x01"
		case KindRow:
			r.Table, r.Row = TableID(c.uint64()), c.pair()
		case KindSchema:
			r.Schema = c.take(c.uvarint())
		case KindVerdict:
			r.Sound = c.take(c.uvarint())
			inCommit, valid = false, true
		case KindMark:
			r.Mark = fleet.Mark{Resolved: fleet.Timestamp(c.uint64()), LSN: fleet.LSN(c.uint64())}
			inCommit, valid = false, true
		default:
			valid = false
		}
		if c.short || !valid {
			return malformed("message", len(message))
		}
		r.Raw = start[:len(start)-len(c.rest)]
		if err := visit(&r); err != nil {
			return err
		}
	}
	return nil
}

func (c *cursor) commit() Commit {
	return Commit{fleet.Timestamp(c.uint64()), fleet.LSN(c.uint64()), c.uint32(), c.home()}
}

func (c Commit) appendTo(b []byte) []byte {
	be := binary.BigEndian
	return c.Home.appendTo(be.AppendUint32(be.AppendUint64(be.AppendUint64(b, uint64(c.Timestamp)), uint64(c.LSN)), c.XID))
}

// AppendTo encodes the record as the output plugin does.
func (r Record) AppendTo(b []byte) []byte {
	be := binary.BigEndian
	b = append(b, byte(r.Kind))
	switch r.Kind {
	case KindBegin, KindCommit, KindAbort:
		b = r.Commit.appendTo(b)
	case KindSetval:
		b = append(be.AppendUint64(be.AppendUint64(r.Commit.appendTo(b), uint64(r.Table)), uint64(r.Value)), 0)
		if r.Called {
			b[len(b)-1] = 1
		}
	case KindRow:
		b = Delta(be.AppendUint64(b, uint64(r.Table))).Append(r.Row)
	case KindSchema:
		b = append(binary.AppendUvarint(b, uint64(len(r.Schema))), r.Schema...)
	case KindVerdict:
		b = append(binary.AppendUvarint(b, uint64(len(r.Sound))), r.Sound...)
	case KindMark:
		b = be.AppendUint64(be.AppendUint64(b, uint64(r.Mark.Resolved)), uint64(r.Mark.LSN))
	}
	return b
}

// IsOfOpenTransaction reports whether a message is a piece, a commit or an abort. No message has both such records and others.
func IsOfOpenTransaction(message []byte) bool {
	c := cursor{rest: message}
	kind := Kind(c.take(1)[0])
	return kind == KindCommit || kind == KindAbort || kind == KindBegin && c.uint64() == 0
}
