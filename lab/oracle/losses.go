package oracle

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// LossReport is what "rejoin --lost-writes" said that a failover had cost.
type LossReport struct {
	Epoch int64 // that the failover began
	Count int   // as the command printed it
	Lines []LostTransaction
}

// LostTransaction is one line of a report, less what is not payments data.
type LostTransaction struct {
	Timestamp int64
	// Folded marks the net change of all a node's transactions in one batch, which a failover to an earlier point undid.
	Folded  bool
	Entries []LostEntry
	Moves   []Move
}

// LostEntry is a ledger row that was inserted.
type LostEntry struct{ ID, Account, Amount int64 }

// Move is a change of one balance.
type Move struct{ Account, By int64 }

// ReadLostWrites parses the file that rejoin writes.
func ReadLostWrites(path string) ([]LostTransaction, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	number := func(text string) int64 {
		n, _ := strconv.ParseInt(text, 10, 64) // a wrong value then fits no transfer
		return n
	}
	entryOf := func(row map[string]string) LostEntry {
		return LostEntry{number(row["id"]), number(row["account"]), number(row["amount"])}
	}
	var all []LostTransaction
	for lines := json.NewDecoder(file); lines.More(); {
		var line struct {
			Timestamp int64 `json:"timestamp,string"`
			Folded    bool
			Changes   []struct {
				Op, Table     string
				Before, After map[string]string
			}
		}
		if err := lines.Decode(&line); err != nil {
			return nil, fmt.Errorf("cannot read %s: %w", path, err)
		}
		lost := LostTransaction{Timestamp: line.Timestamp, Folded: line.Folded}
		// A migration that rewrites a ledger deletes each row and inserts it again. That is no new entry.
		rewritten := map[LostEntry]int{}
		for _, c := range line.Changes {
			if c.Table == "ledger" && c.Op == "delete" {
				rewritten[entryOf(c.Before)]++
			}
		}
		for _, c := range line.Changes {
			switch {
			case c.Table == "ledger" && c.Op == "insert":
				if entry := entryOf(c.After); rewritten[entry] > 0 {
					rewritten[entry]--
				} else {
					lost.Entries = append(lost.Entries, entry)
				}
			case c.Table == "accounts" && c.Op == "update":
				lost.Moves = append(lost.Moves, Move{number(c.After["id"]), number(c.After["balance"]) - number(c.Before["balance"])})
			}
		}
		all = append(all, lost)
	}
	return all, nil
}

// balances reports whether each account's balance moves by the sum of the transfers that the line has ledger rows of.
func (b *book) balances(l LostTransaction) bool {
	left := map[int64]int64{}
	for _, entry := range l.Entries {
		left[entry.Account] += entry.Amount
		// A transfer within one node has one ledger row for both accounts.
		if i, known := b.index[payments.TransferOf(entry.ID)]; known && !b.transfers[i].Cross {
			left[b.transfers[i].Credit] -= entry.Amount
		}
	}
	for _, move := range l.Moves {
		left[move.Account] -= move.By
	}
	return !slices.ContainsFunc(slices.Collect(maps.Values(left)), func(rest int64) bool { return rest != 0 })
}

// judgeLosses checks a report both ways: it has all of every acknowledged transfer that was lost, and nothing but whole
// transfers that were or may have been.
func (b *book) judgeLosses(report LossReport, handoffs []Handoff) {
	n := slices.IndexFunc(handoffs, func(h Handoff) bool { return h.Epoch == report.Epoch }) // the reign that it ended
	if n < 0 {
		b.verdict.Add(WrongReport, "there is a report for epoch %d, which no handoff began", report.Epoch)
		return
	}
	wrong := func(format string, args ...any) {
		b.verdict.Add(WrongReport, "the report for epoch %d %s", report.Epoch, fmt.Sprintf(format, args...))
	}
	if report.Count != len(report.Lines) {
		wrong("has %d lines, and the command counted %d", len(report.Lines), report.Count)
	}
	type stamped struct {
		timestamp int64
		Move
	}
	moves, entries, stamps := map[stamped]bool{}, map[LostEntry]int{}, map[int64]int64{}
	folded := map[int64]bool{} // by timestamp
	// After a fork, a node whose twin lost its history reports from its log, while the others report batches. A transfer across
	// the two has one leg at its own timestamp, and the other in a later batch. Each leg is held to the rules for its kind.
	halfFolded := map[int64]int64{} // the account of the leg in a batch, by transfer
	for i, line := range report.Lines {
		if line.Folded {
			folded[line.Timestamp] = true
			if !slices.ContainsFunc(handoffs[:n+1], func(h Handoff) bool { return h.Fork != 0 }) {
				wrong("has a whole batch at %d in place of its transactions, and no failover had gone back", line.Timestamp)
			}
			if !b.balances(line) {
				wrong("has a batch at %d whose changes of balance are not those of its ledger rows", line.Timestamp)
			}
		}
		if line.Timestamp <= b.reigns[n].keptThrough {
			wrong("has a transaction at %d, which the failover kept", line.Timestamp)
		}
		if i > 0 && line.Timestamp < report.Lines[i-1].Timestamp {
			wrong("is not in order at %d", line.Timestamp)
		}
		for _, move := range line.Moves {
			moves[stamped{line.Timestamp, move}] = true
		}
		for _, entry := range line.Entries {
			id := payments.TransferOf(entry.ID)
			entries[entry]++
			other, listed := stamps[id]
			switch _, known := b.index[id]; {
			case !known:
				wrong("has %+v, which no client sent", entry)
			case !listed:
				stamps[id] = line.Timestamp
			case other < line.Timestamp && line.Folded && !folded[other]:
				halfFolded[id] = entry.Account
			case other != line.Timestamp:
				wrong("has transfer %d at both %d and %d", id, other, line.Timestamp)
			}
		}
	}
	for i := range b.transfers {
		t := &b.transfers[i]
		stamp, listed := stamps[t.ID]
		lost := t.Outcome == payments.Acknowledged && b.reigns.of(t) == n && !b.kept(t)
		if !listed {
			if lost {
				b.verdict.Add(UnreportedWrite, "the report for epoch %d lacks %s", report.Epoch, t)
			}
			continue
		}
		b.verdict.Tried["lost_transfers"]++
		debited, credited := moves[stamped{stamp, Move{t.Debit, -t.Amount}}], moves[stamped{stamp, Move{t.Credit, t.Amount}}]
		whole := folded[stamp] || debited && credited
		if account, split := halfFolded[t.ID]; split {
			whole = debited == (account == t.Credit) && credited == (account == t.Debit)
		}
		for _, entry := range t.Entries() {
			whole = whole && entries[LostEntry{entry.ID, entry.Account, entry.Amount}] == 1
		}
		switch {
		case t.Outcome != payments.Unknown && (!lost || stamp < t.Timestamp || stamp > t.Timestamp && !folded[stamp]):
			wrong("has, at %d, %s", stamp, t)
		case !whole:
			wrong("does not have each change of %s once", t)
		}
	}
}
