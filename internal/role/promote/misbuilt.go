package promote

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// requireRebuiltSchema keeps a standby's node closed if a dump could not rebuild one of its objects, unless the failover's operator has
// accepted that. The plan has asked already, but the node may have been silent then, or have been refilled since. A switchover has
// compared the twins instead.
func requireRebuiltSchema(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role) error {
	object, err := verify.Misbuilt(ctx, conn)
	if err != nil || object == "" {
		return err
	}
	began, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	if began.Handoff.AcceptDifferences || began.Handoff.Kind == fleet.Switchover {
		env.Log.Warn("opening with an object that is not as it was on the former primary", "object", object)
		return nil
	}
	return problem.New(problem.Refused, "cannot open server %q: a dump could not rebuild the %s as it was", env.Server.Name, object).
		WithDetail("It may give other answers than on the former primary.").
		WithHint(`To open it as it is, run "tidemark failover --to %s --accept-schema-differences". Then create that object again.`, role.Primary)
}
