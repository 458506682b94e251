package ledger

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// SourceFunc makes a Source of a function.
type SourceFunc func(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error)

// Markers implements Source.
func (f SourceFunc) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	return f(ctx, from, limit)
}

// Any asks some sources in turn, and begins with the one that last had the answer. It belongs to one goroutine.
//
// If none has the first marker, it gives the run that starts soonest. That comes with an error unless every source has answered.
func Any(sources ...Source) Source {
	return SourceFunc(func(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
		var failures []error
		var later []fleet.Marker
		for i, source := range sources {
			markers, err := source.Markers(ctx, from, limit)
			if err != nil {
				failures = append(failures, err)
			} else if startsAt(markers, from) {
				sources[0], sources[i] = sources[i], sources[0]
				return markers, nil
			}
			later = earlier(later, markers)
		}
		if len(failures) == 0 {
			return later, nil
		}
		return later, problem.New(problem.Unreachable, "could not read sync point %d from any node", from).
			WithDetail("%v", errors.Join(failures[:min(len(failures), 3)]...)).
			WithHint("etcd keeps only the newest sync points. Ask for those with --last, or bring a standby node back.")
	})
}
