package seed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// linger is how long a snapshot outlives its last use. It holds back vacuum, so a twin that is gone must not keep it.
const linger = 10 * time.Minute

// spoilsBeforeShield is how often migrations may spoil a copy before they are made to wait a little. Else a node whose
// schema changes all the time would never be copied.
const spoilsBeforeShield = 2

// SnapshotLost is the code for rows that can no longer be read under the snapshot. The copy goes on under a new one.
const SnapshotLost problem.Code = "snapshot_lost"

// Service is the primary's side of the copy. It holds at most one snapshot.
type Service struct {
	wire.UnimplementedSeedServer
	config *config.Config
	server config.Server
	admit  func(*wire.Twin) error

	opening chan struct{} // holds a token while a snapshot is being taken
	spoiled atomic.Int32  // snapshots lost since a copy last ended

	mu      sync.Mutex
	current *snapshot
	readers int
	expiry  *time.Timer
}

// NewService serves copies of this server to the callers that admit accepts.
func NewService(cfg *config.Config, server config.Server, admit func(*wire.Twin) error) *Service {
	return &Service{config: cfg, server: server, admit: admit, opening: make(chan struct{}, 1)}
}

// Register adds the service to a server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterSeedServer(server, s) }

// Close lets go of the snapshot, if there is one.
func (s *Service) Close() { s.replace(nil) }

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
	snap := s.use(request.Handle)
	defer s.unuse()
	if snap == nil || !snap.usable(ctx, s.server) {
		s.replace(nil)
		var err error
		if snap, err = takeSnapshot(ctx, s.server, s.spoiled.Load() >= spoilsBeforeShield); err != nil {
			return err
		}
		s.replace(snap)
	}
	plan, err := proto.Marshal(snap.plan)
	if err != nil {
		return err
	}
	return newPacker(stream.Send).pack(plan)
}

// Read implements wire.SeedServer.
func (s *Service) Read(request *wire.SeedRead, stream grpc.ServerStreamingServer[wire.Parcel]) error {
	if err := s.admit(request.Twin); err != nil {
		return err
	}
	snap := s.use(request.Handle)
	defer s.unuse()
	if snap == nil {
		return problem.New(SnapshotLost, "could not go on with the copy: server %q no longer holds its snapshot", s.server.Name)
	}
	err := snap.read(stream.Context(), s.server, request.Pieces, newPacker(stream.Send))
	if problem.Has(err, SnapshotLost) {
		if s.drop(request.Handle) {
			s.spoiled.Add(1)
		}
	}
	return err
}

// Release implements wire.SeedServer.
func (s *Service) Release(_ context.Context, request *wire.SeedRelease) (*wire.SeedReleased, error) {
	if err := s.admit(request.Twin); err != nil {
		return nil, err
	}
	s.drop(request.Handle)
	s.spoiled.Store(0)
	return &wire.SeedReleased{}, nil
}

// use stops the expiry until unuse is called, and gives the snapshot if it is the one named.
func (s *Service) use(handle string) *snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers++
	if s.expiry != nil {
		s.expiry.Stop()
	}
	if s.current == nil || s.current.plan.Handle != handle {
		return nil
	}
	return s.current
}

func (s *Service) unuse() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readers--; s.readers == 0 && s.current != nil {
		handle := s.current.plan.Handle
		s.expiry = time.AfterFunc(linger, func() { s.drop(handle) })
	}
}

func (s *Service) drop(handle string) (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found = s.current != nil && s.current.plan.Handle == handle; found {
		s.current.close()
		s.current = nil
	}
	return found
}

func (s *Service) replace(next *snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		s.current.close()
	}
	s.current = next
}
