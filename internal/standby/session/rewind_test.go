package session

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestARewindTakesACommitOnceIfTwoSourcesSendIt(t *testing.T) {
	compressor, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	at := fleet.Position{U: 10}
	var taken []fleet.Timestamp
	for _, source := range []struct {
		commits []fleet.Timestamp
		cut     fleet.Position
	}{
		{[]fleet.Timestamp{9, 15, 21}, fleet.Position{U: 20, Resume: 200}},
		{[]fleet.Timestamp{21, 25}, fleet.Position{U: 30, Resume: 300}},
	} {
		var records []byte
		for _, u := range source.commits {
			records = change.Record{Kind: change.KindBegin, Commit: change.Commit{Timestamp: u}}.AppendTo(records)
			records = change.Record{Kind: change.KindSchema, Schema: []byte("{}")}.AppendTo(records)
		}
		frame := &wire.Frame{
			Records: compressor.EncodeAll(records, nil), RecordsSize: uint32(len(records)), Low: int64(source.commits[0]), High: int64(slices.Max(source.commits)),
			Cuts: []*wire.Cut{{Position: &wire.Position{U: int64(source.cut.U), Resume: uint64(source.cut.Resume)}}},
		}
		at, err = eachChangeBetween(at, source.cut.U, func(visit func(*wire.Frame) error) error { return visit(frame) }, func(r *change.Record) error {
			taken = append(taken, r.Commit.Timestamp)
			return nil
		})
		if err != nil || at != source.cut {
			t.Fatalf("the next source begins at %v, not at %v (%v)", at, source.cut, err)
		}
	}
	if !slices.Equal(taken, []fleet.Timestamp{15, 21, 25}) {
		t.Errorf("it took the commits at %v", taken)
	}
}
