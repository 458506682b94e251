package handoff

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// checkAllReplicated fails if a primary's server holds data that the stream does not carry, which a switchover would leave behind.
// No sync point shows that, since the checksums cover only what is replicated.
func checkAllReplicated(ctx context.Context, conn *pgx.Conn, server config.Server, excluded []string) error {
	var strays []string
	if err := conn.QueryRow(ctx, `SELECT `+database.StraysSQL).Scan(&strays); err != nil {
		return err
	}
	if len(strays) > 0 {
		return fmt.Errorf("server %q has tables that are not replicated until its twin is copied again: %s", server.Name, strings.Join(strays, ", "))
	}
	found, err := database.UnreplicatedData(ctx, conn, excluded)
	if err == nil && len(found) > 0 {
		return fmt.Errorf("on server %q, %s", server.Name, found[0].Fact)
	}
	return err
}
