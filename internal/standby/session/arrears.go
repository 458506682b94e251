package session

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// A node that is promoted or retired still owes the archive its last sync points, its arrears. Its partner keeps their frames until
// they are archived. If the node loses its disk before that, its next server salvages them, for the archive's sake alone.

// lastHandoffs is how many records are searched for the node's last promotion. Those since were aborted, or led back.
const lastHandoffs = 16

// salvageArrears is for a node that was promoted, lost its disk, and is a standby again. It leaves the node without tables, as it was.
func (s *session) salvageArrears(ctx context.Context, surveyed second.Sources) error {
	if len(s.seconds) > 0 || s.role.Base.Number == 0 {
		return nil // it has followed since, or has never done anything else
	}
	end, err := s.promotedAt(ctx, surveyed)
	if err != nil {
		return err
	}
	// A failover does not wait for this. A node that has given up its tables in a rejoin has put its arrears into its outbox.
	if end.Number != 0 && !s.role.CatchingUp && !s.Archive.InOutbox(ctx, end.Number) {
		if err := s.payArrears(ctx, surveyed, end); err != nil {
			return err
		}
	}
	if from, err := initcopy.SalvagedFrom(ctx, s.conn); err != nil || from == 0 || from >= s.role.Base.U {
		return err
	}
	return initcopy.Reset(ctx, s.conn, s.term)
}

// promotedAt gives the last sync point before this cluster's last promotion, or zero.
func (s *session) promotedAt(ctx context.Context, surveyed second.Sources) (fleet.Marker, error) {
	handoffs, err := s.Store.Handoffs(ctx, lastHandoffs)
	for _, h := range slices.Backward(handoffs) {
		if h.To != s.Server.Cluster || h.Point.Number == 0 || h.Course != fleet.Across {
			continue
		}
		if h.Fork != 0 { // the sync points that it gave up can be restored too
			found, err := ledger.Any(s.Store, s.Receiver.keeper.KeptMarkers(s.role), ledger.NewOlder(s.Config)).Markers(ctx, h.Fork-1, 1)
			if len(found) > 0 && found[0].Number < h.Fork {
				return found[0], nil
			}
			// The spools are released after the salvage, so it must not end at the fork's point merely because somebody was silent.
			hasLater := func(source second.Source) bool { return source.Received > h.Point.U }
			if err != nil && !s.role.CatchingUp && s.Config.Archive.URL != "" && slices.ContainsFunc(surveyed.During(h.Epoch), hasLater) {
				return fleet.Marker{}, s.awaited(fmt.Errorf("the marker of the last one cannot be read: %w", err), "Bring back the servers and the archive. The node keeps trying.")
			}
		}
		return h.Point, nil
	}
	return fleet.Marker{}, err
}

func (s *session) payArrears(ctx context.Context, surveyed second.Sources, end fleet.Marker) error {
	way, err := wayTo(ctx, s.Env, surveyed, end)
	if err != nil || way == nil && s.silentKeeper == "" {
		return err
	}
	if way == nil {
		last, _, err := s.Archive.Last(ctx, end.Number)
		if err != nil || last.Number == 0 || last.Number == end.Number {
			return err
		}
		return problem.New(problem.StreamGap, "no second spool leads from sync point %d to %d", last.Number, end.Number)
	}
	s.Monitor.archiveAnswered()
	s.Receiver.disown()
	if err := way.follow(ctx, s.Env, s.conn, s.term, s.role, end); err != nil {
		return err
	}
	if err := s.Archive.Preserve(ctx, s.role, 0); err != nil {
		return err
	}
	s.Receiver.keeper.Release(ctx, s.role) // one that misses this starts afresh when the node follows
	return nil
}

// SalvageRetired gives a retired node's server the history that the archive lacks, through the node's last sync point, if a second spool has
// it. role has the sides as they were when the node left. enrol is called before the server is changed.
func SalvageRetired(ctx context.Context, env Env, conn *pgx.Conn, role fleet.Role, last fleet.Marker, enrol func() error) error {
	surveyed := env.Receiver.keeper.Survey(ctx, role)
	way, err := wayTo(ctx, env, surveyed, last)
	if way == nil {
		return err
	}
	if err := enrol(); err != nil {
		return err
	}
	term, err := history.TakeTerm(ctx, conn)
	if err != nil {
		return err
	}
	return way.follow(ctx, env, conn, term, role, last)
}

// follow restores the start of the way, and seals a batch at each sync point through end. role gives only the sides.
func (way *salvageWay) follow(ctx context.Context, env Env, conn *pgx.Conn, term history.Term, role fleet.Role, end fleet.Marker) error {
	then := fleet.Role{Reign: way.sources[0].Reign, Primary: role.Primary, Standby: role.Standby}
	if way.last.Epoch < then.Reign {
		then.Base = way.last
	}
	s := &session{Env: env, role: then, conn: conn, term: term, head: end, seconds: way.sources}
	s.Log.Warn("salvaging the sync points that this node owes the archive", "after", way.last.Number, "through", end.Number)
	s.Monitor.enter(Copying)
	s.Monitor.update(func(p *Progress) { p.Copy = initcopy.Progress{Stage: initcopy.StageSalvage} })
	// With no position in the twin's log, since the twin no longer sends that stream.
	if err := s.Archive.Restore(ctx, conn, term, way.last, fleet.Position{U: way.from.U}); err != nil {
		return err
	}
	return s.replayMissed(ctx)
}
