package history

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// ShortGap is a sequence that has too little left for the whole gap of a failover.
type ShortGap struct {
	Sequence string `json:"sequence"`
	// Values is how many it would skip.
	Values int64 `json:"values"`
	// Guessed says that it may well have room for more, which nothing shows: see functionLimits.
	Guessed bool `json:"guessed,omitempty"`
}

func (g ShortGap) String() string { return fmt.Sprintf("%s (%d values)", g.Sequence, g.Values) }

// guessMatters is the gap below which a guess is not good enough. It is what a failover allows for one second.
const guessMatters = 1_000_000

// NeedsConsent reports whether a failover must not skip so few values unasked.
func (g ShortGap) NeedsConsent() bool { return g.Guessed && g.Values < guessMatters }

// GuessAdvice says how to do away with a guess.
const GuessAdvice = "Give each its true MAXVALUE, if that has at most nine digits, or make it OWNED BY a column of numbers that is as wide as its use."

// ShortGaps lists the sequences that would skip fewer values than gap, if the node were opened by a failover now. It changes nothing.
//
// With an error it also gives those that it has found so far. It begins with the sequences that functions name, so that a caller who
// cannot wait for a node with very many learns of the guesses.
func ShortGaps(ctx context.Context, q database.Querier, gap int64) ([]ShortGap, error) {
	contents, err := presentSequences(ctx, q)
	if err != nil {
		return nil, err
	}
	var named, others []int64
	err = q.QueryRow(ctx, `WITH `+functionDraws+`
		SELECT array_agg(id) FILTER (WHERE is_named), array_agg(id) FILTER (WHERE NOT is_named)
		FROM (SELECT id, lower(relname) IN (SELECT name FROM named) FROM tidemark.tables JOIN pg_class c ON c.oid = relid WHERE kind = 'sequence') s (id, is_named)`).
		Scan(&named, &others)
	if err != nil {
		return nil, err
	}
	var short []ShortGap
	for ids := range slices.Chunk(append(named, others...), sequencesAtOnce) {
		rows, _ := q.Query(ctx, sequenceGoals+` SELECT relid::regclass::text, gap::bigint, guessed FROM goals WHERE gap < $3 ORDER BY 2, 1`,
			contents.goalArguments(ids, Move{Gap: gap, Gaps: 1})...)
		found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[ShortGap])
		if err != nil {
			return short, err
		}
		short = append(short, found...)
	}
	return short, nil
}

// presentSequences gives contents with the ranges of the node's sequences. A standby has them in its newest batch, since it
// sets the sequences themselves only when it opens.
func presentSequences(ctx context.Context, q database.Querier) (Contents, error) {
	state, err := database.ReadState(ctx, q)
	if err != nil {
		return Contents{}, err
	}
	if state.Side != fleet.Primary {
		newest, found, err := Newest(ctx, q, math.MaxInt64)
		if err != nil {
			return Contents{}, err
		}
		if found {
			contents, err := ContentsAt(ctx, q, newest.U)
			contents.NarrowSequences(newest.U)
			return contents, err
		}
	}
	rows, _ := q.Query(ctx, `SELECT id, value, called FROM tidemark.sequence_values()`)
	positions, err := CollectPositions(rows)
	own := NewContents()
	own.SeeSample(&wire.Cut{Sequences: positions}, 0)
	return own, err
}
