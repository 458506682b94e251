package handoff

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A failover's plan looks at the quarantine, but damage can also come to light later: applying the spools touches rows that nothing
// has read for long. So the second fence looks again, and does not close on a damaged table without an operator's consent.
// A switchover looks again before it stops the writes and before it closes, and is aborted if it finds any.

// quarantineEvery paces the readings of the quarantine by a driver that is ready to close the second fence.
const quarantineEvery = 500 * time.Millisecond

// waitsForConsent is what a failover that is held by damage waits for.
const waitsForConsent = "an operator to accept damaged tables"

// damaged names the tables that are known to be wrong. A scan may take long to put one in quarantine, so a table counts as soon as
// apply has failed in it, and until a sync point has passed that place.
func (s situation) damaged() []string {
	names := nameDamaged(slices.Concat(s.Quarantined, metInCatchingUp(s.Role, s.Holding, s.Head.Marker)))
	slices.Sort(names)
	return slices.Compact(names)
}

func metInCatchingUp(role fleet.Role, holding store.Reports, head fleet.Marker) (tables []store.DamagedTable) {
	for _, node := range role.Covering() {
		report := holding[node]
		if report.DiffersAt > head.U {
			schema, table, _ := strings.Cut(report.Differs, ".")
			tables = append(tables, store.DamagedTable{Node: node, Shard: schema, Table: table})
		}
	}
	return tables
}

// addMetByApply adds the tables in which apply has failed, and that no scan has put in quarantine yet. It is for a failover to a chosen
// point, which closes both fences at once, and so hears no reports of its own. Those of a failover that it joins count.
func (p Planner) addMetByApply(ctx context.Context, plan Plan, damaged []store.DamagedTable) ([]store.DamagedTable, error) {
	holding, err := p.Store.Reports(ctx, plan.Role.Epoch, store.Holding)
	if err != nil {
		return nil, err
	}
	damaged = append(damaged, metInCatchingUp(plan.Role, holding, plan.Head)...)
	standby := p.Config.Cluster(plan.Role.Standby)
	statuses := p.askAgents(ctx, standby)
	for _, server := range standby.Servers() {
		failure := statuses[server.Name].GetApplying().GetFailure()
		if failure.GetCode() == string(problem.Diverged) && failure.GetTable() != "" && slices.Contains(plan.Role.Nodes, server.Node) {
			damaged = append(damaged, store.DamagedTable{Node: server.Node, Shard: failure.Shard, Table: failure.Table})
		}
	}
	slices.SortFunc(damaged, func(a, b store.DamagedTable) int { return strings.Compare(a.String(), b.String()) })
	return slices.CompactFunc(damaged, func(a, b store.DamagedTable) bool { return a.String() == b.String() }), nil
}

// mayClose is the guard of the second fence.
func mayClose(s situation) (bool, string) {
	ok, waitingFor := keptAll(s)
	if ok && !s.Handoff.AcceptDamage && len(s.damaged()) > 0 {
		return false, waitsForConsent
	}
	return ok, waitingFor
}

// acceptingDamage: the operator accepts damage that whoever began the failover did not.
func acceptingDamage(s situation) (bool, string) {
	return s.Request.Kind == fleet.Failover && s.Request.AcceptDamage && !s.Handoff.AcceptDamage, ""
}

func acceptDamage(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's session again
	m.Handoff.AcceptDamage = true
	note(m, s.By+" accepts damaged tables as they are")
}

func metDamage(s situation) (bool, string) { return len(s.Quarantined) > 0, "" }

func reopenForDamage(s situation, m *store.Move) {
	reopen(s, m)
	m.Handoff.Reason = "a scan has found damage, and put in quarantine " + strings.Join(nameDamaged(s.Quarantined), ", ")
}

// decide is Step, with a fresh reading of the quarantine if the decision may rest on it.
func (m *Machine) decide(ctx context.Context, s *store.Store, v *View) Decision {
	d := m.Step(time.Now(), *v)
	advancing := d.Name == "close" || d.Name == "seal"
	if !advancing && (d.WaitingFor != waitsForConsent || time.Since(m.sawQuarantine) < quarantineEvery) {
		return d
	}
	tables, err := s.Quarantine(ctx, v.Role)
	if err != nil {
		return Decision{WaitingFor: "a quorum of etcd"}
	}
	v.Quarantined = tables
	m.sawQuarantine = time.Now()
	return m.Step(time.Now(), *v)
}

// heldByDamage is the refusal for an operator whose failover has met damage. Like fallingShort, it does not stop the failover.
func (m *Machine) heldByDamage(v View, waitingFor string) error {
	if waitingFor != waitsForConsent || m.Request.Kind != fleet.Failover {
		return nil
	}
	return problem.New(NeedsConsent, "cannot promote %q: it holds rows that are known to be wrong", v.Role.Standby).
		WithDetail("Found since the failover began: %s. %s gets no more leases, so no cluster takes writes.",
			strings.Join(situation{View: v}.damaged(), ", "), v.Role.Primary).
		WithHint(`Run this again with --accept-damage. Applications will then see those rows, and "tidemark restore --shard" can give the right ones.`)
}
