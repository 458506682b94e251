package doctor

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// gapsTimeout bounds the look at a node's sequences.
const gapsTimeout = 20 * time.Second

// gatherGaps asks only the standby, whose agent has tried out the application's constraints. It may leave the connection closed.
func (f *serverFacts) gatherGaps(ctx context.Context, conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(ctx, gapsTimeout)
	defer cancel()
	state, err := database.ReadState(ctx, conn)
	if err == nil && state.Side == fleet.Standby {
		f.shortGaps, err = history.ShortGaps(ctx, conn, history.GapOfAMinute)
	}
	f.gapsErr = err
}

// checkGaps names the sequences that could repeat lost values after a failover sooner than others do. Those that need consent are left to
// checkFailover.
func (c serverCheck) checkGaps() {
	var narrow []string
	for _, gap := range c.shortGaps {
		if !gap.NeedsConsent() {
			narrow = append(narrow, gap.String())
		}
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

// checkFailover gives the objections that "tidemark status" does. One with no flag says that something is down, or has yet to start, and the
// other checks tell more of that.
func (r *Report) checkFailover(s *facts) {
	if s.fleet == nil || s.fleet.Head.Number == 0 {
		r.Unchecked = append(r.Unchecked, Failover)
		return
	}
	for _, o := range s.fleet.Objections() {
		if o.Flag == "" {
			r.add(Failover, Note, string(s.fleet.Role.Standby), o.Reason, o.Hint)
		} else {
			r.add(Failover, Warning, string(s.fleet.Role.Standby), "it needs "+o.Flag+". "+o.Reason, o.Hint)
		}
	}
}
