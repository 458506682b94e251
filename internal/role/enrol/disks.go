package enrol

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// requireWholeDisks refuses to lift a fence that may stand for a disk which lacks acknowledged commits. The standby may have their
// only copy, and after a removal it can never be promoted. proveReign does not ask this, since one node's lease proves the reign of all.
//
// A removal that has begun has asked already. It has no members left, and is never held up.
func (r *Removal) requireWholeDisks(ctx context.Context) error {
	return each(r.servers, func(i int, server config.Server) error {
		if !slices.Contains(r.Role.Nodes, server.Node) {
			return nil
		}
		err := r.judgeDisk(ctx, r.primaries[i], server)
		cause := problem.From(err)
		if cause == nil {
			return err
		}
		return problem.New(problem.Refused, "cannot remove Tidemark: server %q is fenced, and may lack commits that its node acknowledged (%s)", server.Name, cause.Code).
			WithDetail("%v. %s Nothing was changed. After a removal, no failover could bring those commits back.", cause, cause.Detail).
			WithHint("%s Then run this again. See docs/runbooks/remove.md.", cause.Hint)
	})
}

// judgeDisk gives nil for a server that takes writes already, or whose disk would be allowed to.
func (r *Removal) judgeDisk(ctx context.Context, conn *pgx.Conn, server config.Server) error {
	err := database.CheckIdentity(ctx, conn, r.config.Deployment, server)
	if problem.Has(err, database.NotEnrolled) {
		return r.judgeUnenrolled(ctx, conn, server)
	} else if err != nil {
		return err
	}
	if state, err := database.ReadState(ctx, conn); err != nil || state.Writable {
		return err
	}
	if err := lease.MayLead(ctx, lease.Env{Config: r.config, Server: server, Store: r.store, Transport: r.transport}, conn, r.Role); err != nil {
		return err
	}
	// MayLead asks nothing of a life that has been admitted. It may have been admitted as a standby, before its log was judged.
	_, err = r.requireNoLack(ctx, conn, server)
	return err
}

// judgeUnenrolled tells a server that was released by hand, and that its agent has fenced again, from one that has lost its data.
func (r *Removal) judgeUnenrolled(ctx context.Context, conn *pgx.Conn, server config.Server) error {
	if waived, err := database.Waived(ctx, conn); err != nil || waived {
		return err
	}
	var installed bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_extension WHERE extname = 'tidemark')`).Scan(&installed); err != nil {
		return err
	}
	if installed {
		if admitted, err := r.requireNoLack(ctx, conn, server); err != nil || admitted {
			return err
		}
	}
	return problem.New(database.NotEnrolled, "it has lost its enrolment").WithDetail("Its disk may be empty, or come from a backup.").WithHint(ownDiskOrFailover)
}

const ownDiskOrFailover = `Bring back the node's own disk, or promote its synchronous replica. If both are lost, run "tidemark failover".`

// requireNoLack refuses a lacking disk, and an unknown one if it is admitted, which says that etcd has this life of the server as the leader.
func (r *Removal) requireNoLack(ctx context.Context, conn *pgx.Conn, server config.Server) (admitted bool, err error) {
	incumbent, err := r.store.Incumbent(ctx, r.Role, server.Cluster, server.Node)
	if err != nil {
		return false, err
	}
	o, err := lease.Observe(ctx, conn, server.Name)
	if err != nil {
		return false, err
	}
	verdict, err := lease.JudgeDisk(ctx, lease.Env{Config: r.config, Server: server, Store: r.store, Transport: r.transport}, conn, r.Role, o, incumbent)
	switch {
	case err != nil:
	case verdict.Finding == lease.Lacking:
		err = problem.New(lease.OldDisk, "it has an old disk").WithDetail("It is refused because %s.", verdict.Why).WithHint(ownDiskOrFailover)
	case incumbent.Is(o.Leader):
		err = verdict.Refusal(o, incumbent)
	}
	return incumbent.Is(o.Leader), err
}
