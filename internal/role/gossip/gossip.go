// Package gossip keeps the clocks of a primary's nodes level with the fastest of them.
//
// No promise depends on it. But a commit is in a sync point only once every node's clock has passed it, and a restart
// leaves a node's clock up to a second ahead. That second would be added to the age of each of its commits. A node follows
// the others no further than tidemark.max_clock_skew beyond the agreed time, so a false reading can do no more than that.
//
// Agents do not pass readings on, which would be stale by the length of the path. Each keeps an estimate of the fastest
// clock that runs on by itself, and tells that to one peer at a time. Peers lie at distances 1, 2, 4 and so on, so news
// reaches N nodes in log N rounds.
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
)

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

	mu      sync.Mutex
	fastest estimate
}

// NewService gives the service for one server.
func NewService(cfg *config.Config, server config.Server, t *transport.Transport, agreed *truetime.Clock) *Service {
	return &Service{config: cfg, server: server, transport: t, time: agreed}
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterGossipServer(server, s) }

// Exchange implements wire.GossipServer.
func (s *Service) Exchange(_ context.Context, r *wire.ClockReading) (*wire.ClockReading, error) {
	return &wire.ClockReading{Fastest: int64(s.hear(fleet.Timestamp(r.Fastest)))}, nil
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
	group.Go(func() error { return s.steer(ctx) })
	nodes := s.config.Cluster(s.server.Cluster).Nodes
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
	if reply, err := wire.NewGossipClient(conn).Exchange(ctx, &wire.ClockReading{Fastest: int64(s.hear(0))}); err == nil {
		s.hear(fleet.Timestamp(reply.Fastest))
	}
	return nil
}

// steer raises the server's clock to the estimate, and the estimate to the server's clock.
func (s *Service) steer(ctx context.Context) error {
	conn, err := database.Connect(ctx, s.server, "gossip")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, round, func(ctx context.Context) error {
		var clock fleet.Timestamp
		err := conn.QueryRow(ctx, `SELECT tidemark.follow_clock($1)`, int64(s.hear(0))).Scan(&clock)
		s.hear(clock)
		return err
	})
}
