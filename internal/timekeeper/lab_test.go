package timekeeper_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// commit is what a client that passes no timestamps has seen of one.
type commit struct {
	began, answered time.Time
	timestamp       int64
	node            int
}

// clients commit on each node of the primary, one write after another.
type clients struct {
	*rig.Lab
	t       *testing.T
	mu      sync.Mutex
	commits []commit
}

func startClients(t *testing.T, o rig.Options) *clients {
	t.Parallel()
	o.Nodes = max(o.Nodes, 2)
	o.Shards, o.FakeClocks = o.Nodes, true
	c := &clients{Lab: labtest.Start(t, o), t: t}
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for n, server := range c.Leaders("east") {
		table := fmt.Sprintf("shard_%d.steps", n)
		pgtest.Must(t, trial.Exec(t.Context(), server.AdminConninfo, fmt.Sprintf("CREATE SCHEMA shard_%d; CREATE TABLE %s (n serial PRIMARY KEY)", n, table)))
		all.Go(func() {
			for trial.Sleep(t.Context(), 10*time.Millisecond) == nil {
				c.commitOn(n, server, table)
			}
		})
	}
	return c
}

// commitOn goes on until the server fails, or the test ends.
func (c *clients) commitOn(node int, server rig.Server, table string) {
	ctx := c.t.Context()
	conn, err := pgx.Connect(ctx, server.AdminConninfo)
	if err != nil {
		return
	}
	defer conn.Close(context.Background())
	for trial.Sleep(ctx, time.Millisecond) == nil {
		made := commit{began: time.Now(), node: node}
		_, err := conn.Exec(ctx, "INSERT INTO "+table+" DEFAULT VALUES")
		made.answered = time.Now()
		if err != nil || conn.QueryRow(ctx, `SELECT tidemark.last_commit_ts()`).Scan(&made.timestamp) != nil {
			return
		}
		c.mu.Lock()
		c.commits = append(c.commits, made)
		c.mu.Unlock()
	}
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

// expectOrder waits for one more sync point, and checks them all. It gives how many of the lines between them would have broken the order.
func (c *clients) expectOrder() (unsound int) {
	c.t.Helper()
	lines := c.awaitPoint()
	commits := c.seen()
	var widest int64
	for i, line := range lines[1:] {
		widest = max(widest, line-lines[i])
		if breaksOrder(commits, line) {
			c.t.Errorf("the sync point at %d has a commit, and lacks one that was acknowledged before that began", line)
		}
		for passed := lines[i] + 20_000; passed < min(line, lines[i]+10_000_000); passed += 20_000 {
			if breaksOrder(commits, passed) {
				unsound++
			}
		}
	}
	c.t.Logf("%d commits, %d sync points at most %d ms apart, and %d lines that would have broken the order", len(commits), len(lines), widest/1000, unsound)
	return unsound
}

// disturb has one node's clocks jump ahead, and then freezes another with its clocks.
func (c *clients) disturb() {
	t, ctx := c.t, c.t.Context()
	c.awaitPoint()
	for range 4 {
		pgtest.Must(t, c.LoseTime(ctx, -200*time.Millisecond, "server:east-n0"))
		c.awaitPoint()
		pgtest.Must(t, c.Pause(ctx, "server:east-n1"))
		paused := time.Now()
		pgtest.Must(t, trial.Sleep(ctx, 200*time.Millisecond))
		pgtest.Must(t, c.LoseTime(ctx, time.Since(paused), "server:east-n1"))
		pgtest.Must(t, c.Resume(ctx, "server:east-n1"))
		c.awaitPoint()
	}
	if c.expectOrder() == 0 {
		t.Error("the faults put no commits out of order, so nothing was tested")
	}
}

func (c *clients) silent(node int) []string {
	silent, _ := trial.Ask[[]string](c.t.Context(), c.Leaders("east")[node].AdminConninfo, `SELECT silent FROM tidemark.timekeepers()`)
	return silent
}

func (c *clients) awaitHoldup(code, server string) {
	c.t.Helper()
	pgtest.Eventually(c.t, "status says "+code, func() bool {
		var report status.Report
		text, _ := c.Tidemark(c.t.Context(), "status", "--json").Output() // its exit code is the verdict
		return json.Unmarshal(text, &report) == nil &&
			slices.ContainsFunc(report.HoldingBack, func(h status.Holdup) bool { return h.Code == code && h.Server == server })
	})
}

func TestNoSyncPointBreaksTheOrderOfCommitsWhenAClockJumpsOrStands(t *testing.T) {
	startClients(t, rig.Options{}).disturb()
}

// The server keeps its offsets meanwhile, and nobody checks them.
func TestTheOrderHoldsWhenAClockJumpsWhileItsMarkerRestarts(t *testing.T) {
	c, ctx := startClients(t, rig.Options{}), t.Context()
	c.awaitPoint()
	ended, err := trial.Ask[int](ctx, c.Leaders("east")[0].AdminConninfo,
		`SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity WHERE backend_type = 'tidemark marker'`)
	if err != nil || ended != 1 {
		t.Fatalf("%d markers have ended (%v)", ended, err)
	}
	pgtest.Must(t, c.LoseTime(ctx, -200*time.Millisecond, "server:east-n0"))
	c.expectOrder()
}

func TestTheOrderHoldsOnANetworkThatPassesNoDatagrams(t *testing.T) {
	c, ctx := startClients(t, rig.Options{}), t.Context()
	cfg, err := config.Load(c.SiteConfigPath("east"))
	pgtest.Must(t, err)
	pgtest.Must(t, c.Kill(ctx, "coordinator:east", "agent:east"))
	// The test takes their ports, and answers nothing.
	ports := []string{}
	for _, server := range cfg.Cluster("east").Servers() {
		ports = append(ports, server.Listen)
	}
	for _, coordinator := range cfg.Cluster("east").Coordinators {
		ports = append(ports, coordinator.Listen)
	}
	for _, address := range ports {
		socket, err := net.ListenPacket("udp", address)
		pgtest.Must(t, err)
		defer socket.Close()
	}
	pgtest.Must(t, c.Mend(ctx))
	pgtest.Eventually(t, "no timekeeper answers a datagram", func() bool { return len(c.silent(0)) == 3 && len(c.silent(1)) == 3 })
	c.disturb()
}

func TestSyncPointsGoOnWhileTimekeepersAreDeadOrFrozen(t *testing.T) {
	c, ctx := startClients(t, rig.Options{}), t.Context()
	awaitSilent := func(count int) {
		pgtest.Eventually(t, fmt.Sprint(count, " timekeepers are silent"), func() bool { return len(c.silent(1)) == count })
		c.awaitPoint()
	}
	awaitSilent(0)
	pgtest.Must(t, c.Restart(ctx, "agent:east-n0")) // so that the nodes go by a coordinator
	awaitSilent(0)
	pgtest.Must(t, c.Pause(ctx, "coordinator:east-c0"))
	awaitSilent(1)
	pgtest.Must(t, c.Kill(ctx, "coordinator:east-c1"))
	awaitSilent(2)
	pgtest.Must(t, c.Mend(ctx))
	awaitSilent(0)
	pgtest.Must(t, c.Restart(ctx, "coordinator:east", "agent:east-n0"))
	c.expectOrder()
}

// The verdict that ends the outage lies behind more changes than a spool holds.
func TestAnOutageOfOneNodeMayFillTheOthersSpools(t *testing.T) {
	c, ctx := startClients(t, rig.Options{Tune: func(cfg *config.Config) { cfg.Agent.SpoolMiB = 1 }}), t.Context()
	leader := c.Leaders("east")[0]
	pgtest.Must(t, trial.Exec(ctx, leader.AdminConninfo, `CREATE TABLE shard_0.bulk (noise text)`))
	c.awaitPoint()
	pgtest.Must(t, c.Kill(ctx, "server:east-n1"))
	for range 100 {
		pgtest.Must(t, trial.Exec(ctx, leader.AdminConninfo, `INSERT INTO shard_0.bulk SELECT gen_random_uuid() FROM generate_series(1, 2000)`))
	}
	pgtest.Must(t, c.Mend(ctx))
	c.expectOrder()
}

// The server's agent goes down with it, since that would remember the time.
func TestTheOrderHoldsAfterAStartWithAWrongClockWhileOtherProcessesAreDown(t *testing.T) {
	c, ctx := startClients(t, rig.Options{Nodes: 3}), t.Context()
	for _, offset := range []time.Duration{80 * time.Millisecond, -80 * time.Millisecond} {
		for _, down := range [][]string{{"agent:east-n1"}, {"agent:east-n1", "coordinator:east"}} {
			c.awaitPoint()
			pgtest.Must(t, c.Kill(ctx, down...))
			pgtest.Must(t, c.SetClock(ctx, offset, "server:east-n0"))
			pgtest.Must(t, c.Kill(ctx, "east-n0"))
			pgtest.Must(t, trial.Sleep(ctx, time.Second)) // until its ceiling has passed
			pgtest.Must(t, c.Start(ctx, "east-n0"))
			since := time.Now()
			pgtest.Eventually(t, "every node commits", func() bool {
				return !slices.ContainsFunc([]int{0, 1, 2}, func(node int) bool {
					return !slices.ContainsFunc(c.seen(), func(made commit) bool { return made.node == node && made.began.After(since) })
				})
			})
			pgtest.Must(t, c.Mend(ctx))
		}
	}
	c.expectOrder()
}

func TestANodeThatIsFarAheadIsNamedAndTheFleetCanBeLevelled(t *testing.T) {
	c, ctx := startClients(t, rig.Options{}), t.Context()
	leaders := c.Leaders("east")
	c.awaitPoint()
	ahead, err := trial.Ask[int64](ctx, leaders[0].AdminConninfo, `SELECT tidemark.advance_clock(tidemark.clock() + 86400e6::bigint)`)
	pgtest.Must(t, err)
	c.awaitHoldup("clock_unchecked", leaders[0].Name)
	if other, err := trial.Ask[int64](ctx, leaders[1].AdminConninfo, `SELECT tidemark.clock()`); err != nil || time.Until(time.UnixMicro(other)) > fleet.ClockBound {
		t.Fatalf("the other node's clock shows %v (%v)", time.UnixMicro(other), err)
	}
	pgtest.Must(t, trial.Exec(ctx, leaders[1].AdminConninfo, fmt.Sprintf(`SELECT tidemark.advance_clock(%d)`, ahead)))
	c.awaitPoint()
	pgtest.Must(t, c.Restart(ctx, "coordinator:east", "east-n0"))
	c.expectOrder()
}

// The node that restarts has lost the lead, and does not follow the timekeepers that far ahead.
func TestSyncPointsGoOnAfterARestartInAFleetThatIsSomeSecondsAhead(t *testing.T) {
	c, ctx := startClients(t, rig.Options{}), t.Context()
	const lead = 3 * time.Second
	for _, leader := range c.Leaders("east") {
		pgtest.Must(t, trial.Exec(ctx, leader.AdminConninfo, fmt.Sprintf(`SELECT tidemark.advance_clock(tidemark.clock() + %d)`, lead.Microseconds())))
	}
	c.awaitPoint()
	pgtest.Must(t, c.Kill(ctx, "server:east-n1"))
	pgtest.Must(t, trial.Sleep(ctx, lead))
	pgtest.Must(t, c.Mend(ctx))
	c.expectOrder()
}

func TestSyncPointsGoOnWhileANodesClocksRunFast(t *testing.T) {
	c, ctx := startClients(t, rig.Options{}), t.Context()
	c.awaitPoint()
	var gaining sync.WaitGroup
	t.Cleanup(gaining.Wait)
	gaining.Go(func() {
		for last := time.Now(); trial.Sleep(ctx, 5*time.Millisecond) == nil; {
			gain := time.Since(last) * 4 / 100
			last = time.Now()
			if err := c.LoseTime(ctx, -gain, "server:east-n1"); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}
	})
	for range 20 {
		c.awaitPoint()
	}
	c.expectOrder()
}
