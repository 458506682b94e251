package verify

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/replicate/scan"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	hashers = 3
	// burst is how much of the time that was spent on other things may be made up for by reading faster.
	burst = 250 * time.Millisecond
	// briefQueue is how long an audit with no patience waits for a table's lock.
	briefQueue = 250 * time.Millisecond
)

// Interrupted is the code for a scan that gave way to a schema change. It is tried again.
const Interrupted = scan.Interrupted

const afterMigration = "Try again when the migration is over."

// meter counts what is read, and holds the reader to a rate. Its counts may be read at any time.
type meter struct {
	bytesPerSecond int64 // 0 for no bound
	due            time.Time
	rows, bytes    atomic.Int64
}

// spend may sleep, so the caller must hold no snapshot and no lock.
func (m *meter) spend(ctx context.Context, bytes int) error {
	m.bytes.Add(int64(bytes))
	if m.bytesPerSecond <= 0 {
		return ctx.Err()
	}
	if earliest := time.Now().Add(-burst); m.due.Before(earliest) {
		m.due = earliest
	}
	m.due = m.due.Add(time.Duration(float64(bytes) / float64(m.bytesPerSecond) * float64(time.Second)))
	return supervise.Pause(ctx, time.Until(m.due))
}

// gauge counts the bytes of a delta that have been read.
type gauge struct{ size int }

func (g *gauge) Write(b []byte) (int, error) {
	g.size += len(b)
	return len(b), nil
}

func measured(delta *change.Flow) *gauge {
	g := &gauge{len(delta.Head)}
	if delta.Rest != nil {
		delta.Rest = io.TeeReader(delta.Rest, g)
	}
	return g
}

// counter is a scan.Sink that hashes into a tally on other goroutines. The tally is complete once wait has returned.
type counter struct {
	tally   *tally
	meter   *meter
	hashing errgroup.Group
}

func newCounter(t *tally, m *meter) *counter {
	c := &counter{tally: t, meter: m}
	c.hashing.SetLimit(hashers)
	return c
}

func (c *counter) Count(table change.TableID, flow change.Flow, back bool) error {
	progress := func(images int64) {
		if !back {
			c.meter.rows.Add(images)
		}
	}
	if flow.Rest != nil {
		images, err := c.tally.countLong(table, flow, back)
		progress(images)
		return err
	}
	delta := change.Delta(bytes.Clone(flow.Head))
	c.hashing.Go(func() error {
		var images int64
		_ = delta.Each(func(change.Pair) { images++ }) // count reports a bad delta
		progress(images)
		return c.tally.count(table, delta, back)
	})
	return nil
}

func (c *counter) Forget(table change.TableID) error {
	err := c.wait()
	c.tally.forget(table)
	return err
}

func (c *counter) wait() error { return c.hashing.Wait() }

// finish reads the tables of a scan whose sink is the counter, and corrects them to u. It gives those whose rows a
// statement has done away with meanwhile, without logging them. Nothing can be said of those.
func (c *counter) finish(ctx context.Context, s *scan.Scan, tables []int64, u fleet.Timestamp) (gone []int64, err error) {
	if err = s.Read(ctx); err == nil {
		err = s.Correct(ctx, u)
	}
	for _, id := range tables {
		if s.Discarded(change.TableID(id)) {
			gone = append(gone, id)
		}
	}
	return gone, cmp.Or(err, c.wait())
}

// into completes the options of a scan that the counter is to take.
func (c *counter) into(o scan.Options, tables []int64) scan.Options {
	o.Sink, o.Rest = c, c.meter.spend
	for _, id := range tables {
		o.Tables = append(o.Tables, change.TableID(id))
	}
	return o
}

// countAt counts the standby's tables as they were at the published batch u. It gives those that are gone, and the
// newest batch that it has read.
func (a *audit) countAt(ctx context.Context, tables []int64, u fleet.Timestamp, t *tally) (gone []int64, reached fleet.Timestamp, err error) {
	c := newCounter(t, &a.meter)
	options := c.into(a.Scanning, tables)
	if a.patience == 0 {
		options.Patience = briefQueue
	}
	s, err := scan.OnStandby(ctx, options, u)
	if err != nil {
		return nil, 0, err
	}
	defer s.Close()
	gone, err = c.finish(ctx, s, tables, u)
	return gone, s.Clock(), err
}
