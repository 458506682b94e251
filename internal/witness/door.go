package witness

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// etcd takes no listener of ours for Raft. So it listens on the loopback interface, and a door at the member's own address passes
// connections on. The door does three things that etcd does not:
//
//   - It bounds the connections, so that a stranger cannot take the member's file descriptors.
//   - It stays shut while the member is alone in its etcd. A founder with a disk from that time would otherwise answer the leader
//     of the members that have joined since, and name entries that the leader lacks. That ends the leader with a panic.
//   - It checks the caller's certificate as every other port does. etcd knows a revoked one only by its serial number, which the
//     list may lack. So the caller's TLS ends at the door, which shows etcd the member's own certificate.

const (
	// An honest member needs about ten connections.
	maxPeerConnections        = 512
	maxPeerConnectionsPerHost = 128
	// acceptAgainAfter paces a listener that fails, as it does while the process has no descriptor left.
	acceptAgainAfter = 100 * time.Millisecond
)

type door struct {
	inner  string // etcd's own address
	isOpen func() bool
	keys   *identity.Keyring // nil in plain text

	mu     sync.Mutex
	all    int
	byHost map[string]int
	// passing has the outer end of each connection, as its keys.
	passing sync.Map
}

// serve returns when ctx has ended, and the listener and every connection are closed.
func (d *door) serve(ctx context.Context, listener net.Listener) {
	var passing sync.WaitGroup
	defer passing.Wait()
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			_ = supervise.Pause(ctx, acceptAgainAfter)
			continue
		}
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		if !d.isOpen() || !d.enter(host) {
			conn.Close()
			continue
		}
		passing.Go(func() {
			defer d.leave(host)
			d.pass(ctx, conn)
		})
	}
}

func (d *door) enter(host string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.all >= maxPeerConnections || d.byHost[host] >= maxPeerConnectionsPerHost {
		return false
	}
	if d.byHost == nil {
		d.byHost = map[string]int{}
	}
	d.all++
	d.byHost[host]++
	return true
}

func (d *door) leave(host string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all--
	d.byHost[host]--
	if d.byHost[host] == 0 {
		delete(d.byHost, host)
	}
}

// closeConnections ends those that are open now. The door stays open.
func (d *door) closeConnections() {
	for conn := range d.passing.Range {
		conn.(net.Conn).Close()
	}
}

// pass copies both ways until either end closes. etcd closes a connection that is idle.
func (d *door) pass(ctx context.Context, outer net.Conn) {
	defer outer.Close()
	d.passing.Store(outer, nil)
	defer d.passing.Delete(outer)
	inner, err := new(net.Dialer).DialContext(ctx, "tcp", d.inner)
	if err != nil {
		return
	}
	end := func() {
		outer.Close()
		inner.Close()
	}
	defer context.AfterFunc(ctx, end)()
	defer end()
	caller, etcd, err := d.secure(ctx, outer, inner)
	if err != nil {
		return
	}
	var copying sync.WaitGroup
	for _, way := range [][2]net.Conn{{caller, etcd}, {etcd, caller}} {
		copying.Go(func() {
			defer end()
			// With the bare connections, each way would take two more descriptors for a pipe.
			_, _ = io.Copy(struct{ io.Writer }{way[0]}, struct{ io.Reader }{way[1]})
		})
	}
	copying.Wait()
}

// secure fails unless the caller is a member with a good certificate. It gives the two ends, between which bytes may pass.
func (d *door) secure(ctx context.Context, outer, inner net.Conn) (caller, etcd net.Conn, err error) {
	if d.keys == nil {
		return outer, inner, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	settings := d.keys.ServerTLS()
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		who, err := d.keys.Verify(state.PeerCertificates)
		if err == nil && who.Role != identity.Etcd {
			return fmt.Errorf("%v is no member of etcd", who)
		}
		return err
	}
	server := tls.Server(outer, settings)
	if err := server.HandshakeContext(ctx); err != nil {
		return nil, nil, err
	}
	client := tls.Client(inner, d.keys.ClientTLS(identity.Etcd, d.keys.Identity().Name))
	return server, client, client.HandshakeContext(ctx)
}
