package transport

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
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
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(listener)
}
