package archiver

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// OwedBase is for a node that has settled at the base of role's reign, and is about to open as its primary. If published sync points
// need a base snapshot of it, the result takes that snapshot. Otherwise it is nil. It does not ask the archive, which may hang.
func (a *Archiver) OwedBase(ctx context.Context, role fleet.Role) (take func(context.Context) error, err error) {
	if !a.Enabled() {
		return nil, nil
	}
	conn, err := database.Connect(ctx, a.server, "archive")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	from, err := UnbasedFrom(ctx, conn, role)
	if err != nil || from == 0 {
		return nil, err
	}
	first, err := FirstUnbroken(ctx, conn)
	if err != nil || first.Number == 0 || a.Progress().Through.Number >= first.Number {
		return nil, err
	}
	return func(ctx context.Context) error {
		s, err := a.newShift(role)
		if err != nil {
			return err
		}
		if err := s.requireSameArchive(ctx); err != nil {
			return err
		}
		defer a.relist.Store(true)
		return s.takeBase(ctx, first, false, true)
	}, nil
}
