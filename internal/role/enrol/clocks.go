package enrol

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// maxClockError is how far a server's wall clock may be off when it is enrolled as a primary.
const maxClockError = time.Second

// CheckClocks refuses to go on if a primary server that Deployment would enrol has a wrong wall clock. Its first timestamps
// come from that clock, before any agent has told it the time, and timestamps never go back.
//
// If no other process answers yet, this machine's clock stands in for the agreed time.
func CheckClocks(ctx context.Context, cfg *config.Config, s *store.Store, t *transport.Transport, primary fleet.ClusterName) error {
	role, added, err := Plan(ctx, cfg, s, primary)
	if err != nil || len(added) == 0 {
		return err
	}
	var ownError time.Duration
	if agreed, known := truetime.New(cfg, t).Ask(ctx); known {
		ownError = time.Since(agreed)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelServers)
	for _, node := range added {
		group.Go(func() error {
			conn, server, err := database.ConnectLeader(ctx, cfg.Cluster(role.Primary).Node(node), "init")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			var shown time.Time
			before := time.Now()
			if err := conn.QueryRow(ctx, `SELECT clock_timestamp()`).Scan(&shown); err != nil {
				return err
			}
			doubt := time.Since(before) / 2
			if off := shown.Sub(before.Add(doubt - ownError)); off.Abs()-doubt > maxClockError {
				return problem.New(problem.Refused, "cannot enrol server %q: its wall clock is %v from the other machines'", server.Name, off.Round(100*time.Millisecond)).
					WithHint(`Mend NTP there, and run "tidemark init" again.`)
			}
			return nil
		})
	}
	return group.Wait()
}
