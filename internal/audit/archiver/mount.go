package archiver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// requireSameArchive tells the archive from the empty folder that a lost mount leaves behind. What was written there would count
// as archived, and be pruned. A node's first agent to use an archive puts a signpost in it, and each agent notes on its own disk that
// it has seen one at this address.
func (s *shift) requireSameArchive(ctx context.Context) error {
	note := filepath.Join(s.config.StateDir, string(s.server.Name), "archive-address")
	address := s.config.Archive.URL + " " + s.config.Deployment
	noted, err := os.ReadFile(note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(noted) != address {
		if err := s.archive.PlaceSignpost(ctx, s.server.Node); err != nil {
			return err
		}
		return os.WriteFile(note, []byte(address), 0o600)
	}
	found, err := s.archive.HasSignpost(ctx, s.server.Node)
	if err != nil || found {
		return err
	}
	return problem.New(archive.Unavailable, "could not find the archive: its file %s/nodes/%s/%s has gone", s.config.Deployment, s.server.Node, archive.Signpost).
		WithHint("Mount the archive again. If it has been emptied on purpose, create the empty file %s/%s in it.", s.config.Deployment, archive.Signpost)
}
