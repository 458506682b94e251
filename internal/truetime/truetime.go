// Package truetime finds the time that most of a deployment's machines agree on, so that no single wall clock is believed.
//
// Timestamps never go back. One clock that was a day ahead for a second would otherwise leave every later commit and
// sync point a day ahead. So each process compares its wall clock with those of etcd's members, the coordinators and a few
// agents, and carries the result forward on its monotonic clock, which no step of the wall clock disturbs. It hands that
// time to PostgreSQL, which ignores a wall clock that strays from it: see extension/src/node/clock.c.
package truetime

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Tolerance is how far a wall clock may be from the agreed time and still be used. It is the extension's too.
	Tolerance = 250 * time.Millisecond

	askEvery      = 5 * time.Second
	askAgainAfter = 200 * time.Millisecond // until there is an agreed time
	askTimeout    = time.Second
	// agentsAsked, in each cluster, keeps the work of a process the same however large the fleet is.
	agentsAsked = 3
)

// Clock gives the agreed time. It is safe for concurrent use.
type Clock struct {
	own    voter
	others []voter
	// ask and wall read another process's wall clock and our own.
	ask  func(context.Context, voter) (time.Time, error)
	wall func() time.Time

	began  time.Time     // on the monotonic clock
	agreed chan struct{} // closed once zero is set

	mu    sync.Mutex
	zero  time.Time // the agreed time at began
	wrong map[string]time.Duration
}

type voter struct{ name, address string }

// machine is the voter's host. Processes on loopback are a laboratory's, and each stands for a machine of its own.
func (v voter) machine() string {
	host, _, _ := net.SplitHostPort(v.address)
	if host == "" || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return v.name
	}
	return host
}

// New gives the clock of the process or the person that the transport belongs to. It knows no time until Run has found one.
func New(cfg *config.Config, t *transport.Transport) *Clock {
	own, others := voters(cfg, t.Who().Name)
	return newClock(own, others, func() time.Time { return time.Now().Round(0) }, func(ctx context.Context, v voter) (time.Time, error) {
		conn, err := t.Shared(v.address)
		if err != nil {
			return time.Time{}, err
		}
		reply, err := wire.NewClockClient(conn).Read(ctx, &wire.WallClockRequest{})
		return time.UnixMicro(reply.GetNow()), err
	})
}

func newClock(own voter, others []voter, wall func() time.Time, ask func(context.Context, voter) (time.Time, error)) *Clock {
	return &Clock{own: own, others: others, wall: wall, ask: ask, began: time.Now(), agreed: make(chan struct{})}
}

func voters(cfg *config.Config, self string) (own voter, others []voter) {
	own = voter{name: self}
	add := func(name, address string) {
		if name == self {
			own.address = address
		} else {
			others = append(others, voter{name, address})
		}
	}
	for _, member := range cfg.Etcd {
		if member.Peer != "" { // only "tidemark witness" tells the time
			add(member.Name, member.Client)
		}
	}
	// Agents ask those that follow them in the list, so that all are asked about equally often.
	first := 0
	for _, cluster := range cfg.Clusters {
		first = max(first, slices.IndexFunc(cluster.Servers(), func(s config.Server) bool { return string(s.Name) == self }))
	}
	for _, cluster := range cfg.Clusters {
		for _, coordinator := range cluster.Coordinators {
			add(coordinator.Name, coordinator.Address)
		}
		servers := cluster.Servers()
		for i := range min(agentsAsked, len(servers)) {
			server := servers[(first+i)%len(servers)]
			add(string(server.Name), server.Address)
		}
	}
	return own, others
}

// Run keeps the time until ctx ends. While no majority agrees, the last agreed time runs on.
func (c *Clock) Run(ctx context.Context) error {
	for {
		c.round(ctx)
		pause := askEvery
		if _, known := c.Now(); !known {
			pause = askAgainAfter
		}
		if err := supervise.Pause(ctx, pause); err != nil {
			return err
		}
	}
}

func (c *Clock) round(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make(chan reading, len(c.others)) // one with no name is a failure
	asked := []reading{{machine: c.own.machine()}}
	for _, v := range c.others {
		asked = append(asked, reading{machine: v.machine()})
		go func() { answers <- c.read(ctx, v, c.ask) }()
	}
	var readings []reading
	note := func(r reading) {
		if r.name != "" {
			readings = append(readings, r)
		}
	}
	note(c.read(ctx, c.own, func(context.Context, voter) (time.Time, error) { return c.wall(), nil }))
	for range c.others {
		// A process that has just started need not wait for those that are away, once most of all have agreed.
		if _, known := c.Now(); !known {
			c.decide(readings, majority(machines(asked), machines(asked)))
		}
		note(<-answers)
	}
	c.decide(readings, majority(machines(readings), machines(asked)))
}

// read keeps the quicker of two answers, since the first may have waited for a connection.
func (c *Clock) read(ctx context.Context, v voter, ask func(context.Context, voter) (time.Time, error)) (best reading) {
	for range 2 {
		before := time.Since(c.began)
		shown, err := ask(ctx, v)
		doubt := (time.Since(c.began) - before) / 2
		if err != nil {
			break
		}
		if doubt <= askTimeout/2 && (best.name == "" || doubt < best.doubt) {
			best = reading{name: v.name, machine: v.machine(), zero: shown.Add(-before - doubt), doubt: doubt}
		}
	}
	return best
}

func (c *Clock) decide(readings []reading, needed int) {
	winner, found := vote(readings, needed)
	if !found {
		return
	}
	wrong := map[string]time.Duration{}
	for _, r := range readings {
		if off := r.zero.Sub(winner.zero); off.Abs() > Tolerance+r.doubt+winner.doubt {
			wrong[r.name] = off
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.zero.IsZero() {
		close(c.agreed)
	}
	c.zero, c.wrong = winner.zero, wrong
}

// Now gives the agreed time, if there is one yet. A nil Clock never has one.
func (c *Clock) Now() (now time.Time, known bool) {
	if c == nil {
		return now, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.zero.Add(time.Since(c.began)), !c.zero.IsZero()
}

// Await waits until there is an agreed time, and gives it. From then on there always is one.
func (c *Clock) Await(ctx context.Context) (time.Time, error) {
	select {
	case <-c.agreed:
		now, _ := c.Now()
		return now, nil
	case <-ctx.Done():
		return time.Time{}, context.Cause(ctx)
	}
}

// Ask is for a command, which needs the time only once. It asks once, and is then like Now.
func (c *Clock) Ask(ctx context.Context) (now time.Time, known bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		c.round(ctx)
	}()
	_, _ = c.Await(ctx)
	return c.Now()
}

// Wrong says by how much each process's wall clock was ahead at the last count, for those that were beyond Tolerance.
func (c *Clock) Wrong() map[string]time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.wrong)
}

// Register lets others read this process's wall clock.
func Register(server *grpc.Server) { wire.RegisterClockServer(server, service{}) }

type service struct{ wire.UnimplementedClockServer }

// Read implements wire.ClockServer.
func (service) Read(context.Context, *wire.WallClockRequest) (*wire.WallClock, error) {
	return &wire.WallClock{Now: time.Now().UnixMicro()}, nil
}
