package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
)

// Sign signs a message with the holder's key, and gives the certificate of that key in DER form.
func (k *Keyring) Sign(message []byte) (signature, certificate []byte, err error) {
	own, digest := k.Certificate(), sha256.Sum256(message)
	signature, err = own.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return signature, own.Leaf.Raw, err
}

// Signer says whose a certificate is, if a trusted authority issued it in this deployment.
//
// It is for signatures that were made some time ago, so it ignores expiry and revocation. Changes that wait in a spool
// were signed with the certificate of their day, and a failover must still be able to apply them.
func (k *Keyring) Signer(der []byte) (*x509.Certificate, Identity, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, Identity{}, err
	}
	keys := k.current()
	options := x509.VerifyOptions{Roots: keys.trusted, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, CurrentTime: certificate.NotBefore.Add(backdate)}
	if _, err := certificate.Verify(options); err != nil {
		return nil, Identity{}, err
	}
	who, err := Of(certificate)
	if err == nil && who.Deployment != keys.identity.Deployment {
		err = fmt.Errorf("%v belongs to deployment %q", who, who.Deployment)
	}
	return certificate, who, err
}
