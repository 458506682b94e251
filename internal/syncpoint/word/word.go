// Package word gives the primary a say in each sync point.
//
// The coordinator hears only from the standby's agents. So that one of them cannot report a time that its twin has never
// reached, the primary's agent signs the interval ends that it sends. The signature travels with the changes, through the
// spool, and on with the report that the batch is applied. It costs no round trip, and still counts once the primary is lost.
//
// A word does not cover the node's digest. The primary keeps no checksums of whole tables, only of what changed.
package word

import (
	"bytes"
	"crypto/x509"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// statement is what is signed. It cannot be taken for anything that the same key signs in a TLS handshake.
func statement(signer identity.Identity, reign fleet.Epoch, through fleet.Timestamp) []byte {
	return fmt.Appendf(nil, "tidemark word 1\x00%s\x00%s\x00%s\x00%d\x00%d", signer.Deployment, signer.Cluster, signer.Node, uint64(reign), int64(through))
}

// Give signs that the holder's node has sent every commit at or below a timestamp. Without TLS there is no keyring, and no word.
func Give(keys *identity.Keyring, reign fleet.Epoch, through fleet.Timestamp) (*wire.Word, error) {
	if keys == nil {
		return nil, nil
	}
	signature, certificate, err := keys.Sign(statement(keys.Identity(), reign, through))
	return &wire.Word{Through: int64(through), Signature: signature, Certificate: certificate}, err
}

// Checker judges the words that come with one node's reports. It belongs to one goroutine.
type Checker struct {
	Keys *identity.Keyring // nil without TLS, and then every report is believed
	Role fleet.Role
	Node fleet.NodeName

	signer      identity.Identity
	certificate *x509.Certificate // the last that was found to be the twin's
	vouched     fleet.Timestamp
}

// Require fails unless this word or an earlier one shows that the node's twin has sent everything up to u.
func (c *Checker) Require(u fleet.Timestamp, w *wire.Word) error {
	if c.Keys == nil || u <= c.vouched {
		return nil
	}
	if err := c.hear(u, w); err != nil {
		return problem.New(problem.Forbidden, "cannot accept that node %q has applied up to %v without the primary's word: %w", c.Node, u, err).
			WithHint("Check that this coordinator's %s has the authority that issued the certificates of cluster %q. If it has, the key of this node's agent may be in other hands.",
				identity.TrustFile, c.Role.Primary)
	}
	return nil
}

func (c *Checker) hear(u fleet.Timestamp, w *wire.Word) error {
	through := fleet.Timestamp(w.GetThrough())
	if through < u {
		return fmt.Errorf("the primary vouches only for %v", through)
	}
	if c.certificate == nil || !bytes.Equal(c.certificate.Raw, w.Certificate) {
		certificate, signer, err := c.Keys.Signer(w.Certificate)
		if err != nil {
			return err
		}
		if signer.Role != identity.Agent || signer.Cluster != c.Role.Primary || signer.Node != c.Node {
			return fmt.Errorf("the word is that of %v, which is not this node's twin", signer)
		}
		c.certificate, c.signer = certificate, signer
	}
	if err := c.certificate.CheckSignature(x509.ECDSAWithSHA256, statement(c.signer, c.Role.Reign, through), w.Signature); err != nil {
		return err
	}
	c.vouched = through
	return nil
}
