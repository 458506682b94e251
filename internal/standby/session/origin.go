package session

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/standby/second"
)

// SalvageOrigin is for a node that has been promoted without its disk, to a sync point that the archive lacks. It takes the node there from
// a second spool of the reign before, and reports false if none leads there. It takes a term on conn.
func SalvageOrigin(ctx context.Context, env Env, conn *pgx.Conn, role fleet.Role) (tried bool, err error) {
	way := wayToOrigin(ctx, env, role)
	if way == nil {
		return false, nil
	}
	s := &session{Env: env, role: roleBefore(role, way.sources[0].Reign), conn: conn, head: role.Origin(), seconds: way.sources}
	if way.last.Epoch < s.role.Reign {
		s.role.Base = way.last
	}
	if s.term, err = history.TakeTerm(ctx, conn); err != nil {
		return true, err
	}
	// Under the term, so that this cannot be an agent that slept through the promotion.
	if state, err := database.ReadState(ctx, conn); err != nil || state.Side != fleet.Standby || state.Reign >= role.Reign {
		return false, err
	}
	if err := s.Archive.Restore(ctx, conn, s.term, way.last, way.from); err != nil {
		return true, err
	}
	if err := s.replayMissed(ctx); err != nil {
		return true, err
	}
	return true, initcopy.ForgetSalvage(ctx, conn, s.term)
}

// roleBefore gives the sides as they were in an earlier reign, in which the present primary was the standby.
func roleBefore(role fleet.Role, reign fleet.Epoch) fleet.Role {
	return fleet.Role{Reign: reign, Primary: role.Standby, Standby: role.Primary}
}

// salvageWay leads from the archive's last sync point to a later one.
type salvageWay struct {
	last    fleet.Marker
	from    fleet.Position
	sources second.Sources
}

// CanSalvageOrigin reports whether SalvageOrigin would be tried. It changes nothing.
func CanSalvageOrigin(ctx context.Context, env Env, role fleet.Role) bool {
	return wayToOrigin(ctx, env, role) != nil
}

// wayToOrigin leaves it to an ordinary refill to say what is wrong with the archive.
func wayToOrigin(ctx context.Context, env Env, role fleet.Role) *salvageWay {
	way, _ := wayTo(ctx, env, env.Receiver.keeper.Survey(ctx, role), role.Origin())
	return way
}

// wayTo gives nil if the archive has the sync point, or if no second spool leads there from what it has.
func wayTo(ctx context.Context, env Env, surveyed second.Sources, point fleet.Marker) (*salvageWay, error) {
	sources := surveyed.During(point.Epoch)
	if sources.Reach(point.U-1) < point.U {
		return nil, nil
	}
	last, resume, err := env.Archive.Last(ctx, point.Number)
	if err != nil || last.Number == 0 || last.Number == point.Number || sources.Reach(last.U) < point.U {
		return nil, err
	}
	if last.Epoch < sources[0].Reign {
		resume = 0 // it is in the log of the primary before
	}
	return &salvageWay{last, fleet.Position{U: last.U, Resume: resume}, sources}, nil
}
