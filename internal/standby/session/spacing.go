package session

import (
	"math"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/standby/apply"
)

// spacingLasts bounds how long the coordinator's word counts. While no sync point is made, nobody knows how busy the fleet is.
// But a starved fleet often stands still for a second, and more marks would starve it further.
const spacingLasts = 5 * time.Second

// spacing is how far apart the twin's marks may be: see syncpoint/coordinator/spacing.go. It is safe for concurrent use.
type spacing struct {
	mu      sync.Mutex
	span    time.Duration
	heardAt time.Time
}

func (s *spacing) set(span time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.span, s.heardAt = span, time.Now()
}

func (s *spacing) get() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.heardAt) > spacingLasts {
		return 0
	}
	return s.span
}

// rowsOf gives the load from which the coordinator works that out.
func rowsOf(sealed apply.Sealed) uint32 {
	var rows int64
	for _, n := range sealed.Changes {
		rows += n
	}
	return uint32(min(rows, math.MaxUint32))
}
