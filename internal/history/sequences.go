package history

import (
	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Range says where a sequence may have stood at a batch.
//
// A sample is taken some time after the batch that brings it, and a sequence can go back in between: by RESTART, by
// setval, or round a cycle. So the newest sample alone could be below ids that the batch's rows hold. All samples together
// would be safe, but would undo a RESTART for good. A sample is therefore forgotten once a later one lies in the past.
type Range struct {
	Low, High int64 // of the samples that are not forgotten
	Last      int64

	// The samples from the one that was taken at since, which is 0 if there is none but the copy's.
	recentLow, recentHigh int64
	since                 fleet.Timestamp
}

// at forgets what a sample at or below u has superseded.
func (r Range) at(u fleet.Timestamp) Range {
	if r.since != 0 && r.since <= u {
		r.Low, r.High = r.recentLow, r.recentHigh
	}
	return r
}

// SeeSequence takes in a sample that batch u has brought. taken is the primary's clock after it, or 0 if that is unknown.
func (c Contents) SeeSequence(id change.TableID, value int64, taken, u fleet.Timestamp) {
	r, known := c.Sequences[id]
	if !known {
		r = Range{Low: value, High: value}
	}
	if r = r.at(u); r.since <= u {
		r.recentLow, r.recentHigh, r.since = value, value, taken
	}
	r.Low, r.High, r.Last = min(r.Low, value), max(r.High, value), value
	r.recentLow, r.recentHigh = min(r.recentLow, value), max(r.recentHigh, value)
	c.Sequences[id] = r
}

// NarrowSequences is for the contents of batch u, before QueueSequences. A sample that was still ahead when it came may
// lie in the past by then.
func (c Contents) NarrowSequences(u fleet.Timestamp) {
	for id, r := range c.Sequences {
		c.Sequences[id] = r.at(u)
	}
}

func (r Range) summary(id change.TableID) *wire.SequenceSummary {
	return &wire.SequenceSummary{
		Id: int64(id), Low: r.Low, High: r.High,
		Last: r.High - r.Last, RecentLow: r.High - r.recentLow, RecentHigh: r.High - r.recentHigh, Since: int64(r.since),
	}
}

func rangeOf(s *wire.SequenceSummary) Range {
	return Range{s.Low, s.High, s.High - s.Last, s.High - s.RecentLow, s.High - s.RecentHigh, fleet.Timestamp(s.Since)}
}

// QueueSequences moves each sequence beyond its range, and gap values further. It never moves one back, except that a
// cycle has no back, and goes on from its last sample. The gap takes at most a sixteenth of what a sequence has left, so
// it cannot use one up.
func (c Contents) QueueSequences(statements *pgx.Batch, gap int64) {
	var ids, lows, highs, lasts []int64
	for id, r := range c.Sequences {
		ids, lows, highs, lasts = append(ids, int64(id)), append(lows, r.Low), append(highs, r.High), append(lasts, r.Last)
	}
	statements.Queue(`
		WITH known AS (
			SELECT t.relid, s.seqincrement::numeric AS step,
			       CASE WHEN NOT s.seqcycle OR seen.id IS NULL THEN pg_sequence_last_value(t.relid)::numeric END AS own,
			       CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END::numeric AS bound,
			       least(s.seqmax, greatest(s.seqmin,
			             coalesce(CASE WHEN s.seqcycle THEN seen.last WHEN s.seqincrement > 0 THEN seen.high ELSE seen.low END, s.seqstart)))::numeric AS used
			FROM tidemark.tables t JOIN pg_sequence s ON s.seqrelid = t.relid
			LEFT JOIN unnest($1::bigint[], $2::bigint[], $3::bigint[], $5::bigint[]) AS seen (id, low, high, last) USING (id)
			WHERE seen.id IS NOT NULL OR $4::bigint > 0
		), goals AS (
			SELECT relid, step, own, used + step * least($4::bigint, div(bound - used, 16 * step)) AS goal FROM known
		)
		SELECT setval(relid, goal::bigint) FROM goals WHERE own IS NULL OR (goal - own) * step > 0`, ids, lows, highs, gap, lasts)
}
