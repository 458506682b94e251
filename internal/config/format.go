package config

import (
	"fmt"
	"os"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/release"
)

// formatOf finds the format even in a file that has unknown keys.
func formatOf(text []byte) int {
	var stamp struct{ Format int }
	_ = yaml.Unmarshal(text, &stamp)
	return stamp.Format
}

// hasUndecidedArchive reports whether a configuration names an archive, and does not say whether to encrypt it.
func hasUndecidedArchive(text []byte) bool {
	var said struct {
		Archive     struct{ URL string }
		Unencrypted *bool `yaml:"unencrypted_archive"`
	}
	_ = yaml.Unmarshal(text, &said)
	return said.Archive.URL != "" && said.Unencrypted == nil
}

// NoteFormat adds this release's format to the file that c was read from. The file keeps its comments, its owner and its links.
// An archive that exists stays unencrypted, since its readers have no keys yet.
func (c *Config) NoteFormat() error {
	text, err := os.ReadFile(c.Path)
	if err != nil || formatOf(text) == release.Format {
		return err
	}
	line := fmt.Appendf(nil, "\n# Written by \"tidemark upgrade\". Older programs stop at this line.\nformat: %d\n", release.Format)
	if hasUndecidedArchive(text) {
		line = append(line, "# Delete this line, and restart the agents, once all who read the archive have their new NAME.pem.\nunencrypted_archive: true\n"...)
	}
	if after, err := Parse(append(text, line...)); err != nil || after.Format != release.Format {
		return fmt.Errorf("a line cannot be added at the end of %s", c.Path)
	}
	file, err := os.OpenFile(c.Path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(line); err != nil {
		return err
	}
	return file.Sync()
}
