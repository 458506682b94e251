package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestALookoutTakesNeitherItsOwnStallNorAnOutageForSilence(t *testing.T) {
	var l lookout
	const tenth = 100 * time.Millisecond
	for _, step := range []struct {
		what               string
		epoch              fleet.Epoch // 0 if etcd does not answer
		revision           int64
		at, quiet, watched time.Duration
	}{
		{"the first reading", 1, 5, 0, 0, 0},
		{"no renewal", 1, 5, 9, 9, 9},
		{"a renewal", 1, 6, 10, 0, 0},
		{"none since", 1, 6, 15, 5, 5},
		{"an outage", 0, 0, 100, 90, 0},
		{"its end", 1, 6, 110, 100, 0},
		{"silence with a quorum", 1, 6, 114, 104, 4},
		{"a renewal that it had missed", 1, 7, 300, 0, 0},
		{"a rebuilt etcd with the same revision", 2, 7, 305, 0, 0},
	} {
		now := time.Unix(1000, 0).Add(step.at * tenth)
		if step.epoch != 0 {
			l.note(fleet.RoleVersion{Epoch: step.epoch}, store.LastRenewal{Revision: step.revision}, now)
		}
		if s := l.silence(now); s.Quiet != step.quiet*tenth || s.Watched != step.watched*tenth {
			t.Errorf("after %s: %+v", step.what, s)
		}
	}
	if p := l.silence(time.Unix(2000, 0)).Pulse(1); !p.QuietSince.IsZero() {
		t.Errorf("the silence of one epoch counts for another: %+v", p)
	}
}
