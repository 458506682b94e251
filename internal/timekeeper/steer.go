package timekeeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// Spans that are compared with timestamps are in microseconds.
const (
	steerEvery = 100 * time.Millisecond
	// together is how far a timekeeper may be from another, and still go with it.
	together = 2_000
	// furthestAhead is how far beyond the agreed time, or the reign's base, another process can push the clock.
	furthestAhead = 3_000_000
	// furthestBehind is truetime's tolerance.
	furthestBehind = 250_000
	// firstsSlew leaves the others room to follow.
	firstsSlew = 800
)

// Env is what a timekeeper needs to keep its clock with the others'.
type Env struct {
	Config    *config.Config
	Name      string
	Transport *transport.Transport
	// Agreed is truetime's.
	Agreed func() (time.Time, bool)
}

// Run steers the clock while the newest role record makes this process a timekeeper, until ctx ends.
func (k *Keeper) Run(ctx context.Context, env Env, roles <-chan fleet.Role) error {
	var role fleet.Role
	ways := make([]Way, Most)
	for tick := time.Tick(steerEvery); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case role = <-roles:
			clear(ways)
		case <-tick:
		}
		all := Of(env.Config, role)
		place := slices.IndexFunc(all, func(p Process) bool { return p.Name == env.Name })
		if place < 0 || !role.Upgraded() {
			continue
		}
		others := k.readOthers(ctx, env, all, ways)
		if agreed, known := env.Agreed(); known {
			raw := k.raw()
			k.steer(others, place, fleet.TimestampAt(agreed)-raw, role.Base.U-raw)
		}
	}
}

// readOthers gives nil for this process, and for one that does not answer in time.
func (k *Keeper) readOthers(ctx context.Context, env Env, all []Process, ways []Way) []*reading {
	ctx, cancel := context.WithTimeout(ctx, steerEvery)
	defer cancel()
	readings := make([]*reading, len(all))
	var asking sync.WaitGroup
	for i, p := range all {
		if p.Name == env.Name {
			continue
		}
		asking.Go(func() {
			var err error
			if ways[i].Key == nil {
				if ways[i], err = p.Enlist(ctx, env.Transport); err != nil {
					return
				}
			}
			if r, err := ways[i].read(ctx, k.raw); err == nil {
				readings[i] = &r
			} else {
				ways[i] = Way{} // it may have restarted
			}
		})
	}
	asking.Wait()
	return readings
}

// steer takes every time as its lead over the raw clock.
func (k *Keeper) steer(others []*reading, place int, agreed, base fleet.Timestamp) {
	k.mu.Lock()
	raw := k.raw()
	own, floor, started := k.at(raw)-raw, k.floor-raw, k.life != 0
	k.floor = 0
	k.mu.Unlock()
	limit := max(agreed, base) + furthestAhead
	credible := func(lead fleet.Timestamp) bool { return lead >= agreed-furthestBehind && lead <= limit }
	started = started && credible(own)

	var heard []fleet.Timestamp // in the order of the list
	first := -1                 // the first of those before this one that it is close to
	for i, r := range others {
		if r == nil || !credible(r.middle()) {
			continue
		}
		if first < 0 && i < place && near(r.middle(), own) {
			first = len(heard)
		}
		heard = append(heard, r.middle())
	}
	isOddOneOut := len(heard) == Most-1 && near(heard[0], heard[1]) && !near(own, heard[0]) && !near(own, heard[1])
	switch {
	case started && floor <= limit && floor > own+together:
		k.stepTo(floor)
	case !started || isOddOneOut:
		k.stepTo(append(heard, agreed)[0])
	case first >= 0:
		k.slewTo(heard[first], mostSlew)
	default:
		k.slewTo(agreed, firstsSlew)
	}
}

func near(a, b fleet.Timestamp) bool { return max(a-b, b-a) <= together }
