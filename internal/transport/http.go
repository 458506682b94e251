package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// Anyone who can reach a plain HTTP address may use it. The bound for one address keeps a single caller from taking every
// connection, and so from making a load balancer think that the primary is down.
const (
	maxHTTPConnections        = 1024
	maxHTTPConnectionsPerHost = 64
	httpReadTimeout           = 5 * time.Second
	httpWriteTimeout          = 30 * time.Second
	httpIdleTimeout           = time.Minute
)

// ServeHTTP serves plain HTTP until ctx ends. With no address it returns at once.
func ServeHTTP(ctx context.Context, handler http.Handler, address string) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return problem.New(problem.BadConfig, "cannot listen on %s: %w", address, err).
			WithHint("Check that the address under \"http\" is this machine's and that no other process holds it.")
	}
	return ServeHTTPOn(ctx, handler, listener)
}

// ServeHTTPOn is ServeHTTP on a listener. It bounds the connections, and the size and the time of each request.
func ServeHTTPOn(ctx context.Context, handler http.Handler, listener net.Listener) error {
	open := httpConnections{byHost: map[string]int{}}
	server := &http.Server{
		Handler: http.MaxBytesHandler(handler, 0), MaxHeaderBytes: maxHeaders, ConnState: open.count,
		ReadTimeout: httpReadTimeout, WriteTimeout: httpWriteTimeout, IdleTimeout: httpIdleTimeout,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(listener)
}

type httpConnections struct {
	mu     sync.Mutex
	all    int
	byHost map[string]int
}

// count closes a new connection that is one too many. The server then reports it as closed, like any other.
func (h *httpConnections) count(conn net.Conn, state http.ConnState) {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	h.mu.Lock()
	defer h.mu.Unlock()
	switch state {
	case http.StateNew:
		h.all++
		h.byHost[host]++
		if h.all > maxHTTPConnections || h.byHost[host] > maxHTTPConnectionsPerHost {
			conn.Close()
		}
	case http.StateClosed, http.StateHijacked:
		h.all--
		h.byHost[host]--
		if h.byHost[host] == 0 {
			delete(h.byHost, host)
		}
	}
}
