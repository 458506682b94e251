// Package upgrade takes a deployment of an earlier format to this release's.
//
// From format 2 the operator restarts one process and one server at a time, and they keep to that format. Only the last step is
// here: PlanRolling and Roll. Writes go on throughout.
//
// A release of format 1 never works together with this one, so that upgrade has two halves, and the operator restarts everything between them.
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
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// Upgrade is one run of the command.
type Upgrade struct {
	Config    *config.Config
	Store     *store.Store
	Transport *transport.Transport
	// Deadline bounds each of the two waits for the standby: the one that shows it to be in step, and the one during which writes are stopped.
	Deadline time.Duration
	// AcceptUnarchived goes on although the archive lacks the last sync points.
	AcceptUnarchived bool
	// Say is told each step as it begins.
	Say func(step string)
}

// requireRest refuses while work that began in the present format is unfinished.
func (u *Upgrade) requireRest(ctx context.Context, now store.Upgrading) error {
	role, head := now.Role, now.Head
	last, err := u.Store.Handoffs(ctx, 1)
	if err != nil {
		return err
	}
	var why, next string
	switch {
	case role.Removed():
		why, next = "Tidemark is being removed", "remove"
	case role.Phase != fleet.Open || len(last) > 0 && !last[0].Over():
		why, next = "a handoff has not ended", "status"
	case role.Paused():
		why, next = "the standby is paused", "resume"
	case role.AwaitsRejoin(head.Marker):
		why, next = fmt.Sprintf("%s has not rejoined since the failover", role.Standby), "rejoin"
	case head.Number == 0 || len(role.Uncovered(head.Marker, head.Under)) > 0:
		why, next = "a node is still being copied", "init --wait"
	default:
		return nil
	}
	return problem.New(problem.Refused, "cannot upgrade yet: %s", why).WithDetail("Nothing was changed.").
		WithHint(`See that through with "tidemark %s" of the release that is running, and then run this again.`, next)
}

// Summary puts the failures of many servers on one line.
func Summary(failures error) string {
	return fmt.Sprintf("%.600s", strings.ReplaceAll(failures.Error(), "\n", "; "))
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
