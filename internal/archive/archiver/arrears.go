package archiver

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A second spool gives sync points back only by refilling a standby. A node that has been promoted or retired is never refilled so, and may
// still owe the archive hours of history. So its twin fetches those segments into its own outbox, and delivers them. It does the same for
// a standby with no replica while the archive fails it, since the second spool is in the same region and may be lost with it.
//
// The twin calls, at the addresses in the configuration. If it took calls, a stolen key would be enough to have false segments delivered.

const (
	// arrearsEvery leaves an archive that works the time to take them itself.
	arrearsEvery = 2 * time.Second
	pieceBytes   = 256 << 10
	// diskShare divides the room on the disk, which may also be the server's.
	diskShare = 4
	// ledgerPatience is what a silent etcd costs a segment.
	ledgerPatience = time.Second
)

// follows reports whether the node still gains history under a role record.
func (a *Archiver) follows(role fleet.Role) bool {
	return role.SideOf(a.server.Cluster) == fleet.Standby && !slices.Contains(role.Retired, a.server.Node)
}

// collectArrears runs until ctx ends.
func (a *Archiver) collectArrears(ctx context.Context, role fleet.Role) {
	retired := slices.Contains(role.Retired, a.server.Node)
	twins := role.Primary
	if twins == a.server.Cluster {
		twins = role.Standby
	}
	servers := a.config.Cluster(twins).Node(a.server.Node).Servers
	var fetched fleet.Timestamp // the outbox forgets what it has delivered, and the twin may not see the archive
	for (retired || a.follows(role) || len(servers) == 1) && supervise.Pause(ctx, arrearsEvery) == nil {
		if a.follows(role) && a.Copies().Restorable >= role.Base.U {
			return
		}
		for _, twin := range servers {
			if err := a.fetchArrears(ctx, twin, &fetched); err != nil {
				a.log.Debug("could not fetch the segments that the twin owes", "twin", twin.Name, "error", wire.FromStatus(err))
			}
		}
	}
}

func (a *Archiver) fetchArrears(ctx context.Context, twin config.Server, fetched *fleet.Timestamp) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := os.MkdirAll(a.outboxDir(), 0o700); err != nil {
		return err
	}
	outbox := archive.NewOutbox(a.outboxDir(), a.config)
	waiting, err := outbox.Catalog(ctx, a.server.Node)
	if err != nil {
		return err
	}
	conn, err := a.Transport.Shared(twin.Address)
	if err != nil {
		return err
	}
	stream, err := wire.NewArrearsClient(conn).Fetch(ctx, &wire.ArrearsRequest{After: int64(max(waiting.Span().To.U, *fetched))})
	if err != nil {
		return err
	}
	through := *fetched
	err = a.storeSegments(ctx, outbox, func() (*wire.SegmentPiece, error) {
		piece, err := stream.Recv()
		through = max(through, fleet.Timestamp(piece.GetToU()))
		return piece, err
	}, a.outboxRoom(waiting))
	if err == nil {
		*fetched = through
	}
	return err
}

func (a *Archiver) outboxRoom(waiting *archive.Catalog) int64 {
	var used int64
	for _, segment := range waiting.Segments {
		used += segment.Size
	}
	limit := int64(a.config.Agent.SecondSpoolMiB) << 20
	var disk syscall.Statfs_t
	if syscall.Statfs(a.outboxDir(), &disk) == nil && disk.Blocks > 0 {
		limit = min(limit, (used+int64(disk.Bavail)*disk.Bsize)/diskShare)
	}
	return limit - used
}

// storeSegments keeps those that come whole, as far as there is room.
func (a *Archiver) storeSegments(ctx context.Context, outbox archive.Outbox, next func() (*wire.SegmentPiece, error), room int64) error {
	for {
		first, err := next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if room -= first.Size; room < 0 {
			return problem.New(archive.NoOutbox, "cannot keep a segment of %d bytes: the outbox is full", first.Size)
		}
		segment := archive.Segment{
			Node: a.server.Node, Size: first.Size,
			From: archive.Point{Number: first.From, U: fleet.Timestamp(first.FromU)}, To: archive.Point{Number: first.To, U: fleet.Timestamp(first.ToU)},
		}
		if err := a.requirePublished(ctx, segment); err != nil {
			return err
		}
		if err := outbox.PutSegment(ctx, segment, &arriving{next: next, left: segment.Size}); err != nil {
			return err
		}
	}
}

