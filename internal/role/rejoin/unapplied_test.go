package rejoin

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/replicate/spool"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheReportHasOnlyWhatCommittedOfTransactionsThatCameInPieces(t *testing.T) {
	compressor, err := zstd.NewWriter(nil)
	pgtest.Must(t, err)
	piece := func(transaction, number uint64, lsn fleet.LSN, word string) *wire.Frame {
		records := change.Record{Kind: change.KindBegin, Commit: change.Commit{LSN: lsn}}.AppendTo(nil)
		records = change.Record{Kind: change.KindSchema, Schema: fmt.Appendf(nil, `{"sql": %q}`, word)}.AppendTo(records)
		return &wire.Frame{
			Records: compressor.EncodeAll(records, nil), RecordsSize: uint32(len(records)), Piece: &wire.Piece{Transaction: transaction, Number: number},
		}
	}
	dir := t.TempDir()
	frames, err := spool.Open(dir, 1<<20)
	pgtest.Must(t, err)
	frames.Release(spool.Lineage{Reign: 1}, fleet.Position{U: 10})
	stream := frames.Begin()
	for _, frame := range []*wire.Frame{
		piece(1, 0, 100, "kept"), piece(2, 0, 150, "open"), piece(1, 1, 200, "undone"),
		{Outcome: &wire.Outcome{Transaction: 1, Timestamp: 15, Lsn: 300, Xid: 77, Pieces: 2, RolledBack: []uint64{190, 200}}},
	} {
		pgtest.Must(t, stream.Append(t.Context(), frame))
	}
	frames.Close()
	frames, err = spool.Open(dir, 1<<20)
	pgtest.Must(t, err)
	defer frames.Close()

	var report strings.Builder
	w := &unappliedWriter{out: bufio.NewWriter(&report), contents: history.NewContents(), received: 20}
	pgtest.Must(t, w.writeAll(t.Context(), frames, 10))
	pgtest.Must(t, w.out.Flush())
	text := report.String()
	if w.count != 1 || !strings.Contains(text, "kept") || !strings.Contains(text, ":77") || strings.Contains(text, "open") || strings.Contains(text, "undone") {
		t.Fatal(text)
	}
}
