package trial

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
)

// Follower learns of sync points as an operator would, by running "tidemark points --follow --json".
type Follower struct {
	stop    context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	listings  []oracle.Listing  // one for each run of the command
	sightings []oracle.Sighting // each time that the newest known point changed
	lastErr   error
}

// Follow runs the command once for each configuration file, and again whenever it ends.
func Follow(ctx context.Context, program string, configs ...string) *Follower {
	ctx, stop := context.WithCancel(ctx)
	f := &Follower{stop: stop}
	for _, config := range configs {
		f.running.Go(func() {
			for run := 1; ; run++ {
				cmd := exec.CommandContext(ctx, program, "-c", config, "points", "--last", "1", "--follow", "--json")
				err := f.read(cmd, fmt.Sprintf("run %d of \"points --follow\" with %s", run, config))
				if Sleep(ctx, 100*time.Millisecond) != nil {
					return
				}
				f.mu.Lock()
				f.lastErr = err
				f.mu.Unlock()
			}
		})
	}
	return f
}

func (f *Follower) read(cmd *exec.Cmd, source string) error {
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	f.mu.Lock()
	listing := len(f.listings)
	f.listings = append(f.listings, oracle.Listing{Source: source})
	f.mu.Unlock()

	for lines := bufio.NewScanner(out); lines.Scan(); {
		seen := oracle.Sighting{Seen: Now()}
		if json.Unmarshal(lines.Bytes(), &seen) != nil {
			continue // if that was a sync point, the listing now has a gap, which is judged
		}
		f.mu.Lock()
		f.listings[listing].Points = append(f.listings[listing].Points, seen.Point)
		if len(f.sightings) == 0 || seen.Number > f.sightings[len(f.sightings)-1].Number {
			f.sightings = append(f.sightings, seen)
		}
		f.mu.Unlock()
	}
	return fmt.Errorf("%s ended: %v: %s", source, cmd.Wait(), complaints.Bytes())
}

// Stop ends the commands.
func (f *Follower) Stop() {
	f.stop()
	f.running.Wait()
}

// Newest is the newest sync point seen so far, or zero.
func (f *Follower) Newest() oracle.Sighting {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.sightings) == 0 {
		return oracle.Sighting{}
	}
	return f.sightings[len(f.sightings)-1]
}

// Await waits for a sync point with a U of at least u.
func (f *Follower) Await(ctx context.Context, u int64) (oracle.Sighting, error) {
	for {
		if newest := f.Newest(); newest.Number > 0 && newest.U >= u {
			return newest, nil
		} else if err := Sleep(ctx, 5*time.Millisecond); err != nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			return newest, fmt.Errorf("no sync point reached %d; the newest is %d, at %d (last error of the follower: %v): %w",
				u, newest.Number, newest.U, f.lastErr, err)
		}
	}
}

// Sightings lists the sync points so far, each as it was first seen.
func (f *Follower) Sightings() []oracle.Sighting {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.sightings)
}

// Listings is all that the commands printed.
func (f *Follower) Listings() []oracle.Listing {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.listings)
}

// Progress gives sightings in the form that age is worked out from.
func Progress(sightings []oracle.Sighting) []measure.Progress {
	progress := make([]measure.Progress, len(sightings))
	for i, s := range sightings {
		progress[i] = measure.Progress{Seen: s.Seen, Through: s.U}
	}
	return progress
}
