package witness

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func create(r *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}
}

func liveHeapMiB() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools of buffers
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc >> 20)
}

// It measures the heap of the whole process, so it runs alone.
func TestWatchesThatAreNotReadTakeLittleMemory(t *testing.T) {
	as, ctx := startFleet(t), t.Context()
	operator, viewer := as("operator"), as("viewer")
	const key = "/tidemark/d/large"
	for range 8 {
		_, err := operator.Put(ctx, key, strings.Repeat("x", 500<<10))
		pgtest.Must(t, err)
	}
	history := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: 1}
	before := liveHeapMiB()
	unread, err := pb.NewWatchClient(viewer.ActiveConnection()).Watch(ctx)
	pgtest.Must(t, err)
	for range 40 {
		_ = unread.Send(create(history)) // it fails once the member has ended the stream
		// The member reads the history anew for each round of watches that are behind. This waits for such a round, and
		// shows that another certificate's watches go on.
		_, err := operator.Put(ctx, "/tidemark/d/small", "")
		pgtest.Must(t, err)
		agent := as("west-n0")
		if reply := <-agent.Watch(ctx, "/tidemark/d/small", clientv3.WithRev(1)); len(reply.Events) == 0 {
			t.Fatalf("an agent's watch gave %v", reply.Err())
		}
		pgtest.Must(t, agent.Close())
	}
	grown := liveHeapMiB() - before
	t.Logf("the heap grew by %d MiB", grown)
	if grown > 48 {
		t.Fatal("the member keeps what is not read")
	}
	for err == nil {
		_, err = unread.Recv()
	}
	if !problem.Has(wire.FromStatus(err), problem.Forbidden) {
		t.Errorf("the stream ended with %v", err)
	}
	// What the stream had taken of the certificate's allowance has been given back, and so is all that is read.
	for range 4 {
		if reply := <-viewer.Watch(ctx, key, clientv3.WithRev(1)); len(reply.Events) != 8 {
			t.Fatalf("a watch that is read gave %d events and %v", len(reply.Events), reply.Err())
		}
	}

	for what, r := range map[string]*pb.WatchCreateRequest{
		"a long key":      {Key: make([]byte, 512<<10)},
		"previous values": {Key: []byte(key), PrevKv: true},
	} {
		stream, err := pb.NewWatchClient(viewer.ActiveConnection()).Watch(ctx)
		pgtest.Must(t, err)
		pgtest.Must(t, stream.Send(create(r)))
		if _, err := stream.Recv(); !problem.Has(wire.FromStatus(err), problem.Forbidden) {
			t.Errorf("a watch with %s gave %v", what, err)
		}
	}
}

// The store would copy each event for each of these watches in one go, before anything could be counted as unsent.
func TestWatchesCannotAllGoFarBackAtOnce(t *testing.T) {
	t.Parallel()
	as := startFleet(t)
	operator, viewer := as("operator"), as("viewer")
	var writers sync.WaitGroup
	var revision atomic.Int64
	for range 64 {
		writers.Go(func() {
			for revision.Load() < 2000 && t.Context().Err() == nil {
				if reply, err := operator.Put(t.Context(), "/tidemark/d/busy", ""); err == nil {
					revision.Store(reply.Header.Revision)
				}
			}
		})
	}
	writers.Wait()
	pgtest.Eventually(t, "a stream of such watches is ended", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := pb.NewWatchClient(viewer.ActiveConnection()).Watch(ctx)
		for i := 0; err == nil && i < maxWatches; i++ {
			// The key has no events, so that no other bound is reached.
			_ = stream.Send(create(&pb.WatchCreateRequest{Key: []byte("/tidemark/d/quiet"), StartRevision: 1}))
			_, err = stream.Recv()
		}
		return problem.Has(wire.FromStatus(err), problem.Forbidden)
	})
}
