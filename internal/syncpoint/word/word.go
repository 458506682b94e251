// Package word gives the primary a say in each sync point.
//
// The coordinator hears only from the standby's agents. So that one of them cannot report a time that its twin has never
// reached, the primary's agent signs the frames that it sends. The signature travels with the changes, through the
// spool, and on with the report that the batch is applied. It costs no round trip, and still counts once the primary is lost.
//
// A word also covers what its frame holds, and the frame's place in the stream. So an agent that takes frames from another
// server of its node applies only what the primary sent (see Relayed).
//
// A word does not cover the node's digest. The primary keeps no checksums of whole tables, only of what changed. So the
// agent of a standby's leader is still believed about the digest that it works out from those frames.
package word

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// statement is what is signed. It cannot be taken for anything that the same key signs in a TLS handshake.
func statement(signer identity.Identity, reign fleet.Epoch, w *wire.Word) []byte {
	return fmt.Appendf(nil, "tidemark word 2\x00%s\x00%s\x00%s\x00%d\x00%d\x00%d\x00%d\x00%d\x00%x\x00%x\x00%x\x00%x",
		signer.Deployment, signer.Cluster, signer.Node, uint64(reign), w.Through, w.After, w.ReadFrom, w.FilteredThrough, w.Filter, w.Records, w.Cuts, w.Sample)
}

// Signer gives the words of one stream. It is not safe for concurrent use.
type Signer struct {
	Keys  *identity.Keyring // nil without TLS, and then there are no words
	Reign fleet.Epoch
	// From, FilteredThrough and Filter are what the caller asked for. Each can make a stream lack commits, and a thief may be the caller.
	From            fleet.Position
	FilteredThrough fleet.Timestamp
	Filter          []byte // from HashFilter

	lastCut fleet.Timestamp
}

// Sign gives the stream's next frame its word, unless it is a heartbeat.
func (s *Signer) Sign(f *wire.Frame) (err error) {
	if s.Keys == nil || f.IsHeartbeat() {
		return nil
	}
	w := &wire.Word{
		Through: int64(f.LastCut()), After: int64(max(s.From.U, s.lastCut)),
		ReadFrom: uint64(s.From.Resume), FilteredThrough: int64(s.FilteredThrough), Filter: s.Filter,
		Records: hashRecords(f), Cuts: hashCuts(f.Cuts...), Sample: hashCuts(wire.MergeSamples(f.Cuts...)),
	}
	w.Signature, w.Certificate, err = s.Keys.Sign(statement(s.Keys.Identity(), s.Reign, w))
	f.Word = w
	s.lastCut = max(s.lastCut, f.LastCut())
	return err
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
	if err := c.authenticate(w); err != nil {
		return err
	}
	c.vouched = through
	return nil
}

// authenticate fails unless the node's twin signed the word in this reign.
func (c *Checker) authenticate(w *wire.Word) error {
	if w == nil {
		return errors.New("there is none")
	}
	if c.certificate == nil || !bytes.Equal(c.certificate.Raw, w.Certificate) {
		certificate, signer, err := c.Keys.Signer(w.Certificate)
		if err != nil {
			return err
		}
		if signer.Role != identity.Agent || signer.Cluster != c.Role.Primary || signer.Node != c.Node {
			return fmt.Errorf("the word is that of %v, which is not this node's twin", signer)
		}
		c.certificate = certificate
		c.signer = signer
	}
	return c.certificate.CheckSignature(x509.ECDSAWithSHA256, statement(c.signer, c.Role.Reign, w), w.Signature)
}
