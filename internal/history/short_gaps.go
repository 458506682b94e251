package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history/headroom"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// ShortGap is a sequence that has too little left for the whole gap of a failover.
type ShortGap struct {
	Sequence string `json:"sequence"`
	// Values is how many it would skip.
	Values int64 `json:"values"`
	// Guessed says that it may well have room for more, which nothing shows. Doubt says why.
	Guessed bool           `json:"guessed,omitempty"`
	Doubt   headroom.Doubt `json:"doubt,omitempty"`
}

func (g ShortGap) String() string { return fmt.Sprintf("%s (%d values)", g.Sequence, g.Values) }

// GapOfAMinute is what a failover allows for each minute that it loses.
const GapOfAMinute = 60_000_000

// NeedsConsent reports whether a failover must not skip so few values unasked.
func (g ShortGap) NeedsConsent() bool { return g.Guessed }

// Untried reports whether it skips nothing only because TrySequences has yet to come to it.
func (g ShortGap) Untried() bool { return g.Doubt == headroom.Untried }

// ShortGaps lists the sequences that would skip fewer values than gap, if the node were opened by a failover now. It changes nothing.
func ShortGaps(ctx context.Context, q database.Querier, gap int64) (short []ShortGap, err error) {
	contents, err := presentSequences(ctx, q)
	if err != nil {
		return nil, err
	}
	goals, err := contents.goals(ctx, q, Move{Gap: gap})
	for _, g := range goals {
		if err == nil && g.gap.Values < gap {
			short = append(short, g.gap)
		}
	}
	slices.SortStableFunc(short, func(a, b ShortGap) int { return cmp.Compare(a.Values, b.Values) })
	return short, err
}

// TrySequences prepares the gaps of a failover: see headroom.Try.
func TrySequences(ctx context.Context, conn *pgx.Conn) error {
	contents, err := presentSequences(ctx, conn)
	if err != nil {
		return err
	}
	goals, err := contents.stands(ctx, conn, Move{Gap: 1})
	if err != nil {
		return err
	}
	return headroom.Try(ctx, conn, sequencesOf(goals))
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
