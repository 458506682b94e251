package promote

import (
	"context"
	"errors"
	"io"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// partBytes of sums fill a message.
const partBytes = 512 << 10

// Base is a node's state at the base of its reign. Its position is where the reign starts in the node's own log.
type Base struct {
	history.State
	// TwinResume is where the commits that this node never applied begin in the old primary's log. It is 0 if neither the node's
	// books nor the archive that refilled it could tell.
	TwinResume fleet.LSN
}

// Service gives a node's state at the base of its reign to its twin. A primary keeps no checksums of whole tables, so the
// old one needs these to become a standby without reading all its rows. They come from the books that this node kept as
// the standby, which stay as they were for the whole reign.
type Service struct {
	wire.UnimplementedReignServer
	config *config.Config
	server config.Server
}

// NewService gives the service for one server.
func NewService(cfg *config.Config, server config.Server) *Service {
	return &Service{config: cfg, server: server}
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterReignServer(server, s) }

// ErrResumed says that the twin went on with its own commits, and so has no books for the base. Only TwinResume comes with it.
var ErrResumed = errors.New("the twin has resumed")

func (s *Service) admit(ctx context.Context, twin *wire.Twin) error {
	if twin.GetDeployment() != s.config.Deployment || twin.GetCluster() != string(s.server.Cluster) || twin.GetNode() != string(s.server.Node) {
		return problem.New(problem.WrongPeer, "cannot take the base from %q: it is the wrong twin", s.server.Name).
			WithHint("Correct the twin's address in the caller's configuration.")
	}
	return transport.RequireAgentOf(ctx, s.server.Node)
}

func twinID(env lease.Env, role fleet.Role, twin config.Server) *wire.Twin {
	return &wire.Twin{Deployment: env.Config.Deployment, Cluster: string(twin.Cluster), Node: string(twin.Node), Reign: uint64(role.Reign)}
}

// Base implements wire.ReignServer.
func (s *Service) Base(twin *wire.Twin, stream wire.Reign_BaseServer) error {
	ctx := stream.Context()
	if err := s.admit(ctx, twin); err != nil {
		return err
	}
	state, err := s.load(ctx, fleet.Epoch(twin.Reign))
	if err == ErrResumed {
		return stream.Send(&wire.BasePart{Resumed: true, CallersResume: uint64(state.TwinResume)})
	} else if err != nil {
		return err
	}
	part := &wire.BasePart{Position: wire.NewPosition(state.Position), Summary: state.FullSummary(), Sums: map[int64][]byte{}}
	part.CallersResume = uint64(state.TwinResume)
	size := 0
	for id, sum := range state.Sums {
		if size >= partBytes {
			if err := stream.Send(part); err != nil {
				return err
			}
			part, size = &wire.BasePart{Sums: map[int64][]byte{}}, 0
		}
		part.Sums[int64(id)] = sum.AppendTo(nil)
		size += len(part.Sums[int64(id)])
	}
	return stream.Send(part)
}

func (s *Service) load(ctx context.Context, reign fleet.Epoch) (state Base, err error) {
	conn, err := database.Connect(ctx, s.server, "base")
	if err != nil {
		return state, err
	}
	defer database.Close(conn)
	// The twin hears of the new reign when this node does, so it usually asks a moment too early.
	var start fleet.Position
	var resumed bool
	if err := Await(ctx, func() (bool, error) {
		err := conn.QueryRow(ctx, `SELECT base_u, (pin - '0/0')::bigint, resumed FROM tidemark.reigns WHERE reign = $1 AND pin IS NOT NULL`,
			int64(reign)).Scan(&start.U, &start.Resume, &resumed)
		if errors.Is(err, pgx.ErrNoRows) {
			return false, nil
		}
		return true, err
	}); err != nil {
		return state, err
	}
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
		if state.TwinResume, err = twinResume(ctx, tx, reign, start.U); err != nil {
			return err
		}
		if resumed {
			return ErrResumed
		}
		state.State, err = history.Load(ctx, tx, history.Batch{Position: start})
		return err
	})
	return state, err
}

// twinResume gives Base.TwinResume for a reign of this node whose base is at u.
func twinResume(ctx context.Context, q database.Querier, reign fleet.Epoch, u fleet.Timestamp) (resume fleet.LSN, err error) {
	batch, _, err := history.Newest(ctx, q, u)
	if err != nil || batch.U == u && batch.Resume != 0 {
		return batch.Resume, err
	}
	// After a fork the twin reads its log only above the newest history that this node has saved.
	err = q.QueryRow(ctx, `
		SELECT coalesce((SELECT nullif(resume, 0) FROM tidemark.forks WHERE reign = $1 AND through = (SELECT max(through) FROM tidemark.forks)),
		                (SELECT resume FROM tidemark.refilled WHERE u = $2), 0)`, int64(reign), int64(u)).Scan(&resume)
	return resume, err
}

// FetchBase asks the twin of env.Server for its state at role's base.
func FetchBase(ctx context.Context, env lease.Env, role fleet.Role, twin config.Server) (Base, error) {
	state := Base{State: history.State{Contents: history.NewContents(), Sums: checksum.Tables{}}}
	conn, err := env.Transport.Dial(twin.Address)
	if err != nil {
		return state, err
	}
	defer conn.Close()
	stream, err := wire.NewReignClient(conn).Base(ctx, twinID(env, role, twin))
	for err == nil {
		var part *wire.BasePart
		part, err = stream.Recv()
		if part.GetResumed() {
			state.TwinResume = fleet.LSN(part.CallersResume)
			return state, ErrResumed
		} else if err == nil {
			err = addPart(&state, part)
		}
	}
	if err = wire.FromStatus(err); err != io.EOF {
		if problem.From(err) == nil {
			err = problem.New(problem.Unreachable, "could not get the base of reign %d from %q: %w", role.Reign, twin.Name, err).
				WithHint("That server and its agent must be up.")
		}
		return state, err
	}
	if state.U != role.Base.U {
		return state, problem.New(problem.WrongPeer, "cannot follow %q: its reign starts at %v, not at %v", twin.Name, state.U, role.Base.U).
			WithHint("Check that both clusters use the same etcd.")
	}
	return state, nil
}

func addPart(state *Base, part *wire.BasePart) (err error) {
	if part.Position != nil {
		state.Position = part.Position.Value()
		state.TwinResume = fleet.LSN(part.CallersResume)
		if err := state.Advance(history.Batch{Full: true, Summary: part.Summary}); err != nil {
			return err
		}
	}
	for id, encoded := range part.Sums {
		if state.Sums[change.TableID(id)], err = checksum.ParseTable(encoded); err != nil {
			return err
		}
	}
	return nil
}
