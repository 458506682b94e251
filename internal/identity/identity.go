// Package identity says who is at each end of a connection, and issues the certificates that prove it.
//
// A certificate names a deployment, a role and a name in one URI, such as tidemark://payments/operator/alice. A
// coordinator's goes on with its cluster, and an agent's with its cluster and its node. Peers are checked against that
// and never against an address, because they are often reached through proxies and address translation.
//
// A folder of credentials holds:
//
//	ca.crt          the authorities that are trusted; more than one during a change of authority. Also the retired ones.
//	ca.key          the newest authority's certificate and key, and the masters of all other keys; only where certificates are issued
//	revoked.crl     the certificates that are no longer accepted
//	revoked.blocks  what those had signed in the archive by then, and is still believed
//	NAME.pem        one holder's certificate and key, in one file so that one rename replaces both. It has the holder's keys for the archive too.
package identity

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Role is what a holder may do.
type Role string

// The roles. The first three are held by processes, the others by people.
const (
	Agent       Role = "agent"
	Coordinator Role = "coordinator"
	Etcd        Role = "etcd"
	Operator    Role = "operator"
	Viewer      Role = "viewer"
)

// CommonName is the subject of every certificate of the role. An external etcd takes it for the user's name.
func (r Role) CommonName() string { return "tidemark-" + string(r) }

// IsPerson reports whether people hold the role.
func (r Role) IsPerson() bool { return r == Operator || r == Viewer }

// IsTrustedInFull reports whether a holder of the role could harm the deployment whatever limits it were given.
func (r Role) IsTrustedInFull() bool { return r == Operator || r == Coordinator || r == Etcd }

// EtcdHost is a name in every etcd member's certificate. etcd's own code can check only host names, so members
// expect this one of each other.
const EtcdHost = "etcd.tidemark.internal"

const uriScheme = "tidemark"

// Identity is who holds a certificate.
type Identity struct {
	Deployment string `json:"deployment"`
	Role       Role   `json:"role"`
	Name       string `json:"name"`
	// Cluster is the one that an agent or a coordinator belongs to.
	Cluster fleet.ClusterName `json:"cluster,omitempty"`
	// Node is the one that an agent serves.
	Node fleet.NodeName `json:"node,omitempty"`
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

func (i Identity) uri() *url.URL {
	return &url.URL{Scheme: uriScheme, Host: i.Deployment, Path: path.Join("/", string(i.Role), i.Name, string(i.Cluster), string(i.Node))}
}

// Of reads the identity in a certificate. It does not check who signed it.
func Of(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) == 1 && certificate.URIs[0].Scheme == uriScheme {
		uri := certificate.URIs[0]
		role, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
		name, place, _ := strings.Cut(name, "/")
		cluster, node, _ := strings.Cut(place, "/")
		if name != "" && slices.Contains([]Role{Agent, Coordinator, Etcd, Operator, Viewer}, Role(role)) {
			return Identity{uri.Host, Role(role), name, fleet.ClusterName(cluster), fleet.NodeName(node)}, nil
		}
	}
	return Identity{}, problem.New(problem.Forbidden, "cannot find a Tidemark role in the certificate of %q", certificate.Subject.CommonName).
		WithHint(`Use a certificate from "tidemark certs".`)
}
