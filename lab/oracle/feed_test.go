package oracle

import (
	"fmt"
	"slices"
	"testing"
)

// withFeed gives the story a correct feed from sync point 1 on.
func withFeed() *story {
	s := newStory()
	commit := func(id int, at int64) FeedLine {
		t := s.Transfers[id]
		line := FeedLine{Type: "commit", ID: fmt.Sprint(at), Timestamp: at, Moves: []Move{{t.Debit, -t.Amount}, {t.Credit, t.Amount}}}
		for _, e := range t.Entries() {
			line.Entries = append(line.Entries, LostEntry{e.ID, e.Account, e.Amount})
		}
		return line
	}
	s.Feed = []FeedLine{
		{Type: "resumed", Number: 1, U: 100}, commit(cross, 152), commit(maybe, 162), {Type: "point", Number: 2, U: 200, Checksum: "b"},
		commit(after, 402), {Type: "point", Number: 3, U: 500, Checksum: "c"},
		commit(lost, 252), commit(maybeLost, 262), commit(refused, 262), // for a test to put in
	}
	s.Snapshots = func(yield func(*Snapshot, error) bool) {
		for _, snapshot := range s.snapshots {
			yield(snapshot, nil)
		}
	}
	return s
}

func TestTheFeedIsHeldToTheClientsRecord(t *testing.T) {
	without := func(i int) func([]FeedLine) []FeedLine {
		return func(f []FeedLine) []FeedLine { return slices.Delete(f, i, i+1) }
	}
	with := func(line FeedLine) func([]FeedLine) []FeedLine {
		return func(f []FeedLine) []FeedLine { return slices.Insert(f, 4, line) }
	}
	changed := func(change func([]FeedLine)) func([]FeedLine) []FeedLine {
		return func(f []FeedLine) []FeedLine { change(f); return f }
	}
	lines := withFeed().Feed
	again := lines[2]
	again.ID, again.Timestamp = "again", 300
	for name, spoil := range map[string]func([]FeedLine) []FeedLine{
		"":                             changed(func([]FeedLine) {}),
		"a transfer is missing":        without(1),
		"an unknown one is missing":    without(2),
		"a sync point is missing":      without(3),
		"a lost transfer":              with(lines[6]),
		"a lost unknown one":           with(lines[7]),
		"a refused one":                with(lines[8]),
		"one comes twice":              with(again),
		"an undo with no fork":         with(FeedLine{Type: "undo", BackTo: 1}),
		"a stop with no copy":          changed(func(f []FeedLine) { f[3].Type = "resumed" }),
		"half a transfer":              changed(func(f []FeedLine) { f[1].Entries = f[1].Entries[:1] }),
		"two transfers as one":         changed(func(f []FeedLine) { f[1].Moves = append(f[1].Moves, f[2].Moves...) }),
		"another timestamp":            changed(func(f []FeedLine) { f[1].Timestamp++ }),
		"out of order":                 changed(func(f []FeedLine) { f[1], f[2] = f[2], f[1] }),
		"a commit after its own point": changed(func(f []FeedLine) { f[2], f[3] = f[3], f[2] }),
	} {
		s := withFeed()
		s.Feed = spoil(s.Feed[:6:6])
		if v, err := Judge(s.History); err != nil || v.Violations() != v.Counts[WrongFeed] || (v.Violations() == 0) != (name == "") {
			t.Errorf("with %q the verdict is %v: %v", name, v.Examples, err)
		}
	}
}
