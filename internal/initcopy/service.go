package initcopy

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// idleTimeout is how long a snapshot is kept while the copy makes no progress. It holds back vacuum, so a twin that is gone,
	// hangs, or fails at the same place again and again must not keep it. Only rows that are sent count as progress, and
	// only in the first usefulReads reads of their piece.
	idleTimeout = 10 * time.Minute
	usefulReads = 3

	// A new snapshot costs the primary a pg_dump, during which migrations wait. So after a copy has failed on the standby, the
	// next snapshot is put off for a time that doubles from firstRetryDelay to lastRetryDelay.
	firstRetryDelay = 250 * time.Millisecond
	lastRetryDelay  = 30 * time.Second
)

// spoilsBeforeShield is how often migrations may spoil a copy before they are made to wait a little. Else a node whose
// schema changes all the time would never be copied.
const spoilsBeforeShield = 2

// SnapshotLost is the code for rows that can no longer be read under the snapshot. The copy goes on under a new one.
const SnapshotLost problem.Code = "snapshot_lost"

// Service is the primary's side of the copy. It holds at most one snapshot.
type Service struct {
	wire.UnimplementedSeedServer
	config      *config.Config
	server      config.Server
	admit       func(*wire.Twin) error
	idleTimeout time.Duration

	opening    chan struct{} // holds a token while a snapshot is being taken
	spoiled    atomic.Int32  // snapshots that were lost or failed since a copy last ended
	retryDelay atomic.Int64  // a time.Duration; 0 unless the last copy failed
	stepDelay  atomic.Int64  // the time.Duration for which the last copy that failed after its rows put off the next

	firstSpoiled atomic.Pointer[snapshot] // since a copy last ended; it is closed, and says which files the tables had
	spoilers     spoilers

	refused atomic.Pointer[refusedRow] // the row that stopped the last copy, if one did

	mu      sync.Mutex
	current *loan
}

// loan is a snapshot while the twin may use it.
type loan struct {
	*snapshot
	ended  context.Context // so that its readers, which hold the snapshot too, end with it
	end    context.CancelFunc
	expiry *time.Timer
	stale  atomic.Bool      // it can no longer read some table, and is kept only for the reads that are under way
	reads  map[pieceKey]int // under the Service's mutex
}

type pieceKey struct{ table, place int64 }

// NewService serves copies of this server to the callers that admit accepts.
func NewService(cfg *config.Config, server config.Server, admit func(*wire.Twin) error) *Service {
	return &Service{config: cfg, server: server, admit: admit, idleTimeout: idleTimeout, opening: make(chan struct{}, 1)}
}

// Register adds the service to a server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterSeedServer(server, s) }

// Close lets go of the snapshot, if there is one.
func (s *Service) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endLoan()
}

// Open implements wire.SeedServer.
func (s *Service) Open(request *wire.SeedOpen, stream grpc.ServerStreamingServer[wire.Parcel]) error {
	if err := s.admit(request.Twin); err != nil {
		return err
	}
	ctx := stream.Context()
	select {
	case s.opening <- struct{}{}:
		defer func() { <-s.opening }()
	case <-ctx.Done():
		return ctx.Err()
	}
	lent := s.find(request.Handle)
	if lent == nil || lent.stale.Load() || !lent.usable(ctx, s.server) {
		s.Close()
		if err := supervise.Pause(ctx, time.Duration(s.retryDelay.Load())); err != nil {
			return err
		}
		if err := s.recheck(ctx); err != nil {
			return err
		}
		if err := s.noteUnbasedTwin(ctx); err != nil {
			return err
		}
		folder := filepath.Join(s.config.StateDir, string(s.server.Name))
		snap, err := takeSnapshot(ctx, s.server, folder, s.spoiled.Load() >= spoilsBeforeShield, s.firstSpoiled.Load(), &s.spoilers)
		if row, ok := errors.AsType[*refusedRow](err); ok {
			s.refused.Store(row)
			return row.problem()
		}
		if err != nil {
			return err
		}
		lent = s.lend(snap)
	}
	plan := proto.CloneOf(lent.plan)
	var err error
	if plan.LacksLastSnapshot, err = s.lacksLent(ctx, request.LastSnapshot); err != nil {
		return err
	}
	encoded, err := proto.Marshal(plan)
	if err != nil {
		return err
	}
	return newPacker(stream.Send).pack(encoded)
}

