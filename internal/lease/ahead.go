package lease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// replicaCatchesUp is how long a replica may seem to be ahead of a sound disk. It has then replayed the first records of the
// server's new life, and not yet the commit that names that life.
const replicaCatchesUp = 2 * time.Second

// lacksReplicated compares a disk with what the node's replicas have replayed on its timeline, and says why one may yet be ahead.
// PostgreSQL would let a replica that is ahead of its leader acknowledge new commits that it does not have.
func lacksReplicated(ctx context.Context, env Env, q database.Querier, timeline uint32) (lack string, unsure doubt, err error) {
	servers := WardsOfAgent(env.Config, env.Server)
	for patience := time.Now().Add(replicaCatchesUp); ; {
		replicas := askEachOther(ctx, env, askReplayed)
		lack, unsure = "", doubt{}
		for i, replica := range replicas {
			if !replica.answers {
				unsure = silence(string(servers[i].Name), "")
			}
			// On an earlier timeline a replica may be ahead of the one that was promoted, by commits that nobody was told of.
			if replica.timeline != timeline {
				continue
			}
			end, err := endOfLife(ctx, q, replica.life)
			if err != nil {
				return "", doubt{}, err
			}
			// A life that is unknown here is another server's, on a timeline with the same number. etcd knows if it had a lease.
			if end.known && lack == "" {
				lack = end.lack(replica.through, fmt.Sprintf("its replica %q", servers[i].Name))
			}
			// Until the replica has replayed the rest, nobody can say which life has logged that.
			if end.at != nil && replica.received > *end.at {
				unsure = doubt{why: fmt.Sprintf("its replica %q has more log, and has not replayed it yet", servers[i].Name), passing: true}
			}
		}
		if lack == "" || time.Now().After(patience) {
			return lack, unsure, nil
		}
		if err := supervise.Pause(ctx, retryAfter); err != nil {
			return "", doubt{}, err
		}
	}
}

// replayed is what a server says that it has of its leader's log. Only a replica has a timeline.
type replayed struct {
	answers  bool
	life     string
	through  fleet.LSN
	received fleet.LSN
	timeline uint32
}

func askReplayed(ctx context.Context, server config.Server) (r replayed) {
	conn, err := database.Connect(ctx, server, "admission")
	if err != nil {
		return r
	}
	defer database.Close(conn)
	if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		err = conn.QueryRow(ctx, `SELECT life, through, timeline, coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint FROM tidemark.lease_replayed()`).
			Scan(&r.life, &r.through, &r.timeline, &r.received)
	}
	r.answers = err == nil || errors.Is(err, pgx.ErrNoRows)
	return r
}
