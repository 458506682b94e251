package identity

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io/fs"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// backdate lets a new certificate work on a machine whose clock is behind.
	backdate = 24 * time.Hour
	// issuedDir keeps every certificate that was issued, without its key, so that a name can be revoked after its file
	// has been handed out or replaced.
	issuedDir = "issued"
)

// Authority issues a deployment's certificates into a folder.
type Authority struct {
	dir, deployment string
	certificate     *x509.Certificate
	key             crypto.Signer
	keys            KeySet // all that the folder has
}

// OpenAuthority reads the folder's authority, or makes one if the folder shows no sign of an earlier one.
func OpenAuthority(dir, deployment string) (*Authority, error) {
	a := &Authority{dir: dir, deployment: deployment, keys: findKeys(dir)}
	path := filepath.Join(dir, AuthorityFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if _, trustErr := os.Stat(filepath.Join(dir, TrustFile)); errors.Is(err, fs.ErrNotExist) && trustErr != nil && !hasHolders(dir) {
		return a, a.Replace()
	}
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot use the deployment's authority: %w", err).
			WithHint("Issue certificates on the machine that has %s. %s", AuthorityFile, lostKeyHint)
	}
	a.certificate, a.key = pair.Leaf, pair.PrivateKey.(crypto.Signer)
	if !slices.Equal(a.certificate.Subject.Organization, []string{deployment}) {
		return nil, problem.New(problem.BadConfig, "cannot use the authority in %s: it belongs to deployment %q", dir, a.certificate.Subject.Organization).
			WithHint("Give each deployment a tls.dir of its own.")
	}
	_, err = readKeySet(path) // findKeys passes over a file that is damaged
	return a, err
}

const lostKeyHint = `If every copy of ` + AuthorityFile + ` is lost, put ` + TrustFile + `, revoked.* and the files of an operator and of the agents ` +
	`into tls.dir, and run "tidemark certs new-authority --lost-key".`

func hasHolders(dir string) bool {
	entries, _ := os.ReadDir(dir) // if it cannot be listed, it either does not exist yet or cannot be used at all
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return filepath.Ext(e.Name()) == ".pem" })
}

// ReplaceLost is Replace for a folder whose AuthorityFile is lost. The files that it writes take the place of those on every machine. So
// it needs the old ones: without the old authority nothing in the archive is believed, and without the list a revoked key is good again.
func ReplaceLost(dir, deployment string) error {
	if _, err := os.Stat(filepath.Join(dir, AuthorityFile)); !errors.Is(err, fs.ErrNotExist) {
		return problem.New(problem.BadConfig, "cannot take %s for lost: %s has it", AuthorityFile, dir).
			WithHint("Leave out --lost-key. If the file is damaged, move it away.")
	}
	_, noIssuers := ReadIssuers(dir, deployment)
	_, noList := os.Stat(filepath.Join(dir, RevokedFile))
	holders, err := List(dir)
	if err = cmp.Or(noIssuers, noList, err); err == nil && !slices.ContainsFunc(holders, func(h Holder) bool { return h.Role == Operator }) {
		err = errors.New("no operator's file is there, whose keys open the archive")
	}
	if err != nil {
		return problem.New(problem.BadConfig, "cannot replace the deployment's authority: %w", err).WithHint("%s", lostKeyHint)
	}
	return (&Authority{dir: dir, deployment: deployment, keys: findKeys(dir)}).Replace()
}

// requireSharedFiles comes before writing what every machine will be given. In a folder that was made again from a copy of the key, a
// missing file does not mean that nobody else is trusted, or that nobody has been revoked.
func (a *Authority) requireSharedFiles() error {
	for _, name := range []string{TrustFile, RevokedFile} {
		if _, err := os.Stat(filepath.Join(a.dir, name)); err != nil {
			return problem.New(problem.BadConfig, "cannot add to %s: %w", name, err).
				WithHint("Copy %s and revoked.* from one of the deployment's machines into %s.", TrustFile, a.dir)
		}
	}
	return nil
}

