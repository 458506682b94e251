package handoff

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// An automatic failover is the ordinary one with no consent. All that is special is who makes its first move: the coordinator that publishes
// the sync points. From then on it is a record in etcd, which every coordinator drives (Assist).
//
// A coordinator's login cannot inspect a server, so it goes by what the agents have found (Outlook), and needs no new rights.
// model/automatic.pml checks the rules.

const (
	// automaticEvery paces the looks at the lookout, and retryAutomaticAfter the attempts that are withheld.
	automaticEvery      = 100 * time.Millisecond
	retryAutomaticAfter = 400 * time.Millisecond
	// attemptTimeout bounds the age of the facts on which a failover begins, as when the coordinator was paused after it had gathered them.
	attemptTimeout = 3 * time.Second
	// rehearseEvery is how soon a coordinator learns that etcd would refuse its failover.
	rehearseEvery = 5 * time.Second
	// automaticDeadline goes into the record. It matters only if an operator joins the failover, and accepts a loss.
	automaticDeadline = time.Minute
)

// AutomaticState is what a coordinator says of the automatic failover.
type AutomaticState struct {
	Enabled       bool  `json:"enabled"`
	AfterMillis   int64 `json:"after_ms"`
	MaxLossMillis int64 `json:"max_loss_ms"`
	// Forbidden says that it is off in the configuration of the coordinator's member of etcd, which would refuse it.
	Forbidden bool `json:"forbidden,omitempty"`
	// Withheld says why it has not begun, although no renewal has been seen for the given time.
	Withheld Objections `json:"withheld,omitempty"`
}

// AutomaticSettings gives the state in which nothing is withheld.
func AutomaticSettings(f config.Failover) AutomaticState {
	return AutomaticState{Enabled: f.Automatic, AfterMillis: f.After.Milliseconds(), MaxLossMillis: f.MaxLoss.Milliseconds()}
}

// Automatic begins a failover when the primary's region is lost. Its fields must not change once it runs.
type Automatic struct {
	Planner Planner
	Leases  *lease.Memory
	Clock   *truetime.Clock
	// Publishing reports whether this coordinator runs the barrier. It has then compared the ledger with what the others have overheard.
	Publishing func() bool
	Name       string
	Log        *slog.Logger

	state      atomic.Pointer[AutomaticState]
	forbidden  atomic.Bool
	sawCutLink time.Time
}

// State is safe for concurrent use. It is nil before Run.
func (a *Automatic) State() *AutomaticState { return a.state.Load() }

// Enabled is safe for concurrent use.
func (a *Automatic) Enabled() bool { state := a.State(); return state != nil && state.Enabled }

// Run returns when ctx ends. It follows the configuration's file, so that an operator can turn it off without a restart.
func (a *Automatic) Run(ctx context.Context) error {
	var rehearsing sync.WaitGroup
	defer rehearsing.Wait()
	rehearsing.Go(func() { _ = supervise.Every(ctx, rehearseEvery, a.rehearse) }) // it ends only with ctx
	p := a.Planner
	var loaded time.Time
	var logged Objections
	for {
		if time.Since(loaded) > time.Second {
			if fresh, err := p.Config.Reload(); err == nil {
				p.Config = fresh
			}
			loaded = time.Now()
		}
		settings, pause := p.Config.Failover, automaticEvery
		state := AutomaticSettings(settings)
		state.Forbidden = settings.Automatic && a.forbidden.Load()
		if silence := a.Leases.Silence(); settings.Automatic && silence.Quiet >= settings.After {
			if doubts := doubtsOfLoss(silence, settings.After); len(doubts) == 0 {
				state.Withheld, pause = a.attempt(ctx, p), retryAutomaticAfter
			} else if silence.Quiet >= settings.After+p.Config.Lease/3 { // until then, those counts may only be trailing this one
				state.Withheld = doubts
			}
		}
		a.state.Store(&state)
		if len(state.Withheld) > 0 && !slices.EqualFunc(state.Withheld, logged, func(a, b Objection) bool { return a.Code == b.Code }) {
			a.Log.Warn("the automatic failover is withheld", "code", state.Withheld[0].Code, "reason", state.Withheld[0].Reason)
		}
		logged = state.Withheld
		if err := supervise.Pause(ctx, pause); err != nil {
			return err
		}
	}
}

// rehearse lets an operator who has forgotten etcd's configuration learn of that before the region is lost. It never fails.
func (a *Automatic) rehearse(ctx context.Context) error {
	if !a.Enabled() || !a.Publishing() {
		a.forbidden.Store(false)
		return nil
	}
	self, _ := a.Planner.Config.Coordinator(a.Name)
	if role, err := a.Planner.Store.Role(ctx); err == nil && role.Phase == fleet.Open && role.Standby == self.Cluster {
		a.forbidden.Store(problem.Has(a.Planner.Store.RehearseFirstFence(ctx, role), problem.Forbidden))
	}
	return nil
}

