package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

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
			return err
		}
		if !first && document.Content[0].Tag != "!!null" {
			return fmt.Errorf(`line %d: "---" begins a second document, which would not be read; take that line out`, document.Line)
		}
		if err := checkNumbers(&document); err != nil {
			return err
		}
	}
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
