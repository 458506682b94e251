// Package session is what a standby node's agent does: it ties the twin's stream, the spool, the applier and the
// coordinator together.
//
// There is one way to recover. Any failure ends the session, and the next one returns the node to the ledger's head and
// streams from there. So nothing here retries, and nothing in memory or in the spool has to survive.
package session

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/apply"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/replicate/spool"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	endOfTime = fleet.Timestamp(math.MaxInt64)
	// withdrawPatience is how long a new copy waits for a coordinator, for the archive's sake.
	withdrawPatience = 10 * time.Second
)

// Env is what a session needs from its agent.
type Env struct {
	Config    *config.Config
	Server    config.Server
	Store     *store.Store
	Transport *transport.Transport
	Log       *slog.Logger
	Monitor   *Monitor
	Archive   Archive
}

// Archive is the node's archiver, which reads the history that a session would remove.
type Archive interface {
	Retention() history.Retention
	// Flush waits a little for all that is published to be archived.
	Flush(ctx context.Context)
}

type session struct {
	Env
	role fleet.Role
	end  context.CancelCauseFunc
	conn *pgx.Conn // took the term
	term history.Term
	twin *grpc.ClientConn

	// Set by settle.
	head    fleet.Marker
	overlap *wire.Overlap
	readyAt fleet.Timestamp // no sync point below this can include the node
}

// Run runs one session on the leader of a standby node. It always ends with an error, which says why.
func Run(ctx context.Context, env Env, role fleet.Role) (err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	s := &session{Env: env, role: role, end: end}
	defer func() {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		env.Monitor.ended(err)
	}()
	env.Monitor.enter(Starting)
	if s.conn, err = database.Connect(ctx, env.Server, "seal"); err != nil {
		return err
	}
	defer database.Close(s.conn)
	if err := s.takeTerm(ctx); err != nil {
		return err
	}
	env.Monitor.enter(FindingTwin)
	if s.twin, err = s.dialTwin(ctx); err != nil {
		return err
	}
	defer s.twin.Close()
	if err := s.copyIfEmpty(ctx); err != nil {
		return err
	}
	err = s.follow(ctx)
	if problem.Has(err, problem.StreamGap) {
		env.Log.Error("the stream has a gap, so this node will be copied again", "error", err)
		env.Monitor.update(func(p *Progress) { p.Gap = err.Error() })
		err = errors.Join(err, s.forgetCopy(ctx))
	}
	return err
}

// takeTerm also makes sure that the node is still a standby, in case this agent has slept through its promotion.
func (s *session) takeTerm(ctx context.Context) (err error) {
	if s.term, err = history.TakeTerm(ctx, s.conn); err != nil {
		return fmt.Errorf("could not take the apply term: %w", err)
	}
	state, err := database.ReadState(ctx, s.conn)
	if err == nil && (state.Side != fleet.Standby || state.Reign != s.role.Reign) {
		return problem.New(problem.Superseded, "cannot apply in reign %d: the server is a %s in reign %d", s.role.Reign, state.Side, state.Reign).
			WithHint("This passes by itself once the agent has heard of the handoff.")
	}
	return err
}

func (s *session) twinID() *wire.Twin {
	return &wire.Twin{Deployment: s.Config.Deployment, Cluster: string(s.role.Primary), Node: string(s.Server.Node), Reign: uint64(s.role.Reign)}
}

// pin waits for a value that is not zero, and ends the session when it changes.
func pin[T comparable](ctx context.Context, s *session, values <-chan T, why string) (T, error) {
	var value, zero T
	for value == zero {
		select {
		case value = <-values:
		case <-ctx.Done():
			return zero, context.Cause(ctx)
		}
	}
	go func() {
		select {
		case <-values:
			s.end(errors.New(why))
		case <-ctx.Done():
		}
	}()
	return value, nil
}

func (s *session) dialTwin(ctx context.Context) (*grpc.ClientConn, error) {
	leader, err := pin(ctx, s, s.Store.WatchLeader(ctx, s.role.Primary, s.Server.Node), "the twin has restarted or has a new leader")
	if err != nil {
		return nil, err
	}
	server, err := s.Config.Server(leader.Server)
	if err != nil {
		return nil, err
	}
	twin, err := s.Transport.Dial(server.Address)
	if err == nil {
		twin.Connect() // while we settle
	}
	return twin, err
}

func (s *session) copyIfEmpty(ctx context.Context) error {
	requested, err := seed.Requested(ctx, s.conn)
	if err != nil {
		return err
	}
	if _, found, err := history.Newest(ctx, s.conn, endOfTime); found && !requested || err != nil {
		return err
	}
	s.Monitor.enter(Copying)
	if requested {
		if err := s.withdraw(ctx); err != nil && ctx.Err() == nil {
			s.Log.Warn("the archive may lack the last sync points of the copy that is replaced", "error", err)
		}
		s.Archive.Flush(ctx)
	}
	return seed.Run(ctx, seed.Env{
		Config: s.Config, Server: s.Server, Conn: s.conn, Term: s.term, Twin: s.twin, TwinID: s.twinID(), Log: s.Log,
		Progress: func(p seed.Progress) { s.Monitor.update(func(m *Progress) { m.Copy = p }) },
	})
}

