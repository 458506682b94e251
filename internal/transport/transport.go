// Package transport opens the connections between Tidemark's processes.
//
// Unless TLS is disabled, both ends prove who they are, and every call is checked against the caller's role and its
// version of the protocol before a handler sees it.
package transport

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// window is the credit that a receiver extends to each stream, and so the most that it buffers. It allows 200 MB/s
	// at a round trip of 80 ms.
	window = 16 << 20
	// SmallWindow is for the directions that carry no rows. Any fixed window turns off gRPC's estimate of the link, which
	// answers each lone message with a ping, and so triples the packets of a quiet stream.
	SmallWindow = 1 << 20
	// spareCalls is how many calls a viewer or an agent may have under way at one process, beside a copy's workers. Many of
	// them take a connection to PostgreSQL.
	spareCalls = 16
	// maxRequest has room for the largest list of rows that a verification asks its twin for.
	maxRequest = 5 << 20
	// maxMessage bounds any one reply. Larger things travel in pieces.
	maxMessage = 64 << 20
	// A peer that has gone silent is given up after pingEvery + pingTimeout. gRPC allows no shorter pingEvery.
	pingEvery   = 10 * time.Second
	pingTimeout = 5 * time.Second
)

// Transport dials and serves on behalf of one process or person.
type Transport struct {
	who     identity.Identity
	keyring *identity.Keyring // nil for plain text
	config  *config.Config
	// processes indexes the configuration by address, for those who dial a whole fleet.
	processes func() map[string]identity.Applicant

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
	ahead []*grpc.ClientConn // see DialAhead
}

// New prepares a transport for the holder of this name. A person who gives no name is "operator" if that certificate
// can be read, and otherwise "viewer".
func New(cfg *config.Config, name string) (*Transport, error) {
	t := &Transport{config: cfg, conns: map[string]*grpc.ClientConn{}}
	t.processes = sync.OnceValue(func() map[string]identity.Applicant { return byAddress(cfg) })
	if cfg.TLS.Disabled {
		t.who = identity.Identity{Deployment: cfg.Deployment, Role: identity.Operator, Name: cmp.Or(name, localUser())}
		return t, nil
	}
	var err error
	if t.keyring, err = identity.Open(cfg.TLS.Dir, cmp.Or(name, defaultPerson(cfg.TLS.Dir))); err != nil {
		return nil, err
	}
	if t.who = t.keyring.Identity(); t.who.Deployment != cfg.Deployment {
		return nil, problem.New(problem.BadConfig, "cannot use a certificate of deployment %q for %q", t.who.Deployment, cfg.Deployment).
			WithHint("Check tls.dir in %s.", cfg.Path)
	}
	return t, nil
}

// Reconnect makes a connection come back quickly once its peer does.
func Reconnect() grpc.DialOption {
	return grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
		MinConnectTimeout: 3 * time.Second,
	})
}

// FollowEtcdMember makes a connection look the member's address up in the configuration whenever it connects. So a member can
// move to another machine with no restart of the processes that use it.
func (t *Transport) FollowEtcdMember(member config.EtcdMember) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if fresh, err := t.config.Reload(); err == nil && fresh != t.config {
			if now, err := fresh.EtcdMember(member.Name); err == nil && now.Client != member.Client {
				address = now.Client
			}
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
}

// Dial gives a connection of its own, which the caller closes. A long stream should have one: after a silent partition
// a fresh connection works at once, while an old one sits out TCP's back-off.
func (t *Transport) Dial(address string) (*grpc.ClientConn, error) {
	if conn := t.readyAhead(address); conn != nil {
		return conn, nil
	}
	return t.dial(address)
}

const scheme = "passthrough:///"

func (t *Transport) dial(address string) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if t.keyring != nil {
		peer := t.expected(address)
		security = t.watchedTLS(t.keyring.ClientTLS(peer.Role, peer.Name))
	}
	return grpc.NewClient(scheme+address,
		grpc.WithTransportCredentials(security),
		grpc.WithPerRPCCredentials(spoken),
		Reconnect(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingEvery, Timeout: pingTimeout}),
		grpc.WithInitialWindowSize(window), grpc.WithInitialConnWindowSize(window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessage)))
}

// Shared gives a connection that lasts as long as the transport, for short calls.
func (t *Transport) Shared(address string) (*grpc.ClientConn, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if conn := t.conns[address]; conn != nil {
		return conn, nil
	}
	conn, err := t.dial(address)
	if err == nil {
		t.conns[address] = conn
	}
	return conn, err
}

// Close closes the shared connections.
func (t *Transport) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, conn := range t.conns {
		conn.Close()
	}
}

// NewServer gives a server whose handlers may return a problem.Error. Callers recover it with wire.FromStatus.
func (t *Transport) NewServer() *grpc.Server {
	return grpc.NewServer(append(t.BoundedServer(maxRequest, spareCalls+t.config.Agent.CopyWorkers, t.admit),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingEvery, Timeout: pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			reply, err := handle(ctx, request)
			return reply, wire.ToStatus(err)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return wire.ToStatus(handle(service, stream))
		}))...)
}

// Serve runs a server until ctx ends.
func Serve(ctx context.Context, server *grpc.Server, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return problem.New(problem.BadConfig, "cannot listen on %s: %w", address, err).
			WithHint("Check that the address is this machine's and that no other process holds it, or set \"listen\".")
	}
	defer context.AfterFunc(ctx, server.Stop)()
	return server.Serve(listener)
}
