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

// A server answers plain reads only under a lease. A leader of the primary has the one with which it writes. Any other server gets one
// here, together with a timestamp that its rows must have reached. See extension/src/past/readers.c.

// headEvery is how soon a replica that has lost its leader learns that its node has gone on.
const headEvery = 250 * time.Millisecond

// readersLease is how long a server goes on answering once its agent is down, or cut off from etcd. Its node may go on through another
// server meanwhile.
const readersLease = 2 * time.Second

// admitReaders is for a leader of the standby that etcd has admitted. No later sync point is published without it for as long as it leads.
// So it is told only once, unless another server could take its place.
func (d duty) admitReaders(ctx context.Context, self store.Leader) error {
	conn, err := database.Connect(ctx, d.server, "readers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if len(d.config.Cluster(d.server.Cluster).Node(d.server.Node).Servers) == 1 {
		return history.LeaseToReaders(ctx, conn, history.AsLeader, history.NoLimit, d.ledgersHead)
	}
	return supervise.Every(ctx, headEvery, func(ctx context.Context) error {
		return history.LeaseToReaders(ctx, conn, history.AsLeader, readersLease, func(ctx context.Context) (fleet.Timestamp, error) {
			leader, err := d.store.Leader(ctx, d.server.Cluster, d.server.Node)
			if err != nil || !leader.Is(self) {
				return 0, cmp.Or(err, errors.New("etcd no longer has this server as its node's leader"))
			}
			// The last release's manual has operators clear this while etcd is away.
			if err := history.FollowLedger(ctx, conn); err != nil {
				return 0, err
			}
			return d.ledgersHead(ctx)
		})
	})
}

func (d duty) ledgersHead(ctx context.Context) (fleet.Timestamp, error) {
	head, err := d.store.Head(ctx)
	return head.U, err
}

// keepAdmittingReaders is for a replica of either side, which can fall behind at any time.
func (d duty) keepAdmittingReaders(ctx context.Context) error {
	conn, err := database.Connect(ctx, d.server, "readers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// It may have yet to replay its leader's enrolment.
	if err := waitUntil(ctx, conn, `SELECT to_regproc('tidemark.admit_readers') IS NOT NULL`); err != nil {
		return err
	}
	return supervise.Every(ctx, headEvery, func(ctx context.Context) error {
		return history.LeaseToReaders(ctx, conn, history.AsReplica, readersLease, func(ctx context.Context) (fleet.Timestamp, error) {
			var r replayed
			err := conn.QueryRow(ctx, `
				SELECT coalesce((SELECT side FROM tidemark.node), ''), coalesce((SELECT reign FROM tidemark.node), 0),
				       coalesce((SELECT life::text FROM tidemark.clock_ceiling), '')`).Scan(&r.side, &r.reign, &r.life)
			if err != nil {
				return 0, err
			}
			progress, err := d.store.ProgressOf(ctx, d.role, d.server.Cluster, d.server.Node)
			return r.mustReach(d.role, d.server.Cluster, progress), err
		})
	})
}

// replayed is what a replica has learnt of its node from the log.
type replayed struct {
	side  fleet.Side
	reign fleet.Epoch
	life  string // the incarnation of the last leader that wrote as a primary
}

// mustReach gives what a replica's rows must have reached. A replica that has missed a handoff, or that follows a leader which etcd
// has not admitted, may have any timestamp, and still lack its node's commits.
func (r replayed) mustReach(role fleet.Role, cluster fleet.ClusterName, p store.NodeProgress) fleet.Timestamp {
	switch side := role.SideOf(cluster); {
	case p.Role.Reign != role.Reign || r.side != side:
		return history.Unreachable
	case side == fleet.Standby:
		return p.Head
	case r.reign != role.Reign || r.life != p.Leader.Incarnation || p.Role.Phase == fleet.Revoked:
		return history.Unreachable
	}
	return p.Ceiling
}
