package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	lookEvery = 100 * time.Millisecond
	// smoothing makes the figure an average over about two seconds. The system's load average takes a minute to follow.
	smoothing = 0.05
	// crowdedAt is the number of threads for each core that want to run.
	crowdedAt = 3
)

// watchCrowding gives a function that says whether many more threads want to run than the machine has cores.
func watchCrowding(ctx context.Context) (func() bool, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	var crowded atomic.Bool
	go func() {
		perCore := 0.0
		for ; ctx.Err() == nil; time.Sleep(lookEvery) {
			if stat, err := proc.Stat(); err == nil {
				perCore += smoothing * (float64(stat.ProcessesRunning)/float64(len(stat.CPU)) - perCore)
				crowded.Store(perCore > crowdedAt)
			}
		}
	}()
	return crowded.Load, nil
}
