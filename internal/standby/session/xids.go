package session

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// raiseXidsEvery paces the attempts, each of which can hold up the server's new snapshots for 5 ms.
const raiseXidsEvery = time.Second

// keepXidsAhead keeps this server's transaction ids above the primary's until ctx ends, so that a promotion has nothing to do about
// them. It stays one epoch higher than a promotion needs, which leaves four billion of the primary's transactions in which to find
// an instant without snapshots. It ends nobody's query, and its failures do not end the session.
func (s *session) keepXidsAhead(ctx context.Context, unused func() history.XidEpoch) error {
	var reached history.XidEpoch
	var inTheWay, reported string // the prepared transaction that the last attempt met, and the last that two in a row met
	return supervise.Retry(ctx, s.Log, "keeping transaction ids ahead of the primary's", func(ctx context.Context) error {
		return supervise.Every(ctx, raiseXidsEvery, func(ctx context.Context) error {
			needed := unused()
			if needed == 0 || needed < reached {
				return nil
			}
			conn, err := database.Connect(ctx, s.Server, "xids")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			busy, err := (needed + 1).Raise(ctx, conn)
			if err != nil {
				return err
			}
			if len(busy) == 0 {
				reached = needed + 1
				return nil
			}
			name, err := history.PreparedElsewhere(ctx, conn)
			if name != "" && name == inTheWay && name != reported {
				reported = name
				s.Log.Warn("a prepared transaction keeps this server's transaction ids from being raised", "transaction", name,
					"hint", "Commit it or roll it back. A switchover may be refused for it, and a failover may wait for it.")
			}
			inTheWay = name
			return err
		})
	})
}
