package witness

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOneCertificateCannotExhaustEtcd(t *testing.T) {
	t.Parallel()
	as, ctx := startFleet(t), t.Context()
	for i := range 16 {
		_, err := as("operator").Put(ctx, fmt.Sprint("/tidemark/d/markers/", i), strings.Repeat("x", 64<<10))
		pgtest.Must(t, err)
	}
	everything := clientv3.OpGet("/", clientv3.WithPrefix())
	nested := func(op clientv3.Op, n int) clientv3.Op {
		return clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{op}, n), nil)
	}
	scanningComparison := clientv3.Compare(clientv3.Version("/").WithPrefix(), ">", 0)

	for _, name := range []string{"viewer", "west-n0"} {
		c := as(name)
		_, err := c.Do(ctx, nested(everything, 2))
		pgtest.Must(t, err)
		for what, op := range map[string]clientv3.Op{
			"many ranges":            nested(everything, 10),
			"nested ranges":          nested(nested(everything, 4), 4),
			"one key many times":     nested(nested(clientv3.OpGet("/tidemark/d/markers/0"), 20), 20),
			"comparisons of a range": clientv3.OpTxn(slices.Repeat([]clientv3.Cmp{scanningComparison}, 10), nil, nil),
		} {
			if _, err := c.Do(ctx, op); !problem.Has(wire.FromStatus(err), problem.Forbidden) {
				t.Errorf("%s, %s: %v", name, what, err)
			}
		}
	}

	t.Run("watches on one stream", func(t *testing.T) {
		stream, err := pb.NewWatchClient(as("viewer").ActiveConnection()).Watch(ctx)
		for i := 0; err == nil; i++ {
			if i > maxWatches {
				t.Fatalf("it has %d watches", i)
			}
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("/")}}})
			_, err = stream.Recv()
		}
	})
	t.Run("watches that are closed do not count", func(t *testing.T) {
		stream, err := pb.NewWatchClient(as("viewer").ActiveConnection()).Watch(ctx)
		pgtest.Must(t, err)
		for range 3 * maxWatches {
			pgtest.Must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("/")}}}))
			created, err := stream.Recv()
			pgtest.Must(t, err)
			pgtest.Must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: created.WatchId}}}))
			_, err = stream.Recv()
			pgtest.Must(t, err)
		}
	})
	t.Run("replies that are never read", func(t *testing.T) {
		conn := as("west-n1").ActiveConnection()
		before, cut := conn.GetState(), false
		var unread []grpc.ClientStream
		for len(unread) < 500 && !cut {
			// A stream that nobody receives from takes only as much as its window allows. The rest waits in the server.
			stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/etcdserverpb.KV/Txn")
			pgtest.Must(t, err)
			all := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("/"), RangeEnd: []byte("0")}}}
			_ = stream.SendMsg(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{all}, maxScans)})
			header, _ := stream.Header()
			cut, unread = header == nil, append(unread, stream)
		}
		if !cut {
			t.Errorf("etcd keeps %d replies of 4 MiB for a connection that was %v", len(unread), before)
		}
	})
	_, err := as("east-n0").Get(ctx, "/tidemark/d/role")
	pgtest.Must(t, err)
}
