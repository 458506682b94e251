package witness

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// These bound the watches of a viewer or an agent.
const (
	maxWatches      = 64      // on one stream
	maxWatchRequest = 1 << 10 // a watch keeps its key, the end of its range and its filters
	// maxUnsentBytes is for the replies that wait on all of one certificate's streams, and maxUnsent for those of one stream.
	maxUnsentBytes = 8 << 20
	maxUnsent      = 4096
	// eventOverhead is about what an event takes in memory beyond its encoded size.
	eventOverhead = 256
)

// watches serves one stream of a viewer or an agent, in place of etcd's own handler.
//
// That handler waits for a client that does not read. Meanwhile the store queues 128 replies for the stream and one more for each
// watch, each of up to 1,000 revisions, and nothing counts their bytes. It also keeps, for as long as the stream lasts, the replies
// of a watch that was cancelled while they were queued. This one takes every reply from the store at once, charges it to the
// certificate until it is sent, and ends the stream when the allowance is used up. A client then reads the key and watches again,
// as it does after a compaction.
type watches struct {
	etcd      *etcdserver.EtcdServer
	source    mvcc.WatchStream
	open      map[mvcc.WatchID]bool
	allowance *allowance
	unsent    chan unsentReply
}

type unsentReply struct {
	reply *pb.WatchResponse
	bytes int64
}

func serveWatches(etcd *etcdserver.EtcdServer, stream grpc.ServerStream, allowance *allowance) error {
	w := &watches{
		etcd: etcd, source: etcd.Watchable().NewWatchStream(), open: map[mvcc.WatchID]bool{},
		allowance: allowance, unsent: make(chan unsentReply, maxUnsent),
	}
	defer w.close()
	// Returning ends the stream, and with it any call that these two wait in.
	ctx, requests, failed := stream.Context(), make(chan *pb.WatchRequest), make(chan error, 1)
	go w.send(stream)
	go func() { failed <- receiveWatchRequests(stream, requests) }()
	for {
		var err error
		select {
		case request := <-requests:
			err = w.answer(ctx, request)
		case changes := <-w.source.Chan():
			err = w.forward(changes)
		case err = <-failed:
		case <-ctx.Done():
			err = ctx.Err() // etcd puts its own error here when the member has lost its leader
		}
		if errors.Is(err, context.Canceled) {
			return rpctypes.ErrGRPCWatchCanceled
		} else if err != nil {
			return err
		}
	}
}

// receiveWatchRequests gives nil when the client has no more requests. Its watches then go on.
func receiveWatchRequests(stream grpc.ServerStream, requests chan<- *pb.WatchRequest) error {
	for {
		request := &pb.WatchRequest{}
		if err := stream.RecvMsg(request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case requests <- request:
		case <-stream.Context().Done():
			return nil
		}
	}
}

// send goes on after a failure, which gRPC answers by ending the stream, so that all that was charged is given back.
func (w *watches) send(stream grpc.ServerStream) {
	var err error
	for next := range w.unsent {
		if err == nil {
			err = stream.SendMsg(next.reply)
		}
		w.allowance.unsent.Release(next.bytes)
	}
}

func (w *watches) close() {
	close(w.unsent)
	w.source.Close()
	for changes := range w.source.Chan() {
		mvcc.ReportEventReceived(len(changes.Events))
	}
}

func (w *watches) answer(ctx context.Context, request *pb.WatchRequest) error {
	switch {
	case request.GetCreateRequest() != nil:
		return w.create(ctx, request.GetCreateRequest())
	case request.GetCancelRequest() != nil:
		id := mvcc.WatchID(request.GetCancelRequest().WatchId)
		if w.source.Cancel(id) == nil {
			delete(w.open, id)
			return w.queue(w.source.Rev(), &pb.WatchResponse{WatchId: int64(id), Canceled: true})
		}
	case request.GetProgressRequest() != nil:
		w.source.RequestProgressAll()
	}
	return nil
}

func (w *watches) create(ctx context.Context, r *pb.WatchCreateRequest) error {
	switch {
	case len(w.open) >= maxWatches:
		return refuseWatch("cannot open over %d watches on one stream", maxWatches)
	case proto.Size(r) > maxWatchRequest:
		return refuseWatch("cannot open a watch with a request of over %d bytes", maxWatchRequest)
	case r.PrevKv || r.ProgressNotify || r.WatchId != clientv3.AutoWatchID || r.StartRevision < 0:
		return refuseWatch("cannot watch with previous values, periodic progress, a chosen id or a negative revision")
	}
	if r.StartRevision > 0 {
		behind := min(max(w.source.Rev()-r.StartRevision+1, 0), replayedBurst)
		if !w.allowance.replaying.AllowN(time.Now(), int(behind)) {
			return refuseWatch("cannot open so many watches from old revisions: together they may go back by %d a second", replayedPerSecond)
		}
	}
	// In the protocol, a zero byte stands for no upper bound. In the store an empty end does, and nil means a single key.
	key, end := r.Key, r.RangeEnd
	if len(key) == 0 {
		key = []byte{0}
	}
	if len(end) == 0 {
		end = nil
	} else if string(end) == "\x00" {
		end = []byte{}
	}
	id, err := w.source.Watch(ctx, clientv3.AutoWatchID, key, end, r.StartRevision, v3rpc.FiltersFromRequest(r)...)
	if err != nil {
		return w.queue(w.source.Rev(), &pb.WatchResponse{WatchId: clientv3.InvalidWatchID, Created: true, Canceled: true, CancelReason: err.Error()})
	}
	w.open[id] = true
	return w.queue(w.source.Rev(), &pb.WatchResponse{WatchId: int64(id), Created: true})
}

// forward passes on a reply of the store. A watch that has met a compaction stays open until the client cancels it, as in the store.
func (w *watches) forward(changes mvcc.WatchResponse) error {
	mvcc.ReportEventReceived(len(changes.Events))
	if !w.open[changes.WatchID] && changes.WatchID != clientv3.InvalidWatchID { // the latter is the progress of all
		return nil
	}
	return w.queue(changes.Revision, &pb.WatchResponse{
		WatchId: int64(changes.WatchID), Events: changes.Events, CompactRevision: changes.CompactRevision, Canceled: changes.CompactRevision != 0,
	})
}

func (w *watches) queue(revision int64, reply *pb.WatchResponse) error {
	reply.Header = &pb.ResponseHeader{ClusterId: uint64(w.etcd.Cluster().ID()), MemberId: uint64(w.etcd.MemberID()), Revision: revision, RaftTerm: w.etcd.Term()}
	bytes := int64(proto.Size(reply) + (1+len(reply.Events))*eventOverhead)
	if len(w.unsent) == maxUnsent || !w.allowance.unsent.TryAcquire(bytes) {
		return refuseWatch("cannot keep over %d MiB, or %d replies, for watches that are behind", maxUnsentBytes>>20, maxUnsent)
	}
	w.unsent <- unsentReply{reply, bytes}
	return nil
}

func refuseWatch(format string, args ...any) error {
	return wire.ToStatus(problem.New(problem.Forbidden, format, args...).WithHint("Use an operator's certificate, with --as."))
}
