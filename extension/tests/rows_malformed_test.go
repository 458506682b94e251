package extension_test

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// logAsOurs puts a message of Tidemark's own into the log. SQL cannot write one, since it gives every message a database. So
// this writes an ordinary one, and then takes the database out of its record on the disk.
func (s *rowsServer) logAsOurs(transactional bool, content string) {
	const (
		pageSize, pageHeaderSize = 8192, 40
		headerSize, crcAt        = 24, 20 // of XLogRecord
		databaseAt               = headerSize + 2
	)
	for {
		end := rowsValue[string](s.rowsConn, `SELECT pg_logical_emit_message($1, 'tidemark:' || oid, $2::bytea)::text
			FROM pg_database WHERE datname = current_database()`, transactional, []byte(content))
		var name string
		var offset int
		pgtest.Must(s.t, s.QueryRow(s.t.Context(), `SELECT file_name, file_offset FROM pg_walfile_name_offset($1), pg_switch_wal()`, end).Scan(&name, &offset))
		file, err := os.OpenFile(filepath.Join(s.Dir, "pg_wal", name), os.O_RDWR, 0)
		pgtest.Must(s.t, err)
		defer file.Close()
		page := make([]byte, offset%pageSize)
		_, err = file.ReadAt(page, int64(offset-len(page)))
		pgtest.Must(s.t, err)

		crc := func(record []byte) uint32 {
			table := crc32.MakeTable(crc32.Castagnoli)
			return crc32.Update(crc32.Checksum(record[headerSize:], table), table, record[:crcAt])
		}
		// Records are aligned to eight bytes. One that began on the page before is not found, and stays an application's.
		for start := len(page) - 2*headerSize; start >= pageHeaderSize; start -= 8 {
			length := int(binary.NativeEndian.Uint32(page[start:]))
			if (length+7)&^7 != len(page)-start || crc(page[start:][:length]) != binary.NativeEndian.Uint32(page[start+crcAt:]) {
				continue
			}
			record := page[start:][:length]
			clear(record[databaseAt:][:4])
			binary.NativeEndian.PutUint32(record[crcAt:], crc(record))
			_, err = file.WriteAt(record, int64(offset-len(page)+start))
			pgtest.Must(s.t, err)
			return
		}
	}
}

func TestRowsPluginHaltsAtAMalformedMessage(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	const fortyTwo = "\x00\x00\x00\x00\x00\x00\x00\x2a"
	s.logAsOurs(true, "D"+fortyTwo+string(rowsDelta(rowsDelete(1), rowsInsert(2))))
	s.logAsOurs(true, "S{}")
	if id := s.expectRecords("B (1=1>) (>1=2) B S{}")[1].Table; id != 42 {
		t.Fatalf("the delta went to table %d", id)
	}
	for content, transactional := range map[string]bool{
		"D": true, "": true, "X" + fortyTwo: true, "M" + fortyTwo: true, "M" + fortyTwo[1:]: false, "S{}": false, "D" + fortyTwo: false,
	} {
		s.logAsOurs(transactional, content)
		if err := s.refuses("TM004", rowsPeekSQL); !strings.Contains(err.Message, "malformed") {
			t.Fatalf("%q gave %v", content, err)
		}
		s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)
	}
}
