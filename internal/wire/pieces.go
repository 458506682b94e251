package wire

import (
	"errors"
	"hash"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// ErrSkipPieces is what a visitor of frames gives for an outcome whose pieces it does not need.
var ErrSkipPieces = errors.New("the pieces are not needed")

// CommitOf gives the commit to which some of the frame's records belong, given their B. For a piece, the frame must have been given its
// outcome. The result is zero if a savepoint has taken the records back. It makes no difference to ask again with the result.
func (f *Frame) CommitOf(begin change.Commit) change.Commit {
	o := f.Outcome
	if o == nil || begin.Timestamp != 0 || begin.LSN == 0 {
		return begin
	}
	if i, isEnd := slices.BinarySearch(o.RolledBack, uint64(begin.LSN)); isEnd || i%2 == 1 {
		return change.Commit{}
	}
	return o.Commit()
}

// Commit identifies the transaction.
func (o *Outcome) Commit() change.Commit {
	return change.Commit{Timestamp: fleet.Timestamp(o.Timestamp), LSN: fleet.LSN(o.Lsn), XID: o.Xid, Home: change.HomeNamed(o.Home)}
}

// WritePieceFields gives a hash the frame's piece and outcome, and nothing if it has neither.
func (f *Frame) WritePieceFields(h hash.Hash) {
	if p := f.Piece; p != nil {
		writeFields(h, []byte("piece"), p.Transaction, p.Number)
	}
	if o := f.Outcome; o != nil {
		writeFields(h, []byte("outcome"), o.Transaction, uint64(o.Timestamp), o.Lsn, uint64(o.Xid), o.Pieces, uint64(len(o.RolledBack)))
		writeFields(h, nil, slices.Clip(o.RolledBack)...)
	}
}
