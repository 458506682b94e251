package spool

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const piecesSuffix = ".pieces"

// Transaction is a large transaction that arrives in pieces while it runs on the primary.
//
// Its pieces have no timestamp yet, and it may stay open for hours. Among the other frames they would keep every later file
// from being freed, so they have a file of their own. Only the outcome of a commit enters the index, and it stands for the
// pieces there. A transaction that is still open ends with its stream, because the next stream sends it again from its start.
type Transaction struct {
	spool *Spool
	id    uint64
	// file is named at random, since two streams from another server may bring the same id. It has no header.
	file    *segment
	pieces  []piece // does not change after the commit
	weight  int64
	state   transactionState
	gone    chan struct{} // closed when it is discarded
	givenBy *Reader       // to be applied early
}

type transactionState int

const (
	running transactionState = iota
	committed
	discarded
)

type piece struct {
	location
	// after is the highest timestamp among the commits that came before it, on any of which its rows may depend.
	after fleet.Timestamp
}

func piecesName(number uint64) string { return fmt.Sprintf("%016x%s", number, piecesSuffix) }

func (s *Spool) writePiece(frame *wire.Frame) error {
	id := frame.Piece.Transaction
	if frame.Piece.Number == 0 {
		if earlier := s.open[id]; earlier != nil {
			s.discard(earlier)
		}
		name := rand.Uint64()
		file, err := createSegment(s.dir, piecesName(name), name)
		if err != nil {
			return err
		}
		s.open[id], s.folderDirty = &Transaction{spool: s, id: id, file: file, gone: make(chan struct{})}, true
	}
	t := s.open[id]
	if t == nil || frame.Piece.Number != uint64(len(t.pieces)) {
		return lacksPieces()
	}
	at, err := t.file.write(frame, &s.buffer)
	if err != nil {
		return err
	}
	t.add(at, frame)
	s.announce()
	return nil
}

func (t *Transaction) add(at location, frame *wire.Frame) {
	t.pieces = append(t.pieces, piece{at, t.spool.highest})
	t.weight += weigh(frame)
	t.spool.bytes += int64(at.size)
}

func lacksPieces() error {
	return problem.New(problem.Corrupt, "could not continue a large transaction: some of its pieces have not arrived").
		WithHint("Nothing is lost: it is sent again. If this repeats, check what lies on the link.")
}

// concernedBy gives the open transaction that a frame commits, or nil if it commits none. It names that one's file in the frame.
func (s *Spool) concernedBy(frame *wire.Frame) (*Transaction, error) {
	if frame.Outcome == nil {
		return nil, nil
	}
	t := s.open[frame.Outcome.Transaction]
	if t == nil || uint64(len(t.pieces)) != frame.Outcome.Pieces {
		return nil, lacksPieces()
	}
	frame.PiecesFile = t.file.number
	return t, nil
}

func (s *Spool) discard(t *Transaction) {
	if t.state == running {
		delete(s.open, t.id)
	}
	t.state = discarded
	close(t.gone)
	t.file.remove()
	s.bytes -= t.file.end
	s.freed++
	s.announce()
}

func (s *Spool) discardOpen() {
	for _, t := range s.open {
		s.discard(t)
	}
}

// files lists the segments and the files of pieces.
func (s *Spool) files() []*segment {
	files := slices.Clone(s.segments)
	for _, segment := range s.segments {
		if segment.commits != nil {
			files = append(files, segment.commits.file)
		}
	}
	for _, t := range s.open {
		files = append(files, t.file)
	}
	return files
}

// read gives a piece, and lets go of the lock meanwhile. It gives nil if the transaction has been discarded, or if the piece is
// damaged. If the transaction is still open, damage ends its stream, so that it is received again.
func (t *Transaction) read(i int) *wire.Frame {
	s, at := t.spool, t.pieces[i]
	s.mu.Unlock()
	frame, err := at.read()
	s.mu.Lock()
	if err != nil && t.state == running {
		s.discardOpen()
		s.stream = nil
	}
	return frame
}

// eachPiece visits a committed transaction's pieces, from the given one on. It needs no lock.
func (t *Transaction) eachPiece(from int, visit func(*wire.Frame) error) error {
	for _, p := range t.pieces[from:] {
		frame, err := p.read()
		if err != nil {
			return err
		}
		if err := visit(frame); err != nil {
			return err
		}
	}
	return nil
}

// withPieces gives a visitor for the entry's frame. If that is an outcome, it goes on to visit each piece, with the outcome and
// its window put in.
func (e entry) withPieces(visit func(*wire.Frame) error) func(*wire.Frame) error {
	if e.commits == nil {
		return visit
	}
	return func(last *wire.Frame) error {
		if err := visit(last); errors.Is(err, wire.ErrSkipPieces) {
			return nil
		} else if err != nil {
			return err
		}
		return e.commits.eachPiece(0, func(frame *wire.Frame) error {
			frame.Outcome, frame.Low, frame.High = last.Outcome, last.Low, last.High
			return visit(frame)
		})
	}
}

// loadTransaction takes up the pieces of an outcome that an earlier process wrote. It gives nil unless they are all there.
func (s *Spool) loadTransaction(last *wire.Frame) *Transaction {
	file, err := os.OpenFile(filepath.Join(s.dir, piecesName(last.PiecesFile)), os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	t := &Transaction{spool: s, id: last.Outcome.Transaction, state: committed, gone: make(chan struct{})}
	t.file = &segment{number: last.PiecesFile, file: file, dirty: true}
	in := bufio.NewReaderSize(file, 1<<20)
	for number := range last.Outcome.Pieces {
		frame := &wire.Frame{}
		length := scanRecord(in, frame)
		if length == 0 || frame.Piece.GetTransaction() != t.id || frame.Piece.GetNumber() != number {
			s.discard(t)
			return nil
		}
		t.add(location{t.file, t.file.end, uint32(length)}, frame)
		t.file.end += int64(length)
	}
	return t
}

// removeStrayPieces removes the files of transactions that were still open when an earlier process ended.
func (s *Spool) removeStrayPieces(found []os.DirEntry) {
	inUse := map[string]bool{}
	for _, file := range s.files() {
		inUse[file.file.Name()] = true
	}
	for _, entry := range found {
		if path := filepath.Join(s.dir, entry.Name()); strings.HasSuffix(path, piecesSuffix) && !inUse[path] {
			os.Remove(path)
		}
	}
}
