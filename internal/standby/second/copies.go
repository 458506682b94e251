package second

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// tendTimeout is the partner's silence after which the leader turns to the next. Sync points and the watermark wait that long.
	tendTimeout = 300 * time.Millisecond
	// stalledAfter is the same for one that answers, but copies nothing.
	stalledAfter = time.Second
	// lookEvery is how often the leader asks after the candidates that it does not use.
	lookEvery = 500 * time.Millisecond
)

// Need is what a node asks of its second spools at one moment.
type Need struct {
	// Needless is the U up to which no commit needs them: the archive has it, or no sync point does.
	Needless fleet.Timestamp
	// Grounded is the newest U at which the node's rows are known to exist off the leader's machine.
	Grounded fleet.Timestamp
	// Restore is about how long it would take to get those rows from the archive.
	Restore time.Duration
	// Absent says that the leader cannot receive, so its partner should.
	Absent bool
}

// Copies is a leader's hold on its node's second spools, under one role record.
//
// It uses the first candidate that works. One that it has used is dropped only once an earlier one has all that it has, so the frames
// never lack a second machine because of a change.
type Copies struct {
	keeper *Keeper
	role   fleet.Role
	first  *spool.Spool
	need   func() Need

	mu       sync.Mutex
	changed  chan struct{}
	own      *shelf // nil until it is open
	ownErr   error  // why it is not being filled
	partners []contact
	// ownCut is the newest cut of own, and ownMovedAt when that last changed, or lacked nothing.
	ownCut     fleet.Timestamp
	ownMovedAt time.Time
}

// contact is a candidate's last answer.
type contact struct {
	Source
	err error // of the last call
}

func (p contact) works() bool { return p.err == nil && p.Trouble == "" }

// Copies gives the hold for the node's own spool. It does nothing until Run.
func (k *Keeper) Copies(role fleet.Role, first *spool.Spool, need func() Need) *Copies {
	c := &Copies{keeper: k, role: role, first: first, need: need, changed: make(chan struct{})}
	for _, candidate := range partner.Keepers(k.config(), role, k.Cluster, k.Node) {
		c.partners = append(c.partners, contact{Source: Source{Candidate: candidate}})
	}
	return c
}

// Run returns when ctx ends. It calls asked once each candidate has answered or had its chance.
func (c *Copies) Run(ctx context.Context, asked func()) error {
	var working, asking sync.WaitGroup
	defer working.Wait()
	for i := range c.partners {
		asking.Add(1)
		working.Go(func() { c.tend(ctx, i, sync.OnceFunc(asking.Done)) })
	}
	working.Go(func() {
		asking.Wait()
		asked()
	})
	return supervise.Retry(ctx, c.keeper.Log, "filling the second spool", func(ctx context.Context) error {
		err := c.fillOwn(ctx)
		if errors.Is(err, spool.ErrRewound) {
			err = nil
		}
		c.update(func() { c.ownErr = err })
		return err
	})
}

func (c *Copies) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

// fillOwn runs one stream from the node's spool into the leader's own second one. That is never synced: a loss of power costs at worst
// the next partner's first seconds.
func (c *Copies) fillOwn(ctx context.Context) error {
	if _, _, err := c.keeper.find(ctx, c.keeper.Node); err != nil {
		return err
	}
	own, err := c.keeper.open(c.keeper.Node)
	if err != nil {
		return err
	}
	c.update(func() { c.own = own.shelf })
	sealer, err := c.keeper.sealer()
	if err != nil {
		return err
	}
	first := c.first.Holding()
	for ; first.Reign != c.role.Reign; first = c.first.Holding() {
		if err := supervise.Pause(ctx, tendEvery); err != nil {
			return err
		}
	}
	trim := func(context.Context) error {
		needless, final := c.need().Needless, c.first.Holding().Final
		if own.frames.Holding().Received < final {
			needless = max(needless, final) // it starts afresh at once, since the partner may have what it has missed
		}
		return own.trim(c.role.Reign, final, Need{Needless: needless})
	}
	if err := trim(ctx); err != nil {
		return err
	}

	var trimming sync.WaitGroup
	defer trimming.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	trimming.Go(func() { end(supervise.Every(ctx, suspectAfter, trim)) })
	into := own.frames.Begin()
	works := sync.OnceFunc(func() { c.update(func() { c.ownErr = nil }) })
	return c.first.Relay(ctx, first.Lineage, into.From.U, func(frame *wire.Frame) error {
		if err := sealer.Seal(frame); err != nil {
			return err
		}
		works()
		return own.append(ctx, into, frame)
	})
}

