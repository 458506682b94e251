package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Peer names what replicates.
type Peer string

// The replicators. None is the baseline for what replication costs the primary.
const (
	Tidemark Peer = "tidemark"
	Logical  Peer = "logical"
	Physical Peer = "physical"
	None     Peer = "none"
)

// replicator is what a run needs of Tidemark and of each peer.
type replicator interface {
	// start sets replication up in a lab that holds the data, and begins to watch it.
	start(context.Context) error
	stop()
	// progress is what the watch has seen, in the form that trial.Measure takes.
	progress() map[string][]measure.Progress
	// catchUp waits until all that was committed is safe on the standby.
	catchUp(context.Context) error
	// halt and resume stop and start replication, for a backlog in the primary's log.
	halt(context.Context) error
	resume(context.Context) error
	// conclude records the evidence for the oracle, about a window that is over.
	conclude(ctx context.Context, from, to int64) error
}

func (p Peer) needs() (rig.Mode, []string) {
	switch p {
	case Tidemark:
		return rig.Replicated, nil
	case Logical:
		return rig.Plain, []string{"wal_level = logical"}
	default:
		return rig.Plain, []string{"wal_level = replica"}
	}
}

func (p Peer) replicator(t *trial.Trial, standbys []string) replicator {
	switch p {
	case Tidemark:
		return tidemark{t, standbys}
	case Logical:
		return &builtIn{Trial: t, method: logical{t}}
	case Physical:
		return &builtIn{Trial: t, method: physical{t}}
	default:
		return none{t}
	}
}

// onEach does something for several servers at once.
func onEach(ctx context.Context, servers []rig.Server, do func(ctx context.Context, i int, server rig.Server) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i, server := range servers {
		group.Go(func() error { return do(ctx, i, server) })
	}
	return group.Wait()
}

type tidemark struct {
	*trial.Trial
	standbys []string // the sites from which sync points are followed
}

func (t tidemark) start(ctx context.Context) error {
	t.Follow(ctx, t.standbys...)
	return nil
}

func (tidemark) stop() {}

func (t tidemark) progress() map[string][]measure.Progress {
	return map[string][]measure.Progress{trial.WholeFleet: trial.Progress(t.Points.Sightings())}
}

func (t tidemark) catchUp(ctx context.Context) error {
	_, err := t.AwaitFresh(ctx)
	return err
}

// The primary's agent stops too. It would send the backlog to the standby's partner meanwhile, and decoding would not be timed.
func (t tidemark) halt(ctx context.Context) error   { return t.Lab.Kill(ctx, "agent:all") }
func (t tidemark) resume(ctx context.Context) error { return t.Lab.Start(ctx, "agent:all") }

// pointsRead is how many sync points from inside the window are compared row for row, beside the last of the run.
const pointsRead = 4

func (t tidemark) conclude(ctx context.Context, from, to int64) error {
	if err := t.Conclude(ctx); err != nil {
		return err
	}
	if err := t.capturePoints(ctx, from, to); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	return t.Verify(ctx)
}

// capturePoints reads the standby at a few sync points from all over a span.
func (t tidemark) capturePoints(ctx context.Context, from, to int64) error {
	from = max(from, t.Reign().Finished) // the standby has no history of the time in which it was the primary
	next := from
	for _, point := range t.Points.Sightings() {
		if point.Seen >= next && point.Seen < to && point.Number > t.Reign().Point {
			if err := t.Capture(ctx, point); err != nil {
				return err
			}
			next = point.Seen + (to-from)/pointsRead
		}
	}
	return nil
}

type none struct{ *trial.Trial }

func (none) start(context.Context) error             { return nil }
func (none) stop()                                   {}
func (none) progress() map[string][]measure.Progress { return nil }
func (none) catchUp(context.Context) error           { return nil }
func (none) halt(context.Context) error              { return nil }
func (none) resume(context.Context) error            { return nil }

func (n none) conclude(ctx context.Context, _, _ int64) error {
	if err := n.Quiesce(ctx); err != nil {
		return err
	}
	return n.CaptureTables(ctx, topology.East, oracle.Everything)
}
