package partner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A process that has no notes of a server may never have been its partner, or may have lost its disk. So its folder says since when
// it has been kept.
const (
	sinceName = ".since"
	sinceText = "tidemark notes 1 since %d\n"
)

// keptSince gives the present if the folder does not say.
func (s *Service) keptSince() (since fleet.Timestamp, stored bool) {
	text, _ := os.ReadFile(filepath.Join(s.folder, sinceName))
	if _, err := fmt.Sscanf(string(text), sinceText, (*int64)(&since)); err != nil {
		return fleet.TimestampAt(time.Now()), false
	}
	return since, true
}

// DateFolder takes each role record. A process that was started before its deployment's upgrade can read none, and so changes nothing.
func (s *Service) DateFolder(_ context.Context, role fleet.Role) error {
	if role.Epoch == 0 {
		return nil
	}
	if err := s.dateFolder(); err != nil {
		s.log.Warn("could not date the folder of notes, so it counts as new", "error", err)
	}
	return nil
}

func (s *Service) dateFolder() error {
	since, stored := s.keptSince()
	if stored {
		return nil
	}
	if err := os.MkdirAll(s.folder, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.folder, sinceName), fmt.Appendf(nil, sinceText, int64(since)), 0o600)
}
