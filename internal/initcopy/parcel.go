package initcopy

import (
	"bufio"
	"bytes"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	parcelSize = 2 << 20
	// maxUnpacked is the most that PostgreSQL can put in one value, so in one delta. Only a huge row comes near it.
	maxUnpacked = 1 << 30
)

// packer sends byte strings of any size, compressed.
type packer struct {
	send    func(*wire.Parcel) error
	encoder *zstd.Encoder
}

func newPacker(send func(*wire.Parcel) error) packer {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		panic(err) // the options are constants
	}
	return packer{send, encoder}
}

func (p packer) pack(b []byte) error {
	for frame := p.encoder.EncodeAll(b, nil); len(frame) > 0; {
		n := min(len(frame), parcelSize)
		if err := p.send(&wire.Parcel{Data: frame[:n], More: n < len(frame)}); err != nil {
			return err
		}
		frame = frame[n:]
	}
	return nil
}

// packLong sends a delta of the given size in pieces, as write produces it.
func (p packer) packLong(size int64, write func(io.Writer) error) error {
	if err := p.send(&wire.Parcel{LongSize: size}); err != nil {
		return err
	}
	pieces := bufio.NewWriterSize(p, parcelSize/2)
	if err := write(pieces); err != nil {
		return err
	}
	return pieces.Flush()
}

func (p packer) Write(piece []byte) (int, error) { return len(piece), p.pack(piece) }

// unpacker is the inverse of packer.
type unpacker struct {
	receive func() (*wire.Parcel, error)
	decoder *zstd.Decoder
}

func newUnpacker(receive func() (*wire.Parcel, error)) unpacker {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxUnpacked))
	if err != nil {
		panic(err) // the options are constants
	}
	return unpacker{receive, decoder}
}

// long reads what follows a parcel with a LongSize.
func (u unpacker) long(size int64) io.Reader { return io.LimitReader(&longReader{from: u}, size) }

type longReader struct {
	from  unpacker
	piece bytes.Reader
}

func (r *longReader) Read(b []byte) (int, error) {
	for r.piece.Len() == 0 {
		piece, other, err := r.from.unpack()
		if err != nil {
			return 0, err
		} else if other != nil {
			return 0, io.ErrUnexpectedEOF
		}
		r.piece.Reset(piece)
	}
	return r.piece.Read(b)
}

// unpack gives the next byte string, or else a parcel that holds something other than data.
func (u unpacker) unpack() (b []byte, other *wire.Parcel, err error) {
	var frame []byte
	for more := true; more; {
		parcel, err := u.receive()
		if err != nil {
			return nil, nil, wire.FromStatus(err)
		}
		if len(parcel.Digest) > 0 || parcel.LongSize > 0 {
			return nil, parcel, nil
		}
		if frame, more = append(frame, parcel.Data...), parcel.More; len(frame) > maxUnpacked+parcelSize {
			return nil, nil, problem.New(problem.Corrupt, "could not read the copy: the twin sent a frame with no end")
		}
	}
	if b, err = u.decoder.DecodeAll(frame, nil); err != nil {
		return nil, nil, problem.New(problem.Corrupt, "could not decompress a part of the copy: %w", err)
	}
	return b, nil, nil
}
