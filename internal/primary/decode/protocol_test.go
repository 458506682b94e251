package decode

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// replies is a connection that keeps what is sent to it.
type replies struct {
	net.Conn
	sent bytes.Buffer
}

func (r *replies) Write(b []byte) (int, error) { return r.sent.Write(b) }

func streamOf(fromServer []byte) (*Stream, *replies) {
	conn := &replies{}
	return &Stream{conn: conn, in: bufio.NewReader(bytes.NewReader(fromServer))}, conn
}

func encode(m pgproto3.Message) []byte {
	b, _ := m.Encode(nil)
	return b
}

func records(text string) []byte {
	return encode(&pgproto3.CopyData{Data: slices.Concat([]byte{xLogData}, make([]byte, xLogDataHead-1), []byte(text))})
}

func ping(lsn uint64) []byte {
	return encode(&pgproto3.CopyData{Data: append(binary.BigEndian.AppendUint64([]byte{keepalive}, lsn), 0, 0, 0, 0, 0, 0, 0, 0, 1)})
}

// The server lets go of the WAL up to whatever flush position it is told, so that must never be one that it suggested.
func TestAnAnswerToAKeepaliveConfirmsNothing(t *testing.T) {
	s, conn := streamOf(slices.Concat(ping(1000), records("rows")))
	if got, _, err := s.Next(); string(got) != "rows" || err != nil {
		t.Fatalf("it gave %q, %v", got, err)
	}
	status := conn.sent.Bytes()[5:]
	if written, flushed := binary.BigEndian.Uint64(status[1:]), binary.BigEndian.Uint64(status[9:]); written != 1000 || flushed != 0 {
		t.Errorf("it reported %d as written and %d as flushed", written, flushed)
	}
}

// A gap makes the standby throw its copy away, so nothing else may pass for one.
func TestOnlyTheServersOwnWordIsAGap(t *testing.T) {
	refusal := func(code string) []byte { return encode(&pgproto3.ErrorResponse{Severity: "ERROR", Code: code}) }
	for name, c := range map[string]struct {
		fromServer []byte
		want       problem.Code
	}{
		"a slot that is ahead":     {refusal(database.SlotAhead), problem.StreamGap},
		"a commit with no stamp":   {refusal(database.BrokenStream), problem.Diverged},
		"a shutdown":               {refusal("57P01"), problem.Unreachable},
		"the end of the stream":    {encode(&pgproto3.CopyDone{}), problem.Unreachable},
		"a message that is cut up": {records("rows")[:xLogDataHead+6], problem.Unreachable},
	} {
		s, _ := streamOf(c.fromServer)
		if got, _, err := s.Next(); got != nil || !problem.Has(err, c.want) {
			t.Errorf("%s: it gave %q, %v", name, got, err)
		}
	}
}
