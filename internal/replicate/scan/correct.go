package scan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// correctionBytes is about the size of the deltas in which corrections reach the sink.
const correctionBytes = 256 << 10

// wasDuring reports whether a change came after the reading's first snapshot, and no later than another of its snapshots.
func (r *reading) wasDuring(n *note, last view) bool {
	if n.kind == unpublished {
		return n.reading == r.number
	}
	return n.kind == committed && !r.first.holds(n) && last.holds(n)
}

// fate gathers what is known of one element that a change or a fetch has named. The order of the notes does not matter.
type fate struct {
	text extent
	// toPoint is how many more copies the table has at the sync point than at the reading's first snapshot.
	toPoint int64
	// shown is how often the pieces showed it, if they may have been wrong about it.
	shown int64

	// Its first changes during the reading, if changed is set. Those of one delta come in no order, but none of them
	// can remove what another has added.
	changed   bool
	timestamp fleet.Timestamp
	order     uint64
	removed   bool

	fetched bool
}

func (f *fate) learn(r *reading, n *note, u fleet.Timestamp) {
	f.text = n.text
	sign := int64(1)
	if !n.isNew {
		sign = -1
	}
	switch {
	case n.kind == fetched && n.reading == r.number:
		f.fetched = true
	case n.kind == unpublished && n.reading == r.number && r.seen == nil:
		f.toPoint -= sign
	case n.kind == committed && n.timestamp <= u && !r.first.holds(n):
		f.toPoint += sign
	case n.kind == committed && n.timestamp > u && r.first.holds(n):
		f.toPoint -= sign
	}
	if r.seen == nil || !r.wasDuring(n, r.last) {
		return
	}
	switch later := cmp.Or(cmp.Compare(n.timestamp, f.timestamp), cmp.Compare(n.order, f.order)); {
	case !f.changed || later < 0:
		f.changed, f.timestamp, f.order, f.removed = true, n.timestamp, n.order, !n.isNew
	case later == 0:
		f.removed = f.removed || !n.isNew
	}
}

// lacking is how many copies the sink must be given. It is negative if the sink has too many.
func (f *fate) lacking() int64 {
	switch {
	case f.changed && !f.removed:
		return f.toPoint - f.shown
	case f.changed || f.fetched:
		return f.toPoint + 1 - f.shown
	}
	return f.toPoint
}

// correct joins the changes with the fingerprints of the pieces, one partition at a time.
func (s *Scan) correct(ctx context.Context, u fleet.Timestamp) error {
	readings := map[change.TableID]*reading{}
	for _, r := range s.readings {
		readings[r.table] = r
	}
	for part := 0; part < partitionCount && ctx.Err() == nil; part++ {
		tables := map[*reading]map[fingerprint]*fate{}
		if err := s.notes.each(part, func(n *note) {
			r := readings[n.table]
			if n.isKey || r == nil {
				return
			}
			if tables[r] == nil {
				tables[r] = map[fingerprint]*fate{}
			}
			f := tables[r][n.fingerprint]
			if f == nil {
				f = new(fate)
				tables[r][n.fingerprint] = f
			}
			f.learn(r, n, u)
		}); err != nil {
			return err
		}
		for r, fates := range tables {
			if err := s.notes.eachSeen(r.seen, part, func(seen fingerprint) {
				if f := fates[seen]; f != nil {
					f.shown++
				}
			}); err != nil {
				return err
			}
			for _, sign := range []int64{-1, 1} {
				if err := s.give(r.table, fates, sign); err != nil {
					return err
				}
			}
		}
	}
	return context.Cause(ctx)
}

// give passes on the corrections of one sign.
func (s *Scan) give(table change.TableID, fates map[fingerprint]*fate, sign int64) error {
	var delta []byte
	flush := func() (err error) {
		if len(delta) > 0 {
			err = s.options.Sink.Count(table, change.Flow{Head: delta}, sign < 0)
		}
		delta = delta[:0]
		return err
	}
	for _, f := range fates {
		for range sign * f.lacking() {
			// The start of a pair that has no old image.
			start := binary.AppendUvarint([]byte{0}, uint64(f.text.size)+1)
			var err error
			if f.text.size > change.Long {
				err = s.options.Sink.Count(table, change.Flow{Rest: io.MultiReader(bytes.NewReader(start), s.notes.text(f.text))}, sign < 0)
			} else {
				delta = slices.Grow(append(delta, start...), int(f.text.size))
				_, err = io.ReadFull(s.notes.text(f.text), delta[len(delta):len(delta)+int(f.text.size)])
				delta = delta[:len(delta)+int(f.text.size)]
			}
			if err == nil && len(delta) >= correctionBytes {
				err = flush()
			}
			if err != nil {
				return err
			}
		}
	}
	return flush()
}