// requirePublished refuses a segment whose end the ledger denies. An archiver writes nothing that the archive's names already claim,
// so one segment from a stolen twin that claimed future sync points would keep them all out of the archive. A second copy must not
// depend on etcd, so its silence is no objection.
func (a *Archiver) requirePublished(ctx context.Context, s archive.Segment) error {
	if s.From.Number >= s.To.Number || s.From.U < 0 || s.To.U < 0 || s.Size <= 0 {
		return problem.New(problem.Corrupt, "cannot keep a segment of %d bytes from sync point %d to %d", s.Size, s.From.Number, s.To.Number)
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	markers, err := a.ledger.Markers(ctx, s.To.Number, 1)
	// A later marker means that etcd has trimmed this one.
	if err != nil || len(markers) > 0 && (markers[0].Number > s.To.Number || markers[0].U == s.To.U) {
		return nil
	}
	return problem.New(problem.NoSuchPoint, "cannot keep a segment of the twin: the ledger has no sync point %d at its end", s.To.Number)
}

// arriving reads a segment's object from a stream, and fails unless it has the size that was announced.
type arriving struct {
	next func() (*wire.SegmentPiece, error)
	data []byte
	left int64
}

var errWrongSize = errors.New("the segment does not have the size that was announced")

func (a *arriving) Read(p []byte) (int, error) {
	if a.left == 0 {
		return 0, io.EOF
	}
	for len(a.data) == 0 {
		piece, err := a.next()
		if err == io.EOF || int64(len(piece.GetData())) > a.left {
			return 0, errWrongSize
		} else if err != nil {
			return 0, err
		}
		a.data = piece.Data
	}
	n := copy(p, a.data)
	a.data, a.left = a.data[n:], a.left-int64(n)
	return n, nil
}

// Seek is never called by a folder.
func (*arriving) Seek(int64, int) (int64, error) { return 0, errors.ErrUnsupported }

// debtor is the side that has the history.
type debtor struct {
	wire.UnimplementedArrearsServer
	*Archiver
	writing sync.Mutex
}

// Register adds the Arrears service to a gRPC server.
func (a *Archiver) Register(server *grpc.Server) {
	wire.RegisterArrearsServer(server, &debtor{Archiver: a})
}

// Fetch implements wire.ArrearsServer.
func (d *debtor) Fetch(request *wire.ArrearsRequest, stream wire.Arrears_FetchServer) error {
	ctx, role := stream.Context(), d.runsUnder.Load()
	if role == nil || d.follows(*role) && (d.Copies().Trouble == nil || !role.Publishes()) || !d.writing.TryLock() {
		return nil
	}
	defer d.writing.Unlock()
	conn, err := database.Connect(ctx, d.server, "archive")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	dir := filepath.Join(d.config.StateDir, string(d.server.Name), "arrears")
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	staging := archive.NewOutbox(dir, d.config)
	staging.Keys = d.Keys
	s := &shift{Archiver: d.Archiver, role: *role, archive: staging.Archive, conn: conn, scratch: dir}
	for after := fleet.Timestamp(request.After); ; {
		at, err := firstStop(ctx, conn, max(after, d.Copies().Through))
		if err != nil || at.Number == 0 {
			return err
		}
		segment, err := s.writeSegment(ctx, at)
		if err == nil && segment.To.Number != 0 {
			err = errors.Join(sendSegment(stream, staging, segment), staging.Drop(ctx, segment))
		}
		if err != nil {
			return err
		}
		after = max(segment.To.U, at.U+1) // past a break in the history, if there is no segment
	}
}

func sendSegment(stream wire.Arrears_FetchServer, from archive.Outbox, segment archive.Segment) error {
	object, err := from.OpenSegment(segment)
	if err != nil {
		return err
	}
	defer object.Close()
	piece := &wire.SegmentPiece{From: segment.From.Number, FromU: int64(segment.From.U), To: segment.To.Number, ToU: int64(segment.To.U), Size: segment.Size}
	for {
		if err := stream.Send(piece); err != nil {
			return err
		}
		data, err := io.ReadAll(io.LimitReader(object, pieceBytes))
		if err != nil || len(data) == 0 {
			return err
		}
		piece = &wire.SegmentPiece{Data: data}
	}
}
