package history

import (
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// SequencePosition is a sequence's last_value and is_called.
type SequencePosition struct {
	Value  int64
	Called bool // Value has been given out. Otherwise it is the next to be.
}

func positionOf(p *wire.SequencePosition) SequencePosition {
	return SequencePosition{p.GetValue(), p.GetCalled()}
}

// CollectPositions reads rows of a sequence's id, last_value and is_called.
func CollectPositions(rows pgx.Rows) (map[int64]*wire.SequencePosition, error) {
	positions := map[int64]*wire.SequencePosition{}
	var id, value int64
	var called bool
	_, err := pgx.ForEachRow(rows, []any{&id, &value, &called}, func() error {
		positions[id] = &wire.SequencePosition{Value: value, Called: called}
		return nil
	})
	return positions, err
}

// Span holds the furthest of some positions in each direction. Of two with one value, the one that was called is further.
type Span struct{ Low, High SequencePosition }

func (s Span) with(p SequencePosition) Span {
	if p.Value < s.Low.Value || p.Value == s.Low.Value && p.Called {
		s.Low = p
	}
	if p.Value > s.High.Value || p.Value == s.High.Value && p.Called {
		s.High = p
	}
	return s
}

// Range says where a sequence may have stood at a batch.
//
// A sample is taken some time after the batch that brings it, and a sequence can go back in between: by RESTART, by
// setval, or round a cycle. So the newest sample alone could be below ids that the batch's rows hold. All samples together
// would be safe, but would undo a RESTART for good. A sample is therefore forgotten once a later one lies in the past.
type Range struct {
	Span // of the samples that are not forgotten
	Last SequencePosition

	lastTaken fleet.Timestamp // when Last was sampled, or 0 if it is the copy's
	recent    Span            // of the samples from the one that was taken at since
	since     fleet.Timestamp // 0 if there is no sample but the copy's
}

// at forgets what a sample at or below u has superseded.
func (r Range) at(u fleet.Timestamp) Range {
	if r.lastTaken != 0 && r.lastTaken <= u {
		r.recent = Span{r.Last, r.Last}
	}
	if r.since != 0 && r.since <= u {
		r.Span = r.recent
	}
	return r
}

// see takes in a sample that batch u has brought: the position at the time taken, and those that the sequence had left
// behind before that by a restart.
func (r Range) see(last SequencePosition, former []SequencePosition, taken, u fleet.Timestamp) Range {
	r = r.at(u)
	r.Last = last
	r.lastTaken = taken
	for _, p := range append(former, last) {
		r.Span = r.with(p)
		r.recent = r.recent.with(p)
	}
	if r.since <= u {
		r.recent = Span{last, last}
		r.since = taken
	}
	return r
}

// SeeSample takes in the sample of a cut that batch u has brought, and lists the sequences in it. A sample whose time is 0,
// such as the copy's, counts until any later one lies in the past.
func (c Contents) SeeSample(cut *wire.Cut, u fleet.Timestamp) (ids []change.TableID) {
	former := map[change.TableID][]SequencePosition{}
	last := map[change.TableID]SequencePosition{}
	for _, f := range cut.FormerPositions {
		id := change.TableID(f.GetId())
		former[id] = append(former[id], positionOf(f.GetPosition()))
		// A sequence that the sample lacks has been dropped, or stands where it was last seen.
		last[id] = positionOf(f.GetPosition())
		if r, known := c.Sequences[id]; known {
			last[id] = r.Last
		}
	}
	for id, position := range cut.Sequences {
		last[change.TableID(id)] = positionOf(position)
	}
	for id, position := range last {
		r, known := c.Sequences[id]
		if !known {
			r = Range{Span: Span{position, position}, recent: Span{position, position}}
		}
		c.Sequences[id] = r.see(position, former[id], fleet.Timestamp(cut.SampledAt), u)
		ids = append(ids, id)
	}
	return ids
}

// ForgetDroppedSequences is for the contents of batch u. A sequence with no definition may be one that is yet to be created,
// but not if it was sampled at or before u.
func (c Contents) ForgetDroppedSequences(u fleet.Timestamp) {
	maps.DeleteFunc(c.Sequences, func(id change.TableID, r Range) bool {
		_, defined := c.Definitions[id]
		return !defined && id != XidEpochSample && r.lastTaken != 0 && r.lastTaken <= u
	})
}

// NarrowSequences is for the contents of batch u, before MoveSequences. A sample that was still ahead when it came may
// lie in the past by then.
func (c Contents) NarrowSequences(u fleet.Timestamp) {
	for id, r := range c.Sequences {
		c.Sequences[id] = r.at(u)
	}
}

// positions lists the range's positions in the order of a summary's fields.
func (r *Range) positions() []*SequencePosition {
	return []*SequencePosition{&r.Low, &r.High, &r.Last, &r.recent.Low, &r.recent.High}
}

func (r Range) summary(id change.TableID) *wire.SequenceSummary {
	high := r.High.Value
	s := &wire.SequenceSummary{
		Id: int64(id), Low: r.Low.Value, High: high,
		Last: high - r.Last.Value, RecentLow: high - r.recent.Low.Value, RecentHigh: high - r.recent.High.Value,
		Since: int64(r.since), LastTaken: int64(r.lastTaken - r.since),
	}
	for bit, p := range r.positions() {
		if !p.Called {
			s.Uncalled |= 1 << bit
		}
	}
	return s
}

func rangeOf(s *wire.SequenceSummary) Range {
	r := Range{since: fleet.Timestamp(s.Since), lastTaken: fleet.Timestamp(s.Since + s.LastTaken)}
	values := []int64{s.Low, s.High, s.High - s.Last, s.High - s.RecentLow, s.High - s.RecentHigh}
	for bit, p := range r.positions() {
		*p = SequencePosition{Value: values[bit], Called: s.Uncalled&(1<<bit) == 0}
	}
	return r
}
