package status

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/stale"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// codeLapsed is lease.Lapsed.
const codeLapsed = "lease_lapsed"

// contradiction says how some server knows more than etcd does, if one does.
func (s *Survey) contradiction() string {
	if s.EtcdErr != nil && s.etcdIsAnother() {
		return "a majority of etcd's members now form another cluster than the one that this process has used"
	}
	if len(s.membersThatSay(store.ErrWentBack)) > 0 {
		return store.WentBack
	}
	if s.EtcdErr != nil || s.Removed {
		return ""
	}
	var servers, processes []stale.Witness
	for _, name := range slices.Sorted(maps.Keys(s.Agents)) {
		said := s.Agents[name].Status
		servers = append(servers, said.GetDatabase().GetPins().Witness(string(name), ""))
		processes = append(processes, processWitness("the agent of "+string(name), said))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Coordinators)) {
		processes = append(processes, processWitness(name, s.Coordinators[name].Status))
	}
	return stale.Judge(stale.Etcd{Role: s.Role, Head: s.Head, Cluster: s.Cluster}, stale.Anyone(), append(servers, processes...)...).Fact()
}

func processWitness(name string, said *wire.ProcessStatus) stale.Witness {
	w := stale.Witness{Name: name, Overheard: said.GetOverheardPoint().Value()}
	if json.Unmarshal(said.GetRole(), &w.Follows) == nil {
		w.Follows.Revision = said.GetRoleRevision()
	}
	return w
}

// etcdIsAnother is how a process that has run for a while sees an etcd that was emptied: its store takes no answers from the
// new cluster, so it seems to have no quorum.
func (s *Survey) etcdIsAnother() bool {
	foreign := 0
	for _, member := range s.Etcd {
		if p := problem.From(member.Err); p != nil && p.Code == store.ForeignEtcd {
			foreign++
		}
	}
	return foreign > len(s.Etcd)/2
}

// membersThatSay names the members of etcd that turn clients away with this answer.
func (s *Survey) membersThatSay(answer error) (names []string) {
	for _, member := range s.Etcd {
		if member.Says(answer) {
			names = append(names, member.Name)
		}
	}
	return names
}

// crossCheck sets Contradiction. A server that answered after etcd did is ahead of it as a matter of course, so only a
// reading of etcd that began after all answers counts.
func (s *Survey) crossCheck(ctx context.Context, from *store.Store, patience time.Duration) {
	if found := s.contradiction(); found == "" || s.EtcdErr != nil {
		s.Contradiction = found
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if overview, err := from.Overview(ctx); err == nil {
		later := *s
		later.Overview = overview
		s.Contradiction = later.contradiction()
	}
}

// recordsHoldup finds the states in which etcd cannot say who may write, or is not to be relied on. They come before all else,
// because each makes the primary look lost, and a failover would be the wrong answer to them.
func (d *diagnosis) recordsHoldup() (Holdup, bool) {
	h := Holdup{Server: "etcd", Shards: []string{}, Stage: StagePublish}
	if d.Contradiction != "" {
		h.Code, h.Cause = string(database.StaleEtcd), d.Contradiction
		h.Hint = `etcd has lost its data, or was restored from a snapshot. Run "tidemark rebuild".`
		return h, true
	}
	if slices.ContainsFunc(d.Etcd, func(m store.MemberHealth) bool { return m.Room.Full }) {
		h.Code, h.Cause, h.Hint = string(store.Full), "etcd has reached its quota, so it takes no sync points and renews no leases", store.RoomHint
		return h, true
	}
	if d.EtcdErr != nil || d.Role.Phase == fleet.Revoked {
		return h, false
	}
	// The configuration may still list a node that is retired, and that node never takes writes.
	for _, node := range d.Role.Nodes {
		for _, server := range d.Config.Cluster(d.Role.Primary).Node(node).Servers {
			said := d.Agents[server.Name].Status
			// An agent learns that a lapse is over only by a renewal, and makes none while its server is down.
			isDown := said.GetDatabase().GetFailure().GetCode() == string(problem.Unreachable)
			if f := said.GetLeaseFailure(); f.GetCode() == codeLapsed && !said.GetDatabase().GetWritable() && !isDown {
				h.Code, h.Cause, h.Hint = f.Code, f.Fact, f.Hint
				return h, true
			}
		}
	}
	return h, false
}

func (d *diagnosis) noAgentAnswers() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(d.Agents)), func(a Answer) bool { return a.Err == nil })
}
