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
	in, err := intervals.begin(row.Commit)
	if err != nil || in == nil || !intervals.overlap.lacksRow(row.Commit, row.Table) {
		return err
	}
	start := row.AppendStart(nil)
	frames := bufio.NewWriterSize(&longMessage{out, int64(row.Commit.Timestamp), int64(len(start)) + row.Size}, wire.MaxFrameRecords)
	frames.Write(start)
	var sum checksum.Sum
	if err := sum.ApplyFrom(io.TeeReader(row.Delta.Reader(), frames)); err != nil {
		return err
	}
	intervals.add(in, row.Table, &sum)
	return frames.Flush()
}

// add counts changes that were hashed elsewhere into an open interval.
func (c *cutter) add(in *interval, table change.TableID, sum *checksum.Sum) {
	if in.sums[table] == nil {
		c.resident++
	}
	in.sums.Of(table).Add(sum)
}

// longMessage sends what is written to it as the frames of one message.
type longMessage struct {
	out       *sender
	timestamp int64
	remaining int64
}

func (m *longMessage) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		size := min(len(rest), wire.MaxFrameRecords)
		m.remaining -= int64(size)
		frame := &wire.Frame{Remaining: uint64(m.remaining), Low: m.timestamp, High: m.timestamp}
		m.out.pack(frame, rest[:size])
		if err := m.out.sendFrame(frame); err != nil {
			return 0, err
		}
		rest = rest[size:]
	}
	return len(b), nil
}
