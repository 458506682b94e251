package database

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// State is tidemark.state(). Incarnation names this run of the server, and Resolved is its last mark. The clock stays below a
// durable Ceiling, so that it cannot go back in a crash, and BootCeiling is the one that this run started from. Clock and
// Ceiling are 0 until the run's first ceiling is on the replica.
type State struct {
	Enrolled    bool
	Side        fleet.Side
	Reign       fleet.Epoch
	Incarnation string
	Epoch       fleet.Epoch
	LeaseLeft   time.Duration
	Writable    bool
	SealedEpoch fleet.Epoch
	Clock       fleet.Timestamp
	Resolved    fleet.Timestamp
	Ceiling     fleet.Timestamp
	BootCeiling fleet.Timestamp
}

// ReadState asks a leader for its state.
func ReadState(ctx context.Context, q Querier) (s State, err error) {
	var leaseMillis int64
	err = q.QueryRow(ctx, `
		SELECT enrolled, coalesce(side, ''), coalesce(reign, 0), incarnation::text, coalesce(epoch, 0), coalesce(lease_ms, 0),
		       writable, coalesce(sealed_epoch, 0), clock, coalesce(resolved, 0), coalesce(ceiling, 0), coalesce(boot_ceiling, 0)
		FROM tidemark.state()`).Scan(&s.Enrolled, &s.Side, &s.Reign, &s.Incarnation, &s.Epoch, &leaseMillis,
		&s.Writable, &s.SealedEpoch, &s.Clock, &s.Resolved, &s.Ceiling, &s.BootCeiling)
	s.LeaseLeft = time.Duration(leaseMillis) * time.Millisecond
	return s, err
}

// CheckIdentity fails unless the database has this release's format, and is enrolled as the node that the configuration takes it for.
func CheckIdentity(ctx context.Context, q Querier, deployment string, server config.Server) error {
	var is string
	var f Formats
	err := q.QueryRow(ctx, `SELECT coalesce((SELECT concat_ws('/', deployment, cluster, name) FROM tidemark.node), ''), `+formatsSQL).
		Scan(&is, &f.Library, &f.Catalog)
	if err != nil && ServerError(err).Code != "42P01" {
		return err
	}
	if err := f.Check(server); err != nil {
		return err
	}
	return RequireIdentity(is, deployment, server)
}

// RequireIdentity is CheckIdentity for a server that has said what it is enrolled as: "deployment/cluster/node", or nothing.
func RequireIdentity(is, deployment string, server config.Server) error {
	if is == "" {
		return problem.New(NotEnrolled, "cannot use server %q: it is not enrolled", server.Name).WithHint(`Run "tidemark init".`)
	}
	if want := deployment + "/" + string(server.Cluster) + "/" + string(server.Node); is != want {
		return problem.New(problem.WrongPeer, "cannot use server %q: it is another node", server.Name).
			WithDetail("The configuration takes it for %s, but it is enrolled as %s.", want, is).
			WithHint("Correct its conninfo.")
	}
	return nil
}

// NotEnrolled is the code for a server that "tidemark init" has not prepared.
const NotEnrolled problem.Code = "not_enrolled"
