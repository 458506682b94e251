package seed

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

// Packer sends byte strings of any size, compressed.
type Packer struct {
	send    func(*wire.Parcel) error
	encoder *zstd.Encoder
}

// NewPacker gives a Packer that hands its parcels to send.
func NewPacker(send func(*wire.Parcel) error) Packer {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		panic(err) // the options are constants
	}
	return Packer{send, encoder}
}

// Pack sends one byte string.
func (p Packer) Pack(b []byte) error {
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
func (p Packer) packLong(size int64, write func(io.Writer) error) error {
	if err := p.send(&wire.Parcel{LongSize: size}); err != nil {
		return err
	}
	pieces := bufio.NewWriterSize(p, parcelSize/2)
	if err := write(pieces); err != nil {
		return err
	}
	return pieces.Flush()
}

func (p Packer) Write(piece []byte) (int, error) { return len(piece), p.Pack(piece) }

// Unpacker is the inverse of Packer.
type Unpacker struct {
	receive func() (*wire.Parcel, error)
	decoder *zstd.Decoder
}

// NewUnpacker gives an Unpacker that takes its parcels from receive.
func NewUnpacker(receive func() (*wire.Parcel, error)) Unpacker {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxUnpacked))
	if err != nil {
		panic(err) // the options are constants
	}
	return Unpacker{receive, decoder}
}

// long reads what follows a parcel with a LongSize.
func (u Unpacker) long(size int64) io.Reader { return io.LimitReader(&longReader{from: u}, size) }

type longReader struct {
	from  Unpacker
	piece bytes.Reader
}

func (r *longReader) Read(b []byte) (int, error) {
	for r.piece.Len() == 0 {
		piece, other, err := r.from.Unpack()
		if err != nil {
			return 0, err
		} else if other != nil {
			return 0, io.ErrUnexpectedEOF
		}
		r.piece.Reset(piece)
	}
	return r.piece.Read(b)
}

// Unpack gives the next byte string, or else a parcel that holds something other than data.
func (u Unpacker) Unpack() (b []byte, other *wire.Parcel, err error) {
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
