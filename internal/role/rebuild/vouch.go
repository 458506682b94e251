package rebuild

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A primary's leader ships its log as soon as it is admitted, but its disk's age (lease.Observation.Vouched) rises only once it has
// a lease. A promoted replica waits for that until the old leader's lease has ended. If etcd is lost in between, the standby holds
// more than the disk has vouched for, and the ceiling that a rebuild writes would refuse the very disk that it came from.
//
// The rebuild then raises the age of that one disk. It does not lower the ceiling, so every other disk is judged as before.

// shortfall is a leader of the primary whose disk's age is below the ceiling that the rebuild will write.
type shortfall struct {
	record
	// from and through are the earliest and the latest of the times above that age which the standby is known to have reached.
	from, through fleet.Timestamp
}

// shortfalls leaves out a disk that etcd itself has a ceiling against.
func (e evidence) shortfalls(role fleet.Role) (short []shortfall) {
	reached := []fleet.Timestamp{e.received(role)}
	for _, chain := range [][]fleet.Marker{e.ledger(role), e.contents(role).Markers} {
		if len(chain) > 0 {
			reached = append(reached, chain[len(chain)-1].U)
		}
	}
	for _, node := range role.Nodes {
		r, _ := e.leaderOf(role.Primary, node)
		known := e.keepKnown(store.NodeIncumbent{Cluster: role.Primary, Node: node, Reign: role.Reign})
		if r.state.Side != fleet.Primary || r.state.Reign != role.Reign || r.state.Leased || known.Ceiling > r.state.Vouched {
			continue
		}
		above := slices.DeleteFunc(slices.Clone(reached), func(u fleet.Timestamp) bool { return u <= r.state.Vouched })
		if len(above) > 0 {
			short = append(short, shortfall{r, slices.Min(above), slices.Max(above)})
		}
	}
	return short
}

// shippedBy reports whether the server's present life has itself continued the twin's stream that far, as its agent remembers.
func (s shortfall) shippedBy(agent securing) bool {
	return agent.cutLife == s.state.Incarnation && agent.cut >= s.through
}

// vouch does nothing if the server has restarted, or if its life began after s.from. The standby then has that time from another
// life, and a twin that accepts this one may have an old disk too.
func (s shortfall) vouch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	conn, err := database.Connect(ctx, s.Server, "rebuild")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	_, err = conn.Exec(ctx, `
		UPDATE tidemark.clock_ceiling c SET vouched = greatest(c.vouched, $3) FROM tidemark.starts s
		WHERE s.incarnation = tidemark.incarnation() AND s.incarnation::text = $1 AND s.incarnation = c.dated_incarnation AND s.began <= $2`,
		s.state.Incarnation, int64(s.from), int64(s.through))
	return err
}

// vouchForNewLeaders must come before the records are written, since a later rebuild keeps their ceilings.
func (b Rebuilder) vouchForNewLeaders(ctx context.Context, e evidence, role fleet.Role) error {
	short := e.shortfalls(role)
	if len(short) == 0 {
		return nil
	}
	agents := b.askAgents(ctx) // again, because e may have a twin's answer from a moment after the primary's
	short = slices.DeleteFunc(short, func(s shortfall) bool { return !s.shippedBy(agents[s.Name]) })
	if len(short) == 0 {
		return nil
	}
	// The new etcd will not know of the old leader's lease, which cannot have been renewed since its successor was admitted.
	wait := lease.Outlast(role.Lease)
	b.Say("waiting %v, because %s has had no lease yet, and its predecessor's must have ended", wait, short[0].Name)
	if err := supervise.Pause(ctx, wait); err != nil {
		return err
	}
	for _, s := range short {
		if err := s.vouch(ctx); err != nil {
			return problem.New(problem.Unreachable, "could not record on server %q how far its log reaches: %w", s.Name, err).
				WithHint("Run this again. The servers that were fenced get no leases until it has finished.")
		}
	}
	return nil
}
