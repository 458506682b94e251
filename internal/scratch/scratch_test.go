package scratch

import (
	"bytes"
	"io"
	"os"
	"testing"
)

func TestRowsAreReadBackFromAnyOffsetAndNeverReachTheDiskInClear(t *testing.T) {
	folder, rows := t.TempDir(), bytes.Repeat([]byte("card 4111-1111 "), 50_000)
	var stored [2][]byte
	for i := range stored {
		f, err := Create(folder)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		for _, part := range [][]byte{rows[:7], rows[7:600_001], rows[600_001:]} {
			if n, err := f.Write(part); n != len(part) || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", n, len(part), err)
			}
		}
		for _, offset := range []int{0, 1, 15, 16, 17, writeBytes + 3, len(rows) - 1} {
			read, err := io.ReadAll(io.NewSectionReader(f, int64(offset), int64(len(rows))))
			if err != nil || !bytes.Equal(read, rows[offset:]) {
				t.Errorf("from offset %d it gives other bytes (%v)", offset, err)
			}
		}
		if stored[i], err = io.ReadAll(io.NewSectionReader(f.file, 0, int64(len(rows)))); err != nil || bytes.Contains(stored[i], []byte("card 4111")) {
			t.Errorf("the disk has the rows in clear (%v)", err)
		}
	}
	if bytes.Equal(stored[0], stored[1]) {
		t.Error("two files have one key")
	}
	if names, err := os.ReadDir(folder); len(names) > 0 || err != nil {
		t.Errorf("the folder has %v (%v)", names, err)
	}
}

func BenchmarkWriteAndRead(b *testing.B) {
	rows := make([]byte, 64<<20)
	b.SetBytes(int64(len(rows)))
	for b.Loop() {
		f, err := Create(b.TempDir())
		if err == nil {
			_, err = f.Write(rows)
		}
		for at := 0; err == nil && at < len(rows); at += 4096 {
			_, err = f.ReadAt(rows[at:at+4096], int64(at))
		}
		if err != nil {
			b.Fatal(err)
		}
		f.Close()
	}
}
