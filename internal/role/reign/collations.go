package reign

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
)

// requireSortedIndexes keeps a standby's node closed if another version of a collation has sorted its indexes, unless the handoff's
// operator has accepted that. The plan has asked already, but this server may have been silent then, or not have led its node.
func requireSortedIndexes(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role) error {
	outdated, err := database.OutdatedCollations(ctx, conn)
	if err != nil || len(outdated) == 0 {
		return err
	}
	began, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	if began.Handoff.AcceptOutdatedIndexes {
		env.Log.Warn("opening with indexes that another version of a collation has sorted, as an operator has accepted", "collations", outdated)
		return nil
	}
	return problem.New(problem.Refused, "cannot open server %q: %v has changed under its indexes", env.Server.Name, outdated[0]).
		WithDetail("Queries by them could miss rows.").
		WithHint(`It keeps trying. %s To open it as it is, run "tidemark failover --to %s --accept-outdated-indexes".`, database.RebuildIndexes, role.Primary)
}