// tend keeps in touch with one candidate until ctx ends.
func (c *Copies) tend(ctx context.Context, i int, asked func()) {
	defer asked()
	calledAt, movedAt := time.Time{}, time.Now()
	for ctx.Err() == nil {
		p, request := c.order(i, c.need())
		if request.Order == wire.TendRequest_LOOK && !p.StandingIn && time.Since(calledAt) < lookEvery {
			_ = supervise.Pause(ctx, supervise.NextTick(tendEvery))
			continue
		}
		if c.keeper.Store.Awaited() {
			request.DurableBeyond = int64(p.Durable)
		}
		calledAt = time.Now()
		kept, err := c.keeper.call(ctx, p.Candidate, tendTimeout, request)
		if err != nil || kept.Received > p.Received || int64(kept.Received) >= request.Received {
			movedAt = time.Now()
		} else if kept.Trouble == "" && time.Since(movedAt) > stalledAfter {
			err = errors.New("it does not get the frames")
		}
		c.update(func() {
			if c.partners[i].err = err; err == nil {
				c.partners[i].Kept = kept
			}
		})
		asked()
		if err != nil || request.Order != wire.TendRequest_FOLLOW {
			_ = supervise.Pause(ctx, supervise.NextTick(tendEvery))
		}
	}
}

// order says what the i-th candidate is to do now.
func (c *Copies) order(i int, need Need) (contact, *wire.TendRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, earlier, own := c.partners[i], c.partners[:i], c.ownKept()
	request := &wire.TendRequest{Reign: uint64(c.role.Reign)}
	holds := p.Reign == c.role.Reign && !p.isEmpty()
	replaces := func(q contact) bool {
		return q.works() && q.Reign == c.role.Reign && (!holds || q.Starts <= max(p.Starts, need.Needless) && q.Durable >= p.Durable)
	}
	switch {
	case need.Absent || own.Reign != c.role.Reign:
	case p.Reign != 0 && p.err == nil && !p.StandingIn && slices.ContainsFunc(earlier, replaces):
		request.Order = wire.TendRequest_DROP
	case holds || own.Trouble == "" && !slices.ContainsFunc(earlier, contact.works):
		request.Order, request.Server = wire.TendRequest_FOLLOW, c.keeper.Name
		request.Starts, request.Received, request.Beyond = int64(own.Starts), int64(own.Received), int64(p.Received)
		request.Needless, request.Grounded, request.RestoreMs = int64(need.Needless), int64(need.Grounded), need.Restore.Milliseconds()
	}
	return p, request
}

// ownKept is called with the lock held.
func (c *Copies) ownKept() (own Kept) {
	if c.own != nil {
		own = c.own.kept()
	}
	if c.ownMovedAt.IsZero() || own.Received != c.ownCut || own.Received >= c.first.Holding().Received {
		c.ownCut, c.ownMovedAt = own.Received, time.Now()
	}
	if c.ownErr != nil {
		own.Trouble = c.ownErr.Error()
	} else if own.Trouble == "" && time.Since(c.ownMovedAt) > stalledAfter {
		// A batch that is larger than the node's spool is dropped as it is applied, perhaps before it has been copied.
		own.Trouble = hasMissed
	}
	return own
}

// Standing is what is known of a node's second spools at one moment.
type Standing struct {
	// Partners are the spools of this reign on other machines, as each last answered.
	Partners Sources
	// Sources are those that can be read now, the leader's own among them.
	Sources Sources
	// Trouble says why newer frames cannot reach any partner, or is nil.
	Trouble error
	// Refused says that this is not for lack of an answer, and Full that a spool has reached its limit.
	Refused, Full bool
	// Changed is closed when there may be news.
	Changed <-chan struct{}
}

// Standing is cheap.
func (c *Copies) Standing() Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := contact{Source: Source{Candidate: partner.Candidate{Name: c.keeper.Name}, Kept: c.ownKept()}}
	s := Standing{Sources: Sources{own.Source}, Changed: c.changed}
	for _, p := range c.partners {
		if s.Partners = append(s.Partners, p.Source); p.err == nil {
			s.Sources = append(s.Sources, p.Source)
		}
	}
	s.Partners, s.Sources = s.Partners.Of(c.role.Reign), s.Sources.Of(c.role.Reign)
	if own.works() && slices.ContainsFunc(c.partners, contact.works) {
		return s
	}
	s.Trouble = errors.New("no partner answers")
	for _, p := range slices.Backward(append([]contact{own}, c.partners...)) {
		if p.err == nil && p.Trouble != "" {
			s.Trouble, s.Refused = fmt.Errorf("the second spool on %s takes no more: %s", p.Name, p.Trouble), true
			s.Full = s.Full || p.Trouble == isFull
		}
	}
	return s
}

// Has reports whether a partner has come as far as u. It may have begun later, but no wait would change that.
func (s Standing) Has(u fleet.Timestamp) bool {
	return slices.ContainsFunc(s.Partners, func(p Source) bool { return p.Received >= u })
}

// HasDurably reports whether a partner has synced the commits just up to u.
func (s Standing) HasDurably(u fleet.Timestamp) bool {
	return slices.ContainsFunc(s.Partners, func(p Source) bool { return p.Starts < u && u <= p.Durable })
}

// Secured is how far the node could be brought without its leader's machine. It is 0 if no partner's spool is grounded.
func (s Standing) Secured() (through fleet.Timestamp) {
	for _, p := range s.Partners {
		if p.Grounded {
			through = max(through, p.Durable)
		}
	}
	return through
}

// Deputies names the partners that may stand in, once they are grounded.
func (s Standing) Deputies() (names []string) {
	for _, p := range s.Partners {
		names = append(names, p.Name)
	}
	return names
}
