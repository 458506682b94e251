package rebuild

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A leader that was frozen or cut off, and has been replaced, is still out of recovery. Only etcd said that it leads no more. So a server
// that answers as a leader is not yet its node's last one: a silent server of the node may be its successor, and may alone have the node's
// latest commits, or know of a handoff.
//
// But a node's replicas are strictly synchronous. A successor has acknowledged nothing, and has taken part in no handoff, until a second
// server has followed it onto its timeline. The leader that answers is therefore the last if no two other servers can have done that.

// branch says which history a server's log belongs to. It is zero if that is not known.
type branch struct {
	system   string
	timeline uint32
	// streams says that it is a replica, and is receiving that timeline now.
	streams bool
}

// readBranch is for a replica. It goes by the files, since a replica confirms a commit before it has replayed it.
func readBranch(ctx context.Context, conn *pgx.Conn) (b branch, err error) {
	err = conn.QueryRow(ctx, `
		SELECT system_identifier::text, (SELECT ('x' || left(max(name), 8))::bit(32)::bigint FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'),
		       EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')
		FROM pg_control_system()`).Scan(&b.system, &b.timeline, &b.streams)
	return b, err
}

func (b branch) isAfter(other branch) bool {
	return b.system == other.system && b.timeline > other.timeline
}

// followedNoSuccessorOf reports whether a server shows that. The same number is not enough, since PostgreSQL can give one to two timelines.
func (b branch) followedNoSuccessorOf(leader branch) bool {
	return leader.isAfter(b) || b.streams && b.system == leader.system && b.timeline == leader.timeline
}

func (e evidence) serversOf(cluster fleet.ClusterName, node fleet.NodeName) (servers []record) {
	for _, r := range e.servers {
		if r.Cluster == cluster && r.Node == node {
			servers = append(servers, r)
		}
	}
	return servers
}

// lastPromoted gives the server of a node that is out of recovery, among those that answer. Of two, the one on the later timeline was promoted.
// If a replica is on a later timeline still, that server has been replaced, and the replica is given as proof.
func (e evidence) lastPromoted(cluster fleet.ClusterName, node fleet.NodeName) (leader, proof record) {
	servers := e.serversOf(cluster, node)
	for _, r := range servers {
		if r.leader && (!leader.leader || r.state.Leader.Timeline > leader.state.Leader.Timeline) {
			leader = r
		}
	}
	latest := leader.branch
	for _, r := range servers {
		if r.branch.isAfter(latest) {
			proof, latest = r, r.branch
		}
	}
	return leader, proof
}

// leaderOf gives the server that leads a node, among those that answer. One that is known to have been replaced does not count.
func (e evidence) leaderOf(cluster fleet.ClusterName, node fleet.NodeName) (leader record, found bool) {
	leader, proof := e.lastPromoted(cluster, node)
	if proof.Name != "" {
		return record{}, false
	}
	return leader, leader.leader
}

// possibleSuccessors gives the silent servers of a leader's node, unless it is proved to be the last.
func (e evidence) possibleSuccessors(leader record) (silent []string) {
	unaccounted := 0
	for _, r := range e.serversOf(leader.Cluster, leader.Node) {
		if r.Name == leader.Name || r.branch.followedNoSuccessorOf(leader.branch) {
			continue
		}
		unaccounted++
		if r.err != nil {
			silent = append(silent, string(r.Name))
		}
	}
	if unaccounted < 2 {
		return nil
	}
	return silent
}

// unproved lists the leaders that answer, and that count as the last of their nodes only on the operator's word. It refuses if that is missing.
func (e evidence) unproved(role fleet.Role, without []string) (leaders []string, err error) {
	var doubted, toName []string
	for _, cluster := range []fleet.ClusterName{role.Primary, role.Standby} {
		for _, node := range role.Nodes {
			leader, found := e.leaderOf(cluster, node)
			if !found || slices.Contains(without, string(cluster)) {
				continue
			}
			silent := e.possibleSuccessors(leader)
			if len(silent) == 0 {
				continue
			}
			leaders = append(leaders, string(leader.Name))
			if unnamed := slices.DeleteFunc(silent, func(name string) bool { return slices.Contains(without, name) }); len(unnamed) > 0 {
				doubted, toName = append(doubted, string(leader.Name)), append(toName, unnamed...)
			}
		}
	}
	if len(toName) == 0 {
		return leaders, nil
	}
	return nil, problem.New(problem.Refused, "cannot rebuild: %s may have replaced %s, and gave no answer", some(toName), some(doubted)).
		WithDetail("A leader that has been replaced looks like any other. Its successor may alone have the node's latest commits, or know of a later handoff. Nothing was changed.").
		WithHint("Bring back what is silent. If your failover tool shows that none of it has led its node since, and it stays down until this has finished, %s.",
			e.howToRun(slices.Concat(without, toName), e.believed))
}

