package ship

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Compressing a change takes about as long as decoding it, so two goroutines keep up with the WAL sender.
	compressors = 2
	// parcelsUnderWay bounds those that have been hashed and are not yet sent.
	parcelsUnderWay = 2 * compressors
)

// pipeline compresses and sends parcels on other goroutines, while its own goes on to hash the next. They leave in order.
type pipeline struct {
	out     *sender
	stop    func(error)
	buffers chan []byte
	// last gets the result of all the parcels so far, once the newest has left.
	last chan error
}

func newPipeline(out *sender, stop func(error)) *pipeline {
	line := &pipeline{out: out, stop: stop, buffers: make(chan []byte, parcelsUnderWay), last: make(chan error, 1)}
	for range parcelsUnderWay {
		line.buffers <- nil
	}
	line.last <- nil
	return line
}

// send returns once a parcel, and all before it, have left.
func (line *pipeline) send(p parcel) error {
	err := <-line.last
	if err == nil {
		err = line.out.send(line.out.frames(p))
	}
	line.last <- err
	return err
}

// sendSoon may return earlier, with a copy of the records. A failure then stops the stream.
func (line *pipeline) sendSoon(p parcel) error {
	if len(p.records) == 0 || len(p.records) > wire.MaxFrameRecords {
		return line.send(p)
	}
	// Parcels are compressed in any order, and only this goroutine may touch an open transaction.
	if p.of != nil {
		p.piece, p.of = p.of.nextPiece(line.out.spooled.Load()), nil
	}
	p.records = append(<-line.buffers, p.records...)
	before, done := line.last, make(chan error, 1)
	line.last = done
	go func() {
		frames := slices.Collect(line.out.frames(p))
		err := <-before
		if err == nil {
			err = line.out.send(slices.Values(frames))
		}
		if err != nil {
			line.stop(err)
		}
		done <- err
		line.buffers <- p.records[:0]
	}()
	return nil
}
