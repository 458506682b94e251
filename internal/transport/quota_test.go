package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// waitingFeed answers each request with a frame, and keeps its streams open.
type waitingFeed struct{ wire.UnimplementedFeedServer }

func (waitingFeed) Ship(stream wire.Feed_ShipServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(&wire.Frame{}); err != nil {
			return err
		}
	}
}

func TestACallerIsBoundedInSizeCallsAndConnections(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	s := &site{T: t, address: listener.Addr().String()}
	s.cfg = newConfig(t, "payments", s.address)
	server := s.as(s.cfg, "east-a").NewServer()
	wire.RegisterFeedServer(server, waitingFeed{})
	go server.Serve(listener)
	defer server.Stop()
	twin := s.as(s.cfg, "west-a")
	dial := func() *grpc.ClientConn {
		conn, err := twin.Dial(s.address)
		pgtest.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		// A handshake that runs out of time on a starved machine would fail the first call, and say nothing of the bounds.
		pgtest.Eventually(t, "the connection is made", func() bool {
			conn.Connect()
			return conn.GetState() == connectivity.Ready
		})
		return conn
	}
	ask := func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) error {
		stream, err := wire.NewFeedClient(conn).Ship(ctx)
		if err == nil {
			_ = stream.SendMsg(request)
			_, err = stream.Recv()
		}
		return err
	}

	first := dial()
	if err := ask(t.Context(), first, wrapperspb.Bytes(make([]byte, 8<<20))); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a request of 8 MiB: %v", err)
	}
	swelling := &wire.Overlap{Snapshots: make([]*wire.CopySnapshot, 500_000)}
	if err := ask(t.Context(), first, &wire.ShipRequest{Request: &wire.ShipRequest_Open{Open: &wire.ShipOpen{Overlap: swelling}}}); err == nil {
		t.Error("a request of half a million messages was decoded")
	}

	ctx, endCalls := context.WithCancel(t.Context())
	calls := 0
	for calls < 1000 && ask(ctx, first, &wire.ShipRequest{}) == nil {
		calls++
	}
	if calls == 0 || calls > spareCalls {
		t.Errorf("one certificate could keep %d calls open", calls)
	}
	if err := ask(ctx, dial(), &wire.ShipRequest{}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("one more call, on another connection: %v", err)
	}
	endCalls()
	works := func(conn *grpc.ClientConn) {
		pgtest.Eventually(t, "a call is admitted", func() bool {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			return ask(ctx, conn, &wire.ShipRequest{}) == nil
		})
	}
	for range maxConnections {
		works(dial())
	}
	pgtest.Eventually(t, "the oldest connection is closed", func() bool { return first.GetState() != connectivity.Ready })
}

func TestHTTPBoundsRequestsAndConnections(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	go ServeHTTPOn(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(r.Body); err != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}), listener)
	// answer sends a request from one of loopback's addresses. The connection stays open.
	answer := func(from, request string) string {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", listener.Addr().String())
		pgtest.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		_, _ = io.WriteString(conn, request)
		line := make([]byte, len("HTTP/1.1 200"))
		_, _ = io.ReadFull(conn, line)
		return string(bytes.TrimRight(line[len("HTTP/1.1 "):], "\x00"))
	}
	const get = "GET / HTTP/1.1\r\nHost: x\r\n"
	if code := answer("127.0.0.1", get+"Long: "+strings.Repeat("x", 100<<10)+"\r\n\r\n"); code == "200" {
		t.Error("a header of 100 KiB was read")
	}
	if code := answer("127.0.0.1", get+"Content-Length: 1\r\n\r\nx"); code != "413" {
		t.Errorf("a body gave %q", code)
	}
	open := 0
	for open < 500 && answer("127.0.0.2", get+"\r\n") == "200" {
		open++
	}
	if open != maxHTTPConnectionsPerHost {
		t.Errorf("one host could keep %d connections open", open)
	}
	if code := answer("127.0.0.3", get+"\r\n"); code != "200" {
		t.Errorf("another host got %q", code)
	}
}
