package config

import (
	"bytes"
	"fmt"
	"regexp"
)

// slips are what editors and web pages do to a file. They are hard to see, and YAML's own message does not name them.
var slips = []struct {
	line  *regexp.Regexp
	cause string
}{
	{regexp.MustCompile(`^ *\t\s*[^#\s]`), "is indented with a tab; use spaces"},
	{regexp.MustCompile(`^[^#]*[\x{a0}\x{2000}-\x{200b}\x{202f}\x{3000}]`), "has a no-break space or the like; type an ordinary space"},
	{regexp.MustCompile(`^[^#]*[“”‘’]`), "has a curly quote; type a straight one"},
	{regexp.MustCompile("^\\s*```"), "is a fence of Markdown; delete it"},
}

// withSlip adds a likely cause to the error of a file that was refused. It never refuses one itself, since a hook may contain anything.
func withSlip(err error, text []byte) error {
	for i, line := range bytes.Split(text, []byte("\n")) {
		for _, slip := range slips {
			if slip.line.Match(line) {
				return fmt.Errorf("%w\nline %d %s", err, i+1, slip.cause)
			}
		}
	}
	return err
}
