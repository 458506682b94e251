package doctor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

const (
	// gapOfAMinute is what a sequence skips in a failover that loses a minute, if it has the room.
	gapOfAMinute = 60_000_000
	// gapsTimeout bounds the look at a node's sequences, which tries out the application's constraints.
	gapsTimeout = 20 * time.Second
)

// gatherGaps asks only the primary, whose sequences are the furthest. It may leave the connection closed.
func (f *serverFacts) gatherGaps(ctx context.Context, conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(ctx, gapsTimeout)
	defer cancel()
	state, err := database.ReadState(ctx, conn)
	if err == nil && state.Side == fleet.Primary {
		f.shortGaps, err = history.ShortGaps(ctx, conn, gapOfAMinute)
	}
	f.gapsErr = err
}

// checkGaps names the sequences that could repeat lost values after a failover sooner than others do.
func (c serverCheck) checkGaps() {
	slices.SortStableFunc(c.shortGaps, func(a, b history.ShortGap) int { return cmp.Compare(a.Values, b.Values) })
	var guessed, narrow []string
	for _, gap := range c.shortGaps {
		if gap.NeedsConsent() {
			guessed = append(guessed, gap.String())
		} else {
			narrow = append(narrow, gap.String())
		}
	}
	if len(guessed) > 0 {
		c.warn(Tables, "only functions name these sequences, so a failover must guess how many values they can skip, and needs --accept-short-gaps: "+some(guessed, 5),
			history.GuessAdvice)
	}
	if len(narrow) > 0 {
		c.report.add(Tables, Note, string(c.server.Name),
			"a failover skips only so many values of these sequences, and they repeat any that lost transactions drew beyond that: "+some(narrow, 5),
			"If that is too few, widen the sequence and the columns, constraints and partitions that it fills.")
	}
	if c.gapsErr != nil {
		c.report.add(Tables, Note, string(c.server.Name), "the gaps that a failover leaves in sequences could not all be examined: "+c.gapsErr.Error(), "Run this again.")
	}
}
