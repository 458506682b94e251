package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// vouchTimeout bounds the wait for the agreed time and for etcd's members. A majority that vouches ends it early.
const vouchTimeout = 5 * time.Second

// RequireUnheard refuses to fill an empty server anew, unless its node is known to have had no lease in this reign.
//
// Only an etcd that cannot have been restored knows that. Otherwise the error has the code Unconfirmed. A partner's notes prove that
// there was a lease, but their absence proves nothing: the commits may have been heard by a replica, by etcd itself, or by a partner
// whose disk has since gone back. An empty disk cannot check a note's signature, so any note counts.
func RequireUnheard(ctx context.Context, env Env, role fleet.Role) error {
	vouched, ordered, err := etcdSawWholeReign(ctx, env, role)
	var far []string // not asked needlessly, since a failover has usually lost them
	for _, c := range partner.Candidates(env.Config, role, env.Server) {
		if !vouched && c.Far {
			far = append(far, c.Name)
		}
	}
	for _, said := range recall(ctx, env, role, store.Heard{Partners: far}) {
		if len(said.Notes) > 0 {
			return problem.New(OldDisk, "cannot open server %q: it is empty, and %q has heard of commits of its node that etcd does not know of", env.Server.Name, said.By).
				WithDetail("etcd has probably been restored from a snapshot.").
				WithHint(`Bring back the node's own disk, and run "tidemark rebuild". If that disk is lost, see docs/runbooks/fenced-primary.md.`)
		}
		// That consent was given without knowing of a partner who may yet object.
		ordered = ordered && (!said.Silent || slices.Contains(far, said.By))
	}
	if vouched || ordered || err != nil {
		return err
	}
	return problem.New(Unconfirmed, "cannot open server %q yet: it has lost its disk, and nobody can vouch that its node took no writes before that", env.Server.Name).
		WithDetail("etcd has restarted since sync point %d. If it was restored from a snapshot, it may have forgotten the node's lease.", role.Base.Number).
		WithHint(`If etcd was not restored, run "tidemark unfence", which opens the node at that sync point. If it was, first bring back the node's disk if you can.`)
}

// etcdSawWholeReign reports whether etcd knows of no lease of the node, and has run since the reign's base was published and since its
// handoff began. No restore can then have taken such a lease from it.
//
// If it has restarted since the base, ordered says that an operator began the failover after that, and accepted the loss of what followed.
func etcdSawWholeReign(ctx context.Context, env Env, role fleet.Role) (saw, ordered bool, err error) {
	standing, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return false, false, err
	}
	began := role.Base.Time
	if steps := standing.Handoff.Timeline; len(steps) > 0 {
		began = steps[0].At
	}
	// A failover that is finished again in a restored etcd may publish its base after the restore.
	if saw, err = etcdVouchesSince(ctx, env, role, began); !saw || !role.Base.Time.Before(began) {
		return saw, false, err
	}
	saw, err = etcdVouchesSince(ctx, env, role, role.Base.Time)
	return saw, standing.Handoff.AcceptLoss, err
}

func etcdVouchesSince(ctx context.Context, env Env, role fleet.Role, since time.Time) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	now, err := env.Time.Await(ctx) // by a clock that is behind, a short run would seem long enough
	if err != nil {
		return false, problem.New(truetime.Unagreed, "cannot open server %q yet: it has lost its disk, and its agent has no agreed time", env.Server.Name).
			WithHint("It is tried again by itself. See docs/runbooks/wrong-clock.md.")
	}
	return env.Store.VouchesNoLease(ctx, role, env.Server.Node, since, now)
}
