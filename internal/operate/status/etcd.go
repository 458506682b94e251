package status

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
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
	for _, name := range slices.Sorted(maps.Keys(s.Agents)) {
		pins := s.Agents[name].Status.GetDatabase().GetPins()
		overheard := s.Agents[name].Status.GetOverheardPoint().Value()
		switch known := pins.Version(); {
		case known.Epoch == 0:
		case s.Role.Epoch == 0:
			return fmt.Sprintf("etcd has no record of this deployment, but %s is in epoch %d", name, known.Epoch)
		case known.Outdates(s.Role):
			return fmt.Sprintf("etcd is in epoch %d, but %s has seen a later record, of epoch %d", s.Role.Epoch, name, known.Epoch)
		case pins.Outdates(s.Role):
			return fmt.Sprintf("%s has taken writes as the primary under a record that etcd knows nothing of", name)
		case pins.Point > s.Head.Number:
			return fmt.Sprintf("etcd's ledger ends at sync point %d, but %s holds %d", s.Head.Number, name, pins.Point)
		case s.Role.HasForgotten(overheard, s.Head):
			return fmt.Sprintf("etcd's ledger ends at sync point %d, but the agent of %s has seen %d", s.Head.Number, name, overheard.Number)
		case known.Identity == s.Role.Identity.ID && pins.EtcdCluster != "" && pins.EtcdCluster != s.Cluster:
			return fmt.Sprintf("etcd is another cluster than the one that %s had its leases from", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Coordinators)) {
		if seen := s.Coordinators[name].Status.GetOverheardPoint().Value(); s.Role.Epoch != 0 && s.Role.HasForgotten(seen, s.Head) {
			return fmt.Sprintf("etcd's ledger ends at sync point %d, but %s has seen %d", s.Head.Number, name, seen.Number)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Agents)) {
		if s.followsLostRole(s.Agents[name]) {
			return fmt.Sprintf("the agent of %s follows a role record that etcd no longer has", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Coordinators)) {
		if s.followsLostRole(s.Coordinators[name]) {
			return fmt.Sprintf("%s follows a role record that etcd no longer has", name)
		}
	}
	return ""
}

// followsLostRole reports whether a process has heard of a role record that a restore has taken from etcd. It does not go back
// to the earlier one, so etcd refuses its work, even if no server has stored anything that etcd lacks.
func (s *Survey) followsLostRole(a Answer) bool {
	var heard fleet.Role
	return s.Role.Epoch != 0 && a.Status.GetRoleRevision() > s.Role.Revision &&
		json.Unmarshal(a.Status.GetRole(), &heard) == nil && heard.Identity == s.Role.Identity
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

// recordsHoldup finds the two states in which etcd's word on who may write is not to be relied on. They come before all else,
// because each makes the primary look lost, and a failover would be the wrong answer to both.
func (d *diagnosis) recordsHoldup() (Holdup, bool) {
	h := Holdup{Server: "etcd", Shards: []string{}, Stage: StagePublish}
	if d.Contradiction != "" {
		h.Code, h.Cause = string(database.StaleEtcd), d.Contradiction
		h.Hint = `etcd has lost its data, or was restored from a snapshot. Run "tidemark rebuild".`
		return h, true
	}
	if d.EtcdErr != nil || d.Role.Phase == fleet.Revoked {
		return h, false
	}
	// The configuration may still list a node that is retired, and that node never takes writes.
	for _, node := range d.Role.Nodes {
		for _, server := range d.Config.Cluster(d.Role.Primary).Node(node).Servers {
			said := d.Agents[server.Name].Status
			if f := said.GetLeaseFailure(); f.GetCode() == codeLapsed && !said.GetDatabase().GetWritable() {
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
