package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// CheckDocument refuses YAML that would be read otherwise than it looks. A decoder stops at a line of three dashes, and takes
// a number with a leading zero for octal.
func CheckDocument(text []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for first := true; ; first = false {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return withCause(text, err)
		}
		if !first && document.Content[0].Tag != "!!null" {
			return fmt.Errorf(`line %d: "---" begins a second document, which would not be read; take that line out`, document.Line)
		}
		if err := checkNumbers(&document); err != nil {
			return err
		}
	}
}

// unseenCauses are what an editor does not show, and the decoder does not name.
var unseenCauses = []struct {
	in    func(line []byte) bool
	cause string
}{
	{func(line []byte) bool { return !utf8.Valid(line) }, "is not UTF-8; save the file as UTF-8"},
	{regexp.MustCompile(`^[ -]*\t`).Match, "is indented with a tab; use spaces"},
	{regexp.MustCompile(`^[^#]*\x{a0}`).Match, "has a no-break space, as a web page gives; type a plain one"},
}

// withCause adds to a decoder's error the first line that has one of unseenCauses.
func withCause(text []byte, err error) error {
	for i, line := range bytes.Split(text, []byte("\n")) {
		for _, unseen := range unseenCauses {
			if unseen.in(line) {
				return fmt.Errorf("line %d %s (%w)", i+1, unseen.cause, err)
			}
		}
	}
	return err
}

var (
	numericKey = regexp.MustCompile(`_(mib|workers)$`)
	padded     = regexp.MustCompile(`^\+?0[0-9_]+$`)
)

// A name may consist of digits too, and keeps its zeros.
func checkNumbers(node *yaml.Node) (err error) {
	for i, inner := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 1 && numericKey.MatchString(node.Content[i-1].Value) && padded.MatchString(inner.Value) {
			return fmt.Errorf("line %d: write %s without its leading zeros", inner.Line, inner.Value)
		}
		err = errors.Join(err, checkNumbers(inner))
	}
	return err
}
