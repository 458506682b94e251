package enrol

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// checkNames refuses a name in exclude_schemas or shards that misses its schema. Neither can be changed afterwards.
func checkNames(ctx context.Context, cfg *config.Config, role fleet.Role, added []fleet.NodeName) error {
	var mu sync.Mutex
	var servers [][]string
	if err := onServers(ctx, cfg, added, func(conn *pgx.Conn, _ config.Server, _ config.Node) error {
		schemas, err := database.Schemas(ctx, conn)
		mu.Lock()
		defer mu.Unlock()
		servers = append(servers, schemas)
		return err
	}); err != nil {
		return err
	}
	if found := cfg.CheckSchemas(servers, role.Revision == 0); len(found) > 0 {
		return problem.New(problem.Refused, "cannot enrol the servers: %s", found[0].Fact).WithDetail("Nothing was changed.").WithHint("%s", found[0].Fix)
	}
	return nil
}
