package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// externalEtcdTrust is the file in tls.dir that names the authority of an etcd that has one of its own.
const externalEtcdTrust = "etcd-ca.crt"

// audience is who may call a method.
type audience string

const (
	everyone  audience = "anyone in the deployment"
	operators audience = "operators"
	agents    audience = "the agents of this cluster"
	region    audience = "the agents and coordinators of this cluster"
	renewers  audience = "those who renew leases"
	twins     audience = "the agents of this node"
	peers     audience = "the agents of this node in this cluster"
)

// audienceOf keeps whatever carries rows between twins. A method that is not named here is for operators alone.
func audienceOf(method string) audience {
	switch service, call, _ := strings.Cut(strings.TrimPrefix(method, "/tidemark.v1."), "/"); {
	case service == "Status", service == "Clock", service == "Receipts", service == "SecondSpool" && call == "Markers":
		return everyone
	case service == "Partner", service == "Relief" && call == "StandIn":
		return renewers
	case service == "SecondSpool" && call == "Read", service == "Barrier" && call == "Secure", service == "Timekeeper":
		return region
	case service == "Barrier", service == "SecondSpool":
		return agents
	case service == "Feed", service == "Builds", service == "Seed", service == "Reign", service == "Relief", service == "Arrears",
		service == "Audit" && (call == "Scan" || call == "Inventory"):
		return twins
	case service == "Spool" && call != "Unapplied":
		return peers
	}
	return operators
}

// admit decides whether a call may reach its handler.
func (t *Transport) admit(ctx context.Context, method string) error {
	if t.keyring != nil {
		caller, err := t.Caller(ctx)
		if err != nil {
			return err
		}
		switch a, isAgent := audienceOf(method), caller.Role == identity.Agent; {
		case a == everyone, a == operators && caller.Role == identity.Operator, a == agents && isAgent && caller.Cluster == t.who.Cluster,
			a == renewers && (isAgent || caller.Role == identity.Coordinator || caller.Role == identity.Operator),
			a == region && (isAgent || caller.Role == identity.Coordinator) && caller.Cluster == t.who.Cluster,
			a == twins && isAgent && caller.Node == t.who.Node,
			a == peers && isAgent && caller.Node == t.who.Node && caller.Cluster == t.who.Cluster:
		default:
			return problem.New(problem.Forbidden, "cannot let %v call %s", caller, method).WithDetail("It is for %s.", a).
				WithHint("A person needs an operator's certificate, with --as. For a process, check the addresses in its configuration.")
		}
	}
	return spoken.accept(ctx)
}

// Caller says who made a call over TLS to a BoundedServer.
func (t *Transport) Caller(ctx context.Context) (identity.Identity, error) {
	return t.keyring.Recheck(callerChain(ctx))
}

func callerChain(ctx context.Context) []*x509.Certificate {
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(credentials.TLSInfo); ok {
			return info.State.PeerCertificates
		}
	}
	return nil
}

// RequireAgentOf fails unless the caller is an agent of this node, in either cluster. It keeps the key of one machine
// from reading another node's rows or reporting in its name. It is for the handlers of NewServer, whose callers are
// already verified.
func RequireAgentOf(ctx context.Context, node fleet.NodeName) error {
	chain := callerChain(ctx)
	if chain == nil {
		return nil // plain text
	}
	caller, err := identity.Of(chain[0])
	if err != nil || caller.Node == node {
		return err
	}
	return problem.New(problem.Forbidden, "cannot let %v of node %q act for node %q", caller, caller.Node, node).
		WithHint(`Check the addresses in the configuration. If the server has moved to another node, run "tidemark certs issue %s".`, caller.Name)
}

// RequireRenewerOf fails if the caller is an agent, but not one of this node in this cluster. Like RequireAgentOf, it is for handlers.
func RequireRenewerOf(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName) error {
	chain := callerChain(ctx)
	if chain == nil {
		return nil // plain text
	}
	caller, err := identity.Of(chain[0])
	if err != nil || caller.Role != identity.Agent || caller.Cluster == cluster && caller.Node == node {
		return err
	}
	return problem.New(problem.Forbidden, "cannot let %v act for node %q of %q", caller, node, cluster).WithHint("Check the addresses in the configuration.")
}

