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
//
// A sequence with CYCLE cannot go on from the furthest sample, which may be from its previous round. It goes on from Last, or from
// a former position if that is further: a restart or a setval leaves one, and going round does not.
type Range struct {
	Span // of the samples that are not forgotten
	Last SequencePosition

	lastTaken fleet.Timestamp // when Last was sampled, or 0 if it is the copy's
	recent    Span            // of the samples from the one that was taken at since
	since     fleet.Timestamp // 0 if there is no sample but the copy's

	former      Span            // of the former positions that are not forgotten
	formerTaken fleet.Timestamp // by when the sequence had left them, or 0 if there is none
}

// aboutToLeave reports whether the last sample found the sequence still at a former position. Such a position is stored just
// before the statement takes effect, so one sample can tell of it, and only the next show where the sequence went.
func (r Range) aboutToLeave() bool {
	return r.formerTaken != 0 && (r.Last == r.former.Low || r.Last == r.former.High)
}

// round gives the furthest positions that the sequence may have had at the batch in its present round, if it has a cycle.
func (r Range) round() Span {
	if r.formerTaken == 0 {
		return Span{r.Last, r.Last}
	}
	return r.former.with(r.Last)
}

// at forgets what a sample at or below u has superseded.
func (r Range) at(u fleet.Timestamp) Range {
	if r.lastTaken != 0 && r.lastTaken <= u {
		r.recent = Span{r.Last, r.Last}
	}
	if r.since != 0 && r.since <= u {
		r.Span = r.recent
	}
	if r.formerTaken != 0 && r.formerTaken <= u && r.lastTaken != 0 {
		if r.aboutToLeave() {
			r.former = Span{r.Last, r.Last}
		} else {
			r.former = Span{}
			r.formerTaken = 0
		}
	}
	return r
}

// see takes in a sample that batch u has brought: the position at the time taken, and those that the sequence had left
// behind before that by a restart.
func (r Range) see(last SequencePosition, former []SequencePosition, taken, u fleet.Timestamp) Range {
	r = r.at(u)
	if r.aboutToLeave() || r.formerTaken != 0 && r.lastTaken == 0 {
		r.formerTaken = taken
	}
	for _, p := range former {
		if r.formerTaken == 0 {
			r.former = Span{p, p}
		}
		r.former = r.former.with(p)
		r.formerTaken = taken
	}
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

// ForkSequences is for the contents of batch u, when they become those of a fork's record. That record is later than samples
// which saw an undone restart, and they must supersede nothing. So each range counts as the copy's does, until a new sample.
func (c Contents) ForkSequences(u fleet.Timestamp) {
	for id, r := range c.Sequences {
		if _, defined := c.Definitions[id]; defined && r.lastTaken > u {
			r = r.at(u)
			r.recent = r.Span
			r.lastTaken = 0
			r.since = 0
			c.Sequences[id] = r
		}
	}
}

// positions lists the range's positions in the order of a summary's fields.
func (r *Range) positions() []*SequencePosition {
	positions := []*SequencePosition{&r.Low, &r.High, &r.Last, &r.recent.Low, &r.recent.High}
	if r.formerTaken != 0 {
		positions = append(positions, &r.former.Low, &r.former.High)
	}
	return positions
}

func (r Range) summary(id change.TableID) *wire.SequenceSummary {
	high := r.High.Value
	s := &wire.SequenceSummary{
		Id: int64(id), Low: r.Low.Value, High: high,
		Last: high - r.Last.Value, RecentLow: high - r.recent.Low.Value, RecentHigh: high - r.recent.High.Value,
		Since: int64(r.since), LastTaken: int64(r.lastTaken - r.since),
		FormerLow: r.former.Low.Value, FormerHigh: r.former.High.Value, FormerTaken: int64(r.formerTaken),
	}
	for bit, p := range r.positions() {
		if !p.Called {
			s.Uncalled |= 1 << bit
		}
	}
	return s
}

func rangeOf(s *wire.SequenceSummary) Range {
	r := Range{since: fleet.Timestamp(s.Since), lastTaken: fleet.Timestamp(s.Since + s.LastTaken), formerTaken: fleet.Timestamp(s.FormerTaken)}
	values := []int64{s.Low, s.High, s.High - s.Last, s.High - s.RecentLow, s.High - s.RecentHigh, s.FormerLow, s.FormerHigh}
	for bit, p := range r.positions() {
		*p = SequencePosition{Value: values[bit], Called: s.Uncalled&(1<<bit) == 0}
	}
	return r
}
