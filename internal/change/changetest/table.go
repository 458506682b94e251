// Package changetest makes random changes to a table with large values, as a primary would ship them.
package changetest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
)

// Binding is that of every Table. Its column comes after one that may be large.
var Binding = []change.ColumnID{2}

const (
	keyIndex = 1
	keys     = 12
)

// row has the text of each column, or nil for NULL.
type row [4][]byte

// Table has few keys and few values, so that equal images come and go often.
type Table struct {
	random *rand.Rand
	rows   []row
	// Keyless lets rows share a key from now on. No change then omits a value.
	Keyless bool
}

// NewTable gives an empty table.
func NewTable(random *rand.Rand) *Table { return &Table{random: random} }

// Rows gives the whole images, sorted.
func (t *Table) Rows() (images []change.Image) {
	for _, r := range t.rows {
		images = append(images, r.image(row{}))
	}
	slices.SortFunc(images, func(a, b change.Image) int { return bytes.Compare(a, b) })
	return images
}

// Change inserts, updates or deletes one row.
func (t *Table) Change() change.Pair {
	key := fmt.Append(nil, t.random.IntN(keys))
	keyIsFree := t.Keyless && len(t.rows) < 3*keys || !slices.ContainsFunc(t.rows, func(r row) bool { return bytes.Equal(r[keyIndex], key) })
	if keyIsFree && (len(t.rows) == 0 || t.random.IntN(2) == 0) {
		t.rows = append(t.rows, row{t.value(), key, t.value(), t.value()})
		return change.Pair{New: t.rows[len(t.rows)-1].image(row{})}
	}
	i := t.random.IntN(len(t.rows))
	old := t.rows[i]
	switch column := t.random.IntN(len(old)); {
	case t.random.IntN(10) == 0:
		t.rows = slices.Delete(t.rows, i, i+1)
		return change.Pair{Old: old.image(row{})}
	case column != keyIndex:
		t.rows[i][column] = t.value()
	case keyIsFree:
		t.rows[i][column] = key
	}
	if t.Keyless || !bytes.Equal(old[keyIndex], t.rows[i][keyIndex]) {
		return change.Pair{Old: old.image(row{}), New: t.rows[i].image(row{})}
	}
	return change.Pair{Old: old.image(t.rows[i]), New: t.rows[i].image(old)}
}

func (t *Table) value() []byte {
	lengths := []int{0, change.LargeAbove, change.LargeAbove + 1, change.LargeAbove + 1}
	if t.random.IntN(8) == 0 {
		return nil
	}
	return bytes.Repeat([]byte{'a' + byte(t.random.IntN(2))}, lengths[t.random.IntN(len(lengths))])
}

// image omits the large values that the other row has too.
func (r row) image(other row) (image change.Image) {
	for i, text := range r {
		if len(text) > change.LargeAbove && bytes.Equal(text, other[i]) {
			image = append(image, 0, byte(change.OmittedEntry), byte(i+1))
		} else if text != nil {
			image = image.AppendText(change.ColumnID(i+1), text)
		}
	}
	return image
}
