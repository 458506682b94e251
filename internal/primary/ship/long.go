package ship

import (
	"bufio"
	"io"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// passLong hashes a long row while it goes from the server to the twin, as a message of its own.
func passLong(row *change.LongRow, intervals *cutter, out *sender) error {
	if row.Commit.Timestamp == 0 {
		t := intervals.runningAs(row.Commit.XID)
		tag, err := sendLong(row, t, out)
		t.note(row.Commit.LSN, row.Table, tag)
		return err
	}
	in, err := intervals.begin(row.Commit)
	if err != nil || in == nil || !intervals.overlap.lacksRow(row.Commit, row.Table) {
		return err
	}
	tag, err := sendLong(row, nil, out)
	in.tags.add(row.Table, tag)
	return err
}

func sendLong(row *change.LongRow, of *openTransaction, out *sender) (checksum.Tag, error) {
	start := row.AppendStart(nil)
	frames := bufio.NewWriterSize(&longMessage{out, of, int64(row.Commit.Timestamp), int64(len(start)) + row.Size}, wire.MaxFrameRecords)
	frames.Write(start)
	var sum checksum.Sum
	if err := sum.ApplyFrom(io.TeeReader(row.Delta.Reader(), frames)); err != nil {
		return checksum.Tag{}, err
	}
	return sum.Tag(), frames.Flush()
}

// longMessage sends what is written to it as the frames of one message.
type longMessage struct {
	out       *sender
	of        *openTransaction
	timestamp int64
	remaining int64
}

func (m *longMessage) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		size := min(len(rest), wire.MaxFrameRecords)
		m.remaining -= int64(size)
		frame := &wire.Frame{Remaining: uint64(m.remaining), Low: m.timestamp, High: m.timestamp}
		m.out.pack(frame, rest[:size], m.of)
		if err := m.out.sendFrame(frame); err != nil {
			return 0, err
		}
		rest = rest[size:]
	}
	return len(b), nil
}
