package promote

import (
	"context"
	"io"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// deltaPerPart bounds a message.
const deltaPerPart = 1 << 20

// longestHeld is how much of a table's delta FetchAbandoned gathers in memory.
const longestHeld = 16 << 20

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
	var u, table, size int64
	var step int32
	rows, _ := conn.Query(ctx, `
		SELECT u, step, table_id, octet_length(delta), tidemark.pieces(delta)
		FROM (SELECT * FROM tidemark.abandoned WHERE reign >= $1 ORDER BY u, step, table_id) steps`, int64(since))
	return database.EachDelta(rows, []any{&u, &step, &table, &size}, func(delta change.Flow) error {
		in := delta.Reader()
		for left := size; left > 0; {
			piece := make([]byte, min(left, deltaPerPart))
			if _, err := io.ReadFull(in, piece); err != nil {
				return err
			}
			left -= int64(len(piece))
			if err := stream.Send(&wire.AbandonedPart{U: u, Step: step, Table: table, Delta: piece, More: left > 0}); err != nil {
				return err
			}
		}
		return nil
	})
}

// FetchAbandoned is ExtentOf and EachAbandoned, asked of the twin of env.Server. visit must read a step's Rest to its end.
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
		step := Abandoned{U: fleet.Timestamp(part.U), Step: part.Step, Table: change.TableID(part.Table), Delta: delta}
		if part.More {
			if len(delta) < longestHeld || step.Table == 0 {
				continue
			}
			step.Rest = &laterParts{stream: stream, more: true}
		}
		if err := visit(step); err != nil {
			return Extent{}, err
		}
		delta = nil
	}
}

// laterParts reads the rest of one step's delta from the twin.
type laterParts struct {
	stream wire.Reign_AbandonedClient
	unread []byte
	more   bool
}

func (p *laterParts) Read(b []byte) (int, error) {
	for len(p.unread) == 0 {
		if !p.more {
			return 0, io.EOF
		}
		part, err := p.stream.Recv()
		if err == io.EOF {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, wire.FromStatus(err)
		}
		p.unread = part.Delta
		p.more = part.More
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
