package ship

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/timekeeper"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Sound implements wire.FeedServer.
func (s *Service) Sound(ctx context.Context, twin *wire.Twin) (*wire.SoundLines, error) {
	if err := s.Admit(twin); err != nil {
		return nil, err
	}
	conn, err := database.Connect(ctx, s.server, "sound lines")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	if _, err := s.requireAdmittedLife(ctx, conn); err != nil {
		return nil, err
	}
	runs, err := timekeeper.Verdicts(ctx, conn)
	return &wire.SoundLines{Runs: runs}, err
}
