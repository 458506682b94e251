package word

import (
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Sealer hides a node's frames from the machine that keeps its second spool. It encrypts the records, and the checksums by which a guess at
// them could be tested. What a spool needs to file and relay a frame stays readable: timestamps, sizes, and the positions of sequences.
type Sealer struct{ keys sealing.Ring }

// NewSealer takes the node's keys.
func NewSealer(node sealing.Ring) Sealer { return Sealer{node.Derive("second spool")} }

// Seal changes the frame.
func (s Sealer) Seal(f *wire.Frame) error { return replaceHidden(f, s.keys.Seal) }

// Open undoes Seal. The frame must still be judged by its word.
func (s Sealer) Open(f *wire.Frame) error { return replaceHidden(f, s.keys.Open) }

func replaceHidden(f *wire.Frame, by func(value, context []byte) ([]byte, error)) (err error) {
	hidden := []*[]byte{&f.Records}
	for _, cut := range f.Cuts {
		hidden = append(hidden, &cut.Tags)
	}
	for _, field := range hidden {
		if len(*field) > 0 && err == nil {
			*field, err = by(*field, nil)
		}
	}
	return err
}
