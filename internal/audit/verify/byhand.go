package verify

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// countTimeout bounds a question to the primary that takes no dump.
const countTimeout = 10 * time.Second

func (s *Service) sendHandChanges(stream grpc.ServerStreamingServer[wire.InventoryReply]) error {
	conn, err := database.Connect(stream.Context(), s.Server, "verify")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	hand, err := history.ReadHandChanges(stream.Context(), conn)
	if err != nil {
		return err
	}
	return stream.Send(&wire.InventoryReply{HandChanges: int64(len(hand.Pending))})
}

// auditForArchiver gives one whose findings are not recorded.
func (s *Service) auditForArchiver() (*audit, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.duty == nil || s.duty.Err() != nil {
		return nil, errors.New("the server is not the leader of a standby's node")
	}
	return s.newAudit(s.config, s.role, commandPatience, 0), nil
}

// PrimarysHandChanges implements archiver.Twins.
func (s *Service) PrimarysHandChanges(ctx context.Context) (int64, error) {
	a, err := s.auditForArchiver()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	primary, err := a.primaryInventory(ctx, &wire.InventoryRequest{Twin: a.primaryID(), HandChangesOnly: true})
	return primary.handChanges, err
}

// Alike implements archiver.Twins. Roles are no steps of a dump, and do not count.
func (s *Service) Alike(ctx context.Context) (bool, error) {
	a, err := s.auditForArchiver()
	if err != nil {
		return false, err
	}
	// A primary that is gone should cost one short question, and not every round of a comparison.
	if _, err := s.PrimarysHandChanges(ctx); err != nil {
		return false, err
	}
	differences, err := a.lastingDifferences(ctx)
	if err != nil {
		return false, err
	}
	for o, how := range differences {
		if how != schema.OnStandbyOnly && o.mismatch(how).In != InRoles {
			return false, nil
		}
	}
	return true, nil
}
