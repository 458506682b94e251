package rejoin

import (
	"bufio"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheReportHasOnlyThePiecesThatWereCommitted(t *testing.T) {
	frames, err := spool.Open(t.TempDir(), 1<<20)
	pgtest.Must(t, err)
	defer frames.Close()
	compressor, err := zstd.NewWriter(nil)
	pgtest.Must(t, err)
	piece := func(transaction, number uint64, lsn fleet.LSN, value string) *wire.Frame {
		records := change.Record{Kind: change.KindBegin, Commit: change.Commit{LSN: lsn}}.AppendTo(nil)
		records = change.Record{Kind: change.KindRow, Table: 1, Row: change.Pair{New: append([]byte{1, byte(len(value))}, value...)}}.AppendTo(records)
		return &wire.Frame{Records: compressor.EncodeAll(records, nil), RecordsSize: uint32(len(records)), Piece: &wire.Piece{Transaction: transaction, Number: number}}
	}
	stream := frames.Begin()
	for _, frame := range []*wire.Frame{
		piece(1, 0, 10, "kept"), piece(2, 0, 15, "still open"), piece(1, 1, 20, "rolled back"),
		{Low: 5, High: 5, Outcome: &wire.Outcome{Transaction: 1, Timestamp: 5, Lsn: 30, Xid: 777, Pieces: 2, RolledBack: []uint64{18, 20}}},
	} {
		pgtest.Must(t, stream.Append(t.Context(), frame))
	}

	var report strings.Builder
	w := &unappliedWriter{out: bufio.NewWriter(&report), contents: history.NewContents()}
	w.contents.Definitions[1] = change.Definition{ID: 1, Columns: []change.Column{{ID: 1, Name: "note"}}}
	pgtest.Must(t, w.writeAll(t.Context(), frames, 0))
	pgtest.Must(t, w.out.Flush())
	if text := report.String(); strings.Count(text, `"note"`) != 1 || !strings.Contains(text, `"note":"kept"`) || !strings.Contains(text, `"xid":777`) {
		t.Fatal(text)
	}
}
