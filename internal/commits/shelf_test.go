package commits

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALargeTransactionWaitsOnDiskEncrypted(t *testing.T) {
	folder := t.TempDir()
	t.Setenv("TMPDIR", folder)
	s, rows := shelf{room: 100}, bytes.Repeat([]byte("card 4111-1111 "), 100)
	defer s.close()
	kept, err := s.put(rows)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := s.get(kept, new([]byte)); err != nil || !bytes.Equal(got, rows) {
		t.Fatalf("the shelf gives %q (%v)", got, err)
	}
	open, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range open {
		if name, _ := os.Readlink(descriptor); strings.HasPrefix(name, folder) {
			if stored, err := os.ReadFile(descriptor); err != nil || len(stored) != len(rows) || bytes.Contains(stored, []byte("card 4111")) {
				t.Fatalf("the file has %q (%v)", stored, err)
			}
			return
		}
	}
	t.Fatal("the rows are in no file")
}
