package initcopy

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// A standby's node with no replica is the only holder of its copy's rows, until a base snapshot is in the archive. If it loses its disk, those
// rows are taken from the primary again, and the changes since are undone. That fails for rows that a statement has destroyed without logging
// them. So the primary logs them from the start of the copy, and its archiver ends that once the base snapshot is stored.

// TwinRestsOnPrimary reports whether that holds for the twin of a primary's server.
func TwinRestsOnPrimary(cfg *config.Config, primary config.Server) bool {
	for _, cluster := range cfg.Clusters {
		if cluster.Name != primary.Cluster {
			return cfg.Archive.URL != "" && len(cluster.Node(primary.Node).Servers) == 1
		}
	}
	return false
}

// noteUnbasedTwin comes before a snapshot, which waits for the statements that have not seen the note.
func (s *Service) noteUnbasedTwin(ctx context.Context) error {
	if !TwinRestsOnPrimary(s.config, s.server) {
		return nil
	}
	conn, err := database.Connect(ctx, s.server, "copy guard")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	_, err = conn.Exec(ctx, `
		WITH earlier AS (DELETE FROM tidemark.unbased_twin) INSERT INTO tidemark.unbased_twin SELECT reign, tidemark.clock() FROM tidemark.node`)
	return err
}
