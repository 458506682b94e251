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

var formatLine = regexp.MustCompile(`(?m)^(format:[ \t]*)[0-9]`)

// NoteFormat writes this release's format into the file that c was read from. The file keeps its comments, its owner and its links.
func (c *Config) NoteFormat() error {
	text, err := os.ReadFile(c.Path)
	if err != nil || formatOf(text) == release.Format {
		return err
	}
	noted := formatLine.ReplaceAll(text, fmt.Append(nil, "${1}", release.Format))
	if !formatLine.Match(text) {
		noted = fmt.Appendf(noted, "\n# Written by \"tidemark upgrade\". Older programs stop at this line.\nformat: %d\n", release.Format)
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
