// Package upgrade takes a deployment of format 1 to this release's format.
//
// The two releases never work together, so it has two halves, and the operator restarts everything between them.
//
//  1. Drain, while the former release runs. The primary is sealed, its agents finish every prepared transaction, and a last sync
//     point is published and archived. So nothing is under way that the new release would judge by other rules. Then the role record
//     is written in the new format, which is the point of no return.
//  2. Finish, once the servers have loaded the new library. Each leader's extension is updated, and the primary gets a new epoch.
//
// The seal holds from the first half to the end of the second, whichever programs run. The upgrade keeps no notes of its own but one
// key in etcd: each run looks at what is there, so it can be killed anywhere and run again.
package upgrade

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Upgrade is one run of the command.
type Upgrade struct {
	Config *config.Config
	Store  *store.Store
	// Deadline bounds each of the two waits for the standby: the one that shows it to be in step, and the one during which writes are stopped.
	Deadline time.Duration
	// AcceptUnarchived goes on although the archive lacks the last sync points.
	AcceptUnarchived bool
	// Say is told each step as it begins.
	Say func(step string)
}

// each works on all items at once, and lets every one finish.
func each[T any](ctx context.Context, items []T, work func(context.Context, int, T) error) error {
	failures := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { failures[i] = work(ctx, i, item) })
	}
	all.Wait()
	return errors.Join(failures...)
}
