package archiver

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// OwedBase is for a node that has settled at the base of role's reign, and is about to open as its primary. If published sync points
// need a base snapshot of it, after a copy, the result takes that. Otherwise it is nil.
// It does not ask the archive, which may hang.
func (a *Archiver) OwedBase(ctx context.Context, role fleet.Role) (take func(context.Context) error, err error) {
	if !a.Enabled() {
		return nil, nil
	}
	conn, err := database.Connect(ctx, a.server, "archive")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	first, err := a.unbasedCopy(ctx, conn, role)
	if err != nil || first.Number == 0 {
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

// unbasedCopy gives the first sync point of a history that has no base snapshot yet, or zero.
func (a *Archiver) unbasedCopy(ctx context.Context, q database.Querier, role fleet.Role) (archive.Point, error) {
	if from, err := UnbasedFrom(ctx, q, role); err != nil || from == 0 {
		return archive.Point{}, err
	}
	first, err := FirstUnbroken(ctx, q)
	if err != nil || a.Progress().Through.Number >= first.Number {
		return archive.Point{}, err
	}
	return first, nil
}
