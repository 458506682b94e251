package witness

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/durable"
)

// pulses is how a member's disk is dated. Raft cannot tell that a member has forgotten a vote or an entry, and the member
// cannot tell either. So each counts on its disk while it runs, and tells the others, who remember it on theirs. A member
// whose count is below what another has heard is running from an older disk.
//
// The file lies in etcd's own folder, so that the two are restored and lost together.
type pulses struct {
	path string

	saving sync.Mutex // held from a change until it is durable
	closed bool       // guarded by saving

	mu     sync.Mutex
	counts counts
	// beatBegan is when the last beat that has become durable was begun.
	beatBegan atomic.Pointer[time.Time]
}

type counts struct {
	Own   uint64            `json:"own"`
	Heard map[string]uint64 `json:"heard"`
	// Founding is the etcd that the member belongs to, and DataOf the token of the one whose data is in the folder.
	Founding founding `json:"founding,omitzero"`
	DataOf   string   `json:"data_of,omitempty"`
	// Alone says that the member founded that etcd by force, and no other has a vote in it yet.
	Alone bool `json:"alone,omitempty"`
}

// loadPulses takes a file that it cannot parse for none, which dates the disk as old.
func loadPulses(dir string) (*pulses, error) {
	p := &pulses{path: filepath.Join(dir, "pulses.json")}
	text, err := os.ReadFile(p.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if json.Unmarshal(text, &p.counts) != nil || p.counts.Heard == nil {
		p.counts = counts{Heard: map[string]uint64{}}
	}
	return p, nil
}

// barFormerMembers stops a member of format 1 before it starts etcd, even if it has an old copy of the configuration. Its first write
// is to a file of this name.
func (p *pulses) barFormerMembers() {
	barrier := p.path + ".new"
	if found, err := os.Stat(barrier); err != nil || !found.IsDir() {
		_ = os.Remove(barrier)
		_ = os.Mkdir(barrier, 0o700) // an empty disk has nothing to protect
	}
}

// read gives all but what was heard.
func (p *pulses) read() counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.counts
	c.Heard = nil
	return c
}

// hear notes another member's count, and gives its highest.
func (p *pulses) hear(member string, count uint64) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counts.Heard[member] = max(p.counts.Heard[member], count)
	return p.counts.Heard[member]
}

// beat raises the own count above floor, and gives it once it is durable.
func (p *pulses) beat(floor uint64) (own uint64, err error) {
	began := time.Now()
	err = p.change(func(c *counts) {
		c.Own = max(c.Own, floor) + 1
		own = c.Own
	})
	p.beatBegan.Store(&began)
	return own, err
}

// keepsUp reports whether the disk syncs promptly. A running member beats all the time, so a late beat shows that it does not.
func (p *pulses) keepsUp() bool {
	began := p.beatBegan.Load()
	return began != nil && time.Since(*began) < 3*pulseEvery
}

// discard deletes the file or the whole folder, unless an operator's order to found a new etcd has just been stored there.
func (p *pulses) discard(path string, since founding) error {
	p.saving.Lock()
	defer p.saving.Unlock()
	if p.read().Founding != since {
		return errStartAgain
	}
	return os.RemoveAll(path)
}

// close waits for a change that is being saved, and refuses later ones. A call from outside can outlast the member's life, and the
// next life must neither read the file before that change is in it, nor write beside it.
func (p *pulses) close() {
	p.saving.Lock()
	defer p.saving.Unlock()
	p.closed = true
}

// change returns once the change is durable.
func (p *pulses) change(edit func(*counts)) error {
	p.saving.Lock()
	defer p.saving.Unlock()
	if p.closed {
		return errStartAgain
	}
	p.mu.Lock()
	edit(&p.counts)
	text, err := json.Marshal(p.counts)
	p.mu.Unlock()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(p.path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(p.path, text, 0o600)
}

// verdict is what the peers' answers say of a member's disk.
type verdict int

const (
	undecided verdict = iota
	current
	outdated
)

// judgeDisk takes the member's own count, and what each peer that answered has heard of it.
//
// Enough peers for a quorum must answer, which costs nothing: the member could not serve without them. The rest are given
// until patience has run out. An empty disk needs all, or two empty ones could found a second cluster behind the third.
// A member that is alone in its etcd is a quorum by itself.
func judgeDisk(own uint64, heard []uint64, peers int, patienceOver, alone bool) verdict {
	for _, count := range heard {
		if count > own {
			return outdated
		}
	}
	if len(heard) == peers || alone && patienceOver || own > 0 && patienceOver && 2*(len(heard)+1) > peers+1 {
		return current
	}
	return undecided
}
