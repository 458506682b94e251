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
			return s.ChangeFrom(image, isNew)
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
func (s *Sum) ChangeFrom(image io.Reader, isNew bool) error {
	var stretched lanes
	hasher := blake3.New(len(stretched), nil)
	if _, err := io.CopyBuffer(hasher, image, make([]byte, 64<<10)); err != nil {
		return err
	}
	if stretched = lanes(hasher.Sum(nil)); isNew {
		addLanes(&s.lanes, &stretched)
		s.Rows++
	} else {
		subtractLanes(&s.lanes, &stretched)
		s.Rows--
	}
	return nil
}
