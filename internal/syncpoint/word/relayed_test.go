package word

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func frameThrough(t testing.TB, s *Signer, u fleet.Timestamp, recordBytes, tagBytes int) *wire.Frame {
	f := &wire.Frame{Records: make([]byte, recordBytes), RecordsSize: uint32(recordBytes), Cuts: []*wire.Cut{
		{Position: wire.NewPosition(fleet.Position{U: u, Resume: fleet.LSN(10 * u)}), Tags: make([]byte, tagBytes),
			Sequences: map[int64]*wire.SequencePosition{1: {Value: 7, Called: true}}},
	}}
	pgtest.Must(t, s.Sign(f))
	return f
}

// addEarlier lets a frame's own sample stand for an earlier frame's.
func addEarlier(f *wire.Frame) *wire.SignedSample {
	earlier := &wire.SignedSample{Sample: wire.MergeSamples(f.Cuts...), Word: f.Word}
	f.EarlierSamples = append(f.EarlierSamples, earlier)
	return earlier
}

func filterOf(snapshot string) []byte {
	return HashFilter(&wire.Overlap{ReadyAt: 15, Snapshots: []*wire.CopySnapshot{{Snapshot: snapshot, Tables: []int64{1}}}})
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
		"untouched":                      {admitted: true},
		"with its records dropped":       {alter: func(f *wire.Frame) { f.Records, f.RecordsSize = nil, 0 }, admitted: true},
		"with an earlier sample":         {alter: func(f *wire.Frame) { addEarlier(f) }, admitted: true},
		"with a false earlier sample":    {alter: func(f *wire.Frame) { addEarlier(f).Sample.Sequences[2] = &wire.SequencePosition{} }},
		"with an unsigned sample":        {alter: func(f *wire.Frame) { addEarlier(f).Word = nil }},
		"with another sample":            {alter: func(f *wire.Frame) { f.Cuts[0].Sequences[1].Called = false }},
		"with a false former position":   {alter: func(f *wire.Frame) { f.Cuts[0].FormerPositions = []*wire.FormerPosition{{Id: 1}} }},
		"of a stream that began sooner":  {ask: func(s *Signer) { s.From = fleet.Position{U: 3, Resume: 30} }, admitted: true},
		"with no word":                   {alter: func(f *wire.Frame) { f.Word = nil }},
		"with other records":             {alter: func(f *wire.Frame) { f.Records[0]++ }},
		"with other checksums":           {alter: func(f *wire.Frame) { f.Cuts[0].Tags = nil }},
		"with its word made to fit":      {alter: func(f *wire.Frame) { f.Records[0]++; f.Word.Records = hashRecords(f) }},
		"after a cut that is withheld":   {ask: func(s *Signer) { frameThrough(t, s, 15, 1, 1) }},
		"of a stream that skips log":     {ask: func(s *Signer) { s.From.Resume++ }},
		"of a stream that is filtered":   {ask: func(s *Signer) { s.FilteredThrough = 16 }},
		"of a stream filtered otherwise": {ask: func(s *Signer) { s.Filter = filterOf("3:9:4") }},
		"of a stream with no filter":     {ask: func(s *Signer) { s.Filter = nil }},
		"signed by the thief":            {ask: func(s *Signer) { s.Keys = standby }},
	} {
		signer := &Signer{Keys: twin, Reign: 1, From: start, FilteredThrough: 15, Filter: filterOf("3:9:")}
		if c.ask != nil {
			c.ask(signer)
		}
		frame := frameThrough(t, signer, 20, 8, 28)
		if c.alter != nil {
			c.alter(frame)
		}
		next := frameThrough(t, signer, 30, 8, 28)
		for _, inFailover := range []bool{false, true} {
			role := fleet.Role{Primary: "east", Reign: 1, CatchingUp: inFailover}
			relayed := Relayed{Checker: Checker{Keys: standby, Role: role, Node: "n0"}, At: start, CopiedAt: 15, Filter: filterOf("3:9:")}
			err := relayed.Admit(frame)
			if c.admitted && err == nil {
				err = relayed.Admit(next)
			}
			if c.admitted && err != nil || !c.admitted && !problem.Has(err, problem.Forbidden) {
				t.Errorf("a frame %s (in a failover: %t): %v", name, inFailover, err)
			}
		}
	}
}

func TestTheWordCoversPiecesAndOutcomes(t *testing.T) {
	t.Parallel()
	issue := deployment(t)
	for name, alter := range map[string]func(piece, outcome *wire.Frame){
		"untouched":           func(_, _ *wire.Frame) {},
		"a piece is moved":    func(piece, _ *wire.Frame) { piece.Piece.Number++ },
		"a piece is emptied":  func(piece, _ *wire.Frame) { piece.Records, piece.RecordsSize = nil, 0 },
		"it passes as commit": func(piece, _ *wire.Frame) { piece.Piece = nil },
		"an abort commits":    func(_, outcome *wire.Frame) { outcome.Outcome.Timestamp = 20 },
		"rows are taken back": func(_, outcome *wire.Frame) { outcome.Outcome.RolledBack = []uint64{1, 2} },
	} {
		signer := &Signer{Keys: issue("east", "n0"), Reign: 1}
		piece := &wire.Frame{Records: []byte("rows"), RecordsSize: 4, Piece: &wire.Piece{Transaction: 7}}
		outcome := &wire.Frame{Outcome: &wire.Outcome{Transaction: 7}}
		if err := errors.Join(signer.Sign(piece), signer.Sign(outcome)); err != nil {
			t.Fatal(err)
		}
		alter(piece, outcome)
		relayed := Relayed{Checker: Checker{Keys: issue("west", "n0"), Role: fleet.Role{Primary: "east", Reign: 1}, Node: "n0"}}
		if err := errors.Join(relayed.Admit(piece), relayed.Admit(outcome)); (err == nil) != (name == "untouched") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
