// Package gossip keeps the clocks of a primary's nodes level with the fastest of them, until "tidemark upgrade" has raised the format
// to 4. From then on package timekeeper does that, and this one goes with the next format.
//
// A commit is in a sync point only once every node's clock has passed it, so a node's lead would be added to the age of each of
// its commits. A node follows the others no further than tidemark.max_clock_skew beyond the agreed time, so a false reading can
// do no more than that.
//
// Agents do not pass readings on, which would be stale by the length of the path. Each keeps an estimate of the fastest
// clock that runs on by itself, and tells that to one peer at a time. Peers lie at distances 1, 2, 4 and so on, so news
// reaches N nodes in log N rounds.
//
// A commit on a node whose clock lags could get into a sync point that lacks one which was acknowledged earlier elsewhere. So each
// server is told how far another's clock can be behind, and holds replies accordingly: see extension/src/commit/order.c. As a rule
// that is the lag which the agents could overlook. It is more while an agent sees its own clock lag, or hears nothing of a peer.
//
// A node whose agent is silent is not raised at all, and is not heard. Clocks then drift apart by one part in drag, until they are
// as far apart as the wall clocks. So agents also measure that spread. One whose peer has fallen silent has all nodes hold their
// replies for longer by what may have drifted since, and the silent agent's own server does the same.
package gossip

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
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
	// A wall clock is believed to lose one part in wallDrag at most, so an estimate of one can be that much closer.
	wallDrag = 1000
	// evenWithin is how far a server's time of day may be seen to lag, and still count as level. NTP as a rule does better.
	evenWithin = 2 * time.Millisecond
	// leastUnseenLag leaves room for clocks that slew apart while the news of that is on its way.
	leastUnseenLag = 3 * time.Millisecond
	// answerTimeout is how long a peer is given.
	answerTimeout = 5 * round
	// unevenFor is how long one such raise makes the fleet hold its replies.
	unevenFor = 5 * time.Second
	// leapFor is longer than news takes to reach every node.
	leapFor = 10 * round
	// Rounds are hurried for so long at most, while a new clock waits to be compared.
	hurriedRound = round / 10
	hurryFor     = 3 * time.Second
	// widestSpread is how far apart two wall clocks can be, and both be used.
	widestSpread = 2 * truetime.Tolerance
)

// hops is how many agents a reading passes to reach all, and also how many rounds an agent takes to ask all its peers.
func hops(nodes int) time.Duration { return time.Duration(bits.Len(uint(nodes - 1))) }

// orderDelay is about three times the lag of a clock that follows another: 3 ms with two nodes, and 1 ms more for each doubling.
func orderDelay(nodes int) time.Duration {
	if nodes == 1 {
		return 0
	}
	return 8*time.Millisecond + 2*time.Millisecond*hops(nodes)
}

// unseenLag is how far a clock can lag that its agent takes for level. At each hop an estimate loses the trip, and a round's drag.
func unseenLag(nodes int, trip time.Duration) time.Duration {
	if nodes == 1 {
		return 0
	}
	return max(leastUnseenLag, evenWithin+hops(nodes)*(trip+round/wallDrag))
}

// estimate is a lower bound on the fastest clock.
type estimate struct {
	value fleet.Timestamp
	at    time.Time
}

func (e estimate) read(now time.Time) fleet.Timestamp { return e.readWith(drag, now) }

func (e estimate) readWith(drag time.Duration, now time.Time) fleet.Timestamp {
	if e.value == 0 {
		return 0
	}
	elapsed := now.Sub(e.at)
	return e.value + fleet.Timestamp((elapsed - elapsed/drag).Microseconds())
}

// hear takes a reading that was made at or before now.
func (e *estimate) hear(now time.Time, reading fleet.Timestamp) { e.hearWith(drag, now, reading) }

func (e *estimate) hearWith(drag time.Duration, now time.Time, reading fleet.Timestamp) {
	if reading > e.readWith(drag, now) {
		*e = estimate{reading, now}
	}
}

// fading is a span of time that shrinks by one part in drag, kept as the timestamp at which nothing is left of it. Agents can so
// pass on the greatest that any has seen, and it still goes away when none sees it any more.
type fading fleet.Timestamp

func fadingFrom(now fleet.Timestamp, span time.Duration) fading {
	return fading(now + fleet.Timestamp((min(span, widestSpread) * drag).Microseconds()))
}

func (f fading) read(now fleet.Timestamp) time.Duration {
	return max(fleet.Timestamp(f).Sub(now), 0) / drag
}

// hear takes another's word, which must not outlast its teller for long if it is false.
func (f *fading) hear(now fleet.Timestamp, word int64) {
	*f = max(*f, min(fading(word), fadingFrom(now, widestSpread)))
}

// sighting is the last time that a peer's agent said that it steers its clock, and the spread of the wall clocks then.
type sighting struct {
	at     time.Time
	spread time.Duration
}

