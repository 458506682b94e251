package rejoin

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// After a switchover no sync point is published until the old primary follows, and each of its requests crosses the link. So it
// sends those that only read all at once, while it checks its own log. One that fails is made again in its turn.

type readsAhead struct {
	reading errgroup.Group
	damaged []store.DamagedTable

	fetching errgroup.Group
	base     promote.Base
	twin     config.Server
}

func (f *follower) readAhead(ctx context.Context) *readsAhead {
	a := &readsAhead{}
	a.reading.Go(func() (err error) {
		a.damaged, err = f.Store.DamagedAsPrimary(ctx, f.role, f.Server.Node)
		return err
	})
	a.fetching.Go(func() (err error) {
		a.base, a.twin, err = f.askTwinForBase(ctx)
		return err
	})
	return a
}

// damagedAsPrimary does not wait for the base, since a node steps down even if its twin never opens.
func (f *follower) damagedAsPrimary(ctx context.Context) ([]store.DamagedTable, error) {
	if f.ahead != nil && f.ahead.reading.Wait() == nil {
		return f.ahead.damaged, nil
	}
	return f.Store.DamagedAsPrimary(ctx, f.role, f.Server.Node)
}
