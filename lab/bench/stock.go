package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// StockTimes are those of PostgreSQL alone, with the same replicas and under the same load, in milliseconds.
type StockTimes struct {
	CommitP99  float64 `json:"commit_p99_ms"`
	BulkUpdate float64 `json:"bulk_update_ms"`
	// Move is the gap in commits at a planned leader move.
	Move float64 `json:"move_ms"`
}

// timeStock measures them on a lab of its own.
func (h badHour) timeStock(ctx context.Context, o Options) (stock StockTimes, err error) {
	o.Peer, o.Dir = None, filepath.Join(o.Dir, "stock")
	h.random = rand.New(rand.NewPCG(o.Seed, 2)) // so that the window's draws are the same without this
	if h.run, err = start(ctx, o); err != nil {
		return stock, err
	}
	defer func() { err = errors.Join(err, h.close(), os.RemoveAll(o.Dir)) }()
	load, err := h.StartLoad(ctx, payments.Load{Rate: o.Rate, Workers: Workers(o.Rate, o.Nodes), Unreplicated: true})
	if err != nil {
		return stock, err
	}
	if err := trial.Sleep(ctx, o.Warmup+h.minute()); err != nil {
		return stock, err
	}
	calm := measure.Tally{From: trial.Now() - h.minute().Microseconds(), To: trial.Now()}
	if began := time.Now(); h.wants(bulkUpdateEvent) {
		if err := h.bulkUpdate(ctx); err != nil {
			return stock, err
		}
		stock.BulkUpdate = measure.Milliseconds(time.Since(began))
	}
	// This comes last, since the load of a plain lab does not follow a leader.
	gap, err := h.timeMove(ctx)
	if err = errors.Join(err, load.Abort()); err != nil {
		return stock, err
	}
	_, err = trial.Measure(h.Record.TransferFiles(), &calm, nil)
	stock.CommitP99, stock.Move = calm.Traffic().CommitP99, measure.Milliseconds(gap)
	return stock, err
}

// timeMove moves a leader while it tries to commit on each of the node's servers.
func (h *badHour) timeMove(ctx context.Context) (longest time.Duration, err error) {
	node := h.drawNode(topology.East, 1)
	var mu sync.Mutex
	last := time.Now()
	beat := func() {
		mu.Lock()
		defer mu.Unlock()
		longest, last = max(longest, time.Since(last)), time.Now()
	}
	trying, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	for _, server := range h.Lab.Servers() {
		if server.Cluster+"-"+server.Node != node {
			continue
		}
		writers.Go(func() {
			for trial.Sleep(trying, 20*time.Millisecond) == nil {
				if trial.Exec(trying, server.Conninfo, `BEGIN READ WRITE; SELECT pg_logical_emit_message(true, 'probe', ''); COMMIT`) == nil {
					beat()
				}
			}
		})
	}
	err = h.Lab.MoveLeader(ctx, node, rig.Move{How: rig.Planned})
	beat()
	stop()
	writers.Wait()
	return longest, err
}
