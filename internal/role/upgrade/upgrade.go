// Package upgrade takes a deployment of the former release's format to this release's, while writes go on.
//
// The operator first restarts one process and one server at a time, and they keep to the former format. Only the last step is here.
// Plan checks that everything runs this release, Roll updates each leader's extension and raises the format in etcd, and
// UpdateStragglers updates the servers that are no members, or that come back later with an old disk.
//
// The upgrade keeps no notes. Each run looks at what is there, so it can be killed anywhere and run again.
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
	// Say is told each step as it begins.
	Say func(step string)
}

// requireRest refuses while work that began in the present format is unfinished.
func (u *Upgrade) requireRest(ctx context.Context, now store.Standing) error {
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

// The markers that are on their way when a node stops number fewer than pointsToSee. pointsPatience is for each one, and longer than any interval.
const (
	pointsToSee    = 10
	pointsPatience = 30 * time.Second
)

// requireSyncPoints refuses while the ledger stands still. Nothing in etcd says that a member is being copied or refilled, but no
// sync point is published without it.
func (u *Upgrade) requireSyncPoints(ctx context.Context) error {
	first, err := u.Store.Head(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return awaitPoint(ctx, u.Store.WatchTip(ctx), first.Number+pointsToSee)
}

func awaitPoint(ctx context.Context, tips <-chan store.Tip, number uint64) error {
	for {
		select {
		case tip := <-tips:
			if tip.Number >= number {
				return nil
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pointsPatience):
			return problem.New(problem.Refused, "cannot upgrade yet: sync points have stopped, as they do while a node is copied").
				WithDetail("Nothing was changed.").WithHint(`"tidemark status" says what holds them back. Run this again once they flow.`)
		}
	}
}

// mostNamed keeps the refusal readable when a whole fleet has yet to be restarted.
const mostNamed = 20

// Summary puts the failures of many servers on one line.
func Summary(failures error) string {
	lines := strings.Split(failures.Error(), "\n")
	if more := len(lines) - mostNamed; more > 0 {
		lines = append(lines[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(lines, "; ")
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
