package gossip

import (
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/truetime"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheFastestNodeHoldsItsRepliesWhileAnotherNodesClockLags(t *testing.T) {
	const delay = 700 * time.Millisecond
	var steering sync.WaitGroup
	start := func() (*pgtest.Server, *Service) {
		server := pgtest.Start(t, "tidemark.stall_timeout = 2min")
		server.Exec(`CREATE TABLE t (a int)`)
		server.Exec(`SELECT tidemark.enrol('d', 'east', 'n', 'primary', 1, 'shard_*', '{}')`)
		server.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		s := NewService(nil, config.Server{Conninfo: server.Conninfo(pgserver.Superuser)}, nil, &truetime.Clock{})
		steering.Go(func() { _ = s.steer(t.Context(), delay) })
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
		began := time.Now()
		_, err := conn.Exec(t.Context(), `INSERT INTO t VALUES (1)`)
		pgtest.Must(t, err)
		held++
		if time.Since(began) < delay {
			held = 0
		}
		return held == 3
	})
}
