package resync

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
)

// The twins compare the elements of the checksum, and not rows: a row without its large values, and each of those by itself. So a
// large value that has not changed is not sent again with its row.

// eachImage visits a delta's images until it fails.
func eachImage(delta change.Delta, visit func(image change.Image, isNew bool) error) (err error) {
	malformed := delta.Each(func(p change.Pair) {
		if err == nil && p.Old != nil {
			err = visit(p.Old, false)
		}
		if err == nil && p.New != nil {
			err = visit(p.New, true)
		}
	})
	return cmp.Or(err, malformed)
}

func eachElement(delta change.Delta, visit func(element change.Image, isNew bool) error) error {
	return eachImage(delta, func(image change.Image, isNew bool) error {
		for element := range image.Parts() {
			if err := visit(element, isNew); err != nil {
				return err
			}
		}
		return nil
	})
}

func elementsOf(row change.Image) []change.Image { return slices.Collect(row.Parts()) }

// rowsOf puts together the elements that share a binding's key.
func rowsOf(elements [][]byte) []change.Pair {
	parts := make([]change.Image, len(elements))
	for i, element := range elements {
		parts[i] = element
	}
	return change.Rejoin(nil, parts)
}
