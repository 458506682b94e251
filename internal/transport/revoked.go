package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/tidemark-db/tidemark/internal/identity"
)

// recheckEvery is how often the peer of an open connection is checked again.
const recheckEvery = time.Second

// watchedCredentials close a connection once its peer's certificate is no longer accepted, at either end. Refusing each new call
// is not enough. A stream that is open would go on carrying rows. And a rightful holder whose key has been replaced would keep
// the connections that it made with the old one, and be refused on them for ever.
type watchedCredentials struct {
	credentials.TransportCredentials
	keyring *identity.Keyring
}

func (t *Transport) watchedTLS(settings *tls.Config) credentials.TransportCredentials {
	return watchedCredentials{credentials.NewTLS(settings), t.keyring}
}

func (w watchedCredentials) Clone() credentials.TransportCredentials {
	return watchedCredentials{w.TransportCredentials.Clone(), w.keyring}
}

func (w watchedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return w.watch(w.TransportCredentials.ServerHandshake(raw))
}

func (w watchedCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return w.watch(w.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

func (w watchedCredentials) watch(conn net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return conn, info, err
	}
	check := w.keyring.Watch(info.(credentials.TLSInfo).State.PeerCertificates)
	open, closed := context.WithCancel(context.Background())
	go func() {
		for ticks := time.Tick(recheckEvery); ; {
			select {
			case <-open.Done():
				return
			case <-ticks:
			}
			if check() != nil {
				conn.Close()
				return
			}
		}
	}()
	return watchedConn{conn, closed}, info, nil
}

type watchedConn struct {
	net.Conn
	closed context.CancelFunc
}

func (c watchedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}
