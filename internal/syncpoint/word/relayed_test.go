package word

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func frameThrough(t testing.TB, s *Signer, u fleet.Timestamp, recordBytes, tagBytes int) *wire.Frame {
	f := &wire.Frame{Records: make([]byte, recordBytes), RecordsSize: uint32(recordBytes), Cuts: []*wire.Cut{
		{Position: wire.NewPosition(fleet.Position{U: u, Resume: fleet.LSN(10 * u)}), Tags: make([]byte, tagBytes)},
	}}
	pgtest.Must(t, s.Sign(f))
	return f
}

func TestARelayedFrameMustBeAsThePrimarySentIt(t *testing.T) {
	t.Parallel()
	issue := deployment(t)
	twin, standby := issue("east", "n0"), issue("west", "n0")
	start := fleet.Position{U: 10, Resume: 100}
	for name, c := range map[string]struct {
		ask      func(*Signer)
		alter    func(*wire.Frame)
		admitted bool
	}{
		"untouched":                     {admitted: true},
		"with its records dropped":      {alter: func(f *wire.Frame) { f.Records, f.RecordsSize = nil, 0 }, admitted: true},
		"with merged samples":           {alter: func(f *wire.Frame) { f.Cuts[0].Sequences = map[int64]int64{1: 2} }, admitted: true},
		"of a stream that began sooner": {ask: func(s *Signer) { s.From = fleet.Position{U: 3, Resume: 30} }, admitted: true},
		"with no word":                  {alter: func(f *wire.Frame) { f.Word = nil }},
		"with other records":            {alter: func(f *wire.Frame) { f.Records[0]++ }},
		"with other checksums":          {alter: func(f *wire.Frame) { f.Cuts[0].Tags = nil }},
		"with its word made to fit":     {alter: func(f *wire.Frame) { f.Records[0]++; f.Word.Records = hashRecords(f) }},
		"after a cut that is withheld":  {ask: func(s *Signer) { frameThrough(t, s, 15, 1, 1) }},
		"of a stream that skips log":    {ask: func(s *Signer) { s.From.Resume++ }},
		"of a stream that is filtered":  {ask: func(s *Signer) { s.FilteredThrough = 6 }},
		"signed by the thief":           {ask: func(s *Signer) { s.Keys = standby }},
	} {
		signer := &Signer{Keys: twin, Reign: 1, From: start, FilteredThrough: 5}
		if c.ask != nil {
			c.ask(signer)
		}
		frame := frameThrough(t, signer, 20, 8, 28)
		if c.alter != nil {
			c.alter(frame)
		}
		relayed := Relayed{Checker: Checker{Keys: standby, Role: fleet.Role{Primary: "east", Reign: 1}, Node: "n0"}, At: start, CopiedAt: 5}
		err := relayed.Admit(frame)
		if c.admitted && err == nil {
			err = relayed.Admit(frameThrough(t, signer, 30, 8, 28))
		}
		if c.admitted && err != nil || !c.admitted && !problem.Has(err, problem.Forbidden) {
			t.Errorf("a frame %s: %v", name, err)
		}
	}
}

func TestARelayedOutcomeMustBeAsThePrimarySentIt(t *testing.T) {
	t.Parallel()
	issue := deployment(t)
	signer := &Signer{Keys: issue("east", "n0"), Reign: 1}
	relayed := Relayed{Checker: Checker{Keys: issue("west", "n0"), Role: fleet.Role{Primary: "east", Reign: 1}, Node: "n0"}}
	for name, alter := range map[string]func(*wire.Frame){
		"":                       func(*wire.Frame) {},
		"another timestamp":      func(f *wire.Frame) { f.Outcome.Timestamp++ },
		"other pieces":           func(f *wire.Frame) { f.Outcome.Transaction++ },
		"no savepoint's abort":   func(f *wire.Frame) { f.Outcome.RolledBack = nil },
		"a table that is passed": func(f *wire.Frame) { f.Outcome.LeftOut = []int64{1} },
	} {
		frame := &wire.Frame{Outcome: &wire.Outcome{Transaction: 1, Timestamp: 5, Pieces: 2, RolledBack: []uint64{3, 4}}}
		pgtest.Must(t, signer.Sign(frame))
		alter(frame)
		if err := relayed.Admit(frame); (err == nil) != (name == "") {
			t.Errorf("an outcome with %q: %v", name, err)
		}
	}
}

// The frame is a busy node's interval: 32 KiB of compressed records, and changes to 160 tables.
func BenchmarkSignAFullFrame(b *testing.B) {
	signer := &Signer{Keys: deployment(b)("east", "n0"), Reign: 1}
	frame := frameThrough(b, signer, 20, 32<<10, 160*28)
	for b.Loop() {
		pgtest.Must(b, signer.Sign(frame))
	}
}
