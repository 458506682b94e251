package witness

import (
	"context"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/tidemark-db/tidemark/internal/supervise"
)

// lag is how a member that has just started stands to the logs that its peers had then.
//
// Its disk may have lost its last moments, too few for a count to show. An entry that it had helped to commit is then on
// one peer only, and with the other it could elect a leader that lacks the entry. So until it is level with the longest of
// those logs, it deals only with peers that are. That one is always among them, so this costs no quorum.
type lag struct {
	own   position
	seen  position            // by the clients, which is waited for even if the peer that had it gives up its log
	found map[string]position // at the start
	now   map[string]answer
	// unheard says that some peer did not answer at the start.
	unheard bool
}

func newLag(own position, answers map[string]answer) lag {
	l := lag{own: own, found: map[string]position{}, now: answers}
	for name, a := range answers {
		l.found[name] = a.end()
	}
	return l
}

func (a answer) end() position { return position{a.log.GetTerm(), a.log.GetIndex()} }

// update takes new answers. A peer that is silent is still waited for, but not one that has given up its log.
func (l *lag) update(own position, answers map[string]answer) {
	l.own = own
	for name, a := range answers {
		if l.now[name] = a; a.end().before(l.found[name]) {
			l.found[name] = a.end()
		}
	}
}

// reaches reports whether this member's log or that of a peer goes as far as a position.
func (l lag) reaches(seen position) bool {
	for _, found := range l.found {
		if !found.before(seen) {
			return true
		}
	}
	return !l.own.before(seen)
}

// goal is the longest log that was found, and who had it.
func (l lag) goal() (end position, holder string) {
	end = l.seen
	for name, found := range l.found {
		if !found.before(end) {
			end, holder = found, name
		}
	}
	return end, holder
}

func (l lag) behind() bool {
	goal, _ := l.goal()
	return l.own.before(goal)
}

// shuns reports whether no message of Raft may go to a peer.
func (l lag) shuns(peer string) bool {
	goal, _ := l.goal()
	a, answered := l.now[peer]
	plainEtcd := answered && a.log == nil
	return l.behind() && !plainEtcd && a.end().before(goal)
}

// shun gives the ids that it has cut off, by name. etcd allows that, and its undoing, only once for each.
func (m *process) shun(running service, l lag) map[string]types.ID {
	cut := map[string]types.ID{}
	for _, peer := range m.others.members {
		if l.shuns(peer.Name) {
			cut[peer.Name] = running.find(peer)
			running.etcd.CutPeer(cut[peer.Name])
		}
	}
	return cut
}

// overcome returns once the member deals with all of its peers.
func (m *process) overcome(ctx context.Context, running service, l lag, cut map[string]types.ID) error {
	for round := 1; len(cut) > 0; round++ {
		if _, holder := l.goal(); round%40 == 0 {
			m.log.Warn("this member does not vote before it has caught up with a peer's log; if that peer is gone for good, restart this member", "peer", holder)
		}
		answers := m.others.survey(ctx, m.pulses.read().Founding)
		own, err := readLogEnd(m.dir)
		if err != nil {
			return err
		}
		l.update(own, answers)
		for name, id := range cut {
			if !l.shuns(name) {
				running.etcd.MendPeer(id)
				delete(cut, name)
			}
		}
		if err := supervise.Pause(ctx, pulseEvery); err != nil {
			return err
		}
	}
	return nil
}
