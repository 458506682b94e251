package witness

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/url"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// etcd looks at the list of revoked certificates only when it accepts a connection. So whenever that list changes, a member does two things:
//
//   - It closes the connections at its door. Its peers make them again, unless they are revoked.
//   - It looks at the certificate at each peer's address, since Raft also runs over the connections that etcd has dialled. No message
//     passes to or from a peer that fails to show a good one, until it does.

const (
	revokedEvery = time.Second
	// handshakeTimeout is generous, because a peer that misses it is cut off until the next try.
	handshakeTimeout = 10 * time.Second
)

// shutOutRevoked runs until ctx ends. Nothing else may cut or mend a peer meanwhile. revocations is how many certificates had been
// revoked when the door opened.
func (m *process) shutOutRevoked(ctx context.Context, etcd *etcdserver.EtcdServer, raft *door, revocations int) error {
	// Each peer is checked by itself, so that one that hangs does not keep another waiting.
	type check struct {
		revocations int
		done        chan struct{}
		passed      bool // to be read once done is closed
	}
	checks := map[types.ID]*check{}
	var checking sync.WaitGroup
	defer checking.Wait()
	return supervise.Every(ctx, revokedEvery, func(context.Context) error {
		if now := m.keys.Revocations(); now != revocations {
			revocations = now
			raft.closeConnections()
		}
		for _, peer := range etcd.Cluster().Members() {
			if revocations == 0 || peer.ID == etcd.MemberID() {
				continue
			}
			if last := checks[peer.ID]; last != nil {
				select {
				case <-last.done:
				default:
					continue
				}
				if last.passed && last.revocations == revocations {
					continue
				}
			}
			next := &check{revocations: revocations, done: make(chan struct{})}
			checks[peer.ID] = next
			checking.Go(func() {
				defer close(next.done)
				if err := checkCertificateAt(ctx, m.keys, peer.PeerURLs[0], peer.Name); err != nil {
					m.log.Debug("a peer has not shown a good certificate", "peer", peer.Name, "error", err)
					etcd.CutPeer(peer.ID)
					return
				}
				next.passed = peer.Name != "" // one that has not run yet has no name, and is checked again
				etcd.MendPeer(peer.ID)
			})
		}
		return nil
	})
}

// checkCertificateAt fails unless the member of this name answers at a URL, and is not revoked. Another member's certificate will not do,
// since a thief could pass the connection on to that member. It ignores expiry, which closes no connection.
func checkCertificateAt(ctx context.Context, keys *identity.Keyring, peerURL, name string) error {
	address, err := url.Parse(peerURL)
	if err != nil {
		return err
	}
	settings := keys.ClientTLS(identity.Etcd, "")
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		who, err := keys.Recheck(state.PeerCertificates)
		if err != nil {
			return err
		}
		if who.Role != identity.Etcd || name != "" && who.Name != name {
			return fmt.Errorf("%v answers in place of member %q", who, name)
		}
		_, _, err = keys.Signer(state.PeerCertificates[0].Raw)
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: settings}).DialContext(ctx, "tcp", address.Host)
	if err != nil {
		return err
	}
	conn.Close()
	return nil
}
