package lease

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Observe asks a server that is out of recovery who it is and what it holds. It needs only database.LeaseLogin.
//
// LeaseLeft is the lesser of what the server's two clocks leave, because a lease that is in doubt proves nothing. So unlike
// that of database.ReadState, it does not show that the server can no longer commit.
func Observe(ctx context.Context, q database.Querier, name fleet.ServerName) (o Observation, err error) {
	var leaseMillis int64
	err = q.QueryRow(ctx, `
		SELECT s.enrolled, coalesce(s.side, ''), coalesce(s.reign, 0), s.incarnation::text, coalesce(s.epoch, 0),
		       least(coalesce(s.lease_ms, 0), (facts ->> 'lease_wall_ms')::bigint),
		       s.writable, coalesce(s.sealed_epoch, 0), s.clock, coalesce(s.resolved, 0), coalesce(s.ceiling, 0), coalesce(s.boot_ceiling, 0),
		       system_identifier::text, ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint,
		       coalesce(facts ->> 'node', ''), (facts -> 'knows_time')::boolean, coalesce((facts -> 'commit_awaits_renewal')::boolean, false),
		       coalesce(facts ->> 'handed_back_by', ''), coalesce(facts ->> 'machine', ''),
		       c.vouched, coalesce(c.leased_incarnation = s.incarnation, false), facts -> 'cut_short', coalesce(facts -> 'hearing', '{}'), facts -> 'timekeepers',
		       coalesce(p.etcd_cluster, ''), p.etcd_joined, p.identity, p.identity_since, p.highest_epoch, p.reign, p.changes,
		       CASE WHEN s.side = 'primary' AND s.epoch >= s.reign THEN s.reign ELSE 0 END,
		       CASE WHEN s.side = 'primary' AND s.epoch >= greatest(s.reign, p.identity_since) THEN p.identity_at ELSE 0 END
		FROM pg_control_system(), tidemark.lease_facts() facts,
		     jsonb_to_record(facts -> 'state') s (enrolled boolean, side text, reign bigint, incarnation bigint, epoch bigint, lease_ms bigint,
		         writable boolean, sealed_epoch bigint, clock bigint, resolved bigint, ceiling bigint, boot_ceiling bigint),
		     jsonb_populate_record(NULL::tidemark.clock_ceiling, facts -> 'ceiling') c,
		     jsonb_populate_record(NULL::tidemark.pins, facts -> 'pins') p`).
		Scan(&o.Enrolled, &o.Side, &o.Reign, &o.Incarnation, &o.Epoch, &leaseMillis,
			&o.Writable, &o.SealedEpoch, &o.Clock, &o.Resolved, &o.Ceiling, &o.BootCeiling,
			&o.Leader.System, &o.Leader.Timeline, &o.EnrolledAs, &o.KnowsTime, &o.CommitsAwait, &o.HandedBackBy, &o.Machine, &o.Vouched, &o.Leased, &o.CutShort, &o.Hearing, &o.Timekeepers,
			&o.Etcd, &o.EtcdJoined, &o.Known.Identity, &o.Known.Since, &o.Known.Epoch, &o.Known.Reign, &o.Known.Changes, &o.Led.Reign, &o.Led.IdentityAt)
	o.LeaseLeft = time.Duration(leaseMillis) * time.Millisecond
	o.Leader = store.Leader{Server: name, System: o.Leader.System, Timeline: o.Leader.Timeline, Incarnation: o.Incarnation}
	return o, err
}
