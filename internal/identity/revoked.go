package identity

import (
	"crypto/sha256"
	"crypto/x509"
	"math/big"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// The authority's folder may have been made again from a copy, and then lacks some of the certificates that a name was given. So a revocation
// lists the name as well, as a serial number that is its hash. That entry revokes every certificate of the name that was issued before it.

func serialOfName(name string) *big.Int {
	const mostBytes = 19 // RFC 5280 allows 20, with the sign
	hash := sha256.Sum256([]byte("tidemark: every certificate of " + name))
	return new(big.Int).SetBytes(hash[:mostBytes])
}

// Revocations is the content of a RevokedFile.
type Revocations struct {
	latest  map[string]time.Time // by serial number
	entries int
}

// ReadRevocations gives none if the folder has no such file.
func ReadRevocations(dir string) (Revocations, error) {
	entries, err := readRevoked(dir)
	r := Revocations{latest: map[string]time.Time{}, entries: len(entries)}
	for _, entry := range entries {
		if serial := entry.SerialNumber.String(); entry.RevocationTime.After(r.latest[serial]) {
			r.latest[serial] = entry.RevocationTime
		}
	}
	return r, err
}

// ofName gives the last time that a name was revoked, or zero.
func (r Revocations) ofName(name string) time.Time { return r.latest[serialOfName(name).String()] }

// Has reports whether a certificate is revoked.
func (r Revocations) Has(certificate *x509.Certificate) bool {
	if r.entries == 0 {
		return false
	}
	if _, listed := r.latest[certificate.SerialNumber.String()]; listed {
		return true
	}
	who, err := Of(certificate)
	return err == nil && certificate.NotBefore.Add(backdate).Before(r.ofName(who.Name))
}

// requireNoAgentRevoked is for a folder without a VouchedFile. An entry of which the folder has no record may be an agent's.
func requireNoAgentRevoked(dir string) error {
	revoked, err := ReadRevocations(dir)
	if err != nil || revoked.entries == 0 {
		return err
	}
	issued, _ := readHolders(filepath.Join(dir, issuedDir), ".crt") // without them, every entry is unknown
	for _, holder := range issued {
		if holder.Role != Agent {
			delete(revoked.latest, holder.certificate.SerialNumber.String())
			delete(revoked.latest, serialOfName(holder.Name).String())
		}
	}
	if len(revoked.latest) == 0 {
		return nil
	}
	return problem.New(problem.BadConfig, "cannot add to %s: %s lacks it, and an agent may have been revoked before", VouchedFile, dir).
		WithDetail("A new file would disown what that agent has signed in the archive.").
		WithHint("Copy it from one of the deployment's machines, and run this again. If none has it, create it empty.")
}
