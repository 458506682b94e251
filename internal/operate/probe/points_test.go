package probe

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestProposalsOutliveTheirProcess(t *testing.T) {
	dir := t.TempDir()
	start := func() *Service {
		s := New(nil, nil)
		s.StorePoints(dir, slog.New(slog.DiscardHandler))
		return s
	}
	var m fleet.Marker
	for range 2 {
		s := start()
		for range keptPoints - 20 {
			m = m.Next(1, m.U+1, 1, fleet.Digest{1}, time.Now())
			s.NoteProposal(m)
		}
	}
	kept := start().proposed.list()
	if len(kept) != keptPoints || kept[len(kept)-1].Value().Hash() != m.Hash() {
		t.Fatalf("%d proposals are left", len(kept))
	}
	for i := 1; i < len(kept); i++ {
		if !kept[i].Value().Follows(kept[i-1].Value()) {
			t.Fatalf("%v comes after %v", kept[i], kept[i-1])
		}
	}

	path := filepath.Join(dir, "proposed")
	text, err := os.ReadFile(path)
	pgtest.Must(t, err)
	text[slotHeader]++
	pgtest.Must(t, os.WriteFile(path, text, 0o600))
	if kept := start().proposed.list(); len(kept) != keptPoints-1 {
		t.Errorf("with one slot damaged, %d proposals are left", len(kept))
	}
}

func TestAProposalThatWasTakenBackIsNoRival(t *testing.T) {
	dir := t.TempDir()
	s, successor := New(nil, nil), New(nil, nil)
	s.StorePoints(dir, slog.New(slog.DiscardHandler))
	after := func(m fleet.Marker, u fleet.Timestamp) fleet.Marker {
		return m.Next(1, u, 1, fleet.Digest{1}, time.Now())
	}
	sent := after(fleet.Marker{}, 1)
	retracted := after(sent, 2)
	next, replacement := after(retracted, 3), after(sent, 4)
	for _, m := range []fleet.Marker{sent, retracted, next} {
		pgtest.Must(t, s.NoteProposal(m))
	}
	pgtest.Must(t, s.NoteProposal(replacement, retracted, next))
	successor.StorePoints(dir, slog.New(slog.DiscardHandler))
	for _, process := range []*Service{s, successor} {
		if kept := process.proposed.list(); len(kept) != 2 || !sameAs(sent)(kept[0]) || !sameAs(replacement)(kept[1]) {
			t.Errorf("the proposals are %v", kept)
		}
	}
}

func TestADiskThatHangsHoldsAProposalBackOnlySoLong(t *testing.T) {
	s := New(nil, nil)
	s.StorePoints(t.TempDir(), slog.New(slog.DiscardHandler))
	s.proposed.writing.Lock() // as a write does that never returns
	noted := make(chan struct{})
	go func() {
		defer close(noted)
		s.NoteProposal(fleet.Marker{Number: 1})
		if s.NoteProposal(fleet.Marker{Number: 2}) == nil {
			t.Error("a proposal passes for recorded, although the next process would find a list without it")
		}
	}()
	select {
	case <-noted:
	case <-time.After(pgtest.Patience):
		t.Fatal("the proposals still wait for the disk")
	}
	if kept := s.proposed.list(); len(kept) != 2 {
		t.Errorf("%d proposals are remembered", len(kept))
	}
	s.proposed.writing.Unlock()
	pgtest.Eventually(t, "the files are removed, so that proposals need no record", func() bool { return s.NoteProposal(fleet.Marker{Number: 3}) == nil })
}

func FuzzParseSlots(f *testing.F) {
	f.Add(make([]byte, slotBytes+1))
	f.Fuzz(func(_ *testing.T, text []byte) { parseSlots(text) })
}

func TestAnEarlierDeploymentWhoseTimestampsWereAheadHidesNoSyncPoint(t *testing.T) {
	now := time.Now()
	var r recentPoints
	r.add(fleet.Marker{Number: 900, D: fleet.TimestampAt(now.Add(time.Hour)), Time: now.Add(-time.Minute)}, false)
	r.add(fleet.Marker{Number: 7, D: fleet.TimestampAt(now), Time: now}, false)
	if newest := r.newest(); newest.Number != 7 {
		t.Errorf("the newest sync point is taken to be %d", newest.Number)
	}
}
