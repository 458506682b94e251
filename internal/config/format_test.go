package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnUpgradeLeavesAnArchiveUnencryptedUnlessTheFileSaysOtherwise(t *testing.T) {
	const archive = "archive: {url: \"file:///archive\"}\n"
	for more, want := range map[string]bool{"": false, archive: true, archive + "unencrypted_archive: false\n": false} {
		c := &Config{Path: filepath.Join(t.TempDir(), "tidemark.yaml"), Process: "es"}
		if err := os.WriteFile(c.Path, []byte(minimal+more), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.NoteFormat(); err != nil {
			t.Fatal(err)
		}
		if after, err := c.Reload(); err != nil || after.UnencryptedArchive != want || after.Process != c.Process {
			t.Errorf("with %q it becomes %+v, %v", more, after, err)
		}
	}
}
