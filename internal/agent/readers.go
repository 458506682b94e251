package agent

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A server of the standby refuses plain reads after each start and each promotion, until its agent has told it the ledger's head and
// it has applied that. See extension/src/past/readers.c.

// headEvery is how soon a replica that has lost its leader stops answering.
const headEvery = 250 * time.Millisecond

// readersLease is how long a server goes on answering once its agent is down, or cut off from etcd. Sync points may go on through another
// server of its node meanwhile.
const readersLease = 2 * time.Second

// admitReaders is for a leader that etcd has admitted. No later sync point is published without it for as long as it leads. So it is told
// only once, unless another server could take its place.
func (d duty) admitReaders(ctx context.Context, self store.Leader) error {
	conn, err := database.Connect(ctx, d.server, "readers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if len(d.config.Cluster(d.server.Cluster).Node(d.server.Node).Servers) == 1 {
		return history.LeaseToReaders(ctx, conn, history.AsLeader, history.NoLimit, d.store.Head)
	}
	return supervise.Every(ctx, headEvery, func(ctx context.Context) error {
		return history.LeaseToReaders(ctx, conn, history.AsLeader, readersLease, func(ctx context.Context) (fleet.Marker, error) {
			leader, err := d.store.Leader(ctx, d.server.Cluster, d.server.Node)
			if err != nil || !leader.Is(self) {
				return fleet.Marker{}, cmp.Or(err, errors.New("etcd no longer has this server as its node's leader"))
			}
			return d.store.Head(ctx)
		})
	})
}

// keepAdmittingReaders is for a replica, which can fall behind at any time.
func (d duty) keepAdmittingReaders(ctx context.Context) error {
	conn, err := database.Connect(ctx, d.server, "readers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// It may have yet to replay its leader's enrolment or upgrade.
	if err := waitUntil(ctx, conn, `SELECT to_regproc('tidemark.admit_readers') IS NOT NULL`); err != nil {
		return err
	}
	return supervise.Every(ctx, headEvery, func(ctx context.Context) error {
		return history.LeaseToReaders(ctx, conn, history.AsReplica, readersLease, d.store.Head)
	})
}