// MayReadRows reports whether the caller of a handler of NewServer is trusted with this process's rows. A viewer is not, and nor is another node's agent.
func (t *Transport) MayReadRows(ctx context.Context) bool {
	chain := callerChain(ctx)
	if chain == nil {
		return true // plain text, or the process itself
	}
	caller, err := identity.Of(chain[0])
	return err == nil && caller.Role != identity.Viewer && (caller.Role != identity.Agent || caller.Node == t.who.Node)
}

// IsFrom reports whether a call to a handler of NewServer was made by the agent of this server. In plain text it may have been.
func IsFrom(ctx context.Context, server fleet.ServerName) bool {
	chain := callerChain(ctx)
	if chain == nil {
		return true
	}
	caller, err := identity.Of(chain[0])
	return err == nil && caller.Name == string(server)
}

// expected says who should answer at an address. A server may have been added since the configuration was read. An
// address that it lacks even now matches no certificate.
func (t *Transport) expected(address string) identity.Applicant {
	p, found := t.processes()[address]
	if !found {
		if fresh, err := config.Load(t.config.Path); err == nil {
			p = byAddress(fresh)[address]
		}
	}
	return p
}

func byAddress(cfg *config.Config) map[string]identity.Applicant {
	processes := map[string]identity.Applicant{}
	for _, p := range slices.Backward(identity.Processes(cfg)) { // the first at an address counts
		processes[p.Address] = p
	}
	return processes
}

// Who is the holder of this transport. In plain text it is an operator, named after the local user and unproven.
func (t *Transport) Who() identity.Identity { return t.who }

// Keyring is the holder's credentials, or nil in plain text.
func (t *Transport) Keyring() *identity.Keyring { return t.keyring }

// Expires is when the holder's certificate does. It is zero in plain text.
func (t *Transport) Expires() time.Time {
	if t.keyring == nil {
		return time.Time{}
	}
	return t.keyring.Expires()
}

// RequireOperator lets a command refuse a viewer before it does anything. etcd and the agents would refuse it too.
func (t *Transport) RequireOperator(act string) error {
	if t.who.Role != identity.Operator {
		return problem.New(problem.Forbidden, "cannot %s as %v", act, t.who).WithHint("Use an operator's certificate, with --as.")
	}
	return nil
}

// serverCredentials admit any holder in the deployment.
func (t *Transport) serverCredentials() credentials.TransportCredentials {
	if t.keyring == nil {
		return insecure.NewCredentials()
	}
	return t.watchedTLS(t.keyring.ServerTLS())
}

// EtcdTLS is the client configuration for a member of etcd, or nil for plain text.
func (t *Transport) EtcdTLS(member config.EtcdMember) (*tls.Config, error) {
	if t.keyring == nil {
		return nil, nil
	}
	settings := t.keyring.ClientTLS(identity.Etcd, member.Name)
	text, err := os.ReadFile(filepath.Join(t.config.TLS.Dir, externalEtcdTrust))
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	}
	// That authority knows nothing of our roles, so the check is the standard one, by host name.
	settings.InsecureSkipVerify, settings.VerifyConnection, settings.RootCAs = false, nil, x509.NewCertPool()
	if !settings.RootCAs.AppendCertsFromPEM(text) {
		return nil, problem.New(problem.BadConfig, "cannot read a certificate from %s in %s", externalEtcdTrust, t.config.TLS.Dir).
			WithHint("Put the certificate of your etcd's authority there, in PEM form, or remove the file.")
	}
	return settings, nil
}

// EtcdCredentials are EtcdTLS for a connection that is closed once the member is revoked.
func (t *Transport) EtcdCredentials(member config.EtcdMember) (credentials.TransportCredentials, error) {
	settings, err := t.EtcdTLS(member)
	switch {
	case settings == nil:
		return insecure.NewCredentials(), err
	case settings.RootCAs != nil: // an etcd with an authority of its own, whose revocations we do not know
		return credentials.NewTLS(settings), nil
	}
	return t.watchedTLS(settings), nil
}

func defaultPerson(dir string) string {
	if f, err := os.Open(identity.File(dir, string(identity.Operator))); err == nil {
		f.Close()
		return string(identity.Operator)
	}
	return string(identity.Viewer)
}

func localUser() string {
	name := "unknown"
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname()
	return name + "@" + host
}
