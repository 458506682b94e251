package statedir

import (
	"bytes"
	"encoding/json"
	"os"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/release"
)

// note is a file that says how far some long work has come. To lose it only means that the work starts again.
type note[T any] struct {
	Format int `json:"format"`
	Note   *T  `json:"note"`
}

// WriteNote replaces such a file.
func WriteNote[T any](path string, content *T) error {
	text, err := json.Marshal(note[T]{release.FileFormat, content})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// ReadNote gives nil if the file is missing, or is not what this release writes.
func ReadNote[T any](path string) *T {
	text, _ := os.ReadFile(path)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	var n note[T]
	if decoder.Decode(&n) != nil || n.Format != release.FileFormat {
		return nil
	}
	return n.Note
}
