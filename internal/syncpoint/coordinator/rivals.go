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
	"github.com/tidemark-db/tidemark/internal/wire"
)

// WatchRivals frees the seat as soon as its holder's process is seen to have ended or fallen silent, which spares the wait for its lease.
// A mistake would cost an election and no more, since a marker is appended only under the present term.
func (c *Coordinator) WatchRivals(ctx context.Context, rivals []config.Coordinator) error {
	return supervise.Retry(ctx, c.log, "watching the elected coordinator", func(ctx context.Context) error {
		return supervise.Follow(ctx, c.store.WatchCoordinator(ctx, c.self.Cluster), func(ctx context.Context, holder store.Elected) error {
			i := slices.IndexFunc(rivals, func(r config.Coordinator) bool { return r.Name == holder.Name })
			if i < 0 || holder.Name == c.self.Name || !c.awaitLoss(ctx, rivals[i].Address) {
				return nil
			}
			c.log.Info("the elected coordinator has ended, or is silent", "name", holder.Name, "term", holder.Term)
			return c.store.Unseat(ctx, c.self.Cluster, holder)
		})
	})
}

// awaitLoss is false if ctx ends first.
func (c *Coordinator) awaitLoss(ctx context.Context, address string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lost := make(chan bool, 2)
	go func() { lost <- awaitExit(ctx, address) }()
	if conn, err := c.Transport.Shared(address); err == nil {
		go func() {
			lost <- awaitSilence(ctx, func(ctx context.Context) error {
				_, err := wire.NewClockClient(conn).Read(ctx, &wire.WallClockRequest{})
				return err
			})
		}()
	}
	return <-lost
}

// A machine that dies closes no connection. Its coordinator counts as lost once it has missed missedProbes in a row. They are counted,
// and not timed, so that a pause of this process is not held against the other.
const (
	probeEvery   = 100 * time.Millisecond
	missedProbes = 6
)

// awaitSilence returns true when a process that has answered a probe stops doing so. Two coordinators that reach etcd and not each other
// therefore do not take the seat from each other in turn.
func awaitSilence(ctx context.Context, probe func(context.Context) error) bool {
	answers := make(chan struct{}, 1)
	go supervise.Every(ctx, probeEvery, func(ctx context.Context) error {
		if probe(ctx) == nil && len(answers) == 0 {
			answers <- struct{}{}
		}
		return nil
	})
	select {
	case <-ctx.Done():
	case <-answers:
	}
	for missed := 0; missed < missedProbes; {
		select {
		case <-ctx.Done():
			return false
		case <-answers:
			missed = 0
		case <-time.After(probeEvery):
			missed++
		}
	}
	return true
}

// awaitExit returns true when an address refuses a connection just after it has closed one. A firewall that always
// refuses is therefore no evidence.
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
