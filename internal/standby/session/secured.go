package session

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// securedEvery is how often the leader looks whether it has something new to tell the coordinator.
	securedEvery = 40 * time.Millisecond
	// holdingEvery is how often it looks whether its report to a failover still stands.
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
	case r.disowned:
		return 0, endOfTime
	case earliest == endOfTime && !r.checked:
		return 0, 0
	}
	return through, earliest
}

// reportSecured keeps the elected coordinator told how far the node holds its changes durably.
func (r *Receiver) reportSecured(ctx context.Context, cfg *config.Config, role fleet.Role) error {
	return supervise.Follow(ctx, r.store.WatchCoordinator(ctx, role.Standby), func(ctx context.Context, elected store.Elected) error {
		if elected.Term == 0 {
			return nil
		}
		return supervise.Retry(ctx, r.log, "reporting what is secured", func(ctx context.Context) error {
			coordinator, err := cfg.Coordinator(elected.Name)
			if err != nil {
				return err
			}
			conn, err := r.transport.Dial(coordinator.Address)
			if err != nil {
				return err
			}
			defer conn.Close()
			stream, err := wire.NewBarrierClient(conn).Secure(ctx)
			if err != nil {
				return wire.FromStatus(err)
			}
			// It is repeated now and then even if nothing has changed, because only a send shows that the stream has ended.
			sent, sentAt := fleet.Timestamp(0), time.Time{}
			return supervise.Every(ctx, securedEvery, func(context.Context) error {
				through, earliest := r.claim()
				if through == sent && time.Since(sentAt) < holdingEvery {
					return nil
				}
				sent, sentAt = through, time.Now()
				r.monitor.update(func(p *Progress) { p.MostSecured = max(p.MostSecured, through) })
				report := &wire.Secured{Node: string(r.server.Node), Reign: uint64(role.Reign), Earliest: int64(earliest), Through: int64(through)}
				if stream.Send(report) == nil {
					return nil
				}
				if _, err := stream.CloseAndRecv(); err != nil {
					return wire.FromStatus(err)
				}
				return errors.New("the node has withdrawn since this stream began")
			})
		})
	})
}

// reportHolding tells a failover how far the node can catch up, and whether it is stuck.
//
// The reach is not raised later: a primary that is still alive keeps sending cuts, and the failover needs a goal that stands
// still. It is lowered if the spool turns out to be damaged.
func (r *Receiver) reportHolding(ctx context.Context, role fleet.Role) error {
	var told store.Report
	applyingAt := time.Now()
	return supervise.Every(ctx, holdingEvery, func(ctx context.Context) error {
		own := r.usable()
		_, elsewhere := r.peerAhead(own)
		report := store.Report{Server: r.server.Name}
		if own.Reign == role.Reign {
			report.Earliest, report.Reach = earliestTarget(own), max(own.Received, elsewhere)
		}
		if told.Reach != 0 {
			report.Reach = min(report.Reach, told.Reach)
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
