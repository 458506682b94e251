package reign

import (
	"context"
	"io"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// deltaPerPart bounds a message.
const deltaPerPart = 1 << 20

// Abandoned implements wire.ReignServer. The twin has had the base by now, so the node has saved all that it will.
func (s *Service) Abandoned(request *wire.AbandonedRequest, stream wire.Reign_AbandonedServer) error {
	ctx, since := stream.Context(), fleet.Epoch(request.Since)
	if err := s.admit(ctx, request.Twin); err != nil {
		return err
	}
	conn, err := database.Connect(ctx, s.server, "base")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	extent, err := ExtentOf(ctx, conn, since)
	if err != nil {
		return err
	}
	if err := stream.Send(&wire.AbandonedPart{Through: int64(extent.Through), Unbroken: extent.Unbroken}); err != nil {
		return err
	}
	return EachAbandoned(ctx, conn, since, func(a Abandoned) error {
		left := len(a.Delta)
		for piece := range slices.Chunk(a.Delta, deltaPerPart) {
			left -= len(piece)
			if err := stream.Send(&wire.AbandonedPart{U: int64(a.U), Step: a.Step, Table: int64(a.Table), Delta: piece, More: left > 0}); err != nil {
				return err
			}
		}
		return nil
	})
}

// FetchAbandoned is ExtentOf and EachAbandoned, asked of the twin of env.Server.
func FetchAbandoned(ctx context.Context, env lease.Env, role fleet.Role, twin config.Server, since fleet.Epoch, visit func(Abandoned) error) (Extent, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unreachable := func(err error) (Extent, error) {
		return Extent{}, problem.New(problem.Unreachable, "could not get the history that %q undid: %w", twin.Name, wire.FromStatus(err)).
			WithHint("That server and its agent must be up.")
	}
	conn, err := env.Transport.Dial(twin.Address)
	if err != nil {
		return Extent{}, err
	}
	defer conn.Close()
	stream, err := wire.NewReignClient(conn).Abandoned(ctx, &wire.AbandonedRequest{Twin: twinID(env, role, twin), Since: uint64(since)})
	if err != nil {
		return unreachable(err)
	}
	first, err := stream.Recv()
	if err != nil {
		return unreachable(err)
	}
	for delta := []byte(nil); ; {
		part, err := stream.Recv()
		if err == io.EOF {
			return Extent{fleet.Timestamp(first.Through), first.Unbroken}, nil
		} else if err != nil {
			return unreachable(err)
		}
		delta = append(delta, part.Delta...)
		if part.More {
			continue
		}
		if err := visit(Abandoned{fleet.Timestamp(part.U), part.Step, change.TableID(part.Table), delta}); err != nil {
			return Extent{}, err
		}
		delta = nil
	}
}
