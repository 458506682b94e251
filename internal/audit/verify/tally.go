package verify

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxImageBytes bounds the differing rows that one side collects for a table.
const maxImageBytes = 24 << 20

// tally is what one scan computes. Both twins make theirs from the same request. It is safe for concurrent use.
type tally struct {
	salt []byte
	// byColumn lets a table lose a column while it is read. That takes memory, so it is only for a table that is scanned by itself, as a
	// large one is, or one that has been interrupted. A sketch cannot lose a column.
	byColumn bool

	mu     sync.Mutex
	sums   checksum.Tables
	sketch sketch
	images map[uint64]change.Image // of the wanted rows; nil until one is met
	room   int
	// waiting has, by table and key, the images from the log that omit a value. See note.
	waiting map[rowKey][]counted
	// unreadable has the server's complaint about each table whose pages could not all be read. Only the reader's goroutine uses it.
	unreadable map[change.TableID]string
	// misplaced counts, for each partition that is watched, the rows that belong in another. The same goroutine uses it.
	misplaced map[change.TableID]int64
	notes     []misplacedNote // those that these tables had before any row was read
}

type rowKey struct {
	table change.TableID
	key   string
}

type counted struct {
	image change.Image
	times int64
}

func newTally(request *wire.ScanRequest) *tally {
	t := &tally{
		salt: request.Salt, sums: checksum.Tables{}, sketch: newSketch(int(min(request.Cells, largeSketch))),
		images: map[uint64]change.Image{}, room: maxImageBytes, unreadable: map[change.TableID]string{}, misplaced: map[change.TableID]int64{},
		waiting: map[rowKey][]counted{}, byColumn: len(request.Tables) == 1 && len(request.Salt) == 0,
	}
	for _, id := range request.Tables {
		t.sums[change.TableID(id)] = t.blank(requestedBinding(request, id))
	}
	for _, key := range request.Wanted {
		t.images[key] = nil
	}
	return t
}

// bind is for a scan of the standby alone. It must come before anything is counted.
func (t *tally) bind(definitions map[change.TableID]change.Definition) {
	for id := range t.sums {
		t.sums[id] = t.blank(definitions[id].Binding)
	}
}

func (t *tally) blank(binding []change.ColumnID) *checksum.Table {
	if t.byColumn {
		return checksum.NewTableByColumn(binding)
	}
	return checksum.NewTable(binding)
}

// dropColumns reports whether it could. Nothing may be being counted.
func (t *tally) dropColumns(id change.TableID, columns map[change.ColumnID]bool) bool {
	sum := t.sums[id]
	if !sum.ByColumn() || slices.ContainsFunc(sum.Binding(), func(c change.ColumnID) bool { return columns[c] }) {
		return false
	}
	sum.DropColumns(columns)
	return true
}

// covers reports whether the table is one of the request's.
func (t *tally) covers(id change.TableID) bool { return t.sums[id] != nil }

// count makes a delta's changes to a table that it covers, or takes them back.
func (t *tally) count(id change.TableID, delta change.Delta, back bool) error {
	sum := t.blank(t.sums[id].Binding())
	if err := sum.Apply(delta); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	sign := int64(1)
	if back {
		sign = -1
		t.sums[id].Subtract(sum)
	} else {
		t.sums[id].Add(sum)
	}
	if len(t.salt) == 0 {
		return nil
	}
	return delta.Each(func(p change.Pair) {
		t.note(id, p.Old, -sign)
		t.note(id, p.New, sign)
	})
}

// countLong is count for a delta that is not held whole. It gives the number of its images.
func (t *tally) countLong(id change.TableID, delta change.Flow, back bool) (images int64, err error) {
	err = change.EachImage(delta.Reader(), func(image io.Reader, size int64, isNew bool) error {
		if images++; size <= maxImageBytes {
			held := make([]byte, size)
			if _, err := io.ReadFull(image, held); err != nil {
				return err
			}
			return t.count(id, change.Delta{}.Append(change.Pair{New: held}), back == isNew)
		}
		sum := t.blank(t.sums[id].Binding())
		salted := blake3.New(32, nil)
		salted.Write(t.salt)
		if err := sum.ChangeFrom(io.TeeReader(image, salted), isNew != back); err != nil {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.sums[id].Add(sum); len(t.salt) > 0 && len(t.sketch) > 0 {
			t.sketch.add(keyOf(salted.Sum(nil)), sum.Rows())
		}
		return nil
	})
	return images, err
}

func keyOf(hash []byte) uint64 { return binary.BigEndian.Uint64(hash) % prime }

// note counts an image in the sketch, which takes only whole rows. One that omits a value waits for a later image of its row that has
// it: the old image of a later change, or else the stored row. So changes must be taken back in order, and before the rows are counted.
func (t *tally) note(id change.TableID, image change.Image, n int64) {
	if image == nil {
		return
	}
	if !image.HasLarge() && len(t.waiting) == 0 || len(t.sums[id].Binding()) == 0 {
		t.noteWhole(id, image, n)
		return
	}
	row := rowKey{id, string(t.sums[id].AppendKey(nil, image))}
	earlier := t.waiting[row]
	delete(t.waiting, row)
	for _, c := range append(earlier, counted{bytes.Clone(image), n}) {
		if c.image = filledAsStored(c.image, image); c.image.Omits() {
			t.waiting[row] = append(t.waiting[row], c)
		} else {
			t.noteWhole(id, c.image, c.times)
		}
	}
}

func (t *tally) keyFor(image change.Image) uint64 {
	hash := blake3.Sum256(append(append(make([]byte, 0, 256), t.salt...), image...))
	return keyOf(hash[:])
}

// noteWhole keeps a wanted image under one key only, and under that of its steady part only if the rest of the row has changed.
func (t *tally) noteWhole(id change.TableID, image change.Image, n int64) {
	keys := []uint64{t.keyFor(image)}
	if binding := t.sums[id].Binding(); len(binding) > 0 && image.HasLarge() {
		if part := steadyPart(binding, image); len(part) < len(image) {
			keys = append(keys, t.keyFor(append(part, 0))) // no image ends so
		}
	}
	if len(t.sketch) == 0 && len(t.sums[id].Binding()) > 0 {
		keys = append(keys, t.keyForRow(id, image))
	}
	met := false
	for _, key := range keys {
		if len(t.sketch) > 0 {
			t.sketch.add(key, n)
		}
		have, wanted := t.images[key]
		if wanted && !met && have == nil && len(image) <= t.room {
			t.images[key], t.room = append(change.Image{}, image...), t.room-len(image)
		}
		met = met || wanted
	}
}
