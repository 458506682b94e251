// Package stalls keeps a record in etcd of each spell in which the newest sync point was more than a second old, and of why.
//
// The coordinator that publishes does that. The markers' own times say when a spell began and ended. Its cause is what "tidemark status"
// would have said meanwhile. A fleet that is fresh is asked nothing.
package stalls

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// mostUnstored bounds what is remembered while etcd takes nothing.
	mostUnstored = 100
	// electionWithin is how long another coordinator takes to be elected. After that each looks by itself, since any may be the next.
	electionWithin = 2 * time.Second
)

// book is the part of a store.Store that has the record.
type book interface {
	PutStall(ctx context.Context, stall store.Stall) error
	Stalls(ctx context.Context, since time.Time) ([]store.Stall, error)
}

// Recorder is safe for concurrent use.
type Recorder struct {
	store book
	log   *slog.Logger
	now   func() time.Time
	// overheard gives the newest sync point that this process has heard of, or zero unless its cluster is the standby.
	overheard func() fleet.Marker
	blame     func(ctx context.Context, stall store.Stall) (store.Blame, bool)

	mu        sync.Mutex
	publishes bool
	head      fleet.Marker
	// spells are those that etcd lacks in their last form, oldest first. Only the last can be ongoing.
	spells []*spell
	// tookOver is when this coordinator began to publish, until it has looked for a stall that another has left open.
	tookOver time.Time
}

// NewRecorder records nothing until Begin. now is the clock by which markers are timed.
func NewRecorder(from status.Sources, now func() time.Time, overheard func() fleet.Marker, log *slog.Logger) *Recorder {
	return &Recorder{store: from.Store, log: log, now: now, overheard: overheard, blame: func(ctx context.Context, stall store.Stall) (store.Blame, bool) {
		return status.Blame(status.Take(ctx, from.Reloaded(), status.Patience), stall)
	}}
}

// Begin says that this coordinator publishes from now on, after a head. It gives what to call when that ends.
func (r *Recorder) Begin(role fleet.Role, head fleet.Marker) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	r.follow(head)
	r.publishes, r.tookOver = true, now
	if s := r.notice(now); s != nil && s.Code == "" {
		s.found(vacancy(role, head), now)
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.publishes = false
	}
}

// follow takes a head that this coordinator may not have published. Whoever did has dealt with the stall before it.
func (r *Recorder) follow(head fleet.Marker) {
	if head.Number != r.head.Number {
		r.spells = slices.DeleteFunc(r.spells, func(s *spell) bool { return s.Ongoing })
	}
	r.head = head
}

// vacancy is the cause of the time before a coordinator's turn.
func vacancy(role fleet.Role, head fleet.Marker) store.Blame {
	if head.Epoch != role.Epoch || role.Phase != fleet.Open {
		return store.Blame{Stage: string(status.StagePublish), Code: "handoff", Cause: "the primary role was moving, or the former primary did not follow yet"}
	}
	return store.Blame{Stage: string(status.StagePublish), Code: "no_coordinator", Cause: "no coordinator of the standby was publishing"}
}

// Published takes each sync point of this coordinator.
func (r *Recorder) Published(m fleet.Marker) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	if s := r.notice(now); s != nil {
		s.Ongoing = status.Age(m, now) > Over
	}
	r.head = m
}

func (r *Recorder) ongoing() *spell {
	if n := len(r.spells); n > 0 && r.spells[n-1].Ongoing {
		return r.spells[n-1]
	}
	return nil
}

// notice gives the present spell, if the head is too old.
func (r *Recorder) notice(now time.Time) *spell {
	s := r.ongoing()
	if s == nil && status.Age(r.head, now) > Over {
		s = spellAfter(r.head, now)
		r.spells = append(r.spells[max(0, len(r.spells)+1-mostUnstored):], s)
	}
	if s != nil {
		s.lasts(r.head, now)
	}
	return s
}

// Run looks at a stalled fleet, and stores what it finds, until ctx ends.
func (r *Recorder) Run(ctx context.Context) error {
	return supervise.Retry(ctx, r.log, "recording a stall", func(ctx context.Context) error {
		return supervise.Every(ctx, Over/4, r.step)
	})
}

// step deals with the oldest spell that etcd lacks.
func (r *Recorder) step(ctx context.Context) error {
	if err := r.takeOver(ctx); err != nil {
		return err
	}
	r.mu.Lock()
	now := r.now()
	s, publishes := r.due(now), r.publishes
	if s == nil {
		r.mu.Unlock()
		return nil
	}
	looks, before := s.wantsLook(now), s.Stall
	r.mu.Unlock()

	var blame store.Blame
	var known bool
	if looks {
		blame, known = r.blame(ctx, before)
	}
	r.mu.Lock()
	if known {
		s.found(blame, now)
	}
	s.asked = now
	stall := s.record()
	r.mu.Unlock()
	if stall.Ongoing && !publishes {
		return nil
	}
	if err := r.store.PutStall(ctx, stall); err != nil || stall.Ongoing {
		return err
	}
	r.log.Info("sync points were late", "began", stall.Began, "seconds", stall.Seconds, "node", stall.Node, "cause", stall.Cause, "table", stall.Table, "statement", stall.Statement)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spells = slices.DeleteFunc(r.spells, func(listed *spell) bool { return listed == s })
	return nil
}

// due gives the oldest spell, if it has ended or wants a look.
func (r *Recorder) due(now time.Time) *spell {
	if !r.publishes {
		if heard := r.overheard(); heard.Number == 0 || heard.Number > r.head.Number {
			r.follow(heard)
		}
	}
	r.notice(now)
	if len(r.spells) == 0 {
		return nil
	}
	s := r.spells[0]
	if s.Ongoing && (!s.wantsLook(now) || !r.publishes && now.Sub(s.Began) < electionWithin) {
		return nil
	}
	return s
}

// takeOver goes on with the stall that etcd has as ongoing, or ends it if sync points have been fresh since.
func (r *Recorder) takeOver(ctx context.Context) error {
	r.mu.Lock()
	since := r.tookOver
	r.mu.Unlock()
	if since.IsZero() {
		return nil
	}
	stored, err := r.store.Stalls(ctx, since)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tookOver = time.Time{}
	if len(stored) == 0 || !stored[len(stored)-1].Ongoing {
		return nil
	}
	open := resume(stored[len(stored)-1])
	i := slices.IndexFunc(r.spells, func(s *spell) bool { return !s.Began.Before(open.Began) })
	if i >= 0 && r.spells[i].Began.Before(since) && r.spells[i].Began.Before(open.End().Add(longestPause)) {
		r.spells[i] = open.join(r.spells[i])
	} else {
		open.Ongoing = false
		r.spells = slices.Insert(r.spells, 0, open)
	}
	return nil
}