func (s *Service) lacksLent(ctx context.Context, handle string) (bool, error) {
	conn, err := database.Connect(ctx, s.server, "copy guard")
	if err != nil {
		return false, err
	}
	defer database.Close(conn)
	return database.LacksLent(ctx, conn, handle)
}

// Read implements wire.SeedServer.
func (s *Service) Read(request *wire.SeedRead, stream grpc.ServerStreamingServer[wire.Parcel]) error {
	if err := s.admit(request.Twin); err != nil {
		return err
	}
	gone := problem.New(SnapshotLost, "could not go on with the copy: server %q no longer holds its snapshot", s.server.Name)
	lent := s.find(request.Handle)
	if lent == nil {
		return gone
	}
	useful := s.countRead(lent, request.Pieces)
	send := func(parcel *wire.Parcel) error {
		if useful {
			lent.expiry.Reset(s.idleTimeout)
		}
		return stream.Send(parcel)
	}
	// Sending to a twin that has stopped reading blocks until this method returns, so the reader runs beside it.
	done := make(chan error, 1)
	go func() { done <- lent.read(stream.Context(), s.server, request.Pieces, newPacker(send)) }()
	select {
	case <-lent.ended.Done():
		return gone
	case err := <-done:
		if problem.Has(err, SnapshotLost) && !lent.stale.Swap(true) {
			s.spoiled.Add(1)
			s.firstSpoiled.CompareAndSwap(nil, lent.snapshot)
		}
		if row, ok := errors.AsType[*refusedRow](err); ok {
			s.refused.Store(row)
			s.drop(request.Handle) // this snapshot will always have the row
			return row.problem()
		}
		return err
	}
}

// Release implements wire.SeedServer.
func (s *Service) Release(_ context.Context, request *wire.SeedRelease) (*wire.SeedReleased, error) {
	if err := s.admit(request.Twin); err != nil {
		return nil, err
	}
	s.drop(request.Handle)
	// A migration can spoil a copy without this side noticing: a regprocedure shows its arguments' types as they are called now, and
	// the standby then cannot read it. So any failure under a snapshot counts. It also ends that snapshot's shield, so a copy that fails for another
	// reason keeps migrations waiting only while it runs.
	if request.Failed && request.Handle != "" {
		s.spoiled.Add(1)
	} else {
		s.spoiled.Store(0)
		s.firstSpoiled.Store(nil)
	}
	var delay time.Duration
	if request.Failed && request.Handle == "" {
		// The rows were copied, which ended the last delay, and then an index could not be built.
		delay = nextDelay(&s.stepDelay)
		s.stepDelay.Store(int64(delay))
	} else if request.Failed {
		delay = nextDelay(&s.retryDelay)
	}
	s.retryDelay.Store(int64(delay))
	return &wire.SeedReleased{}, nil
}

func nextDelay(last *atomic.Int64) time.Duration {
	return min(max(2*time.Duration(last.Load()), firstRetryDelay), lastRetryDelay)
}

func (s *Service) lend(snap *snapshot) *loan {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = &loan{snapshot: snap, reads: map[pieceKey]int{}, expiry: time.AfterFunc(s.idleTimeout, func() { s.drop(snap.plan.Handle) })}
	s.current.ended, s.current.end = context.WithCancel(context.Background())
	return s.current
}

// find gives the loan if it is the one named.
func (s *Service) find(handle string) *loan {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || s.current.plan.Handle != handle {
		return nil
	}
	return s.current
}

// countRead reports whether reading these pieces counts as progress.
func (s *Service) countRead(lent *loan, pieces []*wire.CopyPiece) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(pieces) == 0 {
		return false
	}
	// Only pieces that exist are counted, which bounds the map.
	pages, exists := lent.plan.Pages[pieces[0].Table]
	if !exists || pieces[0].FirstPage < 0 || pieces[0].FirstPage > pages {
		return false
	}
	key := pieceKey{pieces[0].Table, pieces[0].FirstPage / minPiecePages}
	lent.reads[key]++
	return lent.reads[key] <= usefulReads
}

func (s *Service) drop(handle string) (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found = s.current != nil && s.current.plan.Handle == handle
	if found {
		s.endLoan()
	}
	return found
}

// endLoan needs the mutex.
func (s *Service) endLoan() {
	if s.current != nil {
		s.current.expiry.Stop()
		s.current.end()
		s.current.close()
		s.current = nil
	}
}
