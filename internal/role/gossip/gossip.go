// Package gossip keeps the clocks of a primary's nodes level with the fastest of them.
//
// A commit is in a sync point only once every node's clock has passed it, and a restart
// leaves a node's clock up to a second ahead. That second would be added to the age of each of its commits. A node follows
// the others no further than tidemark.max_clock_skew beyond the agreed time, so a false reading can do no more than that.
//
// Agents do not pass readings on, which would be stale by the length of the path. Each keeps an estimate of the fastest
// clock that runs on by itself, and tells that to one peer at a time. Peers lie at distances 1, 2, 4 and so on, so news
// reaches N nodes in log N rounds.
//
// A node whose wall clock is behind another's keeps falling back between rounds, so a commit there could get a lower timestamp than
// one that was acknowledged earlier elsewhere. Its agent notices that, because it keeps having to raise the clock, and tells the
// others. While that lasts, every node holds its commits' replies for longer than a clock can lag: see extension/src/commit/order.c.
package gossip

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/truetime"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	round = 100 * time.Millisecond
	// An estimate loses one part in drag against real time, as a raised clock does in the extension. So they cannot
	// drive each other ever further ahead, and once a wrong clock is put right the cluster drifts back to true time.
	drag = 100
	// An estimate is a lower bound, so a clock that is level never has to be raised to it, however slow the network is. One that
	// has fallen back is raised by about round/drag each time. Less than leastLag is only a better reading of the same clock.
	leastLag = round / drag / 4
	// unevenFor is how long one such raise makes the fleet hold its replies.
	unevenFor = 5 * time.Second
)

// orderDelay is about three times the lag of a clock that follows another: 3 ms with two nodes, and 1 ms more for each doubling.
func orderDelay(nodes int) time.Duration {
	return 8*time.Millisecond + 2*time.Millisecond*time.Duration(bits.Len(uint(nodes-1)))
}

// estimate is a lower bound on the fastest clock.
type estimate struct {
	value fleet.Timestamp
	at    time.Time
}

func (e estimate) read(now time.Time) fleet.Timestamp {
	if e.value == 0 {
		return 0
	}
	elapsed := now.Sub(e.at)
	return e.value + fleet.Timestamp((elapsed - elapsed/drag).Microseconds())
}

// hear takes a reading that was made at or before now.
func (e *estimate) hear(now time.Time, reading fleet.Timestamp) {
	if reading > e.read(now) {
		*e = estimate{reading, now}
	}
}

// peer is the node to talk to in a round. There must be at least two nodes.
func peer(self, nodes, turn int) int {
	return (self + 1<<(turn%bits.Len(uint(nodes-1)))) % nodes
}

// Service is one agent's part. It answers at all times, and speaks while Run runs.
type Service struct {
	wire.UnimplementedGossipServer
	config    *config.Config
	server    config.Server
	transport *transport.Transport
	time      *truetime.Clock

	mu          sync.Mutex
	fastest     estimate
	unevenUntil fleet.Timestamp
}

// NewService gives the service for one server.
func NewService(cfg *config.Config, server config.Server, t *transport.Transport, agreed *truetime.Clock) *Service {
	return &Service{config: cfg, server: server, transport: t, time: agreed}
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterGossipServer(server, s) }

// Exchange implements wire.GossipServer.
func (s *Service) Exchange(_ context.Context, r *wire.ClockReading) (*wire.ClockReading, error) {
	return s.exchange(r), nil
}

// exchange takes in what another agent knows, and gives all that is known here. It takes nil for nothing.
func (s *Service) exchange(r *wire.ClockReading) *wire.ClockReading {
	fastest := s.hear(fleet.Timestamp(r.GetFastest()))
	s.mu.Lock()
	defer s.mu.Unlock()
	// A false word must not outlast its teller.
	s.unevenUntil = max(s.unevenUntil, min(fleet.Timestamp(r.GetUnevenUntil()), fastest+fleet.Timestamp(unevenFor.Microseconds())))
	return &wire.ClockReading{Fastest: int64(fastest), UnevenUntil: int64(s.unevenUntil)}
}

// hear takes a reading, and gives the estimate.
func (s *Service) hear(reading fleet.Timestamp) fleet.Timestamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	// A reading that is far ahead would stay in the estimates for a hundred times as long.
	if agreed, known := s.time.Now(); known {
		s.fastest.hear(now, min(reading, fleet.TimestampAt(agreed.Add(fleet.ClockBound))))
	}
	return s.fastest.read(now)
}

// Run gossips for the leader of a primary node until ctx ends or its server fails.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	nodes := s.config.Cluster(s.server.Cluster).Nodes
	group.Go(func() error { return s.steer(ctx, orderDelay(len(nodes))) })
	if self := slices.IndexFunc(nodes, func(n config.Node) bool { return n.Name == s.server.Node }); len(nodes) > 1 {
		turn := 0
		group.Go(func() error {
			return supervise.Every(ctx, round, func(ctx context.Context) error {
				turn++
				// Which server leads is not worth a watch: the agent of a replica just answers with what it has heard.
				for _, server := range nodes[peer(self, len(nodes), turn)].Servers {
					group.Go(func() error { return s.tell(ctx, server) })
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func (s *Service) tell(ctx context.Context, server config.Server) error {
	ctx, cancel := context.WithTimeout(ctx, 5*round)
	defer cancel()
	conn, err := s.transport.Shared(server.Address)
	if err != nil {
		return err
	}
	// A peer that is away misses a round.
	if reply, err := wire.NewGossipClient(conn).Exchange(ctx, s.exchange(nil)); err == nil {
		s.exchange(reply)
	}
	return nil
}

// steer raises the server's clock to the estimate, and the estimate to the server's clock. It has the server hold its replies for
// delay while any node's clock lags.
func (s *Service) steer(ctx context.Context, delay time.Duration) error {
	conn, err := database.Connect(ctx, s.server, "gossip")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, round, func(ctx context.Context) error {
		known := s.exchange(nil)
		var before int64
		var news wire.ClockReading
		err := conn.QueryRow(ctx, `SELECT tidemark.clock(), tidemark.follow_clock($1) FROM tidemark.hold_replies($2, $3)`,
			known.Fastest, known.UnevenUntil, delay.Milliseconds()).Scan(&before, &news.Fastest)
		if err != nil {
			return err
		}
		if known.Fastest-before >= leastLag.Microseconds() {
			news.UnevenUntil = known.Fastest + unevenFor.Microseconds()
		}
		s.exchange(&news)
		return nil
	})
}
