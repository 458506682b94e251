package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Anybody who may write to the archive can work out an object's hashes, and a restore runs its roles and statements as a superuser.
// So an agent signs each block, and a reader believes a node's objects only from the agents of that node. A signature comes before
// the block's data, as a frame that Zstandard skips:
//
//	signature = u32 signatureMagic, u32 length of the rest, u8 length of the signature proper, that, certificate
//
// Zstandard has these integers in little-endian order. Only an object's first block has the certificate.
const (
	signatureMagic  = 0x184D2A50
	signatureHeader = 8
)

// statement is what is signed. The hash before the block stands for the object's key and for all its earlier blocks.
func statement(before chain, data []byte) []byte {
	return fmt.Appendf(nil, "tidemark archive block 1\x00%x\x00%x", before[:], sha256.Sum256(data))
}

// appendSignature signs the data of the next block, if the archive has keys.
func (w *Writer) appendSignature(block, data []byte) ([]byte, error) {
	if w.keys == nil {
		return block, nil
	}
	signature, err := identity.SignWith(w.keys, statement(w.chain, data))
	if err != nil {
		return nil, err
	}
	var certificate []byte
	if w.size == int64(len(header)) {
		certificate = w.keys.Leaf.Raw
	}
	block = binary.LittleEndian.AppendUint32(block, signatureMagic)
	block = binary.LittleEndian.AppendUint32(block, uint32(1+len(signature)+len(certificate)))
	block = append(block, byte(len(signature)))
	return append(append(block, signature...), certificate...), nil
}

// splitSignature takes a block apart. The signature is nil if it has none.
func splitSignature(block []byte) (signature, certificate, data []byte) {
	if len(block) <= signatureHeader || binary.LittleEndian.Uint32(block) != signatureMagic {
		return nil, nil, block
	}
	rest := block[signatureHeader:]
	length := int(binary.LittleEndian.Uint32(block[4:]))
	end := 1 + int(rest[0])
	if end > length || length > len(rest) {
		return nil, nil, block
	}
	return rest[1:end], rest[end:length], rest[length:]
}

// authenticate gives a block's data, if an agent of the object's node has signed it.
func (r *Reader) authenticate(before chain, block []byte) ([]byte, error) {
	signature, certificate, data := splitSignature(block)
	if r.archive.trustDir == "" || r.archive.Format0 && signature == nil {
		return data, nil
	}
	if signature == nil {
		r.unsigned = true
		return nil, forged(r.key, "It is not signed. An archive that is known to be from before format 1 has no signatures, and needs --format 0.")
	}
	if r.signer == nil {
		found, err := r.archive.signerOf(r.key, certificate)
		if err != nil {
			return nil, err
		}
		r.signer = found
		if err := r.lookUpRevocation(); err != nil {
			return nil, err
		}
	}
	if r.signer.CheckSignature(x509.ECDSAWithSHA256, statement(before, data), signature) != nil {
		return nil, forged(r.key, "It is not what was signed.")
	}
	return data, r.requireVouched()
}

// RequireSigned fails if a base snapshot was written without TLS, and this deployment has it now, or if it was written with a key after that
// was revoked. An archiver goes by names, so it would take that base for one that can be restored.
// Any other trouble with the object is left for its readers to find.
func (a *Archive) RequireSigned(ctx context.Context, b Base) error {
	r, err := a.Read(ctx, b.Key())
	if err != nil {
		return nil
	}
	defer r.Close()
	_, _ = r.Next(nil)
	if !r.unsigned {
		return r.unvouched
	}
	return problem.New(Damaged, "cannot go on from the archive's object %s: it is not signed", b.Key()).
		WithHint("If TLS has just been turned on, give archive.url a new, empty place. If not, somebody else has written the object: move it away, and keep it as evidence.")
}

// knownSigner is a certificate that one of the deployment's authorities has issued.
type knownSigner struct {
	certificate *x509.Certificate
	who         identity.Identity
}

// signerOf fails unless a certificate is that of an agent of the node whose folder has the key.
func (a *Archive) signerOf(key string, der []byte) (*x509.Certificate, error) {
	found, known := a.signers.Load(string(der))
	if !known {
		// The file is read anew, since the authority may have been changed.
		issuers, err := identity.ReadIssuers(a.trustDir, a.root)
		if err != nil {
			return nil, problem.New(problem.BadConfig, "cannot check the signatures in the archive: %w", err).
				WithHint("Copy the deployment's %s into %s.", identity.TrustFile, a.trustDir)
		}
		// A parsed certificate points into its bytes, and the reader uses those again for the next block.
		certificate, who, err := issuers.Signer(bytes.Clone(der))
		if err != nil {
			return nil, forged(key, "It is signed with a certificate that is not this deployment's: %v.", err)
		}
		found = knownSigner{certificate, who}
		a.signers.Store(string(der), found)
	}
	signer := found.(knownSigner)
	if signer.who.Role != identity.Agent || !strings.HasPrefix(key, nodeKey(signer.who.Node)+"/") {
		return nil, forged(key, "It is signed by %v, which is not an agent of its node.", signer.who)
	}
	return signer.certificate, nil
}

var errUntrusted = errors.New("cannot trust the archive's object")

func forged(key, format string, args ...any) error {
	return problem.New(Damaged, "%w %s", errUntrusted, key).WithDetail(format, args...).
		WithHint("Check that tls.dir has the deployment's own %s. If it has, somebody else has written the object: keep it as evidence, "+
			"and put the true one back from a copy of the archive. Only with tls.disabled are objects read that were written without TLS.", identity.TrustFile)
}
