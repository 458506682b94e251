package seed

import (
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

// unpack gives the next byte string, or else a digest.
func (u unpacker) unpack() (b, digest []byte, err error) {
	var frame []byte
	for more := true; more; {
		parcel, err := u.receive()
		if err != nil {
			return nil, nil, wire.FromStatus(err)
		}
		if len(parcel.Digest) > 0 {
			return nil, parcel.Digest, nil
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
