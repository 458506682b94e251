package resync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/scan"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/replicate/ship"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Outdated is the code for a primary that can no longer say what it held at a resync's U. The resync starts again from a later one.
const Outdated problem.Code = "resync_outdated"

// Service is the primary's side of a resync. It keeps nothing between calls.
type Service struct {
	wire.UnimplementedResyncServer
	config *config.Config
	server config.Server
	admit  func(*wire.Twin) (fleet.Role, error)
}

// NewService serves the callers that admit accepts. Only a leader that has been admitted to its node may be serving, and an old
// disk is not admitted.
func NewService(cfg *config.Config, server config.Server, admit func(*wire.Twin) (fleet.Role, error)) *Service {
	return &Service{config: cfg, server: server, admit: admit}
}

// Register adds the service to a server.
func (s *Service) Register(server *grpc.Server) { wire.RegisterResyncServer(server, s) }

// Aim implements wire.ResyncServer.
func (s *Service) Aim(request *wire.ResyncAim, stream grpc.ServerStreamingServer[wire.Parcel]) error {
	role, err := s.admit(request.Twin)
	if err != nil {
		return err
	}
	ctx := stream.Context()
	conn, err := database.Connect(ctx, s.server, "copy guard")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// A server that has lost commits must not make its twin lose them too.
	if err := ship.RequireReached(ctx, conn, request.From.Value()); err != nil {
		return err
	}
	if err := ship.RequireNoFork(ctx, conn, request.From.Value()); err != nil {
		return err
	}
	slot, err := database.EnsureSlot(ctx, conn)
	if err != nil {
		return fmt.Errorf("could not create the replication slot: %w", err)
	}
	// A commit is in the log before it is visible. One that lies before the slot must be visible to every scan.
	if err := database.AwaitRunning(ctx, conn); err != nil {
		return err
	}
	plan, err := s.plan(ctx, conn, request, role.Grid)
	if err != nil {
		return err
	}
	plan.To.Resume = uint64(slot)
	encoded, err := proto.Marshal(plan)
	if err != nil {
		return err
	}
	return seed.NewPacker(stream.Send).Pack(encoded)
}

// Compare implements wire.ResyncServer.
func (s *Service) Compare(stream wire.Resync_CompareServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	open := request.GetOpen()
	if _, err := s.admit(open.GetTwin()); err != nil {
		return err
	}
	if !isBounded(open) {
		return problem.New(problem.Forbidden, "cannot compare so much in one call")
	}
	keys, err := newPile(s.config, s.server, open)
	if err != nil {
		return err
	}
	defer keys.close()
	chosen, err := newSelection(s.config, s.server, open.Salt)
	if err != nil {
		return err
	}
	defer chosen.close()

	var tables []change.TableID
	for _, t := range open.Tables {
		tables = append(tables, change.TableID(t.Id))
	}
	if err := errors.Join(s.scan(stream.Context(), tables, open.At.Value(), keys), keys.wait()); err != nil {
		return err
	}
	for _, id := range tables {
		if err := stream.Send(&wire.CompareReply{Sum: keys.tables[id].sum.AppendTo(nil)}); err != nil {
			return err
		}
	}
	for !request.Fetch {
		if request, err = stream.Recv(); err != nil {
			return err
		}
		if err := answer(request, keys, chosen, stream); err != nil {
			return err
		}
	}
	if err := chosen.finish(); err != nil || len(chosen.tables) == 0 {
		return err
	}
	out := newPicker(chosen, stream)
	if err := s.scan(stream.Context(), slices.Sorted(maps.Keys(chosen.tables)), open.At.Value(), out); err != nil {
		return err
	}
	return out.flush()
}

// isBounded keeps a caller from using up this agent's memory.
func isBounded(open *wire.CompareOpen) bool {
	total := 0
	for _, t := range open.Tables {
		if total += int(t.Buckets); t.Buckets == 0 {
			return false
		}
	}
	return total <= maxBuckets+roundTables && len(open.Tables) <= roundTables
}

