package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// The files of a folder of credentials.
const (
	TrustFile     = "ca.crt"
	AuthorityFile = "ca.key"
	RevokedFile   = "revoked.crl"
	VouchedFile   = "revoked.blocks"
)

// RereadAfter is how long a Keyring goes without looking at its files.
const RereadAfter = time.Second

// File is where the holder of this name keeps its certificate and key.
func File(dir, name string) string { return filepath.Join(dir, name+".pem") }

// Keyring is one holder's credentials. It picks up new files while it is in use, so nothing is stopped to rotate a
// certificate, change the authority or revoke someone. It is safe for concurrent use.
type Keyring struct {
	dir, name string

	mu     sync.Mutex
	keys   *keys
	readAt time.Time
}

type keys struct {
	identity Identity
	own      tls.Certificate
	trusted  *x509.CertPool
	revoked  Revocations
}

// Open reads the credentials of the holder of this name, and checks that its peers would accept them.
func Open(dir, name string) (*Keyring, error) {
	keys, err := readKeys(dir, name)
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot use the certificate of %q: %w", name, err).
			WithHint(`Run "tidemark certs", and copy %s, %s and %s.pem into %s. To do without TLS, set tls.disabled.`,
				TrustFile, RevokedFile, name, dir)
	}
	k := &Keyring{dir: dir, name: name, keys: keys, readAt: time.Now()}
	if _, err := k.Verify([]*x509.Certificate{keys.own.Leaf}); err != nil {
		return nil, err
	}
	return k, nil
}

func readKeys(dir, name string) (*keys, error) {
	k := &keys{trusted: x509.NewCertPool()}
	text, err := os.ReadFile(File(dir, name))
	if err != nil {
		return nil, err
	}
	if k.own, err = tls.X509KeyPair(text, text); err != nil {
		return nil, err
	}
	if k.identity, err = Of(k.own.Leaf); err != nil {
		return nil, err
	}
	if text, err = os.ReadFile(filepath.Join(dir, TrustFile)); err != nil {
		return nil, err
	} else if !k.trusted.AppendCertsFromPEM(text) {
		return nil, errors.New(TrustFile + " holds no certificate")
	}
	k.revoked, err = ReadRevocations(dir)
	return k, err
}

// readRevoked does not check the list's signature. Like ca.crt, it is trusted because of where it lies.
func readRevoked(dir string) ([]x509.RevocationListEntry, error) {
	der, err := os.ReadFile(filepath.Join(dir, RevokedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return nil, err
	}
	return list.RevokedCertificateEntries, nil
}

// IsRevoked looks a certificate up in the folder's RevokedFile. That may be missing only if nothing shows that a key was ever revoked.
func IsRevoked(dir string, certificate *x509.Certificate) (bool, error) {
	if _, err := os.Stat(filepath.Join(dir, VouchedFile)); err == nil {
		if _, err := os.Stat(filepath.Join(dir, RevokedFile)); err != nil {
			return false, err
		}
	}
	revoked, err := ReadRevocations(dir)
	return revoked.Has(certificate), err
}

// current keeps the last good credentials while the files are missing or half written.
func (k *Keyring) current() *keys {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.readAt) >= RereadAfter {
		k.readAt = time.Now()
		if fresh, err := readKeys(k.dir, k.name); err == nil && fresh.identity == k.keys.identity {
			k.keys = fresh
		}
	}
	return k.keys
}

// Identity is the holder's own.
func (k *Keyring) Identity() Identity { return k.current().identity }

// Expires is when the holder's certificate does.
func (k *Keyring) Expires() time.Time { return k.current().own.Leaf.NotAfter }

// Certificate is what the holder presents.
func (k *Keyring) Certificate() *tls.Certificate { return &k.current().own }

// Revocations counts the entries of the list of revocations. That only grows, so this shows when it has changed.
func (k *Keyring) Revocations() int { return k.current().revoked.entries }

// Verify says who presented a chain, if it leads to a trusted authority and belongs to this deployment.
func (k *Keyring) Verify(chain []*x509.Certificate) (Identity, error) {
	who, err := k.Recheck(chain)
	if err != nil {
		return Identity{}, err
	}
	// Roles, not key usages, say who may serve: every caller names the identity that it expects.
	if _, err := chain[0].Verify(x509.VerifyOptions{Roots: k.current().trusted, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err != nil {
		return Identity{}, problem.New(problem.Forbidden, "cannot trust the certificate of %v: %w", who, err).
			WithHint("Give every machine the same %s, and certificates that its authority issued.", TrustFile)
	}
	return who, nil
}

// Recheck is the cheap part of Verify, for a chain that passed it earlier. It lets an open connection notice that its
// peer was revoked. It ignores expiry: a connection that outlives a rotation must not stop payments.
func (k *Keyring) Recheck(chain []*x509.Certificate) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, problem.New(problem.Forbidden, "cannot accept a peer that has no certificate").
			WithHint(`Issue one with "tidemark certs".`)
	}
	keys := k.current()
	who, err := Of(chain[0])
	switch {
	case err != nil:
		return Identity{}, err
	case who.Deployment != keys.identity.Deployment:
		return Identity{}, problem.New(problem.Forbidden, "cannot accept %v of deployment %q in deployment %q", who, who.Deployment, keys.identity.Deployment).
			WithHint("Check the addresses and tls.dir in the configuration.")
	case keys.revoked.Has(chain[0]):
		return Identity{}, problem.New(problem.Forbidden, "cannot accept %v: its certificate was revoked", who).
			WithHint(`Ask for a new one from "tidemark certs".`)
	}
	return who, nil
}

// ServerTLS admits every holder in the deployment. What each may then do is for the server to decide.
func (k *Keyring) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return k.Certificate(), nil },
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := k.Verify(state.PeerCertificates)
			return err
		},
	}
}

// ClientTLS connects only to the holder of this role and name.
func (k *Keyring) ClientTLS(role Role, name string) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return k.Certificate(), nil },
		// The standard check wants a host name, and authorities that never change. VerifyConnection replaces it.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			who, err := k.Verify(state.PeerCertificates)
			if want := (Identity{who.Deployment, role, name, who.Cluster, who.Node}); err == nil && who != want {
				return problem.New(problem.WrongPeer, "cannot accept %v in place of %v", who, want).
					WithHint("Correct its address in the configuration.")
			}
			return err
		},
	}
}

// Watch gives a check for an open connection, whose peer's chain has passed Verify. The check fails once that peer is revoked,
// or its authority is retired. Like Recheck it ignores expiry. It belongs to one goroutine.
func (k *Keyring) Watch(chain []*x509.Certificate) func() error {
	var verifiedBy *x509.CertPool
	return func() error {
		if _, err := k.Recheck(chain); err != nil {
			return err
		}
		trusted := k.current().trusted
		if trusted.Equal(verifiedBy) {
			return nil
		}
		verifiedBy = trusted
		_, err := chain[0].Verify(x509.VerifyOptions{Roots: trusted, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
			return err
		}
		return nil
	}
}