// drift is how far that peer's clock and the others may have moved apart since.
func (s sighting) drift(now time.Time) time.Duration {
	return min(s.spread, now.Sub(s.at)/drag)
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
	// beside has the other services of a coordinator that stands in, by their servers' names. They have no address.
	beside *sync.Map

	mu          sync.Mutex
	fastest     estimate
	fastestWall estimate
	ownWall     estimate
	unevenUntil fleet.Timestamp
	gapUntil    fleet.Timestamp
	spread      fading
	drift       fading
	steeredAt   time.Time
	roll        rollCall
	hurryUntil  time.Time
	leap        leap
	followers   followers
	sightings   map[fleet.NodeName]sighting
	trips       map[fleet.NodeName]time.Duration // about the quickest of the recent exchanges with each peer
}

// NewService gives the service for one server.
func NewService(cfg *config.Config, server config.Server, t *transport.Transport, agreed *truetime.Clock) *Service {
	return &Service{
		config: cfg, server: server, transport: t, time: agreed, beside: new(sync.Map),
		sightings: map[fleet.NodeName]sighting{}, trips: map[fleet.NodeName]time.Duration{}, followers: followers{},
	}
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterGossipServer(server, s) }

// Exchange implements wire.GossipServer.
func (s *Service) Exchange(_ context.Context, r *wire.ClockReading) (*wire.ClockReading, error) {
	return s.exchange(r), nil
}

// exchange takes in what another agent knows, and gives all that is known here. It takes nil for nothing.
func (s *Service) exchange(r *wire.ClockReading) *wire.ClockReading {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	// A reading that is far ahead would stay in the estimates for a hundred times as long.
	if agreed, known := s.time.Now(); known {
		s.fastest.hear(now, min(fleet.Timestamp(r.GetFastest()), fleet.TimestampAt(agreed.Add(fleet.ClockBound))))
		s.fastestWall.hearWith(wallDrag, now, min(fleet.Timestamp(r.GetFastestWall()), fleet.TimestampAt(agreed.Add(widestSpread))))
	}
	fastest := s.fastest.read(now)
	// A false word must not outlast its teller.
	s.unevenUntil = max(s.unevenUntil, min(fleet.Timestamp(r.GetUnevenUntil()), fastest+fleet.Timestamp(unevenFor.Microseconds())))
	s.spread.hear(fastest, r.GetSpreadUntil())
	s.drift.hear(fastest, r.GetDriftUntil())
	for _, seen := range s.sightings {
		if seen.spread > 0 {
			s.drift.hear(fastest, int64(fadingFrom(fastest, seen.drift(now))))
		}
	}
	known := &wire.ClockReading{
		Fastest: int64(fastest), FastestWall: int64(s.fastestWall.readWith(wallDrag, now)), UnevenUntil: int64(s.unevenUntil),
		SpreadUntil: int64(s.spread), DriftUntil: int64(s.drift), Steering: now.Sub(s.steeredAt) < 2*round,
	}
	s.exchangeStarts(now, r, known)
	return known
}

// hearPeer takes the reply of an agent of another node.
func (s *Service) hearPeer(node fleet.NodeName, reply *wire.ClockReading) {
	known := s.exchange(reply)
	if !reply.Steering {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followers.answered(node, s.wallAt(time.Now()))
	s.sightings[node] = sighting{time.Now(), fading(known.SpreadUntil).read(fleet.Timestamp(known.Fastest))}
}

// noteTrip takes the time of an exchange. An estimate keeps the best of its readings, so one slow exchange does it no harm.
func (s *Service) noteTrip(node fleet.NodeName, trip time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if quickest, known := s.trips[node]; known {
		trip = min(trip, quickest+round/wallDrag)
	}
	s.trips[node] = trip
}

// expect notes that a peer is being asked, so that it is missed even if it has never answered.
func (s *Service) expect(node fleet.NodeName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followers.expect(node, s.wallAt(time.Now()))
	if _, known := s.sightings[node]; !known {
		s.sightings[node] = sighting{at: time.Now()}
	}
}

// survey gives the trip to the furthest peer, and says whether one has fallen silent.
func (s *Service) survey(nodes int) (trip time.Duration, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for node, seen := range s.sightings {
		trip = max(trip, s.trips[node])
		silent = silent || time.Since(seen.at) > hops(nodes)*round+answerTimeout
	}
	return trip, silent
}

// keepSightings forgets the nodes that have left the fleet. Their silence does no harm.
func (s *Service) keepSightings(members []fleet.NodeName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.sightings, func(node fleet.NodeName, _ sighting) bool { return !slices.Contains(members, node) })
	maps.DeleteFunc(s.followers, func(node fleet.NodeName, _ following) bool { return !slices.Contains(members, node) })
}

