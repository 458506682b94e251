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
		if err := c.NoteFormat(true); err != nil {
			t.Fatal(err)
		}
		if after, err := c.Reload(); err != nil || after.UnencryptedArchive != want || after.Process != c.Process {
			t.Errorf("with %q it becomes %+v, %v", more, after, err)
		}
	}
}

func TestARollingUpgradeChangesOnlyTheFormat(t *testing.T) {
	const archive = "archive: {url: \"file:///archive\"}\n"
	for _, more := range []string{archive, archive + "format: 2", "format: 2 # ours\r\n" + archive} {
		c := &Config{Path: filepath.Join(t.TempDir(), "tidemark.yaml")}
		if err := os.WriteFile(c.Path, []byte(minimal+more), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.NoteFormat(false); err != nil {
			t.Fatal(err)
		}
		if after, err := c.Reload(); err != nil || after.UnencryptedArchive || after.Format != 3 {
			t.Errorf("with %q it becomes %+v, %v", more, after, err)
		}
	}
}
