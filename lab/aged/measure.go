package aged

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Result has the time that each command spends on the archive. None asks a server or etcd.
type Result struct {
	Objects int `json:"objects"`
	// FailoverPlanMS is for a failover in which every node has to be refilled.
	FailoverPlanMS int64 `json:"failover_plan_ms"`
	// RestoreStartMS ends when a restore of the newest sync point has its hold, and knows the Segments that it must read.
	RestoreStartMS int64 `json:"restore_start_ms"`
	Segments       int   `json:"segments"`
	// ListMS is for "archive list", which does list everything.
	ListMS int64 `json:"list_ms"`
}

// Exists reports whether Make has been run.
func (s Shape) Exists(ctx context.Context) (bool, error) {
	a, err := archive.Open(s.Config())
	if err != nil {
		return false, err
	}
	nodes, err := a.Nodes(ctx)
	return len(nodes) > 0, err
}

// Measure opens the archive anew for each command.
func (s Shape) Measure(ctx context.Context) (r Result, err error) {
	timed := func(command func(*archive.Archive) error) int64 {
		began := time.Now()
		var a *archive.Archive
		if err == nil {
			a, err = archive.Open(s.Config())
		}
		if err == nil {
			err = command(a)
		}
		return time.Since(began).Milliseconds()
	}
	var head fleet.Marker
	r.ListMS = timed(func(a *archive.Archive) error {
		view, err := a.View(ctx)
		if err != nil {
			return err
		}
		for _, c := range view.Catalogs {
			r.Objects += len(c.Segments) + len(c.Bases)
		}
		head, err = view.Marker(ctx, view.Span().To.Number)
		return err
	})
	r.FailoverPlanMS = timed(func(a *archive.Archive) error { return planFailover(ctx, a, head) })
	r.RestoreStartMS = timed(func(a *archive.Archive) (err error) {
		r.Segments, err = startRestore(ctx, a, head.Number)
		return err
	})
	return r, err
}

// planFailover makes the calls that package handoff makes for each node whose tables fall short.
func planFailover(ctx context.Context, a *archive.Archive, head fleet.Marker) error {
	view, err := a.Recent(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, catalog := range view.Catalogs {
		group.Go(func() error {
			it, err := view.Itinerary(ctx, catalog, head)
			if err == nil {
				view.KeysToRefill(ctx, it)
			}
			return err
		})
	}
	return group.Wait()
}

func startRestore(ctx context.Context, a *archive.Archive, point uint64) (segments int, err error) {
	hold := archive.Hold{Name: "restore-measured", Earlier: true}
	_, itineraries, err := restore.Choice{Archive: a, Point: point, Log: slog.Default()}.Find(ctx, func(m fleet.Marker) error {
		hold.Point, hold.Until = archive.PointOf(m), a.StartOfHold(ctx, time.Now()).Add(time.Hour)
		return a.Place(ctx, hold)
	})
	for _, it := range itineraries {
		segments += len(it.Legs)
	}
	return segments, cmp.Or(err, a.Release(ctx, hold))
}
