package identity

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// retiredPrefix starts a line of TrustFile that holds a retired authority. Such a one admits no connection, but the archive may keep
// for years what was signed under it. The line is not in PEM form, so that no library for TLS takes it for an authority.
const retiredPrefix = "# retired: "

// Issuers are the authorities that a deployment has or has had.
type Issuers struct {
	deployment string
	pool       *x509.CertPool
}

// ReadIssuers needs only the folder's TrustFile.
func ReadIssuers(dir, deployment string) (*Issuers, error) {
	text, err := os.ReadFile(filepath.Join(dir, TrustFile))
	if err != nil {
		return nil, err
	}
	all, err := everyAuthority(text)
	if err != nil {
		return nil, err
	}
	issuers := &Issuers{deployment: deployment, pool: x509.NewCertPool()}
	for _, certificate := range all {
		issuers.pool.AddCert(certificate)
	}
	return issuers, nil
}

// Signer is like Keyring.Signer, and also accepts the certificates of a retired authority.
func (i *Issuers) Signer(der []byte) (*x509.Certificate, Identity, error) {
	return signer(der, i.pool, i.deployment)
}

// everyAuthority gives the authorities in the text of a TrustFile, whether they are retired or not.
func everyAuthority(text []byte) ([]*x509.Certificate, error) {
	var all []byte
	for line := range strings.Lines(string(text)) {
		encoded, retired := strings.CutPrefix(line, retiredPrefix)
		if !retired {
			continue
		}
		der, err := base64.StdEncoding.DecodeString(strings.TrimSpace(encoded))
		if err != nil {
			return nil, err
		}
		all = append(all, der...)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		all = append(all, block.Bytes...)
	}
	if len(all) == 0 {
		return nil, errors.New(TrustFile + " holds no certificate")
	}
	return x509.ParseCertificates(all)
}

// retireOthers gives the text of a TrustFile in which all authorities but one are retired.
func retireOthers(text []byte, kept *x509.Certificate) ([]byte, error) {
	all, err := everyAuthority(text)
	if err != nil {
		return nil, err
	}
	var retired []byte
	for _, certificate := range all {
		if !certificate.Equal(kept) {
			retired = fmt.Appendf(retired, "%s%s\n", retiredPrefix, base64.StdEncoding.EncodeToString(certificate.Raw))
		}
	}
	return append(retired, encode(kept)...), nil
}
