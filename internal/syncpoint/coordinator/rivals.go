package coordinator

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// WatchRivals frees the seat as soon as its holder's process is seen to have ended, which spares the wait for its lease.
// A mistake would cost an election and no more, since a marker is appended only under the present term.
func (c *Coordinator) WatchRivals(ctx context.Context, rivals []config.Coordinator) error {
	return supervise.Retry(ctx, c.log, "watching the elected coordinator", func(ctx context.Context) error {
		return supervise.Follow(ctx, c.store.WatchCoordinator(ctx, c.self.Cluster), func(ctx context.Context, holder store.Elected) error {
			i := slices.IndexFunc(rivals, func(r config.Coordinator) bool { return r.Name == holder.Name })
			if i < 0 || holder.Name == c.self.Name || !awaitExit(ctx, rivals[i].Address) {
				return nil
			}
			c.log.Info("the elected coordinator has ended", "name", holder.Name, "term", holder.Term)
			return c.store.Unseat(ctx, c.self.Cluster, holder)
		})
	})
}

// awaitExit returns true when an address refuses a connection just after it has closed one. A firewall that always
// refuses is therefore no evidence, and nor is silence: those are left to the lease.
func awaitExit(ctx context.Context, address string) bool {
	dialer := net.Dialer{Timeout: time.Second}
	for listened := false; ; {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if listened && errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
		again := time.Second
		if listened = err == nil; listened {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			_, _ = io.Copy(io.Discard, conn) // a live server too ends it, when it tires of waiting for a handshake
			stop()
			conn.Close()
			again = 50 * time.Millisecond
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(again):
		}
	}
}
