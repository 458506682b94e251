package checksum

import (
	"cmp"
	"io"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
)

// ApplyFlow is Apply for a delta of any size. After an error the Sum is useless.
func (s *Sum) ApplyFlow(f change.Flow) error {
	if f.Rest == nil {
		return s.Apply(f.Head)
	}
	return s.ApplyFrom(f.Reader())
}

// Watch hashes a delta while use reads all of it.
func Watch(f change.Flow, use func(change.Flow) error) (*Sum, error) {
	sum := new(Sum)
	if f.Rest == nil {
		return sum, cmp.Or(sum.Apply(f.Head), use(f))
	}
	seen, shown := io.Pipe()
	hashed := make(chan error)
	go func() {
		err := sum.ApplyFrom(seen)
		seen.CloseWithError(err)
		hashed <- err
	}()
	err := use(change.Flow{Rest: io.TeeReader(f.Reader(), shown)})
	shown.CloseWithError(err)
	return sum, cmp.Or(err, <-hashed)
}

// ApplyFrom is Apply for a delta that is read as it is hashed.
func (s *Sum) ApplyFrom(delta io.Reader) error {
	// A delta is more often long because it has many rows, and those take the usual, faster way.
	buffer := make([]byte, 64<<10)
	return change.EachImage(delta, func(image io.Reader, size int64, isNew bool) error {
		if size > int64(len(buffer)) {
			return s.ChangeFrom(image, size, isNew)
		}
		if _, err := io.ReadFull(image, buffer[:size]); err != nil {
			return err
		}
		if isNew {
			s.Change(change.Pair{New: buffer[:size]})
		} else {
			s.Change(change.Pair{Old: buffer[:size]})
		}
		return nil
	})
}

// ChangeFrom puts one image in, or takes it out.
func (s *Sum) ChangeFrom(image io.Reader, size int64, isNew bool) error {
	buffer := make([]byte, 64<<10)
	return change.EachPiece(image, size, func(p change.Piece) error {
		hasher, rows := blake3.New(len(lanes{}), nil), int64(1)
		if p.ValueOf != 0 {
			hasher.Write(change.AppendElementHead(nil, p.ValueOf, p.Key))
			rows = 0
		}
		if _, err := io.CopyBuffer(hasher, struct{ io.Reader }{p.Body}, buffer); err != nil {
			return err
		}
		stretched := lanes(hasher.Sum(nil))
		s.count(&stretched, isNew, rows)
		return nil
	})
}
