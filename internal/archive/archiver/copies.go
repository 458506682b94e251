package archiver

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Awaited is the code for a node that holds sync points back, because going on would leave some with only one copy, or with none.
const Awaited problem.Code = "awaits_archive"

const (
	// refillRate is in bytes of the archive a second. It allows for hashing the rows, rehearsing, storing them and building their indexes.
	refillRate = 2 << 20
	// leastRefill is for the schema.
	leastRefill = 3 * time.Second
)

// Copies says what the archive has of a node.
type Copies struct {
	// Through is the U up to which it has the published history. Restorable is the same, but counts only what a base snapshot leads to.
	Through, Restorable fleet.Timestamp
	// Restore is about how long an empty server would take to get there.
	Restore time.Duration
	// Trouble is the archive's last failure, if that is known.
	Trouble error
}

// Copies is cheap.
func (a *Archiver) Copies() Copies {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.progress
	return Copies{Through: p.cursor, Restorable: p.restorable, Restore: p.restore, Trouble: p.segmentErr}
}

// AwaitedBySyncPoints is the error of a node whose second spools take nothing, and whose last sync points the archive lacks.
func (c Copies) AwaitedBySyncPoints(cause error) error {
	if c.Trouble != nil {
		cause = fmt.Errorf("%v: %v", cause, c.Trouble)
	}
	return problem.New(Awaited, "sync points wait for the archive, since %v", cause).
		WithHint("Bring the archive back, or raise agent.second_spool_mib and make room in that state_dir. " +
			"Meanwhile changes are still received and secured, as far as the node's own spool has room, and a failover keeps them.")
}

// restoreTime goes by the size of a base snapshot and of the segments since.
func (s *shift) restoreTime(base archive.Base) time.Duration {
	bytes := s.examinedBytes
	for _, segment := range s.catalog.Segments {
		if segment.To.Number > base.At.Number {
			bytes += segment.Size
		}
	}
	return leastRefill + time.Duration(bytes/refillRate)*time.Second
}

// Hurry makes the next segment due at once. It is for a node whose sync points wait for that.
func (a *Archiver) Hurry() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hurriedAt = time.Now()
}

func (a *Archiver) hurried() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.hurriedAt) < 2*pollEvery
}
