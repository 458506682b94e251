// Package status tells how a deployment is, and what holds its sync points back.
//
// Take asks etcd and every process at once, and waits for none of them beyond a short silence. Diagnose turns the
// answers, and the silences, into a Report. It is a pure function, and the command, the console and the alerts all use
// it, so they cannot disagree.
package status

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Patience lets a report come within two seconds, whatever is down. It leaves time for a TLS handshake across an ocean.
const Patience = 1500 * time.Millisecond

// Sources are the ways to a deployment.
type Sources struct {
	Config    *config.Config
	Store     *store.Store
	Transport *transport.Transport
}

// Reloaded is for those who survey for a long time, while servers may be added. If the file cannot be read, the
// configuration stays as it was.
func (s Sources) Reloaded() Sources {
	if fresh, err := config.Load(s.Config.Path); err == nil {
		s.Config = fresh
	}
	return s
}

// Answer is what a process said, or why it said nothing.
type Answer struct {
	Status *wire.ProcessStatus
	Err    error
	At     time.Time
}

// Survey is everything that was heard.
type Survey struct {
	Config *config.Config
	// Overview is etcd's, as of At. If EtcdErr is set, it is the newest that any process has heard, and has no leaders.
	store.Overview
	At      time.Time
	EtcdErr error
	took    time.Duration // from the questions to the processes until At
	// stoodStill is for how long after At the overview is known to have stayed the same.
	stoodStill time.Duration
	// OwnClockError is how far this machine's clock is ahead, if it is far off. The survey's times are corrected for it.
	OwnClockError time.Duration
	// Contradiction says how a server knows more than etcd does, if one does.
	Contradiction string
	// Unopened are the nodes of the primary that have not opened since a failover.
	Unopened []fleet.NodeName

	// Pulse is what etcd showed of the primary's leases. It is nil if a server's answer made that needless, or without etcd.
	Pulse *lease.Pulse
	// Unwatched says that the primary has been silent since a long outage of etcd, in which it may have been given another.
	Unwatched bool
	// FinalRenewal is the primary's last, once a failover has revoked its leases. It is nil if it has not been read.
	FinalRenewal *store.LastRenewal
	// Records are what the checks of a failover need beyond the overview. It is nil if they could not be read.
	Records *handoff.Records
	// HookRuns are those of the present epoch, as far as they could be read.
	HookRuns []store.HookRun

	Etcd         []store.MemberHealth
	Agents       map[fleet.ServerName]Answer
	Coordinators map[string]Answer
}

// Take surveys a deployment. It returns as soon as all have answered, or else after patience, unless answers are still
// coming in then. If no server of the primary answers with a fresh lease, it also watches the leases in etcd. That takes
// up to a lease in the first seconds after the primary is lost.
func Take(ctx context.Context, from Sources, patience time.Duration) *Survey {
	caller := ctx
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var answers atomic.Int64
	go func() {
		awaitSilence(ctx, patience, answers.Load)
		giveUp(problem.New(problem.Unreachable, "could not reach a quorum of etcd in time").
			WithHint("A majority of its members must be up and in touch. Check the witness and the links."))
	}()
	s := &Survey{Config: from.Config, Agents: map[fleet.ServerName]Answer{}, Coordinators: map[string]Answer{}}
	var all sync.WaitGroup
	var mu sync.Mutex
	for _, cluster := range from.Config.Clusters {
		for _, server := range cluster.Servers() {
			all.Go(func() {
				answer := ask(ctx, from.Transport, server.Address)
				mu.Lock()
				defer mu.Unlock()
				s.Agents[server.Name] = answer
				answers.Add(1)
			})
		}
		for _, coordinator := range cluster.Coordinators {
			all.Go(func() {
				answer := ask(ctx, from.Transport, coordinator.Address)
				mu.Lock()
				defer mu.Unlock()
				s.Coordinators[coordinator.Name] = answer
				answers.Add(1)
			})
		}
	}
	all.Go(func() { s.Etcd = from.Store.Members(ctx) })
	heard := make(chan struct{})
	go func() {
		all.Wait()
		close(heard)
	}()
	var watcher, reading sync.WaitGroup
	var watched fleet.Epoch
	s.readEtcd(ctx, from.Store, heard, func(role fleet.Role) {
		watched = role.Reign
		reading.Go(func() { s.readRecords(ctx, from.Store, role) })
		reading.Go(func() { s.HookRuns, _ = from.Store.HookRuns(ctx, role.Epoch) })
		watcher.Go(func() { s.watchLeases(watching, from.Store, role, patience) })
	})
	read := s.At
	<-heard
	if s.EtcdErr != nil {
		s.recall()
	}
	s.correctOwnClock()
	s.crossCheck(watching, from.Store, patience)
	s.findUnopened(watching, from.Store, patience)
	if s.showsFreshLease() || s.Contradiction != "" {
		stopWatching()
	}
	watcher.Wait()
	reading.Wait()
	if watched != s.Role.Reign {
		s.Pulse = nil // it is that of the primary before a handoff
		s.FinalRenewal = nil
	}
	s.checkVigil(watching, from.Store, patience)
	s.askFencedAgain(caller, from.Transport, patience)
	s.noteStandstill(caller, from.Store, read, patience)
	return s
}

