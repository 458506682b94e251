package bench

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// securedPause is the rest between two reads of the secured watermark.
const securedPause = 20 * time.Millisecond

// watchSecured reads the secured watermark from the standby's region again and again, as "tidemark status" reads it once.
// The function that it gives ends the watch, and lists what was seen.
func (r *run) watchSecured(ctx context.Context) (finish func() []measure.Progress, err error) {
	if r.Peer != Tidemark {
		return func() []measure.Progress { return nil }, nil
	}
	cfg, err := config.Load(r.Lab.SiteConfigPath(topology.West))
	if err != nil {
		return nil, err
	}
	connections, err := transport.New(cfg, "")
	if err != nil {
		return nil, err
	}
	etcd, err := store.Open(cfg, topology.West, connections)
	if err != nil {
		connections.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	var seen []measure.Progress
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for trial.Sleep(ctx, securedPause) == nil {
			// A read that fails leaves the age to grow, as it would for an operator.
			if secured, err := etcd.Secured(ctx); err == nil {
				seen = append(seen, measure.Progress{Seen: trial.Now(), Through: int64(secured.Through)})
			}
		}
	})
	return sync.OnceValue(func() []measure.Progress {
		stop()
		watcher.Wait()
		etcd.Close()
		connections.Close()
		return seen
	}), nil
}