// scan gives a sink what some tables held at a position's U.
func (s *Service) scan(ctx context.Context, tables []change.TableID, at fleet.Position, sink scan.Sink) error {
	options := scan.OptionsFor(s.config, s.server)
	options.Tables, options.Sink, options.Rest = tables, sink, seed.NewPace(s.config).Spend
	if err := s.requireSlot(ctx, at.Resume); err != nil {
		return err
	}
	reader, err := scan.OnPrimary(ctx, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Slot > at.Resume {
		return s.slotGone()
	}
	if err := reader.Read(ctx); err != nil {
		return err
	}
	if i := slices.IndexFunc(tables, reader.Gone); i >= 0 {
		return problem.New(Outdated, "could not read table %d at U = %v: it has been dropped or replaced since", tables[i], at.U).
			WithHint("The resync starts again by itself. It ends sooner if migrations wait for it.")
	}
	return reader.Correct(ctx, at.U)
}

func (s *Service) requireSlot(ctx context.Context, from fleet.LSN) error {
	conn, err := database.Connect(ctx, s.server, "copy guard")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	slot, err := database.SlotPosition(ctx, conn)
	if err == nil && (slot == 0 || slot > from) {
		return s.slotGone()
	}
	return err
}

func (s *Service) slotGone() error {
	return problem.New(Outdated, "could not go on with the resync: server %q has lost its slot again", s.server.Name).
		WithHint("The resync starts again by itself. If max_slot_wal_keep_size was reached, raise it.")
}

func answer(request *wire.CompareRequest, keys *pile, chosen *selection, stream wire.Resync_CompareServer) error {
	for _, choice := range request.Choices {
		table := change.TableID(choice.Table)
		entries, err := keys.entries(table, int(choice.Bucket))
		if err != nil {
			return err
		}
		if !choice.All {
			entries, _ = pick(entries, choice.Symbols)
		}
		if err := chosen.add(table, int(choice.Bucket), len(keys.tables[table].buckets), entries); err != nil {
			return err
		}
	}
	for asks := range slices.Chunk(request.Asks, hashers) {
		replies := make([]wire.CompareReply, len(asks))
		var encoding errgroup.Group
		for i, ask := range asks {
			encoding.Go(func() error {
				if ask.From >= ask.To || ask.To > maxCells {
					return problem.New(problem.Forbidden, "cannot send cells %d to %d of a sketch", ask.From, ask.To)
				}
				entries, err := keys.entries(change.TableID(ask.Table), int(ask.Bucket))
				replies[i].Cells = encodeCells(symbolsOf(entries), int(ask.From), int(ask.To))
				return err
			})
		}
		if err := encoding.Wait(); err != nil {
			return err
		}
		for i := range replies {
			if err := stream.Send(&replies[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// pick gives the entries that have one of the symbols, and the symbols that none has.
func pick(entries []entry, symbols []uint64) (picked []entry, others []uint64) {
	left := make(map[uint64]bool, len(symbols))
	for _, symbol := range symbols {
		left[symbol] = true
	}
	for _, e := range entries {
		if left[e.symbol()] {
			picked = append(picked, e)
			delete(left, e.symbol())
		}
	}
	return picked, slices.Collect(maps.Keys(left))
}

// picker is the sink of the primary's second scan. The first has said how often each row was there at U. So this one only has to
// meet the row, and it does not matter whether that is to count it or to take it back.
type picker struct {
	chosen *selection
	out    seed.Packer
	table  change.TableID
	delta  change.Delta
}

func newPicker(chosen *selection, stream wire.Resync_CompareServer) *picker {
	p := &picker{chosen: chosen}
	p.out = seed.NewPacker(func(parcel *wire.Parcel) error {
		return stream.Send(&wire.CompareReply{Table: int64(p.table), Rows: parcel})
	})
	return p
}

func (p *picker) Count(table change.TableID, flow change.Flow, _ bool) error {
	delta, err := whole(flow)
	if err != nil {
		return err
	}
	return eachElement(delta, func(element change.Image, _ bool) error {
		for range p.chosen.take(table, element, math.MaxUint64) {
			if table != p.table || len(p.delta) >= deltaBytes {
				if err := p.flush(); err != nil {
					return err
				}
			}
			p.table, p.delta = table, p.delta.Append(change.Pair{New: element})
		}
		return nil
	})
}

func (p *picker) Forget(change.TableID) error { return nil }

func (p *picker) flush() error {
	if len(p.delta) == 0 {
		return nil
	}
	err := p.out.Pack(p.delta)
	p.delta = p.delta[:0]
	return err
}
