package session

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/store"
)

// NeedsRecopy is the code for a node whose stream has a gap, and whose tables are the only copy of its last sync point.
const NeedsRecopy problem.Code = "needs_recopy"

// afterGap orders a new copy of a node whose twin's log no longer leads on from it. A copy replaces the node's tables, and for as
// long as it takes, a failover needs the node's last sync point from somewhere else. So unless the archive has that point, it
// leaves the decision to an operator. Either way the tables stay until the twin has answered with a snapshot.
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
	// After this no sync point can be published on the strength of this node's batches, so the head stays where it is read.
	if err := s.withdraw(ctx); err != nil {
		return err
	}
	elected, err := s.Store.Coordinator(ctx, s.role.Standby)
	if err != nil {
		return err
	}
	head, err := s.Store.HeadUnder(ctx, store.Authority{Role: s.role, Term: elected.Term})
	if err != nil {
		return err
	}
	reach, err := history.ReachOf(ctx, s.conn, head.U)
	if err != nil {
		return err
	}
	if head.Number != 0 && reach.U != 0 {
		s.Archive.Flush(ctx)
		if lacking := s.Archive.Holds(ctx, reach.U); lacking != nil {
			return problem.New(NeedsRecopy, "cannot follow the twin without a new copy, which would destroy the only one that a failover could use (%v): %v", lacking, gap).
				WithHint(`The node keeps its last sync point, and is copied by itself as soon as the archive has that too. To copy it now, `+
					`and have nothing to fail over to until that is done, run "tidemark recopy --node %s".`, s.Server.Node)
		}
	}
	s.Log.Error("the stream has a gap, so this node will be copied again", "error", gap)
	s.Monitor.update(func(p *Progress) { p.Gap = gap.Error() })
	if err := seed.Request(ctx, s.conn, s.role.Reign); err != nil {
		return err
	}
	return gap
}
