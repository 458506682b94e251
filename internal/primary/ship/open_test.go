package ship

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func openRow(lsn fleet.LSN, table change.TableID) []byte {
	b := change.Record{Kind: change.KindBegin, Commit: change.Commit{LSN: lsn, XID: 7}}.AppendTo(nil)
	return change.Record{Kind: change.KindRow, Table: table, Row: logged{lsn: lsn}.row()}.AppendTo(b)
}

func openEnd(kind change.Kind, at fleet.Timestamp, lsn fleet.LSN) []byte {
	return change.Record{Kind: kind, Commit: change.Commit{Timestamp: at, LSN: lsn, XID: 7}}.AppendTo(nil)
}

// Savepoints are rolled back anywhere. The cut's tags and the rows that the outcome
// lets count must both be exactly those that are left.
func TestAnOpenTransactionCountsWhatWasNotRolledBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCutter(grid, fleet.Position{}, &overlap{}, &spill{after: 100})
		feed := func(message []byte) parcel {
			p, err := c.feed(message)
			if err != nil {
				t.Fatal(err)
			}
			return p
		}
		var sent, left []logged
		for i := range rapid.IntRange(1, 40).Draw(t, "rows") {
			l := logged{lsn: fleet.LSN(10 * (i + 1)), table: change.TableID(rapid.IntRange(1, 3).Draw(t, "table"))}
			feed(openRow(l.lsn, l.table))
			sent, left = append(sent, l), append(left, l)
			for rapid.IntRange(0, 3).Draw(t, "aborts") == 3 {
				from := fleet.LSN(5 * rapid.IntRange(1, 2*i+3).Draw(t, "from"))
				feed(openEnd(change.KindAbort, 0, from))
				left = slices.DeleteFunc(left, func(l logged) bool { return l.lsn >= from })
			}
		}
		frame := &wire.Frame{Outcome: feed(openEnd(change.KindCommit, 5, 1000)).outcome}
		counted := slices.DeleteFunc(sent, func(l logged) bool { return frame.CommitOf(change.Commit{LSN: l.lsn}).Timestamp != 5 })
		if !slices.Equal(counted, left) {
			t.Fatalf("the rows %v count, not %v", counted, left)
		}
		sums := checksum.Sums{}
		for _, l := range left {
			sums.Of(l.table).Change(l.row())
		}
		got := maps.Collect(feed(logged{lsn: 2000, at: 10}.message()).cuts[0].TableTags())
		for table := range change.TableID(4) {
			if got[table] != sums.Of(table).Tag() {
				t.Fatalf("table %d has the wrong tag", table)
			}
		}
	})
}

func TestATransactionThatCannotBeStreamedEndsTheStream(t *testing.T) {
	for name, last := range map[string][]byte{
		"it rolls back what is forgotten": openEnd(change.KindAbort, 0, 1),
		"the twin has no room":            openRow(1e6, 1),
	} {
		c := newCutter(grid, fleet.Position{}, &overlap{}, &spill{after: 100})
		for lsn := range fleet.LSN(maxRuns + 1) {
			if _, err := c.feed(openRow(lsn+1, 1)); err != nil {
				t.Fatal(err)
			}
		}
		c.running[7].nextPiece(0)
		if err := c.requireRoom(10, 10); err != nil {
			t.Fatal(err)
		}
		_, err := c.feed(last)
		if change.Kind(last[0]) == change.KindBegin {
			err = c.requireRoom(11, 10)
		}
		if !errors.Is(err, errWhole) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
