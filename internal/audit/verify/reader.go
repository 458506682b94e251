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
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	hashers = 3
	// burst is how far a reader may get ahead of its rate, or fall behind it and catch up.
	burst = 200 * time.Millisecond
	// How long a reader queues for a lock. One with several tables can go on with fewer instead.
	queueInHaste  = 250 * time.Millisecond
	queueWithMany = 5 * time.Second
	queueWithOne  = time.Minute
)

func queueFor(tables []int64) time.Duration {
	if len(tables) == 1 {
		return queueWithOne
	}
	return queueWithMany
}

// Interrupted is the code for a scan that a schema change has spoiled. It is tried again.
const Interrupted = scan.Interrupted

const afterMigration = scan.AfterMigration

// meter counts what is read, and holds the reader to a rate. Its counts may be read at any time.
type meter struct {
	bytesPerSecond int64 // 0 for no bound
	due            time.Time
	rows, bytes    atomic.Int64
}

// spend counts bytes, and waits until the rate allows them. It is for a caller who holds no lock.
func (m *meter) spend(ctx context.Context, bytes int) error {
	m.charge(bytes)
	return supervise.Pause(ctx, time.Until(m.due))
}

// charge counts bytes, and leaves the wait until m.due to the caller.
func (m *meter) charge(bytes int) {
	m.bytes.Add(int64(bytes))
	m.rest(int64(bytes), 0)
}

// rest moves m.due on by as long as the rate asks for some bytes, or by least if that is longer.
func (m *meter) rest(bytes int64, least time.Duration) {
	if m.bytesPerSecond <= 0 {
		return
	}
	// Time spent on anything else earns only a short burst.
	if earliest := time.Now().Add(-burst); m.due.Before(earliest) {
		m.due = earliest
	}
	m.due = m.due.Add(max(least, time.Duration(float64(bytes)/float64(m.bytesPerSecond)*float64(time.Second))))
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

// reader is a scan that counts rows in a tally.
type reader struct {
	*scan.Reader
	tally   *tally
	meter   *meter
	hashing errgroup.Group
	// counted is the bytes so far. Only those of pieces and of history are held to the rate, since the changes that a renewal counts
	// would grow with the pause.
	counted int
	begun   bool
}

// openReader needs the server, the tables, Past and Queue.
func openReader(ctx context.Context, o scan.Options, t *tally, m *meter) (_ *reader, err error) {
	r := &reader{tally: t, meter: m}
	r.hashing.SetLimit(hashers)
	o.Purpose, o.Count = "verify", r.count
	o.WatchNames = o.WatchNames || len(t.salt) > 0
	if o.Past == scan.Present {
		o.DropColumns = func(id change.TableID, columns map[change.ColumnID]bool) bool {
			return r.hashing.Wait() == nil && t.dropColumns(id, columns)
		}
	}
	r.Reader, err = scan.Open(ctx, o)
	return r, err
}

// openReader begins a scan of the standby, once the rate allows.
func (a *audit) openReader(ctx context.Context, tables []int64, past fleet.Timestamp, t *tally) (*reader, error) {
	if err := a.meter.spend(ctx, 0); err != nil {
		return nil, err
	}
	o := scan.Options{Server: a.Server, Tables: tables, Past: past, Queue: queueFor(tables), WatchNames: a.hasLastWord}
	if a.patience == 0 {
		o.Queue = queueInHaste
	}
	return openReader(ctx, o, t, &a.meter)
}

func (r *reader) close() {
	r.Close()
	_ = r.hashing.Wait() // finish has reported any error that matters
}

// count hashes on other goroutines while the reader goes on.
func (r *reader) count(id change.TableID, flow change.Flow, back bool) error {
	if flow.Rest != nil {
		counted := measured(&flow)
		images, err := r.tally.countLong(id, flow, back)
		if r.counted += counted.size; !back {
			r.meter.rows.Add(images)
		}
		return err
	}
	delta := change.Delta(bytes.Clone(flow.Head))
	r.counted += len(delta)
	r.hashing.Go(func() error {
		if !back {
			var n int64
			_ = delta.Each(func(change.Pair) { n++ }) // count reports a bad delta
			r.meter.rows.Add(n)
		}
		return r.tally.count(id, delta, back)
	})
	return nil
}

// charged holds what work counts to the rate.
func (r *reader) charged(work func() error) error {
	before := r.counted
	defer func() { r.meter.charge(r.counted - before) }()
	return work()
}

// countStored counts the rows that the table holds. unreadable says whether an error of the server's is a finding about the table, which
// must not end the scan of the others.
func (r *reader) countStored(ctx context.Context, id change.TableID, unreadable func(error) bool) error {
	for !r.IsRead(id) {
		if err := r.yield(ctx); err != nil || r.IsRead(id) {
			return err
		}
		var first, pages int64
		err := r.charged(func() (err error) {
			first, pages, err = r.Piece(ctx, id)
			return err
		})
		if err == nil {
			err = r.countMisplaced(ctx, id, first, pages)
		}
		if err != nil && unreadable(err) {
			err = r.GiveUp(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// yield is called before each query. It waits for as long as the rate asks. The first query keeps the locks that came before the snapshot.
func (r *reader) yield(ctx context.Context) error {
	if !r.begun {
		r.begun = true
		return nil
	}
	if wait := time.Until(r.meter.due); wait > burst {
		return r.Pause(ctx, wait)
	}
	return r.Yield(ctx)
}

// finish keeps the snapshot, and completes the tally of it.
func (r *reader) finish(ctx context.Context) error {
	return cmp.Or(r.Finish(ctx), r.hashing.Wait())
}
