package check

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// readPatience is how long one sync point is tried for while faults go on.
	readPatience = 20 * time.Second
	// maxRereads bounds each list of sync points that are read at the end.
	maxRereads = 4
)

// sampler reads the standby at the newest sync point, again and again, while the scenario plays.
type sampler struct {
	trial *trial.Trial
	read  atomic.Int64
	// oldest is the first sync point of the node that was last copied again. That node has no history before it.
	oldest atomic.Int64
	// reading is held for each attempt, and by whoever needs that none is made.
	reading sync.Mutex
	// owed are points that could not be read in time. They must be readable once the lab is healed.
	owed []oracle.Sighting
	// failing is why reads fail, once they have done so for so long that no fault can explain it.
	failing atomic.Pointer[error]
}

func (s *sampler) stuck() error {
	if err := s.failing.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *sampler) run(ctx context.Context) {
	for last, lastRead := int64(0), time.Now(); ; {
		point, err := s.trial.Points.Await(ctx, last+1)
		if err != nil {
			return
		}
		last = point.U
		superseded := false
		err = trial.Until(ctx, readPatience, func(ctx context.Context) error {
			s.reading.Lock()
			defer s.reading.Unlock()
			if superseded = !s.readable(point); superseded {
				return nil
			}
			return s.trial.Capture(ctx, point)
		})
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			s.owed = append(s.owed[max(0, len(s.owed)-maxRereads+1):], point)
			if time.Since(lastRead) > trial.Patience {
				s.failing.Store(&err)
			}
		case !superseded:
			lastRead = time.Now()
			s.failing.Store(nil)
			s.read.Add(1)
		}
	}
}

// readWhole now and then reads a sync point so that its checksum can be worked out, which takes the judge about a second.
func (s *sampler) readWhole(ctx context.Context) {
	for pause := time.Second; trial.Sleep(ctx, pause) == nil; pause = min(2*pause, 10*time.Second) {
		// A point that cannot be read is the business of run.
		_ = trial.Until(ctx, readPatience, func(ctx context.Context) error {
			s.reading.Lock()
			defer s.reading.Unlock()
			if point := s.trial.Points.Newest(); s.readable(point) {
				return s.trial.CaptureWhole(ctx, point)
			}
			return nil
		})
	}
}

// watchLandings asks each standby node how far it has applied, as soon as a sync point is seen.
func (s *sampler) watchLandings(ctx context.Context) {
	var nodes sync.WaitGroup
	defer nodes.Wait()
	for _, server := range s.trial.Lab.Leaders(s.trial.Standby()) {
		nodes.Go(func() { s.trial.WatchLandings(ctx, server.Node, s.readable) })
	}
}

// readable reports whether a sync point is of this reign and of every node's copy. Live history serves no other.
func (s *sampler) readable(point oracle.Sighting) bool {
	return point.Number > max(s.trial.Reign().Point, s.trial.Reign().Fork) && point.Number >= s.oldest.Load() &&
		!s.trial.Skipped(point.Number)
}

// skipBefore is for a node whose new copy starts at this sync point.
func (s *sampler) skipBefore(first int64) {
	for oldest := s.oldest.Load(); oldest < first && !s.oldest.CompareAndSwap(oldest, first); {
		oldest = s.oldest.Load()
	}
}

// reread reads the points that are owed, and a few from all over the reign, which by now lie under much history.
func (s *sampler) reread(ctx context.Context) error {
	var reign []oracle.Sighting
	for _, point := range s.trial.Points.Sightings() {
		if s.readable(point) {
			reign = append(reign, point)
		}
	}
	points := s.owed
	for i := 0; i < len(reign); i += len(reign)/maxRereads + 1 {
		points = append(points, reign[i])
	}
	for _, point := range points {
		if s.readable(point) {
			if err := s.trial.Capture(ctx, point); err != nil {
				return err
			}
		}
	}
	return nil
}