// attempt begins the failover, or says why not. It has nothing to say if that is another coordinator's business, or has been done.
func (a *Automatic) attempt(ctx context.Context, p Planner) Objections {
	if !a.Publishing() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	c, err := a.gather(ctx, p)
	if err == nil && c.Role.Phase != fleet.Revoked && c.silence.Role == c.Role.Version() {
		if objections := c.objections(); len(objections) > 0 {
			return objections
		}
		err = a.begin(ctx, p.Store, c)
	}
	if err != nil {
		failure := Objection{Code: "unfit", Reason: fmt.Sprintf("The last attempt failed: %v.", err), Hint: "It tries again by itself."}
		if problem.Has(err, problem.Forbidden) {
			failure.Hint = "Turn failover.automatic on in the configuration of etcd's members too."
		}
		return Objections{failure}
	}
	return nil
}

// gather asks the standby's agents, and etcd. It needs nothing from the primary's region.
func (a *Automatic) gather(ctx context.Context, p Planner) (c automaticCase, err error) {
	c.Config = p.Config
	first, err := p.Store.Standing(ctx, 0)
	role := first.Role
	if c.Role = role; err != nil || role.Phase == fleet.Revoked {
		return c, err
	}
	standby := p.Config.Cluster(role.Standby)
	var asking sync.WaitGroup
	asking.Go(func() { c.firstNumber = p.numberAfterRestart(ctx, role, first.Head.Marker, a.now()) })
	var group errgroup.Group
	group.Go(func() (err error) { c.behindCutLink, err = p.isBehindCutLink(ctx, role.Primary); return err })
	c.Agents = p.askAgents(ctx, standby)

	// etcd is read after the agents, so it is behind them only if it has gone back.
	var notes []fleet.Timestamp
	c.Records = new(Records)
	group.Go(func() (err error) { c.Overview, err = p.Store.Overview(ctx); return err })
	group.Go(func() (err error) { *c.Records, err = ReadRecords(ctx, p.Store, role); return err })
	group.Go(func() (err error) { notes, err = p.Store.Vigil(ctx); return err })
	err = group.Wait()
	if asking.Wait(); err != nil {
		return c, err
	}
	if c.Role.Revision != role.Revision || c.Records.Role.Revision != role.Revision {
		return c, outdated("the role record has changed")
	}
	// Once the link is back, the primary needs time to renew, and its coordinator may answer before its servers do.
	if c.behindCutLink {
		a.sawCutLink = time.Now()
	}
	c.behindCutLink = c.behindCutLink || time.Since(a.sawCutLink) < 2*p.Config.Failover.After
	c.At, c.silence = a.now(), a.Leases.Silence()
	c.Unwatched = !lease.Watched(role, notes, c.At)
	if outvoted, err := judgePins(standby.Servers(), pinsIn(c.Agents), c.Records.Standing, ""); err != nil {
		c.Contradiction = err.Error()
	} else if outvoted != nil {
		c.Contradiction = outvoted.claim.Error()
	}
	return c, nil
}

// isBehindCutLink is false if the cluster's coordinator answers, since the silence of its servers is then their own.
func (p Planner) isBehindCutLink(ctx context.Context, cluster fleet.ClusterName) (bool, error) {
	elected, err := p.Store.Coordinator(ctx, cluster)
	if err != nil || elected.Term == 0 {
		return false, err
	}
	coordinator, unlisted := p.Config.Coordinator(elected.Name)
	return unlisted != nil || p.askProcess(ctx, coordinator.Address) == nil, nil
}

func (a *Automatic) now() time.Time {
	if now, agreed := a.Clock.Now(); agreed {
		return now
	}
	return time.Now()
}

// begin makes the first fence. etcd refuses it if the primary has been heard there since the silence began, however late the request arrives.
func (a *Automatic) begin(ctx context.Context, s *store.Store, c automaticCase) error {
	m := Machine{Epoch: c.Role.Epoch, By: a.Name, Request: Request{Kind: fleet.Failover, Deadline: automaticDeadline, FirstNumber: c.firstNumber}}
	d := m.Step(time.Now(), View{Standing: c.Records.Standing})
	if d.Name != "revoke" {
		return outdated("a handoff has moved on")
	}
	cost, _ := c.cost()
	reason := fmt.Sprintf("no node of %s had renewed its lease for %v, and the secured watermark was %v before the last renewal",
		c.Role.Primary, c.silence.Watched.Round(100*time.Millisecond), cost.Round(time.Millisecond))
	d.Move.Handoff.Automatic, d.Move.SilentAfter = true, max(c.silence.Last.Revision, c.silence.Sign)
	note(&d.Move, "automatic: "+reason)
	now, err := s.Advance(ctx, d.Move)
	if err == nil && now.Handoff.Automatic {
		a.Log.Warn("began an automatic failover", "epoch", c.Role.Epoch, "reason", reason)
	}
	return err
}
