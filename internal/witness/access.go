package witness

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// guard checks each request against the role in the caller's certificate, before etcd sees it.
//
// etcd's own users and roles would do, but they are switched on by a request to a cluster that is already running and
// open to all. The guard has no such moment, and no state of its own to keep in step with the certificates.
type guard struct {
	config    *config.Config
	transport *transport.Transport
	etcd      *atomic.Pointer[etcdserver.EtcdServer] // nil until this member serves clients
	costs     *costs
	log       *slog.Logger
}

func (g guard) options() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			caller, err := g.transport.Caller(ctx)
			if err != nil {
				return nil, wire.ToStatus(err)
			}
			done, err := g.costs.pay(ctx, caller, request)
			if err != nil {
				return nil, wire.ToStatus(err)
			}
			defer done()
			if err := g.admit(ctx, caller, call.FullMethod, request); err != nil {
				return nil, wire.ToStatus(err)
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			caller, err := g.transport.Caller(stream.Context())
			if err == nil {
				err = g.admit(stream.Context(), caller, call.FullMethod, nil)
			}
			if err != nil {
				return wire.ToStatus(err)
			}
			if caller.Role.IsTrustedInFull() || call.FullMethod != pb.Watch_Watch_FullMethodName {
				return handle(service, stream)
			}
			etcd := g.etcd.Load()
			if etcd == nil {
				return errStarting
			}
			return serveWatches(etcd, stream, g.costs.of(caller))
		}),
	}
}

func (g guard) admit(ctx context.Context, caller identity.Identity, method string, request any) error {
	method = strings.TrimPrefix(method, "/etcdserverpb.")
	changes := writes(request)
	permitted, err := g.allows(ctx, caller, method, request, changes)
	if err != nil {
		return err
	}
	if r, ok := request.(interface{ GetMember() string }); ok { // members speak to each other, each only for itself
		permitted = caller.Role == identity.Etcd && caller.Name == r.GetMember()
	}
	if !permitted {
		g.log.Warn("refused a request", "role", caller.Role, "name", caller.Name, "method", method, "keys", describe(changes))
		return problem.New(problem.Forbidden, "cannot let %v do this in etcd", caller).
			WithDetail("The request was %s, and would have written %s.", method, describe(changes)).
			WithHint("Use an operator's certificate, with --as. An agent may write only the keys of its own node, " +
				"and a coordinator may begin a failover only if failover.automatic is on in this member's configuration.")
	}
	// A handoff's record says who began it in the writer's own words. This line rests on the certificate.
	if caller.Role == identity.Operator && len(changes) > 0 {
		g.log.Info("an operator asked to write", "name", caller.Name, "keys", describe(changes))
	}
	return nil
}

func (g guard) allows(ctx context.Context, caller identity.Identity, method string, request any, changes []change) (bool, error) {
	if caller.Role == identity.Operator {
		return true, nil
	}
	switch method {
	case "KV/Range", "Watch/Watch", "Maintenance/Status", "Cluster/MemberList", "/grpc.health.v1.Health/Check", wire.Clock_Read_FullMethodName, wire.Witness_Uptime_FullMethodName:
		return true, nil
	case "KV/Txn", "KV/Put", "KV/DeleteRange":
		if caller.Role == identity.Agent && len(changes) > 0 {
			return g.allowsAgent(ctx, caller, changes)
		}
		if caller.Role == identity.Coordinator {
			return g.allowsCoordinator(ctx, caller, request, changes)
		}
		return len(changes) == 0, nil
	case "Lease/LeaseGrant", "Lease/LeaseKeepAlive", "Lease/LeaseRevoke", "Maintenance/MoveLeader":
		return caller.Role == identity.Coordinator, nil
	}
	return false, nil
}

// allowsAgent checks each write against the allow-list in package store.
//
// It first tries this member's own copy of the role record, which costs no round trip. That copy may lack the newest
// epoch, and the configuration the newest server, so both are read afresh before a request is refused.
func (g guard) allowsAgent(ctx context.Context, caller identity.Identity, changes []change) (bool, error) {
	under := func(cfg *config.Config, role fleet.Role) bool {
		agent := store.Agent{Deployment: caller.Deployment, Cluster: caller.Cluster, Node: caller.Node, Servers: []fleet.ServerName{fleet.ServerName(caller.Name)}}
		for _, server := range cfg.Cluster(caller.Cluster).Node(caller.Node).Servers {
			agent.Servers = append(agent.Servers, server.Name)
		}
		return !slices.ContainsFunc(changes, func(c change) bool { return !c.plainPut || !agent.MayPut(role, c.key, c.value) })
	}
	role, err := g.readRole(ctx, true)
	if err != nil || under(g.config, role) {
		return err == nil, err
	}
	if role, err = g.readRole(ctx, false); err != nil || under(g.config, role) {
		return err == nil, err
	}
	fresh, err := g.config.Reload()
	return err == nil && under(fresh, role), nil
}

func (g guard) readRole(ctx context.Context, mayBeStale bool) (role fleet.Role, err error) {
	etcd := g.etcd.Load()
	if etcd == nil {
		return role, errStarting
	}
	reply, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(store.RoleKey(g.config.Deployment)), Serializable: mayBeStale})
	if err != nil || len(reply.Kvs) == 0 {
		return role, err
	}
	role, err = store.ParseRole(reply.Kvs[0].Value)
	role.Revision = reply.Kvs[0].ModRevision
	return role, err
}

// change is one write that a request may make.
type change struct {
	key   string
	end   string // of a range that is deleted
	value []byte
	// plainPut says that the key gets exactly this value, and keeps it until it is written again.
	plainPut bool
}

// writes lists what a request may change, in either branch and at any depth.
func writes(request any) (changes []change) {
	switch r := request.(type) {
	case *pb.PutRequest:
		if r != nil {
			return []change{{key: string(r.Key), value: r.Value, plainPut: r.Lease == 0 && !r.IgnoreValue && !r.IgnoreLease}}
		}
	case *pb.DeleteRangeRequest:
		if r != nil {
			return []change{{key: string(r.Key), end: string(r.RangeEnd)}}
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			changes = slices.Concat(changes, writes(op.GetRequestPut()), writes(op.GetRequestDeleteRange()), writes(op.GetRequestTxn()))
		}
	}
	return changes
}

// describe names the keys for a log, in a line of bounded length.
func describe(changes []change) string {
	var keys []string
	for _, c := range changes {
		keys = append(keys, strings.TrimSuffix(c.key+".."+c.end, ".."))
	}
	return fmt.Sprintf("[%.2000s]", strings.Join(keys, " "))
}
