package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/measure"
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
	ctx, stop := context.WithCancel(ctx)
	seen := make([][]measure.Progress, len(r.standbys()))
	var watchers sync.WaitGroup
	finish = func() []measure.Progress {
		stop()
		watchers.Wait()
		return slices.Concat(seen...)
	}
	for i, site := range r.standbys() {
		etcd, disconnect, err := r.openEtcd(site)
		if err != nil {
			finish()
			return nil, err
		}
		watchers.Go(func() {
			defer disconnect()
			for trial.Sleep(ctx, securedPause) == nil {
				// A read that fails leaves the age to grow, as it would for an operator.
				if secured, err := etcd.Secured(ctx); err == nil {
					seen[i] = append(seen[i], measure.Progress{Seen: trial.Now(), Through: int64(secured.Through)})
				}
			}
		})
	}
	return finish, nil
}

func (r *run) openEtcd(site string) (etcd *store.Store, disconnect func(), err error) {
	cfg, err := config.Load(r.Lab.SiteConfigPath(site))
	if err != nil {
		return nil, nil, err
	}
	connections, err := transport.New(cfg, "")
	if err != nil {
		return nil, nil, err
	}
	if etcd, err = store.Open(cfg, fleet.ClusterName(site), connections); err != nil {
		connections.Close()
		return nil, nil, err
	}
	return etcd, func() {
		etcd.Close()
		connections.Close()
	}, nil
}
