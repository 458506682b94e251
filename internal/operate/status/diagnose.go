package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// LateAfter is the age at which a sync point is late, and a report has to say why.
func LateAfter(role fleet.Role) time.Duration { return time.Second + 2*time.Duration(role.Grid) }

// Age is how old a marker is. A hybrid clock may run ahead, so U alone could make a marker look new for ever.
func Age(m fleet.Marker, now time.Time) time.Duration {
	if m.Number == 0 {
		return 0
	}
	return max(now.Sub(m.U.Time()), now.Sub(m.Time), 0)
}

type diagnosis struct {
	*Survey
	report *Report
	pairs  []pair
}

// Diagnose judges a survey.
func Diagnose(s *Survey) *Report { return diagnose(s).report }

func diagnose(s *Survey) *diagnosis {
	r := &Report{
		Deployment: s.Config.Deployment, Primary: s.Role.Primary, Standby: s.Role.Standby, Epoch: s.Role.Epoch, Phase: s.Role.Phase,
		AgeMillis: Age(s.Head, s.At).Milliseconds(), Point: s.Head.Number, Marker: s.Head, Hearsay: s.EtcdErr != nil,
		HoldingBack: []Holdup{}, Warnings: []Warning{}, Nodes: []Node{}, EtcdMembers: len(s.Etcd), At: s.At.UTC(),
	}
	r.PrimaryState = s.primaryState()
	r.Paused = s.Role.Paused()
	d := &diagnosis{Survey: s, report: r}
	for _, member := range s.Etcd {
		if member.Err == nil {
			r.EtcdAnswering++
		}
	}
	for _, c := range s.Config.Cluster(s.Role.Standby).Coordinators {
		if s.Coordinators[c.Name].Status.GetPublishing() {
			r.Coordinator = c.Name
		}
	}
	for _, node := range s.Config.Cluster(s.Role.Primary).Nodes {
		if slices.Contains(s.Role.Nodes, node.Name) {
			d.pairs = append(d.pairs, d.pairUp(node))
		} else if s.Role.Awaits(node.Name) {
			r.Joining = append(r.Joining, d.pairUp(node).joining())
		}
	}
	d.findHoldups()
	for i := range r.HoldingBack {
		d.nameWork(&r.HoldingBack[i], r.Age())
	}
	for _, p := range d.pairs {
		node := p.describe(r)
		if s.Pulse != nil && !s.showsFreshLease() {
			node.Renewing = new(s.Pulse.Renewing[p.name])
		}
		r.Nodes = append(r.Nodes, node)
	}
	r.Verified, r.Archived = d.doneThrough(wire.ChoreVerify), d.doneThrough(wire.ChoreArchive)
	d.describeMaxLoss()
	d.findWarnings()
	d.describeSecured()
	d.describeFailover()
	d.describeSlowest()
	d.describeHooks()
	d.checkRetired()
	d.completeHints()
	r.Verdict, r.Summary = d.conclude()
	if r.At = r.At.Add(s.stoodStill); r.Point != 0 {
		r.AgeMillis += s.stoodStill.Milliseconds()
		r.SecuredAgeMillis += s.stoodStill.Milliseconds()
	}
	return d
}

func (d *diagnosis) pairUp(node config.Node) pair {
	return pair{
		name: node.Name, late: LateAfter(d.Role),
		primary: d.leader(d.Role.Primary, node), standby: d.leader(d.Role.Standby, d.Config.Cluster(d.Role.Standby).Node(node.Name)),
	}
}

// leader takes etcd's word, unless that server is now a replica. Without that it takes a server that is out of recovery, or else one that is silent.
func (d *diagnosis) leader(cluster fleet.ClusterName, node config.Node) side {
	name := d.Leader(cluster, node.Name)
	rank := func(s config.Server) int {
		switch db := d.Agents[s.Name].Status.GetDatabase(); {
		case s.Name == name && !db.GetReplica():
			return 0
		case db == nil || db.Failure != nil:
			return 2
		case db.Replica:
			return 3
		}
		return 1
	}
	best := slices.MinFunc(node.Servers, func(a, b config.Server) int { return rank(a) - rank(b) })
	s := side{server: best.Name, Answer: d.Agents[best.Name]}
	for _, server := range node.Servers {
		if server.Name != best.Name {
			s.replicas = append(s.replicas, string(server.Name))
		}
	}
	return s
}

