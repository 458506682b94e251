package check

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// playMerging harms standby nodes just as they merge segments. Then one is refilled from the merged objects during a failover.
func playMerging(ctx context.Context, r *Run) error {
	for r.More() {
		victim := r.pickLeader(r.Standby())
		if err := r.awaitMerging(ctx, victim); err != nil {
			return err
		}
		if err := errors.Join(r.harmMerging(ctx, victim), r.Recover(ctx)); err != nil {
			return err
		}
	}
	if err := r.refillOnce(ctx, r.pickLeader(r.Standby()), true); err != nil {
		return err
	}
	if err := r.Recover(ctx); err != nil {
		return err
	}
	seen := r.Points.Sightings()
	for range 2 {
		if err := r.CaptureRestored(ctx, seen[r.Random.IntN(len(seen))]); err != nil {
			return err
		}
	}
	return r.checkArchive(ctx)
}

func (r *Run) harmMerging(ctx context.Context, victim rig.Server) error {
	// A merge of so few rows takes some milliseconds, from its first byte to its last deletion.
	if err := trial.Sleep(ctx, time.Duration(r.Random.Int64N(int64(20*time.Millisecond)))); err != nil {
		return err
	}
	target := []string{"agent:" + victim.Name, victim.Name}[r.Random.IntN(2)]
	r.Fault("kill-while-merging", target)
	return r.Lab.Kill(ctx, target)
}

// awaitMerging returns as soon as a node has a new file among its merged objects, finished or not.
func (r *Run) awaitMerging(ctx context.Context, server rig.Server) error {
	ctx, cancel := context.WithTimeout(ctx, trial.Patience)
	defer cancel()
	pattern := filepath.Join(r.options.Dir, "archive", "*", "nodes", server.Node, "merged", "*", "*")
	before, err := filepath.Glob(pattern)
	for err == nil {
		now, _ := filepath.Glob(pattern) // only a bad pattern fails
		if slices.ContainsFunc(now, func(name string) bool { return !slices.Contains(before, name) }) {
			return nil
		}
		err = trial.Sleep(ctx, 2*time.Millisecond)
	}
	return fmt.Errorf("%s merges no segments: %w", server.Name, err)
}
