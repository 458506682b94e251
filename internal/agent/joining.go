package agent

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// enrolmentEvery is how soon the agent of a node that is no member notices that "tidemark init" has enrolled its server.
const enrolmentEvery = 250 * time.Millisecond

// prepareToJoin is the duty of a node that is being added: its copy, and then its stream. The primary's server has no lease yet, and
// takes no writes. If it comes back with an old disk, that lacks the copy's snapshot (database.LacksLent) or the mark on which the twin's position rests.
func (a *Agent) prepareToJoin(ctx context.Context, role fleet.Role) error {
	conn, err := database.Connect(ctx, a.server, "agent")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if err := a.awaitEnrolment(ctx, conn, role); err != nil {
		return err
	}
	d := a.newDuty(role)
	if err := d.awaitPromotion(ctx, conn); err != nil {
		return err
	}
	// Nobody can vouch for the disk after a reboot, since the node has no partner. But it has acknowledged nothing since its enrolment either.
	env := d.leaseEnv()
	env.TakeDisk = true
	leader, err := lease.Readmit(ctx, env, conn, role, a.admitted)
	if err != nil {
		return err
	}
	a.admitted = leader
	a.feed.NoteLife(leader.Incarnation)

	a.standing.set(nil)
	a.log.Info("preparing to join", "side", role.SideOf(a.server.Cluster))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.whileLeading(ctx, leader) })
	if role.SideOf(a.server.Cluster) == fleet.Standby {
		d.finish(ctx, group, "reaching the archive", func(ctx context.Context, _ lease.Env, role fleet.Role) error { return d.archiver.Claim(ctx, role) })
		group.Go(func() error {
			return supervise.Retry(ctx, d.log, "replication", func(ctx context.Context) error { return session.RunAhead(ctx, d.sessionEnv(), role) })
		})
		group.Go(func() error { return awaitLoss(ctx, conn) })
		return group.Wait()
	}
	defer d.seeds.Close()
	group.Go(func() error { return d.feed.Serve(ctx, role) })
	d.keepSlotWithinLimit(ctx, group)
	group.Go(func() error { return d.freeSlotUntilArmed(ctx, conn) })
	return group.Wait()
}

// awaitEnrolment returns once the server is joining in the role record's reign. A primary is so from the start of its enrolment, whose
// last step notes where its slot stands.
func (a *Agent) awaitEnrolment(ctx context.Context, conn *pgx.Conn, role fleet.Role) error {
	for {
		err := database.CheckIdentity(ctx, conn, a.config.Deployment, a.server)
		if err == nil {
			var ready bool
			err = conn.QueryRow(ctx, `
				SELECT joining AND (side, reign) = ($1, $2) AND (side = 'standby' OR enrolled_at IS NOT NULL) FROM tidemark.node, tidemark.slot_gap`,
				role.SideOf(a.server.Cluster), int64(role.Reign)).Scan(&ready)
			if ready {
				return err
			}
		}
		if err != nil && !problem.Has(err, database.NotEnrolled) {
			return err
		}
		a.standing.set(nil)
		if err := supervise.Pause(ctx, enrolmentEvery); err != nil {
			return err
		}
	}
}

// freeSlotUntilArmed lets the slot follow the twin, as if a sync point had covered each mark. See database.NoteSlotAtJoining.
func (d duty) freeSlotUntilArmed(ctx context.Context, conn *pgx.Conn) error {
	return supervise.Every(ctx, enrolmentEvery, func(ctx context.Context) error {
		var marked fleet.Timestamp
		var armed bool
		if err := conn.QueryRow(ctx, `SELECT resolved FROM tidemark.state()`).Scan(&marked); err != nil {
			return err
		}
		if err := conn.QueryRow(ctx, `SELECT armed FROM tidemark.node`).Scan(&armed); err != nil || armed {
			return err
		}
		d.feed.NoteHead(fleet.Marker{Number: 1, U: marked})
		return nil
	})
}

// endJoining lets a primary's node take part in transactions across nodes, once a sync point has covered it.
func (d duty) endJoining(ctx context.Context, _ lease.Env, role fleet.Role) error {
	conn, err := database.Connect(ctx, d.server, "agent")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if joining, err := database.Joining(ctx, conn); err != nil || !joining {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for tips := d.store.WatchTip(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case tip := <-tips:
			// A later reign's sync point says nothing of this record's members.
			if tip.Epoch <= role.Epoch && !slices.Contains(role.Uncovered(tip.Marker, tip.Under), d.server.Node) {
				return database.EndJoining(ctx, conn)
			}
		}
	}
}