// Replace makes a new authority, and trusts it beside the old ones. Whoever had the old ca.key has its masters too, so it adds one.
func (a *Authority) Replace() error {
	if a.certificate != nil {
		if err := a.requireSharedFiles(); err != nil {
			return err
		}
	}
	now := time.Now()
	certificate, key, text, err := sign(&x509.Certificate{
		Subject:   pkix.Name{Organization: []string{a.deployment}, CommonName: "Tidemark authority " + now.UTC().Format(time.RFC3339)},
		NotBefore: now.Add(-backdate), NotAfter: now.Add(authorityLifetime),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}, nil, nil)
	if err != nil {
		return err
	}
	trusted, err := os.ReadFile(filepath.Join(a.dir, TrustFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writeFile(filepath.Join(a.dir, TrustFile), append(trusted, encode(certificate)...), 0o644); err != nil {
		return err
	}
	if err := a.writeWithNewMaster(text); err != nil {
		return err
	}
	a.certificate, a.key = certificate, key
	return a.revoke(nil)
}

// Retire stops trusting every authority but this one, except for what has been signed in the archive. It refuses while a certificate
// in the folder still needs one.
func (a *Authority) Retire() error {
	holders, err := List(a.dir)
	if err != nil {
		return err
	}
	for _, holder := range holders {
		if !holder.Revoked && !bytes.Equal(holder.certificate.AuthorityKeyId, a.certificate.SubjectKeyId) {
			return problem.New(problem.Refused, "cannot retire the old authority: it issued the certificate of %v", holder.Identity).
				WithHint(`Run "tidemark certs renew", and hand out the new files first.`)
		}
	}
	path := filepath.Join(a.dir, TrustFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if text, err = retireOthers(text, a.certificate); err != nil {
		return err
	}
	return writeFile(path, text, 0o644)
}

// Issue writes NAME.pem, in place of any earlier one.
func (a *Authority) Issue(to Applicant, lifetime time.Duration) error {
	role, name := to.Role, to.Name
	revoked, err := ReadRevocations(a.dir)
	if err != nil {
		return err
	}
	now := time.Now()
	issued := now
	if last := revoked.ofName(name); last.After(now) { // by a clock that was ahead of this one
		issued = last
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{a.deployment}, CommonName: role.CommonName()},
		NotBefore: issued.Add(-backdate), NotAfter: now.Add(lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, Identity{a.deployment, role, name, to.Cluster, to.Node}.uri())
	if !role.IsPerson() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	if role == Etcd {
		template.DNSNames = []string{EtcdHost}
		// etcdctl checks the host that it dialled.
		host, _, _ := net.SplitHostPort(to.Address)
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, _, text, err := sign(template, a.certificate, a.key)
	if err == nil {
		text, err = a.withKeys(text, to)
	}
	if err != nil {
		return err
	}
	if err := writeFile(filepath.Join(a.dir, issuedDir, certificate.SerialNumber.Text(16)+".crt"), encode(certificate), 0o644); err != nil {
		return err
	}
	return writeFile(File(a.dir, name), text, 0o600)
}

// Issued describes every certificate that was issued to this name. It fails if there is none.
func (a *Authority) Issued(name string) ([]Holder, error) {
	issued, err := readHolders(filepath.Join(a.dir, issuedDir), ".crt")
	if err != nil {
		return nil, err
	}
	issued = slices.DeleteFunc(issued, func(h Holder) bool { return h.Name != name })
	if len(issued) == 0 {
		return nil, problem.New(problem.BadConfig, "cannot find a certificate that was issued to %q", name).
			WithHint(`"tidemark certs list" shows the names.`)
	}
	return markRevoked(a.dir, issued)
}

// Revoke adds every certificate that was issued to this name to the list of revoked ones.
func (a *Authority) Revoke(name string) error {
	issued, err := a.Issued(name)
	if err = cmp.Or(a.requireSharedFiles(), err); err != nil {
		return err
	}
	if slices.ContainsFunc(issued, func(h Holder) bool { return h.Role == Agent }) {
		if err := AddVouched(a.dir, nil); err != nil { // while the list still shows whether this is the first agent
			return err
		}
	}
	serials := []*big.Int{serialOfName(name)}
	for _, holder := range issued {
		serials = append(serials, holder.certificate.SerialNumber)
	}
	return a.revoke(serials)
}

// AddVouched adds to the end of a folder's VouchedFile. Package archive knows the format. The file takes the place of that on every
// machine, so a new one is begun only if no agent can have been revoked yet.
func AddVouched(dir string, more []byte) error {
	path := filepath.Join(dir, VouchedFile)
	vouched, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = requireNoAgentRevoked(dir)
	}
	if err != nil {
		return err
	}
	return writeFile(path, append(vouched, more...), 0o644)
}

func (a *Authority) revoke(serials []*big.Int) error {
	entries, err := readRevoked(a.dir)
	if err != nil {
		return err
	}
	now := time.Now()
	for _, serial := range serials {
		entries = append(entries, x509.RevocationListEntry{SerialNumber: serial, RevocationTime: now})
	}
	der, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		RevokedCertificateEntries: entries, Number: big.NewInt(now.UnixMicro()), ThisUpdate: now, NextUpdate: now.Add(authorityLifetime),
	}, a.certificate, a.key)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(a.dir, RevokedFile), der, 0o644)
}

// sign makes a key and its certificate, and gives both as PEM too. With no parent the certificate signs itself.
func sign(template, parent *x509.Certificate, parentKey crypto.Signer) (*x509.Certificate, crypto.Signer, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, nil, err
	}
	if parent == nil {
		parent, parentKey = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	if err != nil {
		return nil, nil, nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return certificate, key, append(encode(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...), err
}

func encode(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

// writeFile replaces a file in one step, because running processes read it.
func writeFile(path string, content []byte, mode fs.FileMode) (err error) {
	defer func() {
		if err != nil {
			err = problem.New(problem.BadConfig, "cannot write %s: %w", path, err).WithHint("Run this as the owner of tls.dir.")
		}
	}()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(path, content, mode)
}
