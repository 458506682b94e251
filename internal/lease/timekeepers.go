package lease

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/timekeeper"
)

// enlistPatience is how long a renewal waits for timekeepers that it has never reached. Later answers serve the next renewal.
const enlistPatience = 50 * time.Millisecond

// ways are the last that were found, by the timekeepers' names.
type ways struct {
	mu    sync.Mutex
	found map[string]timekeeper.Way
}

// nameTimekeepers tells the server whom to ask for the time, and looks for timekeepers that have restarted.
func (k *keeper) nameTimekeepers(ctx context.Context) error {
	if !k.role.Upgraded() || k.env.Transport == nil {
		return nil
	}
	all := timekeeper.Of(k.env.Config, k.role)
	first := k.ways.found == nil
	if first {
		k.ways.found = map[string]timekeeper.Way{}
	}
	var asking sync.WaitGroup
	for _, p := range all {
		patience := askPatience(k.role)
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
			defer cancel()
			if way, err := p.Enlist(ctx, k.env.Transport); err == nil {
				k.ways.mu.Lock()
				defer k.ways.mu.Unlock()
				k.ways.found[p.Name] = way
			}
		})
	}
	if first {
		done := make(chan struct{})
		go func() { asking.Wait(); close(done) }()
		select {
		case <-done:
		case <-time.After(enlistPatience):
		}
	}
	hosts, ports, keys := []string{}, []int32{}, [][]byte{}
	k.ways.mu.Lock()
	for _, p := range all {
		way := k.ways.found[p.Name]
		hosts, ports, keys = append(hosts, way.Address.Addr().String()), append(ports, int32(way.Address.Port())), append(keys, append([]byte{}, way.Key...))
	}
	k.ways.mu.Unlock()
	_, err := k.conn.Exec(ctx, `SELECT tidemark.lease_timekeepers($1, $2, $3)`, hosts, ports, keys)
	return err
}
