package decode

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"
)

// sink takes the replies to keepalives.
type sink struct{ net.Conn }

func (sink) Write(b []byte) (int, error) { return len(b), nil }

// Whatever a server sends, the stream ends with an error and gives no more than it was sent.
func FuzzStream(f *testing.F) {
	message := func(kind byte, data ...byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(4+len(data))), data...)
	}
	ping := append([]byte{keepalive}, bytes.Repeat([]byte{1}, keepaliveSize-1)...)
	f.Add(append(message(copyData, ping...), message(copyData, append([]byte{xLogData}, make([]byte, 40)...)...)...))
	f.Add(message(errorResponse, []byte("SERROR\x00C55000\x00Mno\x00\x00")...))
	f.Add(message(copyData))
	f.Add([]byte{copyData, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		s := &Stream{conn: sink{}, in: bufio.NewReader(bytes.NewReader(input))}
		for given := int64(0); ; {
			records, long, err := s.Next()
			if err != nil {
				return
			}
			if given += int64(len(records)); long != nil {
				n, _ := io.Copy(io.Discard, long.Delta.Reader())
				given += n
			}
			if given > int64(len(input)) {
				t.Fatalf("%d bytes came of %d", given, len(input))
			}
		}
	})
}
