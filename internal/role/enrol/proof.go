package enrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// standbyTimeout bounds the question to the standby's leaders.
const standbyTimeout = 3 * time.Second

// proof lets one server of the primary be released for a short time.
type proof struct {
	// fenced is false of a server that takes writes without a lease anyway, and so needs no proof.
	fenced bool
	leased bool
	// until is a reading of the server's monotonic clock.
	until int64
}

// proveReign makes sure that the primary has not been deposed. A forced failover happens without this etcd, which goes on naming
// the old primary. So it takes a lease that some node holds, or else the word of every node of the standby.
//
// No failover ends within a lease of either. As with a lease, each server notes the time before anything is asked, so no pause
// of this command can stretch that.
func (r *Removal) proveReign(ctx context.Context) ([]proof, error) {
	proofs := make([]proof, len(r.primaries))
	err := each(r.primaries, func(i int, conn *pgx.Conn) error {
		err := conn.QueryRow(ctx, `SELECT armed, tidemark.monotonic() + $1 FROM tidemark.node`, r.Role.Lease.Microseconds()).
			Scan(&proofs[i].fenced, &proofs[i].until)
		if errors.Is(err, pgx.ErrNoRows) || database.ServerError(err).Code == "42P01" {
			// It was released by an earlier run, or else it has lost its enrolment and has only its setting for a fence.
			return conn.QueryRow(ctx, `SELECT coalesce(current_setting('tidemark.require_enrolment', true) = 'on', false)`).Scan(&proofs[i].fenced)
		}
		return err
	})
	if err == nil {
		err = each(r.primaries, func(i int, conn *pgx.Conn) error {
			if proofs[i].until == 0 {
				return nil
			}
			// A lease that has ended by the wall clock alone is in doubt, and proves nothing.
			return conn.QueryRow(ctx, `SELECT coalesce(lease_ms, 0) > 0 AND tidemark.lease_wall_ms() > 0 FROM tidemark.state()`).Scan(&proofs[i].leased)
		})
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(proofs, func(p proof) bool { return p.leased }) || !slices.ContainsFunc(proofs, func(p proof) bool { return p.fenced }) {
		return proofs, nil
	}
	return proofs, r.askStandby(ctx)
}

// askStandby fails unless the leader of each of the standby's nodes answers, and no server knows a later role record.
func (r *Removal) askStandby(ctx context.Context) error {
	if err := requireCurrentEtcd(ctx, r.config, r.store); err != nil {
		return err
	}
	standby, err := r.store.Admitted(ctx, r.config.Cluster(r.Role.Standby))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(standby.Nodes, func(n config.Node) bool {
		return slices.Contains(r.Role.Retired, n.Name) || len(r.Role.Nodes) > 0 && !slices.Contains(r.Role.Nodes, n.Name)
	})
	err = each(nodes, func(_ int, node config.Node) error {
		conn, server, err := database.ConnectLeader(ctx, node, "remove")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		pins, err := database.ReadPins(ctx, conn)
		if err != nil || pins.Role.Epoch == 0 {
			return fmt.Errorf("server %q knows no role record", server.Name)
		}
		if err := pins.CheckRole(r.emptied()); err != nil {
			return err
		}
		// A leader that was replaced knows nothing of what its successor has done. But it has lost its synchronous replica.
		var followed bool
		err = conn.QueryRow(ctx, `
			SELECT current_setting('synchronous_standby_names') = ''
			    OR EXISTS (SELECT FROM `+database.SynchronousSQL+` WHERE state = 'streaming')`).Scan(&followed)
		if err == nil && !followed {
			return fmt.Errorf("server %q has no synchronous replica, so it may have been replaced", server.Name)
		}
		return err
	})
	if err == nil {
		return nil
	}
	return problem.New(lease.Lapsed, "cannot release %q: it holds no lease, and not every node of %q confirms that it is the primary", r.Role.Primary, r.Role.Standby).
		WithDetail("%s may have been promoted by force, which this etcd would not know: %v", r.Role.Standby, err).
		WithHint(`Run this again once %s answers. If you are certain that nobody has promoted it, run "tidemark unfence" first, `+
			`or see docs/runbooks/remove.md if an earlier removal was interrupted.`, r.Role.Standby)
}

// releaseOnProof lifts a server's fence, unless the proof has run out.
func releaseOnProof(ctx context.Context, conn *pgx.Conn, p proof) error {
	if p.until != 0 {
		done, err := conn.Exec(ctx, `DELETE FROM tidemark.node WHERE NOT armed OR tidemark.monotonic() < $1`, p.until)
		if err != nil {
			return err
		}
		if done.RowsAffected() == 0 {
			return errors.New("more than a lease has passed since the cluster was shown to be the primary")
		}
	}
	return release(ctx, conn)
}
