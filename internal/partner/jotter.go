package partner

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"
)

// A jotter is a mapped file beside a notebook's own. Each note goes there before it is answered, at the cost of no system call, so a
// process that is killed forgets nothing. It is never synced. It has two places, because the process may die while it fills one.
type jotter []byte

const jotterSuffix = ".last"

var storedSize = binary.Size(storedNote{})

func openJotter(path string) (jotter, error) {
	file, err := os.OpenFile(path+jotterSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(2 * storedSize)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, 2*storedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// jot fails if the disk is full or broken, which a mapping reports as a fault.
func (j jotter) jot(p page) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = errors.New("cannot write a note to its mapped file")
		}
	}()
	at := int(p.Edition%2) * storedSize
	p.appendTo(j[at:at])
	return nil
}

// withJottings gives the newest page that follows a stored one. After a loss of power the jotter may hold anything.
func withJottings(path string, stored page) page {
	text, _ := os.ReadFile(path + jotterSuffix)
	for place := range slices.Chunk(text, storedSize) {
		if jotted, sound := decodePage(place); sound && jotted.Edition.Continues(stored.Edition) {
			stored = jotted
		}
	}
	return stored
}
