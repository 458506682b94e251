package archiver

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

// partBytes is about how many bytes of deltas a part has.
const partBytes = 32 << 20

// series writes deltas, or their inverses, into one part of a base snapshot after another, and adds them to the sums.
type series struct {
	round   *round
	sums    checksum.Tables
	inverts bool

	open   *archive.Writer // nil until the next delta
	name   string
	bytes  int
	stored []storedPart
}

type storedPart struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

func (r *round) newSeries(sums checksum.Tables, inverts bool) *series {
	return &series{round: r, sums: sums, inverts: inverts}
}

func (s *series) add(table change.TableID, delta change.Flow) (err error) {
	if s.open == nil {
		s.name = s.round.nextName()
		if s.open, err = s.round.archive.Create(s.round.base.PartKey(s.name), s.round.scratch); err != nil {
			return err
		}
	}
	sum := checksum.NewTable(s.round.contents.Definitions[table].Binding)
	err = sum.Watch(delta, func(delta change.Flow) error {
		size, err := s.open.Delta(0, table, delta, s.inverts)
		s.bytes += size
		return err
	})
	if s.inverts {
		s.sums.Of(table, sum.Binding()).Subtract(sum)
	} else {
		s.sums.Of(table, sum.Binding()).Add(sum)
	}
	return err
}

// cut ends the open part, if there is one, and gives what stores it. That may run while the next part is written.
func (s *series) cut() (store func(context.Context) error) {
	w, name := s.open, s.name
	s.open, s.bytes = nil, 0
	return func(ctx context.Context) error {
		if w == nil {
			return nil
		}
		defer w.Close()
		err := w.Store(ctx)
		s.stored = append(s.stored, storedPart{name, w.Size()})
		return err
	}
}

func (s *series) close() {
	if s.open != nil {
		s.open.Close()
	}
}