// withdraw has the coordinator forget this node's seals. Until then a sync point may still be published on the strength
// of one, after the archive has had its last look at the history.
func (s *session) withdraw(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, withdrawPatience)
	defer cancel()
	var elected store.Elected
	for holders := s.Store.WatchCoordinator(ctx, s.role.Standby); elected.Term == 0; {
		select {
		case elected = <-holders:
		case <-ctx.Done():
			return fmt.Errorf("could not find the coordinator: %w", context.Cause(ctx))
		}
	}
	seat, err := s.attend(ctx, elected)
	if err == nil {
		seat.close()
	}
	return err
}

// forgetCopy uses a new connection, because the session's may have died in the middle of a batch.
func (s *session) forgetCopy(ctx context.Context) (err error) {
	database.Close(s.conn)
	if s.conn, err = database.Connect(ctx, s.Server, "seal"); err != nil {
		return err
	}
	defer database.Close(s.conn)
	// Only if no one has taken a term since ours: what we learned may be out of date otherwise.
	previous := s.term
	if err := s.takeTerm(ctx); err != nil || s.term != previous+1 {
		return err
	}
	if _, _, err := history.Settle(ctx, s.conn, s.term, s.head.U); err != nil {
		return err
	}
	s.Archive.Flush(ctx)
	return seed.Reset(ctx, s.conn, s.term)
}

// follow joins the barrier, settles, and applies until something fails.
func (s *session) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.Monitor.enter(FindingCoordinator)
	elected, err := pin(ctx, s, s.Store.WatchCoordinator(ctx, s.role.Standby), "the coordinator has changed")
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	seat, err := s.attend(ctx, elected)
	if err != nil {
		return err
	}
	defer seat.close()

	s.Monitor.enter(Settling)
	state, err := s.settle(ctx, store.Authority{Role: s.role, Term: elected.Term})
	if err != nil {
		return err
	}
	limits := s.Config.Agent
	frames, err := spool.Create(filepath.Join(s.Config.StateDir, string(s.Server.Name), "spool"), int64(limits.SpoolMiB)<<20, state.U, s.role.Grid, seat.wake)
	if err != nil {
		return err
	}
	defer frames.Close()
	applier, err := apply.New(s.Server, s.conn, s.term, state, apply.Limits{
		Lanes: limits.ApplyWorkers, ChunkBytes: min(limits.MemoryMiB<<20/32, 8<<20), ReaderPatience: limits.ReaderPatience,
	})
	if err != nil {
		return err
	}
	defer applier.Close()

	s.Monitor.enter(Connecting)
	seat.start(frames, state.U)
	books := newBooks(s, seat)
	group.Go(func() error { return s.receive(ctx, state.Position, frames, books.confirmable) })
	group.Go(func() error { return seat.listen(ctx) })
	group.Go(func() error { return seat.speak(ctx) })
	group.Go(func() error { return s.applyAll(ctx, applier, frames, seat, books) })
	group.Go(func() error { return books.storeMarkers(ctx) })
	group.Go(func() error { return books.tidy(ctx) })
	return group.Wait()
}

// settle returns the node to the last state that counts. The order matters: the term is ours and the coordinator has
// forgotten our seals before the head is read, so no marker beyond it can ever rest on what we undo.
func (s *session) settle(ctx context.Context, authority store.Authority) (state history.State, err error) {
	if s.head, err = s.Store.HeadUnder(ctx, authority); err != nil {
		return state, err
	}
	if s.overlap, err = seed.Overlap(ctx, s.conn); err != nil {
		return state, err
	}
	s.readyAt = fleet.Timestamp(s.overlap.GetReadyAt())
	keep := s.head.U
	if s.head.U < s.readyAt {
		// No marker includes this copy yet, so there is no need to go back further than our own last seal.
		newest, _, err := history.Newest(ctx, s.conn, endOfTime)
		if err != nil {
			return state, err
		}
		keep = newest.U
	}
	batch, found, err := history.Settle(ctx, s.conn, s.term, keep)
	if err != nil {
		return state, err
	}
	if !found {
		return state, problem.New(problem.Diverged, "cannot return to sync point %d: this node's history starts after it", s.head.Number).
			WithHint(`etcd may have been restored from an old snapshot. If the ledger is right, run "tidemark recopy" for this node.`)
	}
	if batch.U >= s.readyAt {
		s.overlap = nil
	}
	s.Monitor.update(func(m *Progress) { m.Received, m.Applied = batch.U, batch.U })
	return history.Load(ctx, s.conn, batch)
}