// Run gossips for the leader of a primary node until ctx ends or its server fails.
func (s *Service) Run(ctx context.Context, members []fleet.NodeName) error {
	s.callRoll(members)
	group, ctx := errgroup.WithContext(ctx)
	nodes := s.config.Cluster(s.server.Cluster).Nodes
	group.Go(func() error { return s.steer(ctx, len(nodes), orderDelay(len(nodes))) })
	if self := slices.IndexFunc(nodes, func(n config.Node) bool { return n.Name == s.server.Node }); len(nodes) > 1 {
		turn := 0
		defer s.keepSightings(nil) // an agent that no longer asks would find every peer silent
		group.Go(func() error {
			return s.everyRound(ctx, func(ctx context.Context) error {
				turn++
				asked := nodes[peer(self, len(nodes), turn)]
				s.expect(asked.Name)
				s.keepSightings(members)
				// Which server leads is not worth a watch: the agent of a replica just answers with what it has heard.
				for _, server := range asked.Servers {
					group.Go(func() error { return s.tell(ctx, server) })
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func (s *Service) everyRound(ctx context.Context, work func(context.Context) error) error {
	for {
		began := time.Now()
		if err := work(ctx); err != nil {
			return err
		}
		if err := supervise.Pause(ctx, s.pace()-time.Since(began)); err != nil {
			return err
		}
	}
}

func call(ctx context.Context, t *transport.Transport, server config.Server, told *wire.ClockReading) (*wire.ClockReading, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	conn, err := t.Shared(server.Address)
	if err != nil {
		return nil, err
	}
	return wire.NewGossipClient(conn).Exchange(ctx, told)
}

// ask reaches a server's agent, or this process's stand-in for it.
func (s *Service) ask(ctx context.Context, server config.Server, told *wire.ClockReading) (*wire.ClockReading, error) {
	if standIn, here := s.beside.Load(server.Name); here {
		return standIn.(*Service).exchange(told), nil
	}
	return call(ctx, s.transport, server, told)
}

func (s *Service) tell(ctx context.Context, server config.Server) error {
	// A peer that is away misses a round.
	asked := time.Now()
	told := s.exchange(nil)
	if reply, err := s.ask(ctx, server, told); err == nil {
		if !told.Steering || s.calledRollSince(asked) { // the peer has not had our server's present reading
			reply.Compared, reply.Present = false, nil
		}
		if reply.Steering {
			s.noteTrip(server.Node, time.Since(asked))
		}
		s.hearPeer(server.Node, reply)
	}
	return nil
}

// steer raises the server's clock to the estimate, and the estimate to the server's clock. It tells the server how far other clocks
// can be behind: by delay more than usual while any node's clock lags or is unknown, and by what a silent node may have drifted.
func (s *Service) steer(ctx context.Context, nodes int, delay time.Duration) error {
	conn, err := database.Connect(ctx, s.server, "gossip")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return s.everyRound(ctx, func(ctx context.Context) error {
		known := s.exchange(nil)
		now := fleet.Timestamp(known.Fastest)
		hold := delay + fading(known.DriftUntil).read(now) + time.Duration(known.Leap)*time.Microsecond
		spread := fading(known.SpreadUntil).read(now)
		trip, silent := s.survey(nodes)
		var before int64
		var compared, adrift bool
		var news wire.ClockReading
		if silent {
			news.GapUntil = known.Fastest + leapFor.Microseconds()
		}
		// One who was not steering until now cannot know what the server has missed.
		gap := nodes > 1 && (silent || known.GapUntil > known.Fastest || !known.Steering)
		err := conn.QueryRow(ctx, `SELECT before, running, believed, compared, adrift FROM tidemark.lease_steer($1, $2, $3, $4, $5, $6, $7, $8)`,
			known.Fastest, max(known.UnevenUntil, known.DriftUntil, known.LeapUntil), hold.Milliseconds(), spread.Microseconds(),
			unseenLag(nodes, trip).Microseconds(), silent, gap, known.Compared).
			Scan(&before, &news.Fastest, &news.FastestWall, &compared, &adrift)
		if err != nil {
			return err
		}
		if silent || known.Fastest-before >= leastLag.Microseconds() {
			news.UnevenUntil = known.Fastest + unevenFor.Microseconds()
		}
		wallLag := fleet.Timestamp(known.FastestWall).Sub(fleet.Timestamp(news.FastestWall))
		if news.FastestWall != 0 && wallLag >= evenWithin {
			news.SpreadUntil = int64(fadingFrom(now, wallLag+evenWithin))
		}
		s.exchange(&news)
		s.mu.Lock()
		defer s.mu.Unlock()
		if adrift || s.roll.adrift || known.Compared && !compared {
			s.callRollAgain(adrift)
		}
		if news.FastestWall != 0 { // else the server has not been told the time, and its clock is yet to start
			s.steeredAt = time.Now()
			s.ownWall = estimate{fleet.Timestamp(news.FastestWall), s.steeredAt}
			s.roll.hear(&wire.ClockReading{Compared: compared, Present: []string{string(s.server.Node)}})
		}
		if compared {
			s.hurryUntil = time.Time{}
		}
		return nil
	})
}
