package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// method is one kind of PostgreSQL's own replication.
type method interface {
	setUp(ctx context.Context) error
	// replayed is SQL for a standby: the position in its primary's WAL that it has applied, and cannot lose.
	replayed() string
	// toggle is what a standby runs to connect to its primary, or to let go of it.
	toggle(primary rig.Server, on bool) []string
}

const (
	// heartbeat is a table to write to when nothing else does, because replay only moves with a commit.
	heartbeat = "public.bench_heartbeat"
	// pollEvery is how often a standby is asked how far it has come. It adds half of this to a peer's age.
	pollEvery = 4 * time.Millisecond
)

// builtIn watches a peer. It has no sync points, so its age is that of its slowest node.
type builtIn struct {
	*trial.Trial
	method   method
	cancel   context.CancelFunc
	watchers sync.WaitGroup

	mu   sync.Mutex
	seen map[string][]measure.Progress // by the primary's name
}

func (b *builtIn) start(ctx context.Context) error {
	ctx, b.cancel = context.WithCancel(ctx)
	b.seen = map[string][]measure.Progress{}
	if err := onEach(ctx, b.Lab.Servers(), func(ctx context.Context, _ int, server rig.Server) error {
		return trial.Exec(ctx, server.AdminConninfo, "CREATE TABLE "+heartbeat+" ()")
	}); err != nil {
		return err
	}
	if err := b.method.setUp(ctx); err != nil {
		return err
	}
	standbys := b.Lab.Leaders(topology.West)
	for i, primary := range b.Lab.Leaders(topology.East) {
		b.watchers.Go(func() {
			for trial.Sleep(ctx, pollEvery) == nil {
				b.watch(ctx, primary.Name, standbys[i].AdminConninfo)
			}
		})
	}
	return nil
}

// watch polls until something fails. The age then grows until a new connection works.
func (b *builtIn) watch(ctx context.Context, primary, standby string) {
	conn, err := pgx.Connect(ctx, standby)
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	sql := "SELECT coalesce(" + b.method.replayed() + " - '0/0', 0)::bigint"
	for last, position := int64(0), int64(0); conn.QueryRow(ctx, sql).Scan(&position) == nil; time.Sleep(pollEvery) {
		if position > last {
			b.mu.Lock()
			b.seen[primary] = append(b.seen[primary], measure.Progress{Seen: trial.Now(), Through: position})
			b.mu.Unlock()
			last = position
		}
	}
}

func (b *builtIn) stop() {
	b.cancel()
	b.watchers.Wait()
}

func (b *builtIn) progress() map[string][]measure.Progress {
	b.mu.Lock()
	defer b.mu.Unlock()
	progress := map[string][]measure.Progress{}
	for primary, seen := range b.seen {
		progress[primary] = slices.Clone(seen)
	}
	return progress
}

func (b *builtIn) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*trial.Patience)
	defer cancel()
	return onEach(ctx, b.Lab.Leaders(topology.East), func(ctx context.Context, _ int, primary rig.Server) error {
		position, err := trial.Ask[int64](ctx, primary.AdminConninfo,
			"INSERT INTO "+heartbeat+" DEFAULT VALUES RETURNING (pg_current_wal_insert_lsn() - '0/0')::bigint")
		for ; err == nil; err = trial.Sleep(ctx, pollEvery) {
			b.mu.Lock()
			seen := b.seen[primary.Name]
			b.mu.Unlock()
			if len(seen) > 0 && seen[len(seen)-1].Through >= position {
				return nil
			}
		}
		return fmt.Errorf("the standby of %s did not catch up: %w", primary.Name, err)
	})
}

func (b *builtIn) halt(ctx context.Context) error {
	if err := b.toggle(ctx, false); err != nil {
		return err
	}
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return onEach(ctx, b.Lab.Leaders(topology.East), func(ctx context.Context, _ int, primary rig.Server) error {
			senders, err := trial.Ask[int](ctx, primary.AdminConninfo, "SELECT count(*) FROM pg_stat_replication")
			if senders > 0 {
				return errors.New(primary.Name + " still sends")
			}
			return err
		})
	})
}

func (b *builtIn) resume(ctx context.Context) error { return b.toggle(ctx, true) }

func (b *builtIn) toggle(ctx context.Context, on bool) error {
	primaries := b.Lab.Leaders(topology.East)
	return onEach(ctx, b.Lab.Leaders(topology.West), func(ctx context.Context, i int, standby rig.Server) error {
		return trial.Exec(ctx, standby.AdminConninfo, b.method.toggle(primaries[i], on)...)
	})
}

func (b *builtIn) conclude(ctx context.Context, _, _ int64) error {
	if err := b.Quiesce(ctx); err != nil {
		return err
	}
	if err := b.catchUp(ctx); err != nil {
		return err
	}
	return errors.Join(b.CaptureTables(ctx, topology.East, oracle.Everything), b.CaptureTables(ctx, topology.West, oracle.Everything))
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// logical is one publication and one subscription a node, which is the most that keeps transactions whole. It sends
// binary values and only keys for old rows, and applies without waiting for the disk; asking for its progress flushes.
type logical struct{ *trial.Trial }

func (l logical) setUp(ctx context.Context) error {
	primaries, standbys := l.Lab.Leaders(topology.East), l.Lab.Leaders(topology.West)
	if err := l.Layout.Create(ctx, trial.Conninfos(standbys)); err != nil {
		return err
	}
	return onEach(ctx, standbys, func(ctx context.Context, i int, standby rig.Server) error {
		if err := trial.Exec(ctx, primaries[i].AdminConninfo, "CREATE PUBLICATION bench FOR ALL TABLES"); err != nil {
			return err
		}
		return trial.Exec(ctx, standby.AdminConninfo, "CREATE SUBSCRIPTION bench CONNECTION "+quote(l.Lab.ConninfoFrom(topology.West, primaries[i].Name))+
			" PUBLICATION bench WITH (copy_data = false, binary = true, streaming = on, synchronous_commit = off)")
	})
}

func (logical) replayed() string {
	return "pg_replication_origin_progress((SELECT 'pg_' || oid FROM pg_subscription), true)"
}

func (logical) toggle(_ rig.Server, on bool) []string {
	if on {
		return []string{"ALTER SUBSCRIPTION bench ENABLE"}
	}
	return []string{"ALTER SUBSCRIPTION bench DISABLE"}
}

// physical is asynchronous streaming through a slot, to a hot standby. That replays only what it has flushed.
type physical struct{ *trial.Trial }

func (p physical) setUp(ctx context.Context) error {
	primaries := p.Lab.Leaders(topology.East)
	return onEach(ctx, p.Lab.Leaders(topology.West), func(ctx context.Context, i int, standby rig.Server) error {
		if err := p.Lab.CloneStandby(ctx, standby.Name, primaries[i].Name, "bench"); err != nil {
			return err
		}
		return trial.Exec(ctx, standby.AdminConninfo, append([]string{"ALTER SYSTEM SET primary_slot_name = 'bench'"}, p.toggle(primaries[i], true)...)...)
	})
}

func (physical) replayed() string { return "pg_last_wal_replay_lsn()" }

func (p physical) toggle(primary rig.Server, on bool) []string {
	conninfo := ""
	if on {
		conninfo = p.Lab.ConninfoFrom(topology.West, primary.Name)
	}
	return []string{"ALTER SYSTEM SET primary_conninfo = " + quote(conninfo), "SELECT pg_reload_conf()"}
}
