package session

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/resync"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
)

// NeedsRecopy is the code for a node that no batch can take across a gap, and whose tables are the only copy of its last sync point.
const NeedsRecopy problem.Code = "needs_recopy"

// afterGap orders a resync of a node whose twin's log no longer leads on from it. The next session carries it out.
//
// It uses a new connection, because the session's may have died in the middle of a batch. It gives the error that ends the session.
func (s *session) afterGap(ctx context.Context, gap error) (err error) {
	database.Close(s.conn)
	if s.conn, err = database.Connect(ctx, s.Server, "seal"); err != nil {
		return err
	}
	defer database.Close(s.conn)
	// Only if no one has taken a term since ours: what we learned may be out of date otherwise.
	previous := s.term
	if err := s.takeTerm(ctx); err != nil {
		return err
	} else if s.term != previous+1 {
		return gap
	}
	s.Log.Error("the stream has a gap, so this node will resync", "error", gap)
	if err := resync.Give(ctx, s.conn, s.term, gap.Error()); err != nil {
		return err
	}
	return gap
}

// afterFailedBridge orders a whole copy of a node that could not apply its difference, unless it has a sync point to lose. That one
// waits for an operator, as after any failed statement. It gives the error that ends the session.
func (s *session) afterFailedBridge(ctx context.Context, failure error) error {
	conn, err := database.Connect(ctx, s.Server, "seal")
	if err != nil {
		return failure
	}
	defer database.Close(conn)
	if last, _, err := history.Newest(ctx, conn, endOfTime); err != nil || last.U >= s.readyAt || last.U >= s.bridge.U {
		return failure
	}
	s.Log.Warn("the node needs a whole copy", "reason", failure)
	database.Close(s.conn) // its transaction holds the term
	return cmp.Or(seed.Request(ctx, conn, s.role.Reign), failure)
}

// bridgeGap carries out the node's resync, if it has the order for one, and gives what that has staged. The node is settled at
// state, and has no seals. So the ledger's head stays where it is, and a failover can use the tables at any time.
func (s *session) bridgeGap(ctx context.Context, state history.State) (*history.Bridge, error) {
	order, err := resync.Pending(ctx, s.conn, s.term, state.U)
	if err != nil || order == nil {
		return nil, err
	}
	if !order.Staged {
		if s.role.CatchingUp {
			return nil, nil
		}
		if len(order.Damaged) > 0 {
			return nil, s.restoreTables(ctx, order, state)
		}
		s.Receiver.pause()
		if owed, err := s.spoolIsOwed(ctx); err != nil || owed {
			return nil, err // the twin will say again that there is a gap
		}
		s.Monitor.update(func(p *Progress) { p.Gap = order.Reason })
		if state.U >= s.readyAt && state.U < s.head.U {
			// One batch could cross the gap, but the node would then have history around sync points that it cannot be read at.
			if err := order.Obstruct(ctx, s.conn, s.term, "its disk is from before the last sync point"); err != nil {
				return nil, err
			}
		}
		if order.Obstacle == "" {
			if err := s.withTwin(ctx, func(ctx context.Context, env seed.Env) error { return resync.Run(ctx, env, order, state) }); err != nil {
				return nil, err
			}
		}
		if order.Obstacle != "" {
			return nil, s.copyInstead(ctx, order)
		}
	}
	return history.ReadBridge(ctx, s.conn, state.U)
}

// restoreTables gives up if it fails, so that it cannot hold replication up. Whoever ordered it checks the tables afterwards.
func (s *session) restoreTables(ctx context.Context, order *resync.Order, state history.State) error {
	s.Monitor.update(func(p *Progress) { p.Gap = order.Reason })
	err := s.withTwin(ctx, func(ctx context.Context, env seed.Env) error { return resync.Restore(ctx, env, order, state) })
	if err != nil && ctx.Err() == nil {
		s.Log.Error("could not restore the damaged tables", "error", err)
	}
	return resync.Forget(ctx, s.conn, s.term)
}

func (s *session) withTwin(ctx context.Context, work func(context.Context, seed.Env) error) error {
	s.Monitor.update(func(p *Progress) { p.Stage, p.Copy = Resyncing, seed.Progress{} })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	twin, err := dialTwin(ctx, s.end, s.Config, s.Transport, s.Store.WatchLeader(ctx, s.role.Primary, s.Server.Node))
	if err != nil {
		return err
	}
	defer twin.Close()
	return work(ctx, s.copyEnv(twin))
}

func (s *session) copyEnv(twin *grpc.ClientConn) seed.Env {
	return seed.Env{
		Config: s.Config, Server: s.Server, Conn: s.conn, Term: s.term, Twin: twin, TwinID: twinID(s.Config, s.Server, s.role), Log: s.Log,
		Progress: func(p seed.Progress) { s.Monitor.update(func(m *Progress) { m.Copy = p }) },
	}
}

// copyInstead orders a new copy, for which the node keeps what it can of its tables but gives up its books. For as long as that takes, a failover needs the node's last sync
// point from somewhere else. So unless the archive has that point, it leaves the decision to an operator. Either way the tables stay
// until the twin has answered with a snapshot. It gives the error that ends the session.
func (s *session) copyInstead(ctx context.Context, order *resync.Order) error {
	s.Monitor.enter(Settling)
	reach, err := history.ReachOf(ctx, s.conn, s.head.U)
	if err != nil {
		return err
	}
	if s.head.Number != 0 && reach.U != 0 {
		s.Archive.Flush(ctx)
		if lacking := s.Archive.Holds(ctx, reach.U); lacking != nil {
			return problem.New(NeedsRecopy, "cannot follow the twin without a new copy, which would destroy the only one that a failover could use (%v): %s, and %s",
				lacking, order.Reason, order.Obstacle).
				WithHint(`The node keeps its last sync point, and is copied by itself as soon as the archive has that too. To copy it now, `+
					`and have nothing to fail over to until that is done, run "tidemark recopy --node %s".`, s.Server.Node)
		}
	}
	if err := seed.Request(ctx, s.conn, s.role.Reign); err != nil {
		return err
	}
	return problem.New(problem.Superseded, "cannot resync, so this node will be copied again: %s", order.Obstacle)
}
