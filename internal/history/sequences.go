package history

import (
	"github.com/jackc/pgx/v5"
)

// QueueSequences moves each sequence beyond every value that it is known to have given out, and gap values further. It
// never moves one back. The gap takes at most a sixteenth of what a sequence has left, so it cannot use one up.
func (c Contents) QueueSequences(statements *pgx.Batch, gap int64) {
	var ids, lows, highs []int64
	for id, r := range c.Sequences {
		ids, lows, highs = append(ids, int64(id)), append(lows, r.Low), append(highs, r.High)
	}
	statements.Queue(`
		WITH known AS (
			SELECT t.relid, s.seqincrement::numeric AS step, pg_sequence_last_value(t.relid)::numeric AS own,
			       CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END::numeric AS bound,
			       least(s.seqmax, greatest(s.seqmin,
			             coalesce(CASE WHEN s.seqincrement > 0 THEN seen.high ELSE seen.low END, s.seqstart)))::numeric AS used
			FROM tidemark.tables t JOIN pg_sequence s ON s.seqrelid = t.relid
			LEFT JOIN unnest($1::bigint[], $2::bigint[], $3::bigint[]) AS seen (id, low, high) USING (id)
			WHERE seen.id IS NOT NULL OR $4::bigint > 0
		), goals AS (
			SELECT relid, step, own, used + step * least($4::bigint, div(bound - used, 16 * step)) AS goal FROM known
		)
		SELECT setval(relid, goal::bigint) FROM goals WHERE own IS NULL OR (goal - own) * step > 0`, ids, lows, highs, gap)
}
