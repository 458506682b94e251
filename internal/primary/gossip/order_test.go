package gossip

import (
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func startNode(t *testing.T) (*pgtest.Server, *Service) {
	server := pgtest.Start(t, "tidemark.stall_timeout = 2min")
	server.Exec(`CREATE TABLE t (a int)`)
	server.Exec(`SELECT tidemark.enrol('d', 'east', 'n', 'primary', 1, 'shard_*', '{}')`)
	server.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	return server, NewService(nil, config.Server{Conninfo: server.Conninfo(pgserver.Superuser)}, nil, &truetime.Clock{})
}

// commitPastLine commits, and gives how long after the last grid line below its timestamp the reply came, or a little more.
func commitPastLine(t *testing.T, conn *pgx.Conn) time.Duration {
	began := time.Now()
	_, err := conn.Exec(t.Context(), `INSERT INTO t VALUES (1)`)
	took := time.Since(began)
	pgtest.Must(t, err)
	var pastLine time.Duration
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT ((tidemark.last_commit_ts() - 1) % 20000 + 1) * interval '1 us'`).Scan(&pastLine))
	return pastLine + took
}

func TestTheFastestNodeHoldsItsRepliesWhileAnotherNodesClockLags(t *testing.T) {
	const delay = 700 * time.Millisecond
	var steering sync.WaitGroup
	start := func() (*pgtest.Server, *Service) {
		server, s := startNode(t)
		steering.Go(func() { _ = s.steer(t.Context(), 2, delay) })
		return server, s
	}
	server, fast := start()
	_, slow := start()
	t.Cleanup(steering.Wait)
	conn := server.Connect(pgserver.Superuser)

	// These services have no agreed time, and so take no reading. The test gives them their estimates.
	estimateAhead := func(s *Service, lead time.Duration) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.fastest = estimate{fleet.TimestampAt(time.Now().Add(lead)), time.Now()}
	}
	held := 0
	pgtest.Eventually(t, "several replies in a row are held", func() bool {
		estimateAhead(fast, -time.Second)
		estimateAhead(slow, 2*time.Second) // further than the server may follow, so it stays behind
		fast.exchange(slow.exchange(nil))
		held++
		if commitPastLine(t, conn) < delay {
			held = 0
		}
		return held == 3
	})
}

func TestRepliesAreHeldByWhatASilentNodeMayHaveDrifted(t *testing.T) {
	t.Parallel()
	const spread = 400 * time.Millisecond
	server, s := startNode(t)
	var steering sync.WaitGroup
	steering.Go(func() { _ = s.steer(t.Context(), 2, 0) })
	t.Cleanup(steering.Wait)
	conn := server.Connect(pgserver.Superuser)

	// The server's wall clock is far behind another's, and the agent measures that.
	var reply *wire.ClockReading
	pgtest.Eventually(t, "the spread has been measured", func() bool {
		s.mu.Lock()
		s.fastest = estimate{fleet.TimestampAt(time.Now().Add(-time.Second)), time.Now()}
		s.fastestWall = estimate{fleet.TimestampAt(time.Now().Add(time.Second)), time.Now()}
		s.mu.Unlock()
		reply = s.exchange(nil)
		reply.Steering = true
		s.hearPeer("peer", reply)
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.sightings["peer"].spread > spread
	})
	s.mu.Lock()
	s.sightings["peer"] = sighting{time.Now().Add(-time.Hour), s.sightings["peer"].spread}
	s.mu.Unlock()
	s.hearPeer("peer", &wire.ClockReading{}) // the agent of its replica still answers

	held := 0
	pgtest.Eventually(t, "several replies in a row are held", func() bool {
		held++
		if commitPastLine(t, conn) < spread {
			held = 0
		}
		return held == 5
	})
}

func TestAServerWhoseAgentIsSilentHoldsItsRepliesLongerAndLonger(t *testing.T) {
	t.Parallel()
	server, _ := startNode(t)
	conn := server.Connect(pgserver.Superuser)
	server.Exec(`SELECT tidemark.hold_replies(0, 0, $1)`, widestSpread.Microseconds())
	lastSteered := time.Now()
	for drift := time.Duration(0); drift < 40*time.Millisecond; {
		began := time.Now()
		drift = min(began.Sub(lastSteered)/drag, widestSpread)
		if took := commitPastLine(t, conn); took < drift-time.Millisecond {
			t.Fatalf("a reply came %v after its grid line, when other clocks could be %v behind", took, drift)
		}
	}
}

func TestNoDriftIsFearedWhileWallClocksAgreeOrOnceTheNodeHasLeft(t *testing.T) {
	s := NewService(nil, config.Server{}, nil, &truetime.Clock{})
	s.fastest = estimate{fleet.TimestampAt(time.Now()), time.Now()}
	s.sightings["level"] = sighting{time.Now().Add(-time.Hour), 0}
	s.sightings["retired"] = sighting{time.Now().Add(-time.Hour), widestSpread}
	s.keepSightings([]fleet.NodeName{"level"})
	if until := s.exchange(nil).DriftUntil; until != 0 {
		t.Errorf("replies are held until %d", until)
	}
}

func TestRepliesAreHeldForLongerWhileAPeerHasNeverAnsweredOrIsFarAway(t *testing.T) {
	t.Parallel()
	const wide = 300 * time.Millisecond
	for what, arrange := range map[string]func(*Service){
		"is silent":   func(s *Service) { s.expect("peer") },
		"is far away": func(s *Service) { s.hearPeer("peer", &wire.ClockReading{Steering: true}); s.noteTrip("peer", wide) },
	} {
		server, s := startNode(t)
		var steering sync.WaitGroup
		steering.Go(func() { _ = s.steer(t.Context(), 2, wide) })
		t.Cleanup(steering.Wait)
		conn := server.Connect(pgserver.Superuser)
		held := 0
		pgtest.Eventually(t, "several replies in a row are held while a peer "+what, func() bool {
			arrange(s)
			s.mu.Lock()
			s.fastest = estimate{fleet.TimestampAt(time.Now().Add(-time.Second)), time.Now()}
			s.mu.Unlock()
			held++
			if commitPastLine(t, conn) < wide {
				held = 0
			}
			return held == 3
		})
	}
}

// The other nodes may have started anew meanwhile, and have not waited for this one.
func TestAClockIsComparedAnewAfterItsServerWasCutOffWithoutALease(t *testing.T) {
	t.Parallel()
	server, s := startNode(t)
	s.server.Node = "n"
	s.callRoll([]fleet.NodeName{"n", "peer"})
	var steering sync.WaitGroup
	steering.Go(func() { _ = s.steer(t.Context(), 2, 0) })
	t.Cleanup(steering.Wait)
	conn := server.Connect(pgserver.Superuser)
	compared := func() (is bool) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.clock_compared(false)`).Scan(&is))
		return is
	}
	endRollCall := func() bool {
		s.excuse([]fleet.NodeName{"peer"})
		return compared()
	}
	expectDoubtForSomeRounds := func(compared func() bool) {
		t.Helper()
		for range 3 {
			began := time.Now()
			pgtest.Eventually(t, "a round has passed", func() bool {
				if compared() {
					t.Fatal("the clock counts as compared")
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				return s.steeredAt.After(began)
			})
		}
	}
	pgtest.Eventually(t, "the clock is compared", endRollCall)
	s.expect("peer")
	server.Exec(`SELECT tidemark.void_lease(false)`)
	pgtest.Eventually(t, "the peer counts as silent", func() bool { return s.exchange(nil).GapUntil != 0 })
	pgtest.Eventually(t, "the clock is in doubt", func() bool { return !compared() })
	expectDoubtForSomeRounds(endRollCall)
	server.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	expectDoubtForSomeRounds(compared)
	pgtest.Eventually(t, "the clock is compared again", endRollCall)
}
