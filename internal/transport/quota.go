package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// These bound every caller.
const (
	maxHeaders       = 16 << 10
	maxStreams       = 1024 // on one connection
	handshakeTimeout = 10 * time.Second
	// maxHandshakes is for connections that have not shown a certificate yet. Each takes a file descriptor.
	maxHandshakes = 1024
)

// These bound what one viewer or one agent can take of a server, over all of its connections. The other roles are trusted
// in full, and do the work of a whole fleet under one name.
const (
	maxConnections = 64
	// maxUnsent is for replies that the caller has asked for and does not read. gRPC keeps those in memory.
	maxUnsent = 32 << 20
)

// quotas keeps an account for each viewer and agent that has connected. Only the authority can add to their number.
type quotas struct {
	maxCalls int32

	mu        sync.Mutex
	accounts  map[identity.Identity]*account
	strangers []net.Conn // in their handshake, oldest first
}

// greet counts a connection until done is called. It makes room by closing the oldest, since an honest handshake is soon over.
func (q *quotas) greet(conn net.Conn) (done func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.strangers) == maxHandshakes {
		q.strangers[0].Close()
		q.strangers = slices.Delete(q.strangers, 0, 1)
	}
	q.strangers = append(q.strangers, conn)
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.strangers = slices.DeleteFunc(q.strangers, func(other net.Conn) bool { return other == conn })
	}
}

type account struct {
	calls atomic.Int32

	mu    sync.Mutex
	conns []*meteredConn // oldest first
}

// of gives nil for a caller who has no quota.
func (q *quotas) of(info credentials.AuthInfo) *account {
	tls, ok := info.(credentials.TLSInfo)
	if !ok || len(tls.State.PeerCertificates) == 0 {
		return nil
	}
	who, err := identity.Of(tls.State.PeerCertificates[0])
	if err != nil || who.Role.IsTrustedInFull() {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.accounts[who] == nil {
		q.accounts[who] = &account{}
	}
	return q.accounts[who]
}

// BoundedServer gives the options of a server that admits any holder in the deployment, and bounds what each can cost it.
// No request may be over maxRequest bytes, and a viewer or an agent may have maxCalls under way at once. admit, if it is not
// nil, judges a call before any of its request has been read, and must not block.
func (t *Transport) BoundedServer(maxRequest, maxCalls int, admit func(ctx context.Context, method string) error) []grpc.ServerOption {
	q := &quotas{maxCalls: int32(maxCalls), accounts: map[identity.Identity]*account{}}
	return []grpc.ServerOption{
		grpc.Creds(meteredCredentials{t.serverCredentials(), q}), grpc.ConnectionTimeout(handshakeTimeout),
		grpc.MaxRecvMsgSize(maxRequest), grpc.MaxHeaderListSize(maxHeaders), grpc.MaxConcurrentStreams(maxStreams),
		grpc.ForceServerCodecV2(newFrugalCodec()),
		grpc.StaticStreamWindowSize(SmallWindow), grpc.StaticConnWindowSize(SmallWindow),
		grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
			if admit != nil {
				if err := admit(ctx, call.FullMethodName); err != nil {
					return nil, wire.ToStatus(err)
				}
			}
			return ctx, q.begin(ctx)
		}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			reply, err := handle(ctx, request)
			if message, ok := reply.(proto.Message); ok && err == nil {
				q.charge(ctx, proto.Size(message))
			}
			return reply, err
		}),
	}
}

func (q *quotas) ofCall(ctx context.Context) (*account, net.Addr) {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return nil, nil
	}
	return q.of(caller.AuthInfo), caller.Addr
}

// begin counts a call until its context ends.
func (q *quotas) begin(ctx context.Context) error {
	a, _ := q.ofCall(ctx)
	if a == nil {
		return nil
	}
	if a.calls.Add(1) > q.maxCalls {
		a.calls.Add(-1)
		return status.Errorf(codes.ResourceExhausted, "this certificate already has %d calls under way here", q.maxCalls)
	}
	context.AfterFunc(ctx, func() { a.calls.Add(-1) })
	return nil
}

// charge notes a reply that is about to be sent. If the caller has left too much unread, its connection is closed, which
// frees all that waits on it.
func (q *quotas) charge(ctx context.Context, size int) {
	a, from := q.ofCall(ctx)
	if a == nil {
		return
	}
	var unsent int64
	var used *meteredConn
	a.mu.Lock()
	for _, c := range a.conns {
		if c.RemoteAddr().String() == from.String() {
			used = c
			c.unsent.Add(int64(size))
		}
		unsent += c.unsent.Load()
	}
	a.mu.Unlock()
	if used != nil && unsent > maxUnsent {
		used.Close()
	}
}

type meteredCredentials struct {
	credentials.TransportCredentials
	quotas *quotas
}

// ServerHandshake makes room for a connection by closing the holder's oldest. After a partition the old ones are dead, and
// refusing the new one would keep an honest caller out until they had timed out.
func (m meteredCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	done := m.quotas.greet(raw)
	conn, info, err := m.TransportCredentials.ServerHandshake(raw)
	done()
	a := m.quotas.of(info)
	if err != nil || a == nil {
		return conn, info, err
	}
	metered := &meteredConn{Conn: conn, account: a}
	a.mu.Lock()
	a.conns = append(a.conns, metered)
	surplus := slices.Clone(a.conns[:max(len(a.conns)-maxConnections, 0)])
	a.mu.Unlock()
	for _, old := range surplus {
		old.Close()
	}
	return metered, info, nil
}

type meteredConn struct {
	net.Conn
	account *account
	unsent  atomic.Int64
}

func (c *meteredConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	if c.unsent.Add(-int64(n)) < 0 {
		c.unsent.Store(0) // headers and streams are written without having been charged
	}
	return n, err
}

func (c *meteredConn) Close() error {
	c.account.mu.Lock()
	c.account.conns = slices.DeleteFunc(c.account.conns, func(other *meteredConn) bool { return other == c })
	c.account.mu.Unlock()
	return c.Conn.Close()
}