// doneThrough is how far a chore has come on every node of the standby.
func (d *diagnosis) doneThrough(name string) (point uint64) {
	for i, p := range d.pairs {
		var own uint64
		for _, chore := range p.standby.Status.GetChores() {
			if chore.Name == name {
				own = chore.Point
			}
		}
		if i == 0 || own < point {
			point = own
		}
	}
	return point
}

func (d *diagnosis) isLate() bool { return d.Head.Number == 0 || d.report.Age() > LateAfter(d.Role) }

// halfRemoved reports whether "tidemark remove" has emptied the role record, and has not erased it.
func (d *diagnosis) halfRemoved() bool { return d.Role.Removed() }

// findHoldups looks for one cause that is common to all nodes first, because it makes every node look stuck.
func (d *diagnosis) findHoldups() {
	r := d.report
	if d.halfRemoved() {
		r.HoldingBack = append(r.HoldingBack, Holdup{
			Server: "etcd", Shards: []string{}, Stage: StagePublish, Code: "half_removed", Cause: "a removal has begun, and has not finished",
			Hint: `Run "tidemark remove" again. Nodes that it has not released refuse writes until then.`,
		})
		return
	}
	if r.HoldingBack = append(r.HoldingBack, d.stuckNodes()...); len(r.HoldingBack) > 0 {
		return
	}
	if d.Role.CatchingUp && d.EtcdErr == nil {
		if records, found := d.recordsHoldup(); found { // no driver finishes a failover in a restored etcd
			r.HoldingBack = append(r.HoldingBack, records)
		}
		r.HoldingBack = append(r.HoldingBack, d.catchUpHoldups()...)
		return
	}
	if h, found := d.regionHoldup(); found {
		r.HoldingBack = append(r.HoldingBack, h)
		return
	}
	if records, found := d.recordsHoldup(); found {
		r.HoldingBack = append(r.HoldingBack, records)
		return
	}
	common, found := d.commonHoldup()
	if found {
		r.HoldingBack = append(r.HoldingBack, common)
	}
	if d.Role.Phase != fleet.Open || d.awaitsRejoin() && !d.standbyFollows() {
		return
	}
	for _, p := range d.pairs {
		h, stuck := p.broken()
		if !stuck && d.Role.Paused() {
			h, stuck = p.lostSlotInPause()
		}
		if !stuck && !found {
			h, stuck = p.slow()
		}
		if stuck && (d.isLate() || h.Code == string(problem.Diverged)) {
			r.HoldingBack = append(r.HoldingBack, h)
		}
	}
	if len(r.HoldingBack) == 0 && d.Role.Paused() {
		r.HoldingBack = append(r.HoldingBack, d.pauseHoldup())
	}
	if len(r.HoldingBack) == 0 && d.isLate() {
		r.HoldingBack = append(r.HoldingBack, d.uncheckedClocks()...)
	}
	if len(r.HoldingBack) == 0 && d.isLate() && len(d.pairs) > 0 {
		r.HoldingBack = append(r.HoldingBack, d.leastPrompt())
	}
	if d.linkIsCut() {
		for i := range r.HoldingBack {
			r.HoldingBack[i].Hint += " " + d.doNotFailOver()
		}
	}
	d.warnOfLostNodes()
	// What is certain comes first.
	slices.SortStableFunc(r.HoldingBack, func(a, b Holdup) int { return cmp.Compare(a.vagueness(), b.vagueness()) })
}

func (h Holdup) vagueness() int {
	switch {
	case h.Code == string(problem.Diverged):
		return 0
	case h.Node == "":
		return 1
	case h.Pinpointed:
		return 2
	}
	return 3
}

