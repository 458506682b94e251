package config

import (
	"fmt"
	"os"
	"regexp"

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

var formatLine = regexp.MustCompile(`(?m)^(format:[ \t]*)[0-9]`)

// NoteFormat writes this release's format into the file that c was read from. The file keeps its comments, its owner and its links.
// An archive of format 1 stays unencrypted, since its readers have no keys yet.
func (c *Config) NoteFormat(fromFormat1 bool) error {
	text, err := os.ReadFile(c.Path)
	if err != nil || formatOf(text) == release.Format {
		return err
	}
	noted := formatLine.ReplaceAll(text, fmt.Append(nil, "${1}", release.Format))
	if !formatLine.Match(text) {
		noted = fmt.Appendf(noted, "\n# Written by \"tidemark upgrade\". Older programs stop at this line.\nformat: %d\n", release.Format)
	}
	if fromFormat1 && hasUndecidedArchive(text) {
		noted = append(noted, "\n# Delete this line, and restart the agents, once all who read the archive have their new NAME.pem.\nunencrypted_archive: true\n"...)
	}
	if after, err := Parse(noted); err != nil || after.Format != release.Format {
		return fmt.Errorf("the format cannot be written into %s", c.Path)
	}
	// The file is not truncated. It only grows, and at most one digit changes, so a process may read it meanwhile.
	file, err := os.OpenFile(c.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(noted); err != nil {
		return err
	}
	return file.Sync()
}
