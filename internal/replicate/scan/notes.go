package scan

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"io"
	"sync"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// maxChangeBytes bounds the changes that one scan keeps on disk. From a quarter of it on, the scan no longer rests.
const maxChangeBytes = 8 << 30

type noteKind byte

const (
	// committed is a change that stands: a primary's commit, or a part of a published batch.
	committed noteKind = iota
	// unpublished is a change that one of a reading's snapshots held, and that the standby may yet roll back.
	unpublished
	// fetched is no change. A reading found the element when it fetched its row again.
	fetched
)

// note is what happened to one element.
type note struct {
	fingerprint fingerprint
	text        extent
	table       change.TableID
	kind        noteKind
	isNew       bool
	isKey       bool // the text is no element, but the key of a row that may have taken large values to another page

	timestamp fleet.Timestamp
	order     uint64 // among the changes of that timestamp
	xid       uint32 // on a primary
	reading   uint32 // unless it is committed
}

const noteSize = len(fingerprint{}) + 5*8 + 2*4 + 3

func (n *note) appendTo(b []byte) []byte {
	le := binary.LittleEndian
	b = append(b, n.fingerprint[:]...)
	for _, word := range [...]uint64{uint64(n.text.offset), uint64(n.text.size), uint64(n.table), uint64(n.timestamp), n.order} {
		b = le.AppendUint64(b, word)
	}
	b = append(le.AppendUint32(le.AppendUint32(b, n.xid), n.reading), byte(n.kind), 0, 0)
	if n.isNew {
		b[len(b)-2] = 1
	}
	if n.isKey {
		b[len(b)-1] = 1
	}
	return b
}

func (n *note) parse(b []byte) {
	le := binary.LittleEndian
	b = b[copy(n.fingerprint[:], b):]
	*n = note{
		fingerprint: n.fingerprint, text: extent{int64(le.Uint64(b)), int64(le.Uint64(b[8:]))}, table: change.TableID(le.Uint64(b[16:])),
		timestamp: fleet.Timestamp(le.Uint64(b[24:])), order: le.Uint64(b[32:]), xid: le.Uint32(b[40:]), reading: le.Uint32(b[44:]),
		kind: noteKind(b[48]), isNew: b[49] == 1, isKey: b[50] == 1,
	}
}

// notes are what a scan keeps on disk: the changes to its tables, and the fingerprints of what it has read.
type notes struct {
	seeds  seeds
	tables map[change.TableID]bool
	seen   file // is used only by the goroutine that reads the pieces

	mu      sync.Mutex
	texts   file
	index   file
	changes partitions              // of index
	moved   map[change.TableID]bool // the tables that have a note with isKey
	removed map[change.TableID]bool // and those that have lost an element
	record  []byte
}

func newNotes(dir string, tables []change.TableID) *notes {
	n := &notes{
		seeds: seeds{maphash.MakeSeed(), maphash.MakeSeed()}, tables: map[change.TableID]bool{},
		moved: map[change.TableID]bool{}, removed: map[change.TableID]bool{},
		seen: file{dir: dir}, texts: file{dir: dir}, index: file{dir: dir},
	}
	for _, table := range tables {
		n.tables[table] = true
	}
	return n
}

func (ns *notes) close() {
	ns.seen.close()
	ns.texts.close()
	ns.index.close()
}

// add notes each element of a delta, and gives their size.
func (ns *notes) add(n note, delta change.Flow) (size int, err error) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.texts.size+ns.index.size > maxChangeBytes {
		return 0, problem.New(Interrupted, "could not finish a scan: its tables have had %d GiB of changes meanwhile", maxChangeBytes>>30).
			WithHint("Try again when the bulk work is over.")
	}
	keep := func(text change.Flow) (err error) {
		n.text.offset = ns.texts.size
		if n.fingerprint, err = ns.seeds.take(text, &ns.texts); err != nil {
			return err
		}
		n.text.size = ns.texts.size - n.text.offset
		size += int(n.text.size)
		ns.record = n.appendTo(ns.record[:0])
		return ns.changes.add(&ns.index, n.fingerprint.partition(), ns.record)
	}
	err = eachElement(delta, func(element change.Flow, key []byte, isNew bool) error {
		n.isNew, n.isKey = isNew, false
		if !isNew {
			ns.removed[n.table] = true
		}
		// Only a row that had large values before the change can have left some out.
		if err := keep(element); err != nil || key == nil || isNew {
			return err
		}
		n.isKey, ns.moved[n.table] = true, true
		return keep(change.Flow{Head: key})
	})
	return size, err
}

func (ns *notes) crowded() bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.texts.size+ns.index.size > maxChangeBytes/4
}

func (ns *notes) hasMoved(table change.TableID) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.moved[table]
}

func (ns *notes) hasRemovals(table change.TableID) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.removed[table]
}

// each visits the notes of one partition. Their texts can be read from then on.
func (ns *notes) each(part int, visit func(*note)) error {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	var n note
	return cmp.Or(ns.texts.flush(), ns.changes.each(&ns.index, part, noteSize, func(record []byte) {
		n.parse(record)
		visit(&n)
	}))
}

func (ns *notes) text(e extent) io.Reader {
	if e.size == 0 {
		return io.MultiReader()
	}
	return ns.texts.read(e)
}

// watch adds the fingerprints of a piece's delta to seen, unless that is nil, while use reads the delta. It gives the delta's size.
func (ns *notes) watch(seen *partitions, delta change.Flow, use func(change.Flow) error) (size int, err error) {
	remember := func(delta change.Flow) error {
		if seen == nil {
			return nil
		}
		return eachElement(delta, func(element change.Flow, _ []byte, _ bool) error {
			f, err := ns.seeds.take(element, io.Discard)
			return cmp.Or(err, seen.add(&ns.seen, f.partition(), f[:]))
		})
	}
	if delta.Rest == nil {
		return len(delta.Head), cmp.Or(use(delta), remember(delta))
	}
	shown, showing := io.Pipe()
	used := make(chan error)
	go func() {
		err := use(change.Flow{Rest: shown})
		if err == nil {
			_, err = io.Copy(io.Discard, shown)
		}
		shown.CloseWithError(err)
		used <- err
	}()
	counted := &io.LimitedReader{R: io.TeeReader(delta.Reader(), showing), N: 1 << 40}
	if err = remember(change.Flow{Rest: counted}); err == nil {
		_, err = io.Copy(io.Discard, counted)
	}
	showing.CloseWithError(err)
	return int(1<<40 - counted.N), cmp.Or(err, <-used)
}

// flush frees the memory of a reading's fingerprints.
func (ns *notes) flush(seen *partitions) error {
	for part := range seen {
		if err := seen.store(&ns.seen, part); err != nil {
			return err
		}
		seen[part].last = nil
	}
	return nil
}

func (ns *notes) eachSeen(seen *partitions, part int, visit func(fingerprint)) error {
	if seen == nil {
		return nil
	}
	return seen.each(&ns.seen, part, len(fingerprint{}), func(record []byte) { visit(fingerprint(record)) })
}
