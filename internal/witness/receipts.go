package witness

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// code authenticates a receipt. Without it, one stolen machine could name a position that no log will ever reach, and no member would
// start again. Only members know their founding's token, so a receipt also counts only within the etcd that gave it.
func (f founding) code(r *wire.Receipt) []byte {
	hash := hmac.New(sha256.New, []byte(f.Token))
	fmt.Fprintln(hash, "receipt", r.Cluster, r.Since, r.Term, r.Index)
	return hash.Sum(nil)
}

// gave reports whether a member of this founding made the receipt.
func (f founding) gave(r *wire.Receipt) bool {
	return f.Token != "" && r != nil && hmac.Equal(r.Code, f.code(r))
}

// giveReceipts puts a receipt on each of etcd's replies that covers all that the reply can show.
func (m *process) giveReceipts(etcd *etcdserver.EtcdServer) grpc.ServerOption {
	own := m.pulses.read().Founding
	readIdentity := &pb.RangeRequest{Key: []byte(store.IdentityKey(m.config.Deployment)), Serializable: true}
	return grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := handle(ctx, request)
		if _, ofEtcd := reply.(interface{ GetHeader() *pb.ResponseHeader }); err != nil || !ofEtcd || own.Token == "" {
			return reply, err
		}
		var identity fleet.Identity
		if found, err := etcd.Range(ctx, readIdentity); err != nil || len(found.Kvs) == 0 || json.Unmarshal(found.Kvs[0].Value, &identity) != nil {
			return reply, nil // there is no deployment here, and so nothing to forget
		}
		// etcd answers a write before it raises its applied index, so this takes the committed one. The term is that of the last entry
		// that was applied, and so at least that of the write, since each term begins with an empty entry.
		receipt := &wire.Receipt{Cluster: uint64(etcd.Cluster().ID()), Since: uint64(identity.Since), Term: etcd.Term()}
		receipt.Index = etcd.CommittedIndex()
		receipt.Code = own.code(receipt)
		return reply, grpc.SetTrailer(ctx, metadata.Pairs(receipt.Pair()))
	})
}
