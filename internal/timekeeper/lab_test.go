package timekeeper_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// commit is what a client that passes no timestamps has seen of one.
type commit struct {
	began, answered time.Time
	timestamp       int64
}

// clients commit on each node of the primary, one write after another.
type clients struct {
	*rig.Lab
	t       *testing.T
	mu      sync.Mutex
	commits []commit
}

func startClients(t *testing.T) *clients {
	t.Parallel()
	c := &clients{Lab: labtest.Start(t, rig.Options{Nodes: 2, Shards: 2, FakeClocks: true}), t: t}
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for n, server := range c.Leaders("east") {
		table := fmt.Sprintf("shard_%d.steps", n)
		pgtest.Must(t, trial.Exec(t.Context(), server.AdminConninfo, fmt.Sprintf("CREATE SCHEMA shard_%d; CREATE TABLE %s (n serial PRIMARY KEY)", n, table)))
		conn, err := pgx.Connect(t.Context(), server.AdminConninfo)
		pgtest.Must(t, err)
		all.Go(func() {
			defer conn.Close(context.Background())
			for trial.Sleep(t.Context(), time.Millisecond) == nil {
				made := commit{began: time.Now()}
				_, err := conn.Exec(t.Context(), "INSERT INTO "+table+" DEFAULT VALUES")
				made.answered = time.Now()
				if err == nil && conn.QueryRow(t.Context(), `SELECT tidemark.last_commit_ts()`).Scan(&made.timestamp) == nil {
					c.mu.Lock()
					c.commits = append(c.commits, made)
					c.mu.Unlock()
				}
			}
		})
	}
	return c
}

func (c *clients) seen() []commit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.commits)
}

// awaitPoint waits for a sync point with all the commits so far and some new ones, and gives the lines of all sync points.
func (c *clients) awaitPoint() (lines []int64) {
	c.t.Helper()
	enough := len(c.seen()) + 20
	pgtest.Eventually(c.t, "the clients commit", func() bool { return len(c.seen()) >= enough })
	var newest int64
	for _, made := range c.seen() {
		newest = max(newest, made.timestamp)
	}
	pgtest.Eventually(c.t, "a sync point has their commits", func() bool {
		lines, _ = trial.Ask[[]int64](c.t.Context(), c.Leaders("west")[0].AdminConninfo, `SELECT array_agg(u ORDER BY u) FROM tidemark.markers`)
		return len(lines) > 0 && lines[len(lines)-1] >= newest
	})
	return lines
}

// breaksOrder reports whether a commit at or below the line began after the reply to one above it.
func breaksOrder(commits []commit, line int64) bool {
	var lastBelow, firstAbove time.Time
	for _, c := range commits {
		if c.timestamp <= line && c.began.After(lastBelow) {
			lastBelow = c.began
		} else if c.timestamp > line && (firstAbove.IsZero() || c.answered.Before(firstAbove)) {
			firstAbove = c.answered
		}
	}
	return !firstAbove.IsZero() && firstAbove.Before(lastBelow)
}

func TestNoSyncPointBreaksTheOrderOfCommitsWhenAClockJumpsOrStands(t *testing.T) {
	c, ctx := startClients(t), t.Context()
	lines := c.awaitPoint()
	for range 4 {
		pgtest.Must(t, c.LoseTime(ctx, -200*time.Millisecond, "server:east-n0"))
		c.awaitPoint()
		pgtest.Must(t, c.Pause(ctx, "server:east-n1"))
		paused := time.Now()
		pgtest.Must(t, trial.Sleep(ctx, 200*time.Millisecond))
		pgtest.Must(t, c.LoseTime(ctx, time.Since(paused), "server:east-n1"))
		pgtest.Must(t, c.Resume(ctx, "server:east-n1"))
		lines = c.awaitPoint()
	}
	commits, unsound := c.seen(), 0
	for line := lines[0]; line < lines[len(lines)-1]; line += 20_000 {
		if !breaksOrder(commits, line) {
			continue
		}
		if unsound++; slices.Contains(lines, line) {
			t.Errorf("the sync point at %d has a commit, and lacks one that was acknowledged before that began", line)
		}
	}
	t.Logf("%d commits, %d sync points, and %d lines that would have broken the order", len(commits), len(lines), unsound)
	if unsound == 0 {
		t.Error("the faults put no commits out of order, so nothing was tested")
	}
}

func TestSyncPointsGoOnWhileTimekeepersAreDeadOrFrozen(t *testing.T) {
	c, ctx := startClients(t), t.Context()
	before := c.awaitPoint()
	pgtest.Must(t, c.Pause(ctx, "coordinator:east-c0"))
	c.awaitPoint()
	pgtest.Must(t, c.Kill(ctx, "coordinator:east-c1"))
	c.awaitPoint()
	pgtest.Must(t, c.Mend(ctx))
	c.awaitPoint()
	pgtest.Must(t, c.Restart(ctx, "coordinator:east"))
	lines := c.awaitPoint()[len(before)-1:]
	var widest time.Duration
	for i, line := range lines[1:] {
		if widest = max(widest, time.Duration(line-lines[i])*time.Microsecond); breaksOrder(c.seen(), line) {
			t.Errorf("the sync point at %d breaks the order of commits", line)
		}
	}
	t.Logf("the widest gap between %d sync points was %v", len(lines), widest)
}