func (d *diagnosis) awaitsRejoin() bool { return d.Role.AwaitsRejoin(d.Head) }

// justSwitched reports whether a switchover has opened the new primary a moment ago, and its first sync point is still to come. The
// streams and the election of a coordinator all start anew then, so nobody is at fault yet. Nor is the standby in step.
func (d *diagnosis) justSwitched() bool {
	return d.Role.Phase == fleet.Open && !d.Role.Diverged && d.Head.Number != 0 && d.Head.Number == d.Role.Base.Number &&
		d.At.Sub(d.Head.Time) <= LateAfter(d.Role)+streamsStartWithin
}

// standbyFollows reports whether a rejoin has made every node of the old primary a standby. All that is missing then is the first sync
// point, and what holds that back is found as for any other.
func (d *diagnosis) standbyFollows() bool {
	return len(d.pairs) > 0 && !slices.ContainsFunc(d.pairs, func(p pair) bool {
		pins := p.standby.database().GetPins()
		return fleet.Epoch(pins.GetReign()) != d.Role.Reign || pins.GetLedReign() != 0 || p.standby.Status.GetDutyFailure() != nil
	})
}

func (d *diagnosis) commonHoldup() (Holdup, bool) {
	publish := func(server, code, cause, hint string) (Holdup, bool) {
		return Holdup{Server: server, Shards: []string{}, Stage: StagePublish, Code: code, Cause: cause, Hint: hint}, true
	}
	switch {
	case d.EtcdErr != nil && d.isLate():
		if p := problem.From(d.EtcdErr); p != nil && p.Code != problem.Unreachable {
			return publish("etcd", string(p.Code), p.Error(), p.Hint)
		}
		if lost := d.membersThatSay(store.ErrMemberLostDisk); 2*len(lost) >= len(d.Etcd) && len(lost) > 0 && d.Role.Epoch != 0 {
			return publish("etcd", "no_quorum", "etcd has no quorum, and its members "+strings.Join(lost, " and ")+" have old or empty disks",
				`No quorum is left that could take them in again. Unless you can give them their own disks back, run "tidemark rebuild".`)
		}
		if behind := d.membersThatSay(store.ErrMemberBehind); len(behind) > 0 {
			return publish("etcd", "no_quorum", "etcd has no quorum, and writes that it has confirmed are missing on "+strings.Join(behind, " and "),
				`Bring back the members that do not answer, since one of them has those writes. If their disks are gone for good, run "tidemark rebuild".`)
		}
		if here, alone := d.onlySite(); alone {
			return Holdup{Region: here, Shards: []string{}, Stage: StagePublish, Code: "no_quorum",
				Cause: fmt.Sprintf("no other site answers from here, so etcd has no quorum: %s is cut off, or both other sites are down", here),
				Hint:  "Ask again from another site: the others may have a quorum. Mend the links. Writes stop when the leases run out. If both other sites are gone for good, see docs/runbooks/lost-etcd.md.",
			}, true
		}
		return publish("etcd", "no_quorum", "etcd has no quorum that can be reached from here",
			"Ask again from another site: the others may have a quorum. If not, bring a majority of etcd's members back in touch. Writes stop when the leases run out. If a majority is gone for good, see docs/runbooks/lost-etcd.md.")
	case d.Role.Epoch == 0 || !d.isLate():
		return Holdup{}, false
	case d.Role.Phase == fleet.Revoked:
		return publish("", "handoff", fmt.Sprintf("epoch %d is closed, for a handoff to %s", d.Role.Epoch, d.Role.Standby),
			`"tidemark handoffs" shows its step. Running the same command again follows it, and names the nodes that it waits for.`)
	case len(d.Unopened) > 0:
		return publish("", "handoff", fmt.Sprintf("%s of %s has not opened since the failover", handoff.NameNodes(d.Unopened), d.Role.Primary),
			fmt.Sprintf("Start its server and its agent, if they are down. Leave %s as it is until then, since it may be the only whole copy. "+
				`If the node is gone for good, see "The failover is stuck" in docs/runbooks/region-loss.md.`, d.Role.Standby))
	case d.awaitsRejoin() && !d.standbyFollows():
		return publish("", "awaiting_rejoin", fmt.Sprintf("%s has not rejoined since the failover", d.Role.Standby), `When it is back, run "tidemark rejoin".`)
	case d.justSwitched():
		return publish("", "handoff", fmt.Sprintf("%s is starting to follow %s", d.Role.Standby, d.Role.Primary), "Wait a few seconds.")
	case d.report.Coordinator == "" && d.isCutOff(d.Role.Standby):
		return Holdup{Region: d.Role.Standby, Shards: []string{}, Stage: StagePublish, Code: "no_coordinator",
			Cause: fmt.Sprintf("a coordinator of %s runs, but neither it nor that site's member of etcd is in touch with the other sites", d.Role.Standby),
			Hint:  fmt.Sprintf("Mend the links of %s. %s", d.Role.Standby, d.doNotFailOver()),
		}, true
	case d.report.Coordinator == "":
		return publish(d.Config.Cluster(d.Role.Standby).Coordinators[0].Name, "no_coordinator", fmt.Sprintf("no coordinator of %s is publishing", d.Role.Standby),
			"Start one, and check that it can reach a quorum of etcd. An election takes about 2s.")
	}
	return Holdup{}, false
}