// unheard requires the leader of every node, on both sides. A majority would not do: the one node that does not answer may
// be the only one that has opened a later epoch.
func (e evidence) unheard(role fleet.Role, without []string) (vouchedFor []string, err error) {
	var missing, toName []string
	var replaced string
	for _, cluster := range []fleet.ClusterName{role.Primary, role.Standby} {
		var silent []string
		lost := 0
		for _, node := range role.Nodes {
			if _, found := e.leaderOf(cluster, node); found {
				continue
			}
			lost++
			place, listed, unnamed := fmt.Sprintf("%s-%s", cluster, node), false, 0
			for _, r := range e.serversOf(cluster, node) {
				listed = listed || r.err != nil
				if r.err != nil && !slices.Contains(without, string(r.Name)) {
					silent = append(silent, string(r.Name))
					unnamed++
				}
			}
			if slices.Contains(without, string(cluster)) || listed && unnamed == 0 {
				vouchedFor = append(vouchedFor, place)
				continue
			}
			missing = append(missing, place)
			if former, proof := e.lastPromoted(cluster, node); proof.Name != "" {
				replaced = fmt.Sprintf("%s has been replaced: it is on timeline %d, and %s has followed another leader onto timeline %d. ",
					former.Name, former.branch.timeline, proof.Name, proof.branch.timeline)
			}
		}
		if lost == len(role.Nodes) && replaced == "" || lost > 0 && len(silent) == 0 {
			silent = []string{string(cluster)}
		}
		toName = append(toName, silent...)
	}
	if len(missing) == 0 {
		return vouchedFor, nil
	}
	return nil, problem.New(problem.Refused, "cannot rebuild: no leader of %s answers", some(missing)).
		WithDetail("%sThe leader may be the only one that knows of a later handoff, and it cannot be fenced. Nothing was changed.", replaced).
		WithHint(`Bring it back. If it is certainly down, and stays down until this has finished, run "tidemark rebuild --without %s".`, strings.Join(toName, ","))
}

// requireNoLaterHandoff refuses a role record if an agent or a coordinator has seen a later reign begin, which none of the servers knows of.
// That is harmless if the new primary's nodes have simply not heard yet. But one that answers with an old disk, or with a former leader, does not show that.
func (e evidence) requireNoLaterHandoff(role fleet.Role, without []string) error {
	believed := func(r record) bool { return r.Cluster == role.Primary && slices.Contains(e.believed, string(r.Name)) }
	if slices.ContainsFunc(e.servers, believed) {
		return nil
	}
	for name, process := range e.processes() {
		later := process.follows
		if later.Reign <= role.Reign || later.Primary != role.Standby || slices.Contains(without, string(later.Primary)) {
			continue
		}
		for _, node := range role.Nodes {
			r, found := e.leaderOf(later.Primary, node)
			if !found || r.reach() >= later.Origin().U && len(e.possibleSuccessors(r)) == 0 {
				continue
			}
			kept := e.serversOf(role.Primary, node)[0].Name
			return problem.New(problem.Refused, "cannot rebuild: %s has seen %q become the primary in epoch %d, which no server that answers knows of", name, later.Primary, later.Reign).
				WithDetail("%s may have an old disk, or may have been replaced. Going on with %s would give up all that %s has committed. Nothing was changed.",
					r.Name, role.Primary, later.Primary).
				WithHint("Bring back the last leader of each node of %s, with its own disk. If those are lost for good, %s.",
					later.Primary, e.howToRun(without, append([]string{string(kept)}, e.believed...)))
		}
	}
	return nil
}
