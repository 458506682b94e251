package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/second"
)

// unsharedAfter is how far a leader's spool may be ahead of its replicas' before that is worth a warning.
const unsharedAfter = 5 * time.Second

// SecuredAge is SecuredAgeMillis as a duration.
func (r *Report) SecuredAge() time.Duration { return millis(r.SecuredAgeMillis) }

// describeSecured reports the secured watermark, and warns of what holds it back beyond what holds back the sync points.
func (d *diagnosis) describeSecured() {
	r := d.report
	if d.Head.Number == 0 {
		return
	}
	// The head's own age allows for a clock that is ahead, and for a ledger that has stopped.
	r.Secured = max(d.Secured, d.Head.U)
	r.SecuredAgeMillis = r.AgeMillis
	if r.Secured > d.Head.U {
		r.SecuredAgeMillis = max(r.AgeMillis-r.Secured.Sub(d.Head.U).Milliseconds(), min(d.At.Sub(r.Secured.Time()).Milliseconds(), r.AgeMillis), 0)
	}
	for _, p := range d.pairs {
		a := p.progress()
		r.CatchUpMillis = max(r.CatchUpMillis, a.GetCatchUpMs())
		if why := a.GetSecuredAlone(); why != "" {
			if r.SecuredAlone == nil {
				r.SecuredAlone = map[fleet.NodeName]string{}
			}
			r.SecuredAlone[p.name] = why
		}
		if d.isAway(p) {
			d.describeAway(p)
		}
		if f := a.GetFailure(); apply.Stops(problem.Code(f.GetCode())) {
			r.stopped = p.failed(p.standby, StageApply, f)
		}
		if d.Role.Phase != fleet.Open || r.SecuredAge() <= unsharedAfter {
			continue
		}
		if a.GetSpoolFull() {
			d.warn("spool_full", string(p.standby.server), "a spool is full, so newer commits are not secured and a failover would lose them",
				"Mend what holds back the sync points. To ride out longer stalls, raise agent.spool_mib, or make room in state_dir.")
		} else if a.GetSecured() != 0 && fleet.Timestamp(a.GetSpooled()).Sub(fleet.Timestamp(a.GetSecured())) > unsharedAfter {
			d.warn("spool_unshared", string(p.standby.server), "only one server of a node holds its spool, so that does not count as secured",
				"Start or resume the agent of one of that node's replicas or of its partner, and check the room in its state_dir.")
		}
	}
}

func (d *diagnosis) describeAway(p pair) {
	r := d.report
	kept, possible := d.refillOf(p)
	if !possible {
		r.Away = append(r.Away, p.name)
		return
	}
	r.Refills = append(r.Refills, Refill{Node: p.name, Partner: kept.Name, Millis: kept.Refill.Milliseconds()})
	r.CatchUpMillis = max(r.CatchUpMillis, kept.Refill.Milliseconds())
}

// isAway reports whether none of a standby node's servers answers with tables.
func (d *diagnosis) isAway(p pair) bool {
	for _, server := range d.Config.Cluster(d.Role.Standby).Node(p.name).Servers {
		agent := d.Agents[server.Name].Status
		if db := agent.GetDatabase(); db != nil && db.GetFailure().GetCode() != string(problem.Unreachable) &&
			agent.GetApplying().GetCopy().GetStage() != initcopy.StageSalvage {
			return false
		}
	}
	return true
}

// refillOf gives the second spool from which a node could be refilled.
func (d *diagnosis) refillOf(p pair) (best second.Source, possible bool) {
	for _, keeper := range partner.Keepers(d.Config, d.Role, d.Role.Standby, p.name) {
		for _, message := range cmp.Or(d.Agents[fleet.ServerName(keeper.Name)].Status, d.Coordinators[keeper.Name].Status).GetSecondSpools() {
			if kept := second.KeptOf(message); kept.Node == p.name && kept.Reign == d.Role.Reign && kept.Grounded && kept.Received > best.Received {
				best = second.Source{Candidate: keeper, Kept: kept}
			}
		}
	}
	return best, best.Grounded && d.Config.Archive.URL != ""
}

// catchUpHoldups says what a failover waits for between its two fences. Only the standby matters then.
func (d *diagnosis) catchUpHoldups() []Holdup {
	follow := fmt.Sprintf(`"tidemark failover --to %s" follows it.`, d.Role.Standby)
	first := Holdup{
		Shards: []string{}, Stage: StageApply, Code: "catching_up",
		Cause: fmt.Sprintf("nothing takes writes until %s has applied what it has received", d.Role.Standby),
		Hint:  "The failover then ends by itself. " + follow,
	}
	if slices.ContainsFunc(d.pairs, func(p pair) bool { return p.progress().GetFailure().GetCode() == string(problem.Diverged) }) {
		first.Hint = "The failover waits for --accept-damage if a table is damaged. " + follow
	}
	holdups := []Holdup{first}
	if d.report.Coordinator == "" {
		holdups = append(holdups, Holdup{
			Server: d.Config.Cluster(d.Role.Standby).Coordinators[0].Name, Shards: []string{}, Stage: StagePublish, Code: "no_coordinator",
			Cause: fmt.Sprintf("no coordinator of %s is publishing", d.Role.Standby), Hint: "Start one, and check that it can reach a quorum of etcd.",
		})
	}
	for _, p := range d.pairs {
		f := p.progress().GetFailure()
		h, stuck := p.down(p.standby, StageApply, StageApply)
		if apply.Stops(problem.Code(f.GetCode())) {
			h, stuck = p.failed(p.standby, StageApply, f), true
			h.Hint += fmt.Sprintf(` To go without what it has not applied, run "tidemark failover --to %s --accept-loss".`, d.Role.Standby)
		}
		if stuck {
			holdups = append(holdups, h)
		}
	}
	return holdups
}
