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
)

// Commit identifies a committed transaction.
type Commit struct {
	Timestamp fleet.Timestamp
	LSN       fleet.LSN // where its commit record starts
	XID       uint32
}

// Record is one entry of a message from the output plugin.
type Record struct {
	Kind   Kind
	Commit Commit     // for all but a mark: the transaction that it belongs to
	Table  TableID    // for a row
	Row    Pair       // for a row
	Schema []byte     // for a schema change: its JSON
	Mark   fleet.Mark // for a mark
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
		case KindBegin:
			r.Commit = Commit{fleet.Timestamp(c.uint64()), fleet.LSN(c.uint64()), c.uint32()}
			inCommit, valid = true, true
		case KindRow:
			r.Table, r.Row = TableID(c.uint64()), c.pair()
		case KindSchema:
			r.Schema = c.take(c.uvarint())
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

// AppendTo encodes the record as the output plugin does.
func (r Record) AppendTo(b []byte) []byte {
	be := binary.BigEndian
	b = append(b, byte(r.Kind))
	switch r.Kind {
	case KindBegin:
		b = be.AppendUint32(be.AppendUint64(be.AppendUint64(b, uint64(r.Commit.Timestamp)), uint64(r.Commit.LSN)), r.Commit.XID)
	case KindRow:
		b = Delta(be.AppendUint64(b, uint64(r.Table))).Append(r.Row)
	case KindSchema:
		b = append(binary.AppendUvarint(b, uint64(len(r.Schema))), r.Schema...)
	case KindMark:
		b = be.AppendUint64(be.AppendUint64(b, uint64(r.Mark.Resolved)), uint64(r.Mark.LSN))
	}
	return b
}
