package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// SchemaChanges stands for them where an Outcome lists tables.
const SchemaChanges change.TableID = 0

// ErrSkipPieces is how the visitor of an outcome says that it does not need that transaction's pieces.
var ErrSkipPieces = errors.New("the pieces are not needed")

// IsDiscard reports whether the frame only says that an open transaction's pieces will never count.
func (f *Frame) IsDiscard() bool {
	return f.Outcome != nil && f.Outcome.Timestamp == 0 && f.Piece == nil && f.RecordsSize == 0 && len(f.Cuts) == 0
}

// Placement encodes the frame's Piece and Outcome, for its checksum and its word. It is nil if the frame has neither.
func (f *Frame) Placement() (b []byte) {
	add := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.BigEndian.AppendUint64(b, n)
		}
	}
	if p := f.Piece; p != nil {
		add('P', p.Transaction, p.Number)
	}
	if o := f.Outcome; o != nil {
		add('O', o.Transaction, uint64(o.Timestamp), o.Lsn, uint64(o.Xid), o.Pieces, uint64(len(o.RolledBack)))
		add(o.RolledBack...)
		for _, table := range o.LeftOut {
			add(uint64(table))
		}
	}
	return b
}

// CommitOf gives the commit in which a change to a table counts, or the zero Commit if it was rolled back or is left out. begin
// is what the records say, which for a piece is only where the change lies in the log.
func (f *Frame) CommitOf(begin change.Commit, table change.TableID) change.Commit {
	o := f.Outcome
	if o == nil {
		return begin
	}
	// The place is odd within a range, and a range includes both its ends.
	place, found := slices.BinarySearch(o.RolledBack, uint64(begin.LSN))
	if found || place%2 == 1 || slices.Contains(o.LeftOut, int64(table)) {
		return change.Commit{}
	}
	return change.Commit{Timestamp: fleet.Timestamp(o.Timestamp), LSN: fleet.LSN(o.Lsn), XID: o.Xid}
}

// CommitOfRecord is CommitOf for one of the frame's records.
func (f *Frame) CommitOfRecord(r *change.Record) change.Commit {
	if r.Kind == change.KindSchema {
		return f.CommitOf(r.Commit, SchemaChanges)
	}
	return f.CommitOf(r.Commit, r.Table)
}
