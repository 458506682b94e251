package session

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// holdingEvery is how often the leader looks whether its report to a failover still stands.
	holdingEvery = 250 * time.Millisecond
	// stuckAfter outlasts the election of a coordinator, and the restart of a healthy server.
	stuckAfter = 5 * time.Second
)

// earliestTarget is the lowest timestamp at which the node could be part of a new sync point. A new copy first advances alone,
// in batches that are final at once, so nobody can tell beforehand where it will stop.
func earliestTarget(own spool.Holding) fleet.Timestamp {
	if own.Final < own.Copy {
		return endOfTime
	}
	return own.Final + 1
}

// claim gives what the coordinator is to count for this node. An earliest target at the end of time strands the watermark, which
// lets other nodes give up their spools. So it is not claimed on the word of a spool that has only just been opened.
func (r *Receiver) claim() (through, earliest fleet.Timestamp) {
	own := r.spool.Holding()
	through = r.secured(own)
	earliest = earliestTarget(own)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.refilling:
		return 0, 0 // its partner speaks for it
	case r.disowned:
		return 0, endOfTime
	case earliest == endOfTime && !r.checked:
		return 0, 0
	}
	return through, earliest
}

// reportSecured keeps the elected coordinator told how far the node holds its changes durably.
func (r *Receiver) reportSecured(ctx context.Context, cfg *config.Config, role fleet.Role) error {
	if r.keeper.SawEndOf(role) {
		return nil
	}
	changes := func() (here, elsewhere <-chan struct{}) { return r.spool.Synced(), r.secondSpools().Changed }
	return coordinator.Reporter{Config: cfg, Store: r.store, Transport: r.transport, Log: r.log, Changes: changes}.Run(ctx, role, func() *wire.Secured {
		ended := r.spool.Ended()
		through, earliest := r.claim()
		r.monitor.update(func(p *Progress) { p.MostSecured = max(p.MostSecured, through) })
		twice := r.securedTwice(r.spool.Holding(), through)
		return &wire.Secured{Node: string(r.server.Node), Earliest: int64(earliest), Through: int64(through), Twice: int64(twice),
			Sound: r.spool.Sound(r.spool.Holding().Final).Encode(), Ended: ended}
	})
}

// reportHolding tells a failover how far the node can catch up, and whether it is stuck.
//
// The reach is not raised later: a primary that is still alive keeps sending cuts, and the failover needs a goal that stands
// still. It does rise as far as the watermark, which is frozen, since the partner that has those frames may answer late. It is lowered
// if the spool turns out to be damaged.
func (r *Receiver) reportHolding(ctx context.Context, role fleet.Role) error {
	watermark, err := r.store.Secured(ctx)
	if err != nil {
		return err
	}
	var told store.Report
	applyingAt := time.Now()
	return supervise.Every(ctx, holdingEvery, func(ctx context.Context) error {
		own := r.usable()
		report := store.Report{Server: r.server.Name}
		if own.Reign == role.Reign {
			report.Earliest, report.Reach = earliestTarget(own), r.reach(own)
			report.Sound = r.spool.Sound(own.Final)
		} else {
			report.Reach = r.refillReach()
		}
		if told.Reach != 0 {
			report.Reach = min(report.Reach, max(told.Reach, watermark.Through))
		}
		obstacle := r.monitor.obstacle()
		if obstacle == "" {
			applyingAt = time.Now()
		} else if time.Since(applyingAt) > stuckAfter {
			report.Stuck = obstacle
		}
		failed := r.monitor.lastFailure()
		report.FailsAt = failed.line
		report.FailsFirstThere = failed.first
		// Sealing a batch below the one that failed does not make the table right, so this outlives the failure.
		report.Differs = told.Differs
		report.DiffersAt = told.DiffersAt
		if failed.table != "" {
			report.Differs = failed.table
			report.DiffersAt = failed.line
		}
		sameCopy := (report.Earliest == endOfTime) == (told.Earliest == endOfTime)
		if report.Server == told.Server && report.Reach == told.Reach && (report.Stuck == "") == (told.Stuck == "") && sameCopy &&
			report.FailsAt == told.FailsAt && report.DiffersAt == told.DiffersAt {
			return nil
		}
		told = report
		return r.store.Report(ctx, role.Epoch, store.Holding, r.server.Node, report)
	})
}
