package oracle

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// FeedLine is a line of "tidemark feed", less what is not payments data.
type FeedLine struct {
	// Type is commit, point or undo. Or it is "resumed" where the feed was started after a sync point that it had not given: at first,
	// and where it said that commits are not on record.
	Type      string `json:"type"`
	ID        string `json:"id,omitempty"`
	Timestamp int64  `json:"timestamp,string,omitempty"`
	Number    int64  `json:"number,omitempty"`
	U         int64  `json:"u,string,omitempty"`
	Checksum  string `json:"checksum,omitempty"`
	BackTo    int64  `json:"back_to,omitempty"`
	// Departs says, of a sync point after which it was resumed, that the ledger notes a copy or a repair there.
	Departs bool        `json:"departs,omitempty"`
	Entries []LostEntry `json:"entries,omitempty"`
	Moves   []Move      `json:"moves,omitempty"`
}

// ParseFeedLine keeps the changes that transfers make. A shard's move or a migration may insert rows too, but also changes the schema.
func ParseFeedLine(text []byte) (FeedLine, error) {
	var line struct {
		FeedLine
		Changes []struct {
			Op, Schema, Table string
			Before, After     map[string]any
		}
	}
	err := json.Unmarshal(text, &line)
	number := func(row map[string]any, column string) int64 {
		text, _ := row[column].(string)
		n, _ := strconv.ParseInt(text, 10, 64) // a wrong value then fits no transfer
		return n
	}
	for _, c := range line.Changes {
		switch by := number(c.After, "balance") - number(c.Before, "balance"); {
		case c.Op == "schema":
			return FeedLine{Type: line.Type, ID: line.ID, Timestamp: line.Timestamp}, err
		case !strings.HasPrefix(c.Schema, "shard_"):
		case c.Table == "ledger" && c.Op == "insert":
			line.Entries = append(line.Entries, LostEntry{number(c.After, "id"), number(c.After, "account"), number(c.After, "amount")})
		case c.Table == "accounts" && c.Op == "update" && by != 0:
			line.Moves = append(line.Moves, Move{number(c.After, "id"), by})
		}
	}
	return line.FeedLine, err
}

// judgeFeed holds the change feed to the clients' record: it has each published transfer once, whole, alone and in its place.
// The snapshots must have been judged, since only they tell of the transfers whose outcome is unknown.
func (b *book) judgeFeed(h History, points map[int64]Point) {
	if len(h.Feed) == 0 {
		return
	}
	wrong := func(format string, args ...any) { b.verdict.Add(WrongFeed, "the feed "+format, args...) }
	var spans [][2]int64 // of the timestamps that it claims to have
	var last FeedLine    // sync point
	var newest int64
	given, ids, undone := map[int64]int64{}, map[string]bool{}, map[int64]bool{}
	for _, line := range h.Feed {
		switch line.Type {
		case "commit":
			if line.Timestamp < newest || line.Timestamp <= last.U || ids[line.ID] {
				wrong("repeats %s, or has it out of order after sync point %d", line.ID, last.Number)
			}
			newest, ids[line.ID] = line.Timestamp, true
			b.judgeFeedCommit(line, given)
			continue
		case "undo":
			undone[line.BackTo] = true
			if !slices.ContainsFunc(h.Handoffs, func(handoff Handoff) bool { return handoff.Fork != 0 && handoff.Point == line.BackTo || handoff.Back }) && len(h.Rebuilds) == 0 {
				wrong("goes back to sync point %d, and no failover did", line.BackTo)
			}
			continue
		case "resumed":
			if spans = append(spans, [2]int64{line.U, line.U}); last.Number != 0 {
				b.verdict.Tried["feed_gaps"]++
			}
			if last.Number != 0 && !line.Departs {
				wrong("stopped between sync points %d and %d, where no node was copied or repaired", last.Number, line.Number)
			}
		case "point":
			p, listed := points[line.Number]
			if listed && (p.U != line.U || p.Checksum != line.Checksum || p.predecessor() != last.Number && len(h.Rebuilds) == 0) || newest > line.U {
				wrong("has %+v after sync point %d and a commit at %d, and the ledger has %+v", line, last.Number, newest, p)
			}
			spans[len(spans)-1][1] = line.U
		}
		last = line
	}
	for _, handoff := range h.Handoffs {
		if handoff.Fork > h.Feed[0].Number && handoff.Fork <= last.Number && !undone[handoff.Point] {
			wrong("does not say that a failover went back to sync point %d", handoff.Point)
		}
	}
	covers := func(above, through int64) bool {
		return slices.ContainsFunc(spans, func(s [2]int64) bool { return s[0] <= above && through <= s[1] })
	}
	for i := range b.transfers {
		t := &b.transfers[i]
		at, has := given[t.ID]
		held, lacked := b.presentAt[t.ID], b.absentAt[t.ID]
		switch {
		case t.Outcome == payments.Acknowledged && !has && (b.kept(t) || b.abandonedAt(t, t.Timestamp)) && covers(t.Timestamp-1, t.Timestamp):
			wrong("lacks %s", t)
		case t.Outcome != payments.Unknown:
		case !has && held != nil && covers(spans[0][0], min(held.u, last.U)) && held.u > spans[0][0]:
			wrong("lacks %s, which %s has", t, held.name)
		case has && lacked != nil && lacked.u >= at && len(undone) == 0:
			wrong("has, at %d, %s, which %s lacks", at, t, lacked.name)
		}
	}
}

func (b *book) judgeFeedCommit(line FeedLine, given map[int64]int64) {
	if len(line.Entries)+len(line.Moves) == 0 {
		return
	}
	wrong := func(format string, args ...any) { b.verdict.Add(WrongFeed, "the feed "+format, args...) }
	i, known := 0, false
	if len(line.Entries) > 0 {
		i, known = b.index[payments.TransferOf(line.Entries[0].ID)]
	}
	if !known {
		wrong("has %+v, which no client sent", line)
		return
	}
	t := &b.transfers[i]
	b.verdict.Tried["feed_transfers"]++
	left := map[any]int{Move{t.Debit, -t.Amount}: 1, Move{t.Credit, t.Amount}: 1}
	for _, entry := range t.Entries() {
		left[LostEntry{entry.ID, entry.Account, entry.Amount}]++
	}
	for _, entry := range line.Entries {
		left[entry]--
	}
	for _, move := range line.Moves {
		left[move]--
	}
	_, twice := given[t.ID]
	given[t.ID] = line.Timestamp
	switch {
	case twice:
		wrong("repeats %s", t)
	case slices.ContainsFunc(slices.Collect(maps.Values(left)), func(n int) bool { return n != 0 }):
		wrong("has %+v, which is not all and only %s", line, t)
	case t.Outcome == payments.Refused:
		wrong("has %s", t)
	case t.Outcome == payments.Acknowledged && (t.Timestamp != line.Timestamp || !b.kept(t) && !b.abandonedAt(t, t.Timestamp)):
		wrong("has, at %d, %s, which no sync point has there", line.Timestamp, t)
	}
}
