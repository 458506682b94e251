package second

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// diskShare divides the room on the disk, which is also that of the keeper's own spool, and may be its server's.
	diskShare = 4
	// applyRate is in bytes of records a second. It is low for a server, so that a forecast errs on the long side.
	applyRate = 10 << 20
)

// shelf is one node's second spool on this machine.
type shelf struct {
	node   fleet.NodeName
	dir    string
	frames *spool.Spool

	mu     sync.Mutex
	ground *ground // nil unless the spool is grounded
	// gap says that the leader no longer has the frames that come next.
	gap      bool
	writeErr error
}

// ground is stored beside the frames, so that a partner which restarts while the node is dead may stand in again.
type ground struct {
	Format  int           `json:"format"`
	Reign   fleet.Epoch   `json:"reign"`
	Restore time.Duration `json:"restore_ns"`
}

func openShelf(dir string, node fleet.NodeName, limit int64) (*shelf, error) {
	frames, err := spool.Open(dir, limit)
	if err != nil {
		return nil, err
	}
	frames.ShareDisk(diskShare)
	s := &shelf{node: node, dir: dir, frames: frames}
	var stored ground
	text, _ := os.ReadFile(s.groundFile()) // without it, the spool only waits for its leader's word
	if json.Unmarshal(text, &stored) == nil && stored.Format == release.FileFormat && stored.Reign == frames.Holding().Reign {
		s.ground = &stored
	}
	frames.CloseHoles()
	return s, nil
}

func (s *shelf) groundFile() string { return filepath.Join(s.dir, "ground") }

func (s *shelf) kept() Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.frames.Holding()
	k := Kept{Node: s.node, Reign: h.Reign, Starts: h.Final, Durable: h.Durable, Received: h.Received, Bytes: h.Bytes}
	if s.ground != nil {
		k.Grounded, k.Refill = true, s.ground.Restore+time.Duration(h.Weight*1000/applyRate)*time.Millisecond
	}
	switch {
	case s.writeErr != nil:
		k.Trouble = s.writeErr.Error()
	case s.frames.IsAtLimit():
		k.Trouble = isFull
	case h.Full:
		k.Trouble = "its disk is full"
	case s.gap:
		k.Trouble = hasMissed
	}
	return k
}

// trim frees what is needless. starts is where the frames begin that can still be had.
//
// A spool that ends before that cannot be continued. It may yet be the only second copy of some sync points, so it starts afresh only once
// those are needless.
func (s *shelf) trim(reign fleet.Epoch, starts fleet.Timestamp, need Need) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.frames.Holding()
	at := max(need.Needless, h.Final)
	if h.Reign != reign || at >= h.Received {
		at = max(need.Needless, starts)
	}
	grounded := need.Grounded >= at || s.ground != nil && h.Reign == reign && at == h.Final
	if !grounded || h.Reign != reign {
		if err := s.unground(); err != nil {
			return err
		}
	}
	if at < h.Final {
		s.frames.Release(spool.Lineage{}, fleet.Position{})
	}
	s.frames.Release(spool.Lineage{Reign: reign}, fleet.Position{U: at})
	s.gap = s.frames.Holding().Received < starts
	if !grounded || s.ground != nil && (need.Restore == 0 || (need.Restore-s.ground.Restore).Abs() <= max(time.Second, need.Restore/10)) {
		return nil
	}
	s.ground = &ground{release.FileFormat, reign, need.Restore}
	if text, err := json.Marshal(s.ground); err == nil && os.MkdirAll(s.dir, 0o700) == nil {
		_ = os.WriteFile(s.groundFile(), text, 0o600) // to lose it is safe
	}
	return nil
}

func (s *shelf) unground() error {
	if s.ground == nil {
		return nil
	}
	if err := errors.Join(os.Remove(s.groundFile()), durable.SyncFolder(s.dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	s.ground = nil
	return nil
}

// clear empties the shelf.
func (s *shelf) clear() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.frames.Holding().Reign != 0 {
		s.frames.Release(spool.Lineage{}, fleet.Position{})
	}
	s.gap, s.writeErr = false, nil
	return s.unground()
}

// append also notes whether the disk works.
func (s *shelf) append(ctx context.Context, into *spool.Stream, frame *wire.Frame) error {
	err := into.Append(ctx, frame)
	if err == nil || problem.Has(err, spool.DiskTrouble) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writeErr = err
	}
	return err
}
