package enrol

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// checkExtensions refuses a primary whose extensions a copy would not reproduce. It takes locks on the standby's servers, so the
// caller must have made sure that those hold no application's data.
func checkExtensions(ctx context.Context, cfg *config.Config, role fleet.Role, nodes []fleet.NodeName) error {
	return each(nodes, func(_ int, node fleet.NodeName) error {
		primary, server, err := database.ConnectLeader(ctx, cfg.Cluster(role.Primary).Node(node), "init")
		if err != nil {
			return err
		}
		defer database.Close(primary)
		standby, twin, err := database.ConnectLeader(ctx, cfg.Cluster(role.Standby).Node(node), "init")
		if err != nil {
			return err
		}
		database.Close(standby)
		differences, err := verify.TryScripts(ctx, primary, twin, cfg.ExcludeSchemas)
		if err != nil || len(differences) == 0 {
			return err
		}
		return problem.New(problem.Refused, "cannot replicate server %q: %s", server.Name, differences[0]).
			WithDetail("A copy and a restore make an extension's objects by running its script, so they would differ from the primary's. Differences: %d.", len(differences)).
			WithHint("It was changed by hand, or updated from an older version, or %q has another package of it. "+
				"Make it as the script does. To go ahead anyway, pass --accept-schema-differences.", twin.Name)
	})
}
