package ship

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The twin says where in the log a stream should start, and a place means something only in the log that it was taken from. A node
// can have had several: until its first lease it may open a reign again, from any disk that holds the base. In the second log the
// first one's place may lie beyond commits, and skipping those would upset no checksum, since each cut covers only what was read.
//
// A position from a cut names its log by its anchor, which the cutter must meet. One from the base of a reign, from a copy or from
// the archive has no anchor. Such a position never makes a stream skip anything: the server goes by its own records.

// logStart is what a primary's own disk says of where its log can be read from.
type logStart struct {
	// Every commit of the reign lies after pin, and above baseU. Both are 0 on a node that was enrolled as a primary.
	baseU fleet.Timestamp
	pin   fleet.LSN
	database.Log
	// pgUpgrade is zero unless that has replaced the log.
	pgUpgrade database.LogBreak
}

func readLogStart(ctx context.Context, q database.Querier) (own logStart, err error) {
	if own.Log, err = database.ReadLog(ctx, q); err != nil {
		return own, err
	}
	if own.pgUpgrade, err = database.ReadLogBreak(ctx, q); err != nil {
		return own, err
	}
	err = q.QueryRow(ctx, `
		SELECT coalesce(base_u, 0), coalesce(pin - '0/0', 0)::bigint FROM tidemark.node LEFT JOIN tidemark.reigns USING (reign)`).Scan(&own.baseU, &own.pin)
	return own, err
}

// placeOf gives where to read from for every commit above a position. If that lies before the log's start, decoding reports a gap.
// copiedAt is the clock after the last snapshot of the twin's copy, or 0.
func (own logStart) placeOf(from fleet.Position, copiedAt fleet.Timestamp) fleet.LSN {
	switch {
	case from.Anchor != fleet.Mark{}:
		return from.Resume
	case own.baseU != 0 && from.U == own.baseU:
		return own.pin
	}
	place := min(own.Slot, from.Resume)
	// The overflow before that place is skipped only as far as its own records show that it is older than the twin's tables.
	if i := slices.IndexFunc(own.Overflow, func(s database.Span) bool { return s.Through > max(from.U, copiedAt) }); i >= 0 {
		place = min(place, own.Overflow[i].From)
	}
	return max(own.pin, place)
}

// pastPgUpgrade takes a position to the new log, if it lies in the one that pg_upgrade threw away and beyond its last commit. Its anchor went
// with that log. The server was admitted only because its disk had all of it.
func (own logStart) pastPgUpgrade(from fleet.Position) fleet.Position {
	if own.pgUpgrade.QuietFrom <= from.Resume && from.Resume < own.pgUpgrade.ResumesAt {
		from.Resume, from.Anchor = own.pgUpgrade.ResumesAt, fleet.Mark{}
	}
	return from
}
