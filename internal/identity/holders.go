package identity

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// DefaultLifetime is how long a certificate lasts unless another time is asked for.
const DefaultLifetime = 2 * 365 * 24 * time.Hour

// Holder describes a certificate in a folder.
type Holder struct {
	Identity
	Expires time.Time `json:"expires"`
	Revoked bool      `json:"revoked"`

	certificate *x509.Certificate
}

// List describes the certificates in a folder, by name.
func List(dir string) ([]Holder, error) {
	holders, err := readHolders(dir, ".pem")
	if err != nil {
		return nil, err
	}
	return markRevoked(dir, holders)
}

// Has reports whether a certificate is the one that the Holder describes.
func (h Holder) Has(certificate *x509.Certificate) bool { return h.certificate.Equal(certificate) }

func markRevoked(dir string, holders []Holder) ([]Holder, error) {
	revoked, err := ReadRevocations(dir)
	for i, holder := range holders {
		holders[i].Revoked = revoked.Has(holder.certificate)
	}
	return holders, err
}

func readHolders(dir, suffix string) ([]Holder, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot list the certificates: %w", err).WithHint(`Run "tidemark certs" first.`)
	}
	var holders []Holder
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), suffix) {
			continue
		}
		holder, err := readHolder(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, problem.New(problem.BadConfig, "cannot read the certificate %s: %w", entry.Name(), err).
				WithHint("Keep only Tidemark's own files in %s, and run this as their owner.", dir)
		}
		holders = append(holders, holder)
	}
	return holders, nil
}

func readHolder(path string) (h Holder, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return h, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return h, fmt.Errorf("it is not in PEM form")
	}
	if h.certificate, err = x509.ParseCertificate(block.Bytes); err != nil {
		return h, err
	}
	h.Expires = h.certificate.NotAfter
	h.Identity, err = Of(h.certificate)
	return h, err
}

// Applicant is a process or a person to whom a certificate is due.
type Applicant struct {
	Role    Role
	Name    string
	Cluster fleet.ClusterName
	Node    fleet.NodeName
	Address string
	// Audits gives a viewer the keys to the archive's rows.
	Audits bool
}

// Processes lists every process of a deployment.
func Processes(cfg *config.Config) []Applicant {
	var all []Applicant
	for _, member := range cfg.Etcd {
		all = append(all, Applicant{Role: Etcd, Name: member.Name, Address: member.Client})
	}
	for _, cluster := range cfg.Clusters {
		for _, coordinator := range cluster.Coordinators {
			all = append(all, Applicant{Role: Coordinator, Name: coordinator.Name, Cluster: cluster.Name, Address: coordinator.Address})
		}
		for _, node := range cluster.Nodes {
			for _, server := range node.Servers {
				all = append(all, Applicant{Role: Agent, Name: string(server.Name), Cluster: cluster.Name, Node: node.Name, Address: server.Address})
			}
		}
	}
	return all
}

// Provide issues what a deployment still lacks: a certificate for each process, and one each for an operator and a
// viewer of those names, and each holder's keys. With renew it also replaces every certificate in the folder that is not revoked. It gives the
// identities whose files it wrote.
func Provide(cfg *config.Config, lifetime time.Duration, renew bool) ([]Identity, error) {
	a, err := OpenAuthority(cfg.TLS.Dir, cfg.Deployment)
	if err != nil {
		return nil, err
	}
	holders, err := List(cfg.TLS.Dir)
	if err != nil {
		return nil, err
	}
	wanted := append(Processes(cfg), Applicant{Role: Operator, Name: string(Operator)}, Applicant{Role: Viewer, Name: string(Viewer)})
	for _, holder := range holders {
		if !slices.ContainsFunc(wanted, func(p Applicant) bool { return p.Name == holder.Name }) {
			wanted = append(wanted, Applicant{Role: holder.Role, Name: holder.Name, Cluster: holder.Cluster, Node: holder.Node})
		}
	}
	var written []Identity
	for _, p := range wanted {
		wrote := false
		p.Audits = p.Role == Viewer && a.audits(p.Name)
		switch i := slices.IndexFunc(holders, func(h Holder) bool { return h.Name == p.Name }); {
		case i >= 0 && holders[i].Revoked:
		case i >= 0 && !renew:
			wrote, err = a.addKeys(p)
		default:
			wrote, err = true, a.Issue(p, lifetime)
		}
		if err != nil {
			return written, err
		} else if wrote {
			written = append(written, Identity{cfg.Deployment, p.Role, p.Name, p.Cluster, p.Node})
		}
	}
	return written, nil
}
