package verify

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Archived finds a sync point in the archive, with the way to it of each node that it covers. Their recorded digests add
// up to its checksum. The nodes need not be members any more.
func (f Fleet) Archived(ctx context.Context, number uint64, log *slog.Logger) (*archive.Archive, fleet.Marker, []*archive.Itinerary, error) {
	a, err := archive.Open(f.Config)
	if err != nil {
		return nil, fleet.Marker{}, nil, err
	}
	choice := restore.Choice{Archive: a, Point: number, Ledger: f.Store, Wait: restore.DefaultWait, Log: log}
	point, itineraries, err := choice.Find(ctx, func(m fleet.Marker) error { return a.RequireKept(ctx, archive.PointOf(m)) })
	return a, point, itineraries, err
}

// RunArchived verifies a sync point from the archive's rows. It says what a restore would give, and nothing of the standby.
func (f Fleet) RunArchived(ctx context.Context, number uint64, log *slog.Logger) (Report, error) {
	started := time.Now()
	a, point, itineraries, err := f.Archived(ctx, number, log)
	if err != nil {
		return Report{}, err
	}
	report := Report{OK: true, Point: point.Number, Checksum: point.Checksum, Nodes: len(itineraries), Mismatches: []Mismatch{}}
	if err := report.addArchived(ctx, a, itineraries); err != nil {
		return Report{}, err
	}
	report.ElapsedMS = time.Since(started).Milliseconds()
	return report, nil
}

// addArchived hashes the archive's rows of some nodes. Damage there is an error.
func (r *Report) addArchived(ctx context.Context, a *archive.Archive, itineraries []*archive.Itinerary) error {
	for _, it := range itineraries {
		r.Archived = append(r.Archived, it.Base.Node)
		for id, d := range it.Contents.Definitions {
			if d.IsTable() {
				r.Tables, r.Rows = r.Tables+1, r.Rows+it.Contents.Tables[id].Rows
			}
		}
	}
	return ProveAll(ctx, a, itineraries)
}

// ProveAll hashes the archive's rows of some nodes, and fails unless they are what those nodes recorded.
func ProveAll(ctx context.Context, a *archive.Archive, itineraries []*archive.Itinerary) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(supervise.Threads)
	for _, it := range itineraries {
		group.Go(func() error { return restore.Prove(ctx, a, it) })
	}
	return group.Wait()
}

// retiredSince finds the nodes that a sync point covers and that have left. Only the archive still has them.
func (f Fleet) retiredSince(ctx context.Context, role fleet.Role, point fleet.Marker) (*archive.Archive, []*archive.Itinerary, error) {
	if f.Config.Archive.URL == "" {
		return nil, nil, problem.New(problem.NoSuchPoint, "cannot verify sync point %d: a node has been retired since, and there is no archive", point.Number).
			WithHint("Verify a later one. Set archive.url before you retire the next node.")
	}
	a, _, itineraries, err := f.Archived(ctx, point.Number, slog.New(slog.DiscardHandler))
	return a, slices.DeleteFunc(itineraries, func(it *archive.Itinerary) bool { return slices.Contains(role.Nodes, it.Base.Node) }), err
}
