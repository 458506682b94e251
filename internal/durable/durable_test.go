package durable_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Only a loss of power would show a missing sync, so the test watches the system calls of a process that writes a file.
func TestTheFileIsSyncedBeforeItsRenamingAndTheFolderAfter(t *testing.T) {
	const variable = "TIDEMARK_TEST_FILE"
	if path := os.Getenv(variable); path != "" {
		pgtest.Must(t, durable.WriteFile(path, []byte("new"), 0o600))
		return
	}
	dir := t.TempDir()
	cmd := exec.Command("strace", "-f", "-y", "-e", "trace=fsync,/^rename", os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"="+filepath.Join(dir, "report"))
	trace, err := cmd.CombinedOutput()
	quoted := regexp.QuoteMeta(dir)
	if err != nil || !regexp.MustCompile(`(?s)fsync\(\d+<`+quoted+`/[^>]+>.*rename.*fsync\(\d+<`+quoted+`>`).Match(trace) {
		t.Fatalf("error %v, and these calls:\n%s", err, trace)
	}
}

func TestAFileThatIsGivenUpLeavesTheOldOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report")
	pgtest.Must(t, durable.WriteFile(path, []byte("old"), 0o600))
	file, err := durable.Create(path, 0o600)
	pgtest.Must(t, err)
	_, err = file.WriteString("half")
	pgtest.Must(t, err)
	pgtest.Must(t, file.Cleanup())
	text, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(filepath.Dir(path)); string(text) != "old" || len(entries) != 1 {
		t.Fatalf("the file holds %q, and the folder %v", text, entries)
	}
}
