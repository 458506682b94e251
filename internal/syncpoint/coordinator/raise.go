package coordinator

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

const (
	// securedEvery bounds how often the secured watermark is written to etcd, while no client waits for it.
	securedEvery = 50 * time.Millisecond
	// maxRaises bounds the writes of the watermark that are on their way at once.
	maxRaises = 8
)

// raiser is one run of keepSecured.
type raiser struct {
	*round
	// tail is what etcd will hold once the writes on their way have succeeded.
	tail    store.Secured
	flights int
	landed  chan fleet.Timestamp // 0 for a write that failed
	broken  bool                 // one has, so all that follow it will
}

// keepSecured raises the secured watermark in etcd until ctx ends. While the standby is in step, the sync points themselves are about
// as new, and it writes nothing. But while clients wait, it writes as soon as the nodes have reported, and behind writes that are still on their way.
func (r *round) keepSecured(ctx context.Context) error {
	return supervise.Retry(ctx, r.log, "storing the secured watermark", func(ctx context.Context) (err error) {
		w := raiser{round: r, landed: make(chan fleet.Timestamp, maxRaises), broken: true}
		for tick := time.Tick(securedEvery); ; {
			var reported <-chan struct{}
			awaited := r.store.Awaited()
			if awaited {
				reported = r.holdings.news()
			}
			if err := w.raise(ctx, awaited); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case through := <-w.landed:
				w.flights--
				w.broken = w.broken || through == 0
				r.secured.Store(max(r.secured.Load(), int64(through)))
			case <-reported:
			case <-tick:
			}
		}
	})
}

// raise writes what the nodes' reports come to, if that is news.
func (w *raiser) raise(ctx context.Context, awaited bool) (err error) {
	if w.broken && w.flights == 0 {
		if w.tail, err = w.store.Secured(ctx); err != nil {
			return err
		}
		w.broken = false
		w.secured.Store(int64(w.tail.Through))
	}
	if w.broken || w.flights == maxRaises {
		return nil
	}
	w.holdings.writing.Lock()
	defer w.holdings.writing.Unlock()
	through, stranded := w.holdings.judge(w.authority.Role.Nodes, w.tail.Through, barrier.OrderOf(w.authority.Role, w.tail.Through))
	proposed := fleet.Timestamp(w.proposed.Load())
	rises := through > max(w.tail.Through, proposed)
	switch {
	case rises && awaited && !stranded && w.tail.CanBeFollowed():
		w.mostSecured.raise(through)
		var send func(context.Context) bool
		w.tail, send = w.store.SecureNext(w.authority, w.tail, through)
		w.flights++
		go func() {
			if !send(ctx) {
				through = 0
			}
			w.landed <- through
		}()
	case w.flights == 0 && (rises || stranded != w.tail.Stranded && w.tail.Through > proposed):
		w.mostSecured.raise(through)
		if w.tail, err = w.store.Secure(ctx, w.authority, w.tail, through, stranded); err == nil {
			w.secured.Store(int64(w.tail.Through))
		}
	}
	return err
}
