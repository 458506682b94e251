package ship

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// AttendEvery is how often whoever has the stream must show that it is alive.
	AttendEvery = 100 * time.Millisecond
	// absentAfter is the silence after which a partner may take the stream from it.
	absentAfter = 3 * AttendEvery
)

// Relief gives the node's stream to the partner of a twin whose machine is silent, so that commits go on being secured.
//
// The slot serves one stream, and a partner is another node's machine, which may be stolen. So it cannot take the stream from a twin that
// is alive or being copied, it gets only sealed frames, and it cannot move the slot. The twin takes the stream back by calling Ship.
type Relief struct {
	wire.UnimplementedReliefServer
	feed *Service

	mu      sync.Mutex
	heardAt time.Time // from whoever has the stream
	// named are the partners that the twin has last allowed. Until it has said anything to this process, any of its keepers will do.
	named   *wire.Deputies
	dismiss context.CancelCauseFunc // ends the newest partner's stream
}

// NewRelief serves while the feed does.
func NewRelief(feed *Service) *Relief { return &Relief{feed: feed, dismiss: func(error) {}} }

// Register adds the service to a gRPC server.
func (r *Relief) Register(server *grpc.Server) { wire.RegisterReliefServer(server, r) }

// Attend implements wire.ReliefServer.
func (r *Relief) Attend(stream wire.Relief_AttendServer) error {
	for {
		named, err := stream.Recv()
		if err != nil {
			return err
		}
		r.mu.Lock()
		r.heardAt, r.named = time.Now(), named
		r.mu.Unlock()
	}
}

// AdmitCopy is Service.Admit for a twin that is being copied. It needs the slot, and what its partner receives would not lead on from the new tables.
func (r *Relief) AdmitCopy(twin *wire.Twin) error {
	if err := r.feed.Admit(twin); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.named = &wire.Deputies{}
	r.dismiss(errors.New("the twin is being copied"))
	return nil
}

// StandIn implements wire.ReliefServer.
func (r *Relief) StandIn(stream wire.Relief_StandInServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	open := request.GetOpen()
	_, role, err := r.feed.admit(open.GetTwin())
	if err != nil {
		return err
	}
	ctx, dismiss := context.WithCancelCause(stream.Context())
	defer dismiss(nil)
	if !partner.IsFromKeeper(ctx, r.feed.config, role, role.Standby, r.feed.server.Node) {
		return problem.New(problem.Forbidden, "cannot let the caller stand in for node %q: it is not one of its partners", r.feed.server.Node).
			WithHint("Give every process the same configuration.")
	}
	keys, err := identity.NodeKeys(r.feed.config, r.feed.server)
	if err != nil {
		return err
	}
	if err := r.awaitAbsence(ctx, dismiss); err != nil {
		return err
	}
	open.Overlap = nil
	return r.feed.Ship(&sealedStream{Feed_ShipServer: stream, ctx: ctx, relief: r, sealer: word.NewSealer(keys), open: request})
}

// awaitAbsence gives the caller the stream, unless its holder is heard from. A partner calls early, so that its handshake overlaps this wait.
func (r *Relief) awaitAbsence(ctx context.Context, dismiss context.CancelCauseFunc) error {
	r.mu.Lock()
	heardAt := r.heardAt
	r.mu.Unlock()
	if err := supervise.Pause(ctx, time.Until(heardAt.Add(absentAfter))); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	isCaller := func(name string) bool { return transport.IsFrom(ctx, fleet.ServerName(name)) }
	if r.heardAt != heardAt || r.named != nil && !slices.ContainsFunc(r.named.Partners, isCaller) {
		return problem.New(problem.Refused, "cannot let the caller stand in for node %q: its stream is in use, or is meant for another", r.feed.server.Node).
			WithHint("Nothing is wrong, unless the caller cannot reach a leader that is alive.")
	}
	r.heardAt, r.dismiss = time.Now(), dismiss
	return nil
}

// sealedStream is a partner's call, as Ship may see it.
type sealedStream struct {
	wire.Feed_ShipServer
	ctx    context.Context
	relief *Relief
	sealer word.Sealer
	open   *wire.ShipRequest // until it has been read
}

func (s *sealedStream) Context() context.Context { return s.ctx }

// Recv gives the first request, and no confirmation.
func (s *sealedStream) Recv() (*wire.ShipRequest, error) {
	if open := s.open; open != nil {
		s.open = nil
		return open, nil
	}
	for {
		if _, err := s.Feed_ShipServer.Recv(); err != nil {
			return nil, err
		}
		s.relief.mu.Lock()
		s.relief.heardAt = time.Now()
		s.relief.mu.Unlock()
	}
}

func (s *sealedStream) Send(frame *wire.Frame) error {
	if err := s.sealer.Seal(frame); err != nil {
		return err
	}
	frame.Checksum = frame.Sum()
	return s.Feed_ShipServer.Send(frame)
}