// leastPrompt names the likeliest cause when nothing stands out, as when a backlog is being worked off.
func (d *diagnosis) leastPrompt() Holdup {
	busiest := slices.MaxFunc(d.pairs, func(a, b pair) int { return cmp.Compare(a.batchTime(), b.batchTime()) })
	stalest := slices.MaxFunc(d.pairs, func(a, b pair) int { return cmp.Compare(a.receiveLag(), b.receiveLag()) })
	switch {
	case 2*stalest.receiveLag() > d.report.Age() && d.Head.Number > 0:
		return stalest.upstream()
	case d.Head.Number == 0:
		return stalest.holdup(stalest.standby, StageApply, "starting", "the nodes are meeting for their first sync point; "+lastErrors(stalest.standby, stalest.primary),
			"If it lasts more than a few seconds, read the coordinator's log.")
	case 4*busiest.batchTime() < d.At.Sub(d.Head.Time):
		return Holdup{
			Server: d.report.Coordinator, Shards: []string{}, Stage: StagePublish, Code: codePublishSlow,
			Cause: unexplained("no node reports a fault or a backlog, but no sync point has been published", d.lastToFail()...),
			Hint:  "Read the coordinator's log.",
		}
	}
	return busiest.applying()
}

// lastToFail gives the standby's leader that has logged an error most lately, if any has.
func (d *diagnosis) lastToFail() []side {
	var newest []side
	for _, p := range d.pairs {
		if s := p.standby.Status; s.GetLastError() != "" && (newest == nil || s.LastErrorAgeMs < newest[0].Status.LastErrorAgeMs) {
			newest = []side{p.standby}
		}
	}
	return newest
}