// noteStandstill is for a survey that has watched a lost primary's leases run out. The ages would otherwise be those of when it began.
func (s *Survey) noteStandstill(ctx context.Context, from *store.Store, read time.Time, patience time.Duration) {
	since := time.Since(read)
	if s.EtcdErr != nil || since < patience {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if now, err := from.Overview(ctx); err == nil && now.Head.Number == s.Head.Number && now.Secured == s.Secured {
		s.stoodStill = since
	}
}

// askAgainAfter is well above the time for which an agent serves one look at its server to all callers.
const askAgainAfter = 400 * time.Millisecond

// askFencedAgain has a second look at each leader of the primary that said that it takes no writes. An agent's answer can be older
// than the question, and a lease that lapsed during an election in etcd is back a moment later. An operator must not be told of an
// outage that was over before they asked.
func (s *Survey) askFencedAgain(ctx context.Context, t *transport.Transport, patience time.Duration) {
	if s.Role.Phase != fleet.Open {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askAgainAfter+patience)
	defer cancel()
	servers := s.Config.Cluster(s.Role.Primary).Servers()
	second := make([]Answer, len(servers))
	var all sync.WaitGroup
	for i, server := range servers {
		first := s.Agents[server.Name]
		db := first.Status.GetDatabase()
		if db == nil || db.Failure != nil || db.Replica || db.Writable {
			continue
		}
		all.Go(func() {
			if supervise.Pause(ctx, time.Until(first.At.Add(askAgainAfter))) == nil {
				second[i] = ask(ctx, t, server.Address)
			}
		})
	}
	all.Wait()
	for i, server := range servers {
		// A later epoch would not go with the role record that this survey has read.
		if db := second[i].Status.GetDatabase(); db.GetWritable() && fleet.Epoch(db.Epoch) <= s.Role.Epoch {
			s.Agents[server.Name] = second[i]
		}
	}
}

// AnyCoordinatorAnswers reports whether one of a cluster's coordinators can be reached within patience.
func AnyCoordinatorAnswers(ctx context.Context, from Sources, cluster fleet.ClusterName, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	coordinators := from.Config.Cluster(cluster).Coordinators
	answered := make(chan bool, len(coordinators))
	for _, coordinator := range coordinators {
		go func() { answered <- ask(ctx, from.Transport, coordinator.Address).Err == nil }()
	}
	for range coordinators {
		if <-answered {
			return true
		}
	}
	return false
}

// awaitSilence returns once patience is over and no answer has come for a third of it. On a busy machine the caller may
// be the slow one, and must not report a fleet as down that it has had no time to ask. So time is counted in ticks, which
// are dropped while this process does not run.
func awaitSilence(ctx context.Context, patience time.Duration, answers func() int64) {
	const ticks = 30
	tick := time.Tick(patience / ticks)
	var seen int64
	for passed, quiet := 0, 0; passed < ticks || quiet < ticks/3; passed, quiet = passed+1, quiet+1 {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if now := answers(); now != seen {
			seen, quiet = now, 0
		}
	}
}

// readEtcd reads again while it waits for a silent process, so that the age shows whether that process matters. It
// calls first with the first role record that it reads.
func (s *Survey) readEtcd(ctx context.Context, from *store.Store, heard <-chan struct{}, first func(fleet.Role)) {
	for began := time.Now(); ; {
		overview, err := from.Overview(ctx)
		if err != nil {
			if s.At.IsZero() {
				s.At, s.EtcdErr = time.Now(), err
			}
			return
		}
		if s.At.IsZero() {
			first(overview.Role)
		}
		s.Overview, s.At, s.took = overview, time.Now(), time.Since(began)
		select {
		case <-heard:
			return
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// findUnopened asks what a rejoin would ask. A node that is away cannot say that the failover waits for it. Nor does one that has
// lost its disk, after a rebuild: it says only that it is not enrolled.
func (s *Survey) findUnopened(ctx context.Context, from *store.Store, patience time.Duration) {
	if s.EtcdErr != nil || !s.Role.AwaitsRejoin(s.Head) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.Unopened, _ = handoff.Unopened(ctx, from, s.Role, s.Head) // without an answer a rejoin is advised, and it asks again
}

// recall stands in for etcd.
func (s *Survey) recall() {
	hear := func(a Answer) {
		if revision := a.Status.GetRoleRevision(); revision > s.Role.Revision {
			role := fleet.Role{Revision: revision}
			if json.Unmarshal(a.Status.Role, &role) == nil {
				s.Role = role
			}
		}
		if a.Status.GetPoint().GetNumber() > s.Head.Number {
			s.Head = a.Status.Point.Value()
		}
	}
	for _, a := range s.Agents {
		hear(a)
	}
	for _, a := range s.Coordinators {
		hear(a)
	}
	for _, a := range s.Coordinators {
		if a.Status.GetRoleRevision() == s.Role.Revision {
			s.Secured = max(s.Secured, fleet.Timestamp(a.Status.GetSecured()))
		}
	}
	// The primary's processes remember only the sync points from when they were the standby's.
	if s.Role.Publishes() && !s.hears(s.Role.Standby) {
		s.Head, s.Secured = fleet.Marker{}, 0
	}
}

// hears reports whether any process of a cluster has answered.
func (s *Survey) hears(name fleet.ClusterName) bool {
	cluster := s.Config.Cluster(name)
	return slices.ContainsFunc(cluster.Servers(), func(server config.Server) bool { return s.Agents[server.Name].Status != nil }) ||
		slices.ContainsFunc(cluster.Coordinators, func(c config.Coordinator) bool { return s.Coordinators[c.Name].Status != nil })
}

func ask(ctx context.Context, t *transport.Transport, address string) (a Answer) {
	conn, err := t.Shared(address)
	if err == nil {
		a.Status, err = wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
	}
	a.Err, a.At = wire.FromStatus(err), time.Now()
	return a
}

// Reason puts a failure to reach a process in a few words.
func Reason(err error) string {
	text := err.Error()
	if code := grpcstatus.Code(err); code == codes.Canceled || code == codes.DeadlineExceeded || errors.Is(err, context.DeadlineExceeded) {
		return "no answer in time"
	}
	// The addresses are left out, so that one warning can name all who fail in the same way.
	for _, cause := range []string{"connection refused", "connection reset by peer"} {
		if strings.Contains(text, cause) {
			return cause
		}
	}
	for _, lead := range []string{"handshake failed: ", "remote error: ", "desc = "} {
		if i := strings.LastIndex(text, lead); i >= 0 {
			return strings.ReplaceAll(strings.Trim(text[i+len(lead):], `"`), `\"`, `"`)
		}
	}
	return strings.Join(strings.Fields(text), " ")
}
