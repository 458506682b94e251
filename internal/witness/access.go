package witness

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// guard checks each request against the role in the caller's certificate, before etcd sees it.
//
// etcd's own users and roles would do, but they are switched on by a request to a cluster that is already running and
// open to all. The guard has no such moment, and no state to keep in step with the certificates.
type guard struct {
	transport *transport.Transport
	log       *slog.Logger
}

func (g guard) options() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := g.admit(ctx, call.FullMethod, request); err != nil {
				return nil, wire.ToStatus(err)
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := g.admit(stream.Context(), call.FullMethod, nil); err != nil {
				return wire.ToStatus(err)
			}
			return handle(service, stream)
		}),
	}
}

func (g guard) admit(ctx context.Context, method string, request any) error {
	caller, err := g.transport.Caller(ctx)
	if err != nil {
		return err
	}
	method = strings.TrimPrefix(method, "/etcdserverpb.")
	changed := writes(request)
	permitted := allowed(caller, method, changed)
	if r, ok := request.(interface{ GetMember() string }); ok { // members speak to each other, each only for itself
		permitted = caller.Role == identity.Etcd && caller.Name == r.GetMember()
	}
	if !permitted {
		g.log.Warn("refused a request", "role", caller.Role, "name", caller.Name, "method", method, "keys", changed)
		return problem.New(problem.Forbidden, "cannot let %v do this in etcd", caller).
			WithDetail("The request was %s, and would have written %v.", method, changed).
			WithHint("Use an operator's certificate, with --as.")
	}
	// A handoff's record says who began it in the writer's own words. This line rests on the certificate.
	if caller.Role == identity.Operator && len(changed) > 0 {
		g.log.Info("an operator asked to write", "name", caller.Name, "keys", changed)
	}
	return nil
}

func allowed(caller identity.Identity, method string, changed []store.Span) bool {
	if caller.Role == identity.Operator {
		return true
	}
	switch method {
	case "KV/Range", "Watch/Watch", "Maintenance/Status", "Cluster/MemberList", "/grpc.health.v1.Health/Check":
		return true
	case "KV/Txn", "KV/Put", "KV/DeleteRange":
		return len(changed) == 0 || caller.Role == identity.Coordinator ||
			caller.Role == identity.Agent && !slices.ContainsFunc(changed, func(s store.Span) bool { return s.Decisive(caller.Deployment) })
	case "Lease/LeaseGrant", "Lease/LeaseKeepAlive", "Lease/LeaseRevoke", "Maintenance/MoveLeader":
		return caller.Role == identity.Coordinator
	}
	return false
}

// writes lists the keys that a request may change, in either branch and at any depth.
func writes(request any) (changed []store.Span) {
	switch r := request.(type) {
	case *pb.PutRequest:
		if r != nil {
			return []store.Span{{Key: string(r.Key)}}
		}
	case *pb.DeleteRangeRequest:
		if r != nil {
			return []store.Span{{Key: string(r.Key), End: string(r.RangeEnd)}}
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			changed = slices.Concat(changed, writes(op.GetRequestPut()), writes(op.GetRequestDeleteRange()), writes(op.GetRequestTxn()))
		}
	}
	return changed
}
