package restore

import (
	"math/bits"
	"os"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// overflow takes the hashes that a sieve has no memory for. It is a hash table in a mapped file with no name, so the kernel keeps as much
// of it in memory as the machine can spare, and nothing is left after a crash.
type overflow struct {
	folder string
	mapped []byte
	slots  []slot
	taken  int                    // slots, with those whose count has fallen to zero
	live   map[change.TableID]int // slots whose count is not zero
}

// slot is free while its table is zero.
type slot struct {
	hash  xxh3.Uint128
	table change.TableID
	count int64
}

// find gives the slot of a hash, or the free one where it belongs. Slots are nearly in the order of the hashes, so that growing reads and
// writes both files from front to back.
func (o *overflow) find(table change.TableID, h xxh3.Uint128) *slot {
	for i, _ := bits.Mul64(h.Lo, uint64(len(o.slots))); ; i++ {
		if i == uint64(len(o.slots)) {
			i = 0
		}
		if s := &o.slots[i]; s.table == 0 || s.hash == h && s.table == table {
			return s
		}
	}
}

func (o *overflow) add(added slot) {
	s := o.find(added.table, added.hash)
	if s.table == 0 {
		o.taken++
	}
	if s.count == 0 {
		o.live[added.table]++
	}
	added.count += s.count
	*s = added
}

// cancel is copies.cancel.
func (o *overflow) cancel(table change.TableID, h xxh3.Uint128) bool {
	s := o.find(table, h)
	if s.count == 0 {
		return false
	}
	if s.count--; s.count == 0 {
		o.forget(table)
	}
	return true
}

func (o *overflow) forget(table change.TableID) {
	if o.live[table]--; o.live[table] == 0 {
		delete(o.live, table)
	}
}

// dropAbove forgets the hashes that a later pass is to have.
func (o *overflow) dropAbove(high uint64) {
	for i := range o.slots {
		if s := &o.slots[i]; s.count > 0 && s.hash.Hi > high {
			s.count = 0
			o.forget(s.table)
		}
	}
}

// take moves so many hashes out of the sieve's maps.
func (o *overflow) take(gone map[change.TableID]copies, count int) error {
	if 4*(o.taken+count) >= 3*len(o.slots) {
		for _, live := range o.live {
			count += live
		}
		if err := o.resize(2*count + 1024); err != nil {
			return problem.New(Interrupted, "could not keep the changed rows' hashes on disk: %w", err).
				WithHint("Make room in that folder, which is TMPDIR for a command and state_dir for an agent. The restore goes on where it stopped.")
		}
	}
	for table, copies := range gone {
		for h, count := range copies {
			o.add(slot{h, table, int64(count)})
		}
	}
	clear(gone)
	return nil
}

func (o *overflow) resize(slots int) error {
	file, err := os.CreateTemp(o.folder, "tidemark-sieve-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	// A full disk must be an error here. Later it would be a signal.
	size := slots * int(unsafe.Sizeof(slot{}))
	for left, zeros := size, make([]byte, min(size, 1<<20)); left > 0; left -= len(zeros) {
		if _, err := file.Write(zeros[:min(left, len(zeros))]); err != nil {
			return err
		}
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return &os.PathError{Op: "map", Path: file.Name(), Err: err}
	}
	old := *o
	defer old.close()
	*o = overflow{folder: o.folder, mapped: mapped, slots: unsafe.Slice((*slot)(unsafe.Pointer(&mapped[0])), slots), live: map[change.TableID]int{}}
	for _, s := range old.slots {
		if s.count > 0 {
			o.add(s)
		}
	}
	return nil
}

// close leaves it empty.
func (o *overflow) close() {
	if o.mapped != nil {
		_ = unix.Munmap(o.mapped) // it fails only for what is not mapped
	}
	*o = overflow{folder: o.folder}
}
