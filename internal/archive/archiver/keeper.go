package archiver

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// leastCharge is what a segment counts for at least, so that the outbox's bound is one on its files too.
	leastCharge = 64 << 10
	// diskShare divides the free room on the disk, which may also be the primary server's.
	diskShare = 4
	// ledgerPatience is what a silent etcd costs a deposit.
	ledgerPatience = time.Second
)

// keeper takes the twin's deposits into this agent's outbox, from which EmptyOutbox delivers them. See deposit.go.
type keeper struct {
	wire.UnimplementedDepositsServer
	*Archiver
	putting sync.Mutex
}

// Register adds the Deposits service to a gRPC server.
func (a *Archiver) Register(server *grpc.Server) {
	wire.RegisterDepositsServer(server, &keeper{Archiver: a})
}

// Look implements wire.DepositsServer.
func (k *keeper) Look(ctx context.Context, request *wire.LookRequest) (*wire.OutboxState, error) {
	state, _, err := k.state(ctx)
	if err != nil || !request.Slot {
		return state, err
	}
	conn, err := database.Connect(ctx, k.server, "archive")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	slot, err := database.SlotPosition(ctx, conn)
	state.Slot = uint64(slot)
	return state, err
}

// state also gives the room that is left. The outbox is crowded at three quarters. The rest is for the sync points that are
// published before the twin has heard of that.
func (k *keeper) state(ctx context.Context) (state *wire.OutboxState, room int64, err error) {
	if err := os.MkdirAll(k.outboxDir(), 0o700); err != nil {
		return nil, 0, err
	}
	waiting, err := archive.NewOutbox(k.outboxDir(), k.config.Deployment).Catalog(ctx, k.server.Node)
	if err != nil {
		return nil, 0, err
	}
	var used int64
	for _, segment := range waiting.Segments {
		used += max(segment.Size, leastCharge)
	}
	limit := int64(k.config.Archive.OutboxMiB) << 20
	var disk syscall.Statfs_t
	if syscall.Statfs(k.outboxDir(), &disk) == nil && disk.Blocks > 0 {
		limit = min(limit, (used+int64(disk.Bavail)*disk.Bsize)/diskShare)
	}
	return &wire.OutboxState{Through: waiting.Span().To.Number, Crowded: used > limit/4*3}, limit - used, nil
}

// Put implements wire.DepositsServer.
func (k *keeper) Put(stream wire.Deposits_PutServer) error {
	ctx := stream.Context()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	segment := archive.Segment{
		Node: k.server.Node, Size: first.Size,
		From: archive.Point{Number: first.From, U: fleet.Timestamp(first.FromU)}, To: archive.Point{Number: first.To, U: fleet.Timestamp(first.ToU)},
	}
	if first.From >= first.To || first.FromU < 0 || first.ToU < 0 || first.Size <= 0 {
		return problem.New(problem.Corrupt, "cannot keep a segment of %d bytes from sync point %d to %d", first.Size, first.From, first.To)
	}
	if !k.Enabled() {
		return problem.New(archive.NoOutbox, "cannot keep a segment on %q: its agent was started without archive.url", k.server.Name).
			WithHint("Give it this configuration, and restart it.")
	}
	if err := k.requirePublished(ctx, segment.To); err != nil {
		return err
	}
	if !k.putting.TryLock() {
		return problem.New(problem.Unreachable, "cannot keep a segment on %q: another is still arriving", k.server.Name)
	}
	defer k.putting.Unlock()
	_, room, err := k.state(ctx)
	if err != nil {
		return err
	}
	if max(segment.Size, leastCharge) > room {
		return problem.New(archive.NoOutbox, "cannot keep a segment of %d bytes on %q: its outbox is full", segment.Size, k.server.Name).
			WithHint("Bring the archive back, or raise archive.outbox_mib and make room in state_dir.")
	}
	object := &arriving{stream: stream, data: first.Data, left: segment.Size}
	if err := archive.NewOutbox(k.outboxDir(), k.config.Deployment).PutSegment(ctx, segment, object); err != nil {
		return err
	}
	state, _, err := k.state(ctx)
	if err != nil {
		return err
	}
	return stream.SendAndClose(state)
}

// requirePublished refuses a deposit whose end the ledger denies. An archiver writes nothing that the archive's names already
// claim, so one segment that claimed future sync points would keep them all out of the archive. A second copy must not depend on
// etcd, so its silence is no objection.
func (k *keeper) requirePublished(ctx context.Context, end archive.Point) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	markers, err := k.ledger.Markers(ctx, end.Number, 1)
	// A later marker means that etcd has trimmed this one.
	if err != nil || len(markers) > 0 && (markers[0].Number > end.Number || markers[0].U == end.U) {
		return nil
	}
	return problem.New(problem.NoSuchPoint, "cannot keep a segment on %q: the ledger has no sync point %d at its end", k.server.Name, end.Number)
}

// arriving reads a segment's object from a stream, and fails unless it has the size that was announced.
type arriving struct {
	stream wire.Deposits_PutServer
	data   []byte
	left   int64
}

var errWrongSize = errors.New("the segment does not have the size that was announced")

func (a *arriving) Read(p []byte) (int, error) {
	for len(a.data) == 0 {
		piece, err := a.stream.Recv()
		if err == io.EOF && a.left != 0 {
			return 0, errWrongSize
		} else if err != nil {
			return 0, err
		}
		a.data = piece.Data
	}
	if int64(len(a.data)) > a.left {
		return 0, errWrongSize
	}
	n := copy(p, a.data)
	a.data, a.left = a.data[n:], a.left-int64(n)
	return n, nil
}

// Seek is never called by a folder.
func (*arriving) Seek(int64, int) (int64, error) { return 0, errors.ErrUnsupported }
