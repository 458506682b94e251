package history

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history/headroom"
)

// sequencesAtOnce bounds the sequences that one transaction sets. Each takes an entry in PostgreSQL's table of locks, which
// has room for 64 a connection by default.
const sequencesAtOnce = 256

// Move says where sequences go on from. The zero Move is that of a restore: just beyond all that each may have given out.
type Move struct {
	// Exact puts each sequence at its last sample, even if that moves it back. It is for a switchover, in which the old
	// primary was sealed before that sample was taken.
	Exact bool
	// Gap is a number of further values to skip, which clients may have seen though no sample has. It takes at most a
	// sixteenth of what a sequence has left, so it cannot use one up.
	Gap int64
	// Gaps is how many such gaps to skip.
	Gaps int
	// OnlyForward moves not even a sequence with CYCLE back. It is for a move that follows another, which has already put each
	// sequence beyond the rows.
	OnlyForward bool
	// Short, unless it is nil, is told of each sequence that has too little left for the whole gap.
	Short func(ShortGap)
}

// MoveSequences sets the node's sequences. Unless the move is exact it moves none back, except that a cycle has no back, and
// goes on in its present round: see Range. It takes many transactions, and can be interrupted and repeated.
func (c Contents) MoveSequences(ctx context.Context, conn *pgx.Conn, term Term, move Move) error {
	all, err := c.goals(ctx, conn, move)
	if err != nil {
		return err
	}
	for goals := range slices.Chunk(all, sequencesAtOnce) {
		var relids []uint32
		var steps []int64
		var mayGoBack []bool
		var to positionColumns
		for _, g := range goals {
			relids, steps, mayGoBack = append(relids, g.Relid), append(steps, g.Step), append(mayGoBack, g.MayGoBack)
			to.add(SequencePosition{g.Used + g.Step*int64(move.Gaps)*g.gap.Values, g.Called})
			if move.Short != nil && g.gap.Values < move.Gap {
				move.Short(g.gap)
			}
		}
		statements := term.Statements()
		statements.Queue(`
			SELECT CASE WHEN may_go_back THEN setval(relid, goal, called)
			            WHEN coalesce((goal::numeric - pg_sequence_last_value(relid)) * step > 0, true) THEN setval(relid, goal, called) END
			FROM unnest($1::oid[], $2::bigint[], $3::boolean[], $4::bigint[], $5::boolean[]) g (relid, step, may_go_back, goal, called)`,
			relids, steps, mayGoBack, to.values, to.called)
		if err := conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	return nil
}

// goal says where a sequence goes on from: its gap lies after the value Used.
type goal struct {
	headroom.Sequence
	Called, MayGoBack bool
	gap               ShortGap
}

// roomPerGap is how many gaps fit into what a sequence has left, at the least.
const roomPerGap = 16

// goals changes nothing, runs none of an application's code, and reads none of its tables.
func (c Contents) goals(ctx context.Context, q database.Querier, move Move) ([]goal, error) {
	goals, err := c.stands(ctx, q, move)
	if err != nil || move.Gap == 0 {
		return goals, err
	}
	rooms, err := headroom.Of(ctx, q, sequencesOf(goals))
	for i, room := range rooms {
		goals[i].gap = ShortGap{Sequence: goals[i].Name, Values: min(move.Gap, int64(room.Steps/roomPerGap)), Guessed: room.Doubt != "", Doubt: room.Doubt}
	}
	return goals, err
}

func sequencesOf(goals []goal) []headroom.Sequence {
	sequences := make([]headroom.Sequence, len(goals))
	for i, g := range goals {
		sequences[i] = g.Sequence
	}
	return sequences
}

// stands gives the goals without their gaps.
func (c Contents) stands(ctx context.Context, q database.Querier, move Move) ([]goal, error) {
	var seen []int64
	var low, high, roundLow, roundHigh positionColumns
	for id, r := range c.Sequences {
		seen = append(seen, int64(id))
		round := r.round()
		if move.Exact {
			round = Span{r.Last, r.Last}
		}
		low.add(r.Low)
		high.add(r.High)
		roundLow.add(round.Low)
		roundHigh.add(round.High)
	}
	rows, _ := q.Query(ctx, sequenceStands, move.Exact, move.Gap, move.OnlyForward, seen, low.values, low.called, high.values, high.called,
		roundLow.values, roundLow.called, roundHigh.values, roundHigh.called)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[goal])
}

type positionColumns struct {
	values []int64
	called []bool
}

func (c *positionColumns) add(p SequencePosition) {
	c.values = append(c.values, p.Value)
	c.called = append(c.called, p.Called)
}

// sequenceStands takes a Move's Exact, Gap and OnlyForward, and the ranges of the sequences that have one.
const sequenceStands = `
	WITH known AS (
		SELECT t.id, t.relid, s.seqincrement AS step, s.seqmin, s.seqmax, $1 OR s.seqcycle AND seen.id IS NOT NULL AND NOT $3 AS may_go_back,
		       coalesce(CASE WHEN $1 OR s.seqcycle THEN CASE WHEN s.seqincrement > 0 THEN seen.round_high ELSE seen.round_low END
		                     WHEN s.seqincrement > 0 THEN seen.high ELSE seen.low END, s.seqstart) AS value,
		       CASE WHEN $1 OR s.seqcycle THEN CASE WHEN s.seqincrement > 0 THEN seen.round_high_called ELSE seen.round_low_called END
		            WHEN s.seqincrement > 0 THEN seen.high_called ELSE seen.low_called END AS called
		FROM tidemark.tables t JOIN pg_sequence s ON s.seqrelid = t.relid
		LEFT JOIN unnest($4::bigint[], $5::bigint[], $6::boolean[], $7::bigint[], $8::boolean[],
		                 $9::bigint[], $10::boolean[], $11::bigint[], $12::boolean[])
		          AS seen (id, low, low_called, high, high_called, round_low, round_low_called, round_high, round_high_called) USING (id)
		WHERE seen.id IS NOT NULL OR $2::bigint > 0
	)
	SELECT relid::oid, relid::text, nspname, relname, step, used, CASE WHEN step > 0 THEN seqmax ELSE seqmin END,
	       $2 > 0 OR called OR used <> value, may_go_back
	FROM known JOIN pg_class c ON c.oid = relid JOIN pg_namespace n ON n.oid = relnamespace,
	LATERAL (SELECT least(seqmax, greatest(seqmin, value))) within (used) ORDER BY id`
