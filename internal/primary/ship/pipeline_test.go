package ship

import (
	"bytes"
	"errors"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

var errLinkBroke = errors.New("the link broke")

// failingOnce keeps the frames that it is sent, but for one.
type failingOnce struct {
	wire.Feed_ShipServer
	at     uint64
	frames []*wire.Frame
}

func (s *failingOnce) Send(f *wire.Frame) error {
	if f.Number == s.at {
		return errLinkBroke
	}
	s.frames = append(s.frames, f)
	return nil
}

func TestParcelsLeaveInOrderAndNoneAfterAFailure(t *testing.T) {
	const delivered = 150
	stream := &failingOnce{at: delivered + 1}
	out, err := newSender(stream, &counters{}, &word.Signer{})
	pgtest.Must(t, err)
	var stopped error
	line := newPipeline(out, func(err error) { stopped = err })
	var message, want []byte
	for i := range 200 {
		// Small parcels follow large ones, and the reader uses its buffer again at once.
		message = append(message[:0], bytes.Repeat([]byte{byte(i)}, 1+i%3*100_000)...)
		if i < delivered {
			want = append(want, message...)
		}
		if i%17 == 0 {
			err = line.send(parcel{records: message})
		} else {
			err = line.sendSoon(parcel{records: message})
		}
		if err != nil && i < delivered {
			t.Fatal(err)
		}
	}
	if err := line.send(parcel{}); err != errLinkBroke || stopped != errLinkBroke {
		t.Errorf("it ended with %v, and stopped the stream with %v", err, stopped)
	}
	decoder, err := zstd.NewReader(nil)
	pgtest.Must(t, err)
	defer decoder.Close()
	var got []byte
	for _, f := range stream.frames {
		got, err = decoder.DecodeAll(f.Records, got)
		pgtest.Must(t, err)
	}
	if !bytes.Equal(got, want) {
		t.Errorf("%d bytes arrived, which are not the %d that came before the failure", len(got), len(want))
	}
}

func TestPiecesAreNumberedInTheirOrder(t *testing.T) {
	stream := &failingOnce{}
	out, err := newSender(stream, &counters{}, &word.Signer{})
	pgtest.Must(t, err)
	line := newPipeline(out, func(err error) { t.Error(err) })
	open := []*openTransaction{{id: 0}, {id: 1}}
	for i := range 120 {
		// A small piece is compressed sooner than the large one before it, and the largest take two frames.
		size := []int{300_000, 1, 1, 1, wire.MaxFrameRecords + 1}[i%5]
		pgtest.Must(t, line.sendSoon(parcel{records: make([]byte, size), of: open[i%2]}))
	}
	pgtest.Must(t, line.send(parcel{}))
	var arrived [2]uint64
	for _, f := range stream.frames {
		if f.Piece.Number != arrived[f.Piece.Transaction] {
			t.Fatalf("piece %d came after %d others", f.Piece.Number, arrived[f.Piece.Transaction])
		}
		arrived[f.Piece.Transaction]++
	}
	if arrived != [2]uint64{open[0].pieces, open[1].pieces} || len(stream.frames) != 144 {
		t.Errorf("%v pieces arrived, and the outcomes would name %d and %d", arrived, open[0].pieces, open[1].pieces)
	}
}
