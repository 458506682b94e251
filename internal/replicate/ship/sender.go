package ship

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// heartbeatEvery lets the twin tell a quiet node from a dead link.
	heartbeatEvery = 250 * time.Millisecond
	// cutsPerFrame bounds a frame after a long wait for a mark.
	cutsPerFrame = 64
	// piecesAtOnce is how many pieces of a large transaction are compressed while the next is hashed. Compressing takes twice as
	// long as hashing or decoding.
	piecesAtOnce = 3
)

// sender turns parcels into frames. Sending blocks while the twin gives no credit, which in turn stops decoding, so the
// backlog stays in the primary's WAL and not in memory.
type sender struct {
	stream     wire.Feed_ShipServer
	compressor *zstd.Encoder
	counters   *counters
	signer     *word.Signer

	packing []packingPiece // oldest first

	mu     sync.Mutex
	number uint64
}

// packingPiece is a frame whose records are being compressed.
type packingPiece struct {
	frame  *wire.Frame
	of     *openTransaction
	packed chan struct{}
}

func newSender(stream wire.Feed_ShipServer, c *counters, signer *word.Signer) (*sender, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(piecesAtOnce), zstd.WithWindowSize(512<<10))
	return &sender{stream: stream, compressor: compressor, counters: c, signer: signer}, err
}

func (s *sender) send(p parcel) error {
	if p.of != nil && len(p.records) <= wire.MaxFrameRecords {
		return s.startPiece(p)
	}
	if err := s.finishPieces(0); err != nil {
		return err
	}
	if p.outcome != nil {
		return s.sendFrame(&wire.Frame{Outcome: p.outcome})
	}
	for len(p.records) > 0 || len(p.cuts) > 0 {
		frame := &wire.Frame{}
		if size := min(len(p.records), wire.MaxFrameRecords); size > 0 {
			s.pack(frame, p.records[:size], p.of)
			p.records = p.records[size:]
			frame.Remaining, frame.Low, frame.High = uint64(len(p.records)), int64(p.low), int64(p.high)
			frame.SchemaChanges, p.schemaChanges = p.schemaChanges, 0
		}
		if len(p.records) == 0 {
			n := min(len(p.cuts), cutsPerFrame)
			frame.Cuts, p.cuts = p.cuts[:n], p.cuts[n:]
		}
		if err := s.sendFrame(frame); err != nil {
			return err
		}
		if u := frame.LastCut(); u != 0 {
			s.counters.shipped.Store(int64(u))
		}
	}
	return nil
}

// startPiece leaves a piece to be sent once it is compressed, and in any case before the next frame of another kind.
func (s *sender) startPiece(p parcel) error {
	if err := s.finishPieces(piecesAtOnce - 1); err != nil {
		return err
	}
	piece := packingPiece{&wire.Frame{Piece: p.of.nextPiece(), SchemaChanges: p.schemaChanges}, p.of, make(chan struct{})}
	records := slices.Clone(p.records)
	go func() {
		s.compress(piece.frame, records)
		close(piece.packed)
	}()
	s.packing = append(s.packing, piece)
	return nil
}

// finishPieces sends all but the newest few of the pieces that have been started.
func (s *sender) finishPieces(leave int) error {
	for len(s.packing) > leave {
		piece := s.packing[0]
		s.packing = slices.Delete(s.packing, 0, 1)
		<-piece.packed
		piece.of.noteSent(piece.frame)
		if err := s.sendFrame(piece.frame); err != nil {
			return err
		}
	}
	return nil
}

// pack puts records into a frame. If they are of an open transaction, the frame becomes its next piece.
func (s *sender) pack(frame *wire.Frame, records []byte, of *openTransaction) {
	s.compress(frame, records)
	if of != nil {
		frame.Piece = of.nextPiece()
		of.noteSent(frame)
	}
}

func (s *sender) compress(frame *wire.Frame, records []byte) {
	frame.Records, frame.RecordsSize = s.compressor.EncodeAll(records, make([]byte, 0, len(records)/3)), uint32(len(records))
	s.counters.decodedBytes.Add(int64(len(records)))
	s.counters.sentBytes.Add(int64(len(frame.Records)))
}

func (s *sender) sendFrame(frame *wire.Frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.signer.Sign(frame); err != nil {
		return err
	}
	s.number++
	frame.Number = s.number
	frame.Checksum = frame.Sum()
	return s.stream.Send(frame)
}

func (s *sender) heartbeats(ctx context.Context) error {
	for tick := time.Tick(heartbeatEvery); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick:
			if err := s.sendFrame(&wire.Frame{}); err != nil {
				return err
			}
		}
	}
}
