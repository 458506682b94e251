package promote

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// consentEvery is how soon a node that takes a base snapshot hears that it need not.
const consentEvery = 250 * time.Millisecond

var errAccepted = errors.New("an operator has accepted that")

// storeOwedBase keeps the sync points since a node's copy restorable. They need a base snapshot, and a primary can take none. A
// failover's plan waits for one that is under way, but its own catching up may publish the first sync point of a copy. So a node
// that owes a snapshot takes it before it opens, unless the handoff's record has the operator's consent, or gets it meanwhile.
//
// The other kinds of handoff publish nothing that their plans have not seen.
func storeOwedBase(ctx context.Context, env lease.Env, role fleet.Role, archive Archive) error {
	if !role.Diverged || role.Course != fleet.Across || role.Forked() {
		return nil
	}
	take, err := archive.OwedBase(ctx, role)
	if err != nil || take == nil {
		return err
	}
	waiting := func(why any) error {
		return problem.New(problem.Refused, "cannot open server %q before it has stored a base snapshot: %v", env.Server.Name, why).
			WithDetail("The sync points since its copy could not be restored without one.").
			WithHint(`It keeps trying. To open it now, run "tidemark failover --to %s --accept-unarchived". It loses no rows by that.`, role.Primary)
	}
	requireNoConsent := func(ctx context.Context) error {
		began, err := env.Store.Standing(ctx, role.Reign-1)
		if err == nil && began.Handoff.AcceptUnarchived {
			return errAccepted
		}
		return err
	}
	taking, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if err = requireNoConsent(ctx); err == nil {
		_ = Explain(ctx, env, role.Epoch, store.Opened, waiting("that is under way"))
		go func() {
			stop(supervise.Every(taking, consentEvery, func(ctx context.Context) error {
				if err := requireNoConsent(ctx); errors.Is(err, errAccepted) {
					return err
				}
				return nil // an election in etcd must not cost the snapshot
			}))
		}()
		err = take(taking)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errAccepted) || errors.Is(context.Cause(taking), errAccepted):
		env.Log.Warn("opening although the sync points since this node's copy can never be restored, as an operator has accepted")
		return nil
	}
	return waiting(err)
}
