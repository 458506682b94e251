package promote

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// requireSortedIndexes keeps a standby's node closed if another version of a collation has sorted its indexes, or if its rows may lie in
// the wrong partitions, unless the handoff's operator has accepted that. The plan has asked already, but this server may have been
// silent then, or not have led its node.
func requireSortedIndexes(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role) error {
	outdated, err := database.OutdatedCollations(ctx, conn)
	if err != nil {
		return err
	}
	why, err := verify.DoubtedPlacement(ctx, conn)
	if err != nil {
		return err
	}
	hint := fmt.Sprintf(`To open it as it is, run "tidemark failover --to %s --accept-outdated-indexes".`, role.Primary)
	if len(outdated) > 0 {
		why = fmt.Sprintf("%v has changed under its indexes", outdated[0])
		hint = database.RebuildIndexes + " " + hint
	}
	if why == "" {
		return nil
	}
	began, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	if began.Handoff.AcceptOutdatedIndexes {
		env.Log.Warn("opening although queries can miss rows, as an operator has accepted", "reason", why)
		return nil
	}
	return problem.New(problem.Refused, "cannot open server %q: %s", env.Server.Name, why).
		WithDetail("Queries could miss rows.").WithHint("It keeps trying. %s", hint)
}
