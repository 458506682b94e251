package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARollingUpgradeChangesOnlyTheFormat(t *testing.T) {
	const archive = "archive: {url: \"file:///archive\"}\n"
	for _, more := range []string{archive, archive + "format: 2", "format: 3 # ours\r\n" + archive} {
		c := &Config{Path: filepath.Join(t.TempDir(), "tidemark.yaml")}
		if err := os.WriteFile(c.Path, []byte(minimal+more), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.NoteFormat(); err != nil {
			t.Fatal(err)
		}
		if after, err := c.Reload(); err != nil || after.UnencryptedArchive || after.Format != 5 {
			t.Errorf("with %q it becomes %+v, %v", more, after, err)
		}
	}
}
