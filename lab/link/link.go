package link

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// abandonCheck is how often a connection that is waiting to cross a partition is checked for a caller who has left.
const abandonCheck = 250 * time.Millisecond

// Route is one port of the link, and where it leads.
type Route struct {
	Listener net.Listener
	Target   string
	To       Place
	// From tells where a connection comes from. One whose origin is unknown is refused.
	From func(*net.TCPConn) (Place, bool)
}

// Link carries connections under conditions that can change at any time.
type Link struct {
	log     *slog.Logger
	current atomic.Pointer[era]
}

// era is the conditions from one change to the next.
type era struct {
	Conditions
	over chan struct{}

	mu   sync.Mutex
	busy map[Path]time.Time // when each capped path will have sent all that it was given
}

// New makes a link.
func New(conditions Conditions, log *slog.Logger) *Link {
	l := &Link{log: log}
	l.Set(conditions)
	return l
}

// Set changes the conditions, for open connections too.
func (l *Link) Set(conditions Conditions) {
	if old := l.current.Swap(&era{Conditions: conditions, over: make(chan struct{}), busy: map[Path]time.Time{}}); old != nil {
		close(old.over)
	}
}

// transmit books n bytes, ready at the given time, on a path. It says when they will have left and arrived.
func (e *era) transmit(path Path, ready time.Time, n int) (left, arrived time.Time) {
	left = ready
	if path.Bandwidth > 0 {
		e.mu.Lock()
		if busy := e.busy[path]; busy.After(left) {
			left = busy
		}
		left = left.Add(time.Duration(int64(n) * int64(time.Second) / path.Bandwidth))
		e.busy[path] = left
		e.mu.Unlock()
	}
	return left, left.Add(path.crossing())
}

// Serve carries the routes' connections until ctx ends.
func (l *Link) Serve(ctx context.Context, routes []Route) {
	var all sync.WaitGroup
	for _, route := range routes {
		context.AfterFunc(ctx, func() { route.Listener.Close() })
		all.Go(func() {
			for {
				conn, err := route.Listener.Accept()
				if errors.Is(err, net.ErrClosed) {
					return
				} else if err != nil {
					l.log.Error("could not accept", "address", route.Listener.Addr(), "error", err)
					sleep(ctx, 100*time.Millisecond)
					continue
				}
				all.Go(func() { l.carry(ctx, route, conn.(*net.TCPConn)) })
			}
		})
	}
	all.Wait()
}

func (l *Link) carry(ctx context.Context, route Route, caller *net.TCPConn) {
	defer caller.Close()
	accepted := time.Now()
	from, known := route.From(caller)
	if !known {
		l.log.Warn("refused a connection of unknown origin", "target", route.Target)
		return
	}
	// The kernel has already told the caller that it is connected. The handshake's round trip is paid here instead,
	// before any of its bytes are read.
	if !l.handshake(ctx, caller, from, route.To, accepted) {
		return
	}
	dialled, err := new(net.Dialer).DialContext(ctx, "tcp", route.Target)
	if err == nil {
		defer dialled.Close()
	}
	if !l.handshake(ctx, caller, route.To, from, time.Now()) || err != nil {
		_ = caller.SetLinger(0)
		return
	}
	callee := dialled.(*net.TCPConn)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { caller.Close(); callee.Close() })
	var both sync.WaitGroup
	both.Go(func() { newFlow(l, from, route.To).run(ctx, caller, callee, cancel) })
	newFlow(l, route.To, from).run(ctx, callee, caller, cancel)
	both.Wait()
}

// handshake takes one packet of a handshake across. It gives up if the caller does so during a partition: on a real
// network such a caller was never connected, so nothing that it wrote may arrive.
func (l *Link) handshake(ctx context.Context, caller *net.TCPConn, from, to Place, sent time.Time) bool {
	for {
		if !sleep(ctx, time.Until(sent.Add(l.current.Load().path(from, to).crossing()))) {
			return false
		}
		now := l.current.Load()
		if !now.severs(from, to) {
			return true
		}
		select {
		case <-now.over:
		case <-ctx.Done():
		case <-time.After(abandonCheck):
		}
		if hungUp(caller) {
			return false
		}
		sent = time.Now()
	}
}

func hungUp(conn *net.TCPConn) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return true
	}
	var ready int
	err = raw.Control(func(fd uintptr) {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || ready > 0
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
