package store

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAStoredReceiptIsReadBackOrLeftOut(t *testing.T) {
	receipt := &wire.Receipt{Cluster: 1 << 63, Since: 2, Term: 1 << 41, Index: 4, Code: make([]byte, 32)}
	sector := formatReceipt(receipt)
	if read, known := parseReceipt(sector); !known || !proto.Equal(read, receipt) {
		t.Errorf("read %v", read)
	}
	sector[4]++
	if read, known := parseReceipt(sector); !known || read != nil {
		t.Errorf("a damaged sector gave %v", read)
	}
	binary.BigEndian.PutUint32(sector, crc32.ChecksumIEEE(sector[4:]))
	if _, known := parseReceipt(sector); known {
		t.Error("a later version was read")
	}
}

func FuzzParseReceipt(f *testing.F) {
	f.Add(formatReceipt(&wire.Receipt{Term: 1})[4:])
	f.Fuzz(func(_ *testing.T, text []byte) {
		sector := make([]byte, receiptFileBytes)
		copy(sector[4:], text)
		binary.BigEndian.PutUint32(sector, crc32.ChecksumIEEE(sector[4:]))
		parseReceipt(sector)
	})
}
