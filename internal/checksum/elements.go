package checksum

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
)

// noColumn stands for a row's key, or for its whole image, where a column's id is asked for.
const noColumn change.ColumnID = 0

// Apply makes every change of a delta.
func (t *Table) Apply(d change.Delta) error { return d.Each(t.Change) }

// Change takes the old row out and puts the new one in.
func (t *Table) Change(p change.Pair) {
	if t.narrow {
		t.changeNarrow(p)
		return
	}
	if p = p.Without(t.ignored); len(t.binding) == 0 {
		t.total.Change(p)
		return
	}
	var room [2][64]byte
	oldKey, newKey := t.AppendKey(room[0][:0], p.Old), t.AppendKey(room[1][:0], p.New)
	if p.Old != nil && p.New != nil && bytes.Equal(oldKey, newKey) {
		t.countEntries(p.Old, p.New, oldKey, false)
		t.countEntries(p.New, p.Old, newKey, true)
		return
	}
	if p.Old != nil {
		t.countElement(noColumn, nil, oldKey, false)
		t.countEntries(p.Old, nil, oldKey, false)
	}
	if p.New != nil {
		t.countElement(noColumn, nil, newKey, true)
		t.countEntries(p.New, nil, newKey, true)
	}
}

func (t *Table) AppendKey(key []byte, image change.Image) []byte {
	last := t.binding[len(t.binding)-1]
	for e, rest, ok := image.Cut(); ok && e.ID <= last; e, rest, ok = rest.Cut() {
		if slices.Contains(t.binding, e.ID) {
			key = append(key, e.Raw...)
		}
	}
	return key
}

// countEntries counts an image's entries outside the key, except for those that another image of the same row has too.
func (t *Table) countEntries(image, except change.Image, key []byte, isNew bool) {
	other, except, more := except.Cut()
	e, rest, ok := image.Cut()
	for ; ok; e, rest, ok = rest.Cut() {
		for more && other.ID < e.ID {
			other, except, more = except.Cut()
		}
		if !bytes.Equal(e.Raw, other.Raw) && !slices.Contains(t.binding, e.ID) {
			t.countElement(e.ID, e.Raw, key, isNew)
		}
	}
	if len(rest) > 0 { // the image is damaged, and that must show in the digest
		t.countElement(noColumn, rest, key, isNew)
	}
}

func (t *Table) countElement(id change.ColumnID, entry, key []byte, isNew bool) {
	var room [256]byte
	share := t.tally(id, isNew)
	if len(entry)+len(key) <= len(room) { // which then stays on the stack
		countShort(&t.total.lanes, share, append(append(room[:0], entry...), key...), isNew)
	} else {
		countLanes(&t.total.lanes, share, slices.Concat(entry, key), isNew)
	}
}

// count puts a stretched element in, or takes it out. Each row has one that belongs to no column.
func (t *Table) count(id change.ColumnID, stretched *lanes, isNew bool) {
	t.combineTotal(stretched, isNew)
	if share := t.tally(id, isNew); share != nil {
		share.combine(stretched, isNew)
	}
}

// tally counts a row if the element stands for one. It gives the share of the element's column, or nil.
func (t *Table) tally(id change.ColumnID, isNew bool) *lanes {
	switch {
	case id == noColumn && isNew:
		t.total.Rows++
	case id == noColumn:
		t.total.Rows--
	case t.ByColumn():
		return t.column(id)
	}
	return nil
}

func (l *lanes) combine(other *lanes, add bool) {
	if add {
		addLanes(l, other)
	} else {
		subtractLanes(l, other)
	}
}
