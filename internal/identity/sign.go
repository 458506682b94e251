package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// Sign signs a message with the holder's key, and gives the certificate of that key in DER form.
func (k *Keyring) Sign(message []byte) (signature, certificate []byte, err error) {
	own := k.Certificate()
	signature, err = SignWith(own, message)
	return signature, own.Leaf.Raw, err
}

// SignWith is for several messages that must all be signed with one key, even if the holder's is renewed meanwhile.
func SignWith(own *tls.Certificate, message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	return own.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
}

// Signer says whose a certificate is, if a trusted authority issued it in this deployment.
//
// It is for signatures that were made some time ago, so it ignores expiry and revocation. Changes that wait in a spool
// were signed with the certificate of their day, and a failover must still be able to apply them.
func (k *Keyring) Signer(der []byte) (*x509.Certificate, Identity, error) {
	keys := k.current()
	return signer(der, keys.trusted, keys.identity.Deployment)
}

func signer(der []byte, trusted *x509.CertPool, deployment string) (*x509.Certificate, Identity, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, Identity{}, err
	}
	options := x509.VerifyOptions{Roots: trusted, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, CurrentTime: certificate.NotBefore.Add(backdate)}
	if _, err := certificate.Verify(options); err != nil {
		return nil, Identity{}, err
	}
	who, err := Of(certificate)
	if err == nil && who.Deployment != deployment {
		err = fmt.Errorf("%v belongs to deployment %q", who, who.Deployment)
	}
	return certificate, who, err
}
