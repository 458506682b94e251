package spool

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func pieceFrame(number, place uint64) *wire.Frame {
	f := frame(number, 0, 0, 0)
	f.Piece = &wire.Piece{Transaction: 7, Number: place}
	return f
}

func outcomeFrame(number uint64, at int64, pieces uint64) *wire.Frame {
	return &wire.Frame{Number: number, Low: at, High: at, Outcome: &wire.Outcome{Transaction: 7, Timestamp: at, Pieces: pieces}}
}

func TestPiecesAreReadAtTheirOutcomeAndFreedWithIt(t *testing.T) {
	s := create(t, 1<<20, pieceFrame(1, 0), frame(2, 5, 5, 10), pieceFrame(3, 1), frame(4, 12, 12, 0), outcomeFrame(5, 15, 2), frame(6, 18, 18, 20))
	expect(t, s, 10, 2)
	expect(t, s, 20, 4, 5, 1, 3, 6)
	if held := s.Holding(); held.Bytes != 0 || held.Weight != 0 {
		t.Fatalf("it still holds %+v", held)
	}
}

func TestANewStreamDropsTheOpenTransactions(t *testing.T) {
	s := create(t, 1<<20, pieceFrame(1, 0), frame(2, 5, 5, 10))
	expect(t, s, 10, 2)
	if err := s.Begin().Append(t.Context(), outcomeFrame(1, 15, 1)); !problem.Has(err, problem.Corrupt) || s.Size() != 0 {
		t.Fatalf("the commit of an earlier stream's pieces gave %v, and %d bytes are held", err, s.Size())
	}
}

func TestASpoolThatPiecesHaveFilledAsksForTheTransactionWhole(t *testing.T) {
	s := create(t, 3000, pieceFrame(1, 0), frame(2, 5, 5, 10), pieceFrame(3, 1))
	expect(t, s, 10, 2)
	s.Reader.Close()
	if err := s.Append(t.Context(), frame(4, 15, 15, 20)); err == nil || s.Size() != 0 || !s.Begin().Pieces.Refused {
		t.Fatalf("the append gave %v, and %d bytes are held", err, s.Size())
	}
}

func TestADamagedPieceCostsNoCutBeforeItsOutcome(t *testing.T) {
	s := create(t, 1<<20, pieceFrame(1, 0), frame(2, 5, 5, 10), outcomeFrame(3, 15, 1), frame(4, 18, 18, 20))
	if _, err := s.index[0].segment.file.WriteAt([]byte("damage"), s.index[0].offset+100); err != nil {
		t.Fatal(err)
	}
	err := s.Read(t.Context(), 20, func(*wire.Frame) error { return nil })
	if received := s.Holding().Received; !problem.Has(err, problem.Corrupt) || received != fleet.Timestamp(10) {
		t.Fatalf("the read gave %v, and the spool ends at %v", err, received)
	}
}