func (d *diagnosis) conclude() (Verdict, string) {
	r := d.report
	var fenced []string
	for i, node := range r.Nodes {
		// A server that has lost its enrolment cannot say that it is closed, but it is.
		if node.Writable != nil && !*node.Writable || d.pairs[i].primary.database().GetFailure().GetCode() == string(database.NotEnrolled) {
			fenced = append(fenced, string(node.Name))
		}
	}
	first := Holdup{}
	if len(r.HoldingBack) > 0 {
		first = r.HoldingBack[0]
	}
	switch {
	case d.Role.Epoch == 0 && d.EtcdErr != nil:
		return Unknown, "neither etcd nor any process that knows the role record answers"
	case d.Contradiction != "":
		return StaleEtcd, d.Contradiction + `; run "tidemark rebuild"`
	case first.Code == codeLapsed:
		return Fenced, fmt.Sprintf("the leases of %s have lapsed, and %s cannot be asked whether it was promoted meanwhile", d.Role.Primary, d.Role.Standby)
	case d.Role.Epoch == 0 && !d.Removed && d.noAgentAnswers():
		return Uninitialised, `run "tidemark init", or, if this deployment was running and etcd has lost its data, "tidemark rebuild"`
	case d.Role.Epoch == 0:
		return Uninitialised, `run "tidemark init"`
	case d.halfRemoved():
		return Fenced, `the deployment is half removed; run "tidemark remove" again`
	case first.Code == string(promote.NotAtBase) || first.Code == string(rejoin.Unreported) && first.Stage == StageMark:
		return Stuck, fmt.Sprintf("%s of %s cannot open, and takes no writes", d.culprits(), d.Role.Primary)
	case first.Code == codePrimaryUnknown:
		return Unknown, fmt.Sprintf("this etcd cannot tell whether %s takes writes", d.Role.Primary)
	case first.Code == codePrimaryLost:
		return Lost, fmt.Sprintf("%s has stopped renewing its leases, and nothing takes writes", d.Role.Primary)
	case first.Code == string(problem.Diverged):
		return Diverged, first.Who() + " differs from the primary"
	case slices.ContainsFunc(r.Warnings, func(w Warning) bool { return w.Code == string(problem.Diverged) }):
		return Diverged, "a scan found rows that differ from the primary's"
	case d.Role.Phase != fleet.Open:
		return HandingOver, fmt.Sprintf("epoch %d is %s", d.Role.Epoch, d.Role.Phase)
	case len(fenced) > 0:
		return Fenced, fmt.Sprintf("writes are refused on %s", count(fenced, "node"))
	case d.awaitsRejoin() && d.standbyFollows():
		return NoStandby, fmt.Sprintf("%s is rejoining, and its first sync point is held back by %s", d.Role.Standby, d.culprits())
	case d.awaitsRejoin():
		return NoStandby, fmt.Sprintf("%s has not rejoined since the failover", d.Role.Standby)
	case len(r.HoldingBack) > 0 && !slices.ContainsFunc(r.HoldingBack, func(h Holdup) bool { return h.Code != codeCopying && h.Code != "starting" }):
		return Copying, "waiting for the copy of " + d.culprits()
	case d.linkIsCut():
		return LinkCut, fmt.Sprintf("%s is alive and takes writes, but %s does not hear it", d.Role.Primary, d.Role.Standby)
	case d.Role.Paused():
		return Paused, d.describePause()
	case d.justSwitched() && !slices.ContainsFunc(r.HoldingBack, func(h Holdup) bool { return h.Code != "handoff" }):
		return HandingOver, fmt.Sprintf("%s has taken over, and has no sync point yet", d.Role.Primary)
	case d.isLate() && d.At.Sub(d.Head.Time) > LateAfter(d.Role):
		return Stalled, "sync points are held back by " + d.culprits()
	case d.isLate():
		return Lagging, "sync points are held back by " + d.culprits()
	case len(r.Warnings) > 0:
		return Degraded, r.Warnings[0].Fact
	}
	return Healthy, "the standby is in step"
}

func (d *diagnosis) culprits() string {
	holdups := d.report.HoldingBack
	if len(holdups) == 0 {
		return "nodes that this configuration does not list"
	}
	if len(holdups) == 1 || holdups[0].Node == "" {
		return holdups[0].Who()
	}
	var nodes []string
	for _, h := range holdups {
		nodes = append(nodes, string(h.Node))
	}
	return count(nodes, "node")
}

// Who names what is at fault, as narrowly as is known.
func (h Holdup) Who() string {
	switch {
	case h.Pinpointed:
		return fmt.Sprintf("%s on node %s", some(h.Shards, 3), h.Node)
	case h.Node != "":
		return "node " + string(h.Node)
	case h.Region != "":
		return "region " + string(h.Region)
	case h.Server == "etcd":
		return h.Server
	case h.Server != "":
		return "the coordinator"
	case h.Code == "awaiting_rejoin":
		return "the former primary"
	}
	return "a handoff"
}
