package witness

import (
	"context"
	"errors"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// maxRequest bounds every caller.
const maxRequest = 1 << 20

// These bound a viewer or an agent. etcd's own limits let one transaction read every key thousands of times.
const (
	maxCalls      = 64 // under way at once, watch streams included
	maxOperations = 32 // in one transaction: comparisons and operations, in both branches and at any depth
	maxScans      = 4  // those of them that cover a range of keys
	maxScanning   = 2  // requests with such a range that run at once; the others wait

	// Each write is a round of Raft, however small it is.
	writesPerSecond = 256
	writesBurst     = 1024
	// What is stored stays until it is compacted, and a watch from an old revision has it read into memory for a moment.
	storedPerSecond = 32 << 10
	storedBurst     = maxRequest
	// For a watch from an old revision, the store makes its own copy of every event since, before any of them can be counted as
	// unsent. These bound the revisions that new watches may go back by, added up.
	replayedPerSecond = 8 << 10
	replayedBurst     = 32 << 10
)

// costs paces each viewer and agent by itself, so that one cannot crowd out the others.
type costs struct {
	mu       sync.Mutex
	byHolder map[identity.Identity]*allowance
}

type allowance struct {
	scanning  chan struct{}
	writing   *rate.Limiter
	storing   *rate.Limiter
	replaying *rate.Limiter
	unsent    *semaphore.Weighted // bytes of replies to watches
}

func (c *costs) of(caller identity.Identity) *allowance {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byHolder == nil {
		c.byHolder = map[identity.Identity]*allowance{}
	}
	if c.byHolder[caller] == nil {
		c.byHolder[caller] = &allowance{
			scanning:  make(chan struct{}, maxScanning),
			writing:   rate.NewLimiter(writesPerSecond, writesBurst),
			storing:   rate.NewLimiter(storedPerSecond, storedBurst),
			replaying: rate.NewLimiter(replayedPerSecond, replayedBurst),
			unsent:    semaphore.NewWeighted(maxUnsentBytes),
		}
	}
	return c.byHolder[caller]
}

// pay refuses a request that is too dear, and otherwise waits until the caller may make it. done must follow the request.
func (c *costs) pay(ctx context.Context, caller identity.Identity, request any) (done func(), err error) {
	if caller.Role.IsTrustedInFull() {
		return func() {}, nil
	}
	operations, scans := weigh(request)
	if operations > maxOperations || scans > maxScans {
		return nil, problem.New(problem.Forbidden, "cannot let %v make so large a request of etcd", caller).
			WithDetail("It has %d operations, and %d of them cover a range of keys. The limits are %d and %d.", operations, scans, maxOperations, maxScans).
			WithHint("Use an operator's certificate, with --as.")
	}
	a := c.of(caller)
	// Raft's log takes the whole request, with its comparisons and reads.
	if message, ok := request.(proto.Message); ok && (len(writes(request)) > 0 || nests(request)) {
		if err := errors.Join(a.writing.Wait(ctx), a.storing.WaitN(ctx, proto.Size(message))); err != nil {
			return nil, err
		}
	}
	if scans == 0 {
		return func() {}, nil
	}
	select {
	case a.scanning <- struct{}{}:
		return func() { <-a.scanning }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// nests reports whether a request is a transaction that holds anything but reads, such as another. etcd sends that through Raft even if it writes nothing.
func nests(request any) bool {
	txn, _ := request.(*pb.TxnRequest)
	return slices.ContainsFunc(slices.Concat(txn.GetSuccess(), txn.GetFailure()), func(op *pb.RequestOp) bool {
		return op.GetRequestRange() == nil
	})
}

func weigh(request any) (operations, scans int) {
	count := func(rangeEnd []byte) {
		operations++
		if len(rangeEnd) > 0 {
			scans++
		}
	}
	switch r := request.(type) {
	case *pb.RangeRequest:
		count(r.GetRangeEnd())
	case *pb.TxnRequest: // nil for an operation of another kind
		for _, comparison := range r.GetCompare() {
			count(comparison.GetRangeEnd())
		}
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			count(op.GetRequestRange().GetRangeEnd())
			nestedOperations, nestedScans := weigh(op.GetRequestTxn())
			operations += nestedOperations
			scans += nestedScans
		}
	}
	return operations, scans
}
