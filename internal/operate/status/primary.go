package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
	"github.com/tidemark-db/tidemark/internal/store"
)

// PrimaryState says whether the primary can still commit. It rests on the leases in etcd, so it is the same from every site.
type PrimaryState string

// The states.
const (
	// PrimaryAlive: at least one node renews its lease, whether or not the caller can reach it.
	PrimaryAlive PrimaryState = "alive"
	// PrimaryLost: no node has renewed its lease for so long that none can commit.
	PrimaryLost PrimaryState = "lost"
	// PrimaryUnknown: etcd has no quorum that the caller can reach, or the primary has been silent since a long span without one.
	// So it is while a failover has revoked leases that may not have ended yet.
	PrimaryUnknown PrimaryState = "unknown"
)

// The codes of the holdups that concern a whole region.
const (
	codePrimaryLost    = "primary_lost"
	codePrimaryUnknown = "primary_unknown"
	codeStandbyLost    = "standby_lost"
	codeLinkDown       = "link_down"
)

// streamsStartWithin is how long the nodes may take to find each other in a new epoch before the link is blamed.
const streamsStartWithin = 4 * time.Second

// watchLeases fills in the Pulse, unless ctx ends first. The caller ends it once a server has shown a fresh lease.
func (s *Survey) watchLeases(ctx context.Context, from *store.Store, role fleet.Role, patience time.Duration) {
	if role.Epoch == 0 {
		return
	}
	if role.Phase == fleet.Revoked { // etcd refuses every renewal, so there is nothing to wait for
		if renewals, err := from.Renewals(ctx, role, false); err == nil {
			s.FinalRenewal = new(renewals.Newest())
		}
		return
	}
	pulse, err := lease.Watch(ctx, from, role, 0, func(p lease.Pulse) bool {
		// The clocks only shorten the watch, and only after one round of renewals has been missed too.
		// A renewal whose time is not known was made before etcd was rebuilt.
		longGone := time.Since(max(p.Last.Ceiling, role.Identity.At).Time()) > role.Lease
		return len(p.Renewing) == len(role.Nodes) || p.Watched >= patience && (p.Alive() || longGone)
	})
	if err == nil || pulse.Alive() {
		s.Pulse = &pulse
	}
}

// checkVigil sets Unwatched, and drops the Pulse, if the primary's silence in this etcd proves nothing.
func (s *Survey) checkVigil(ctx context.Context, from *store.Store, patience time.Duration) {
	if s.Pulse == nil || s.Pulse.Alive() || s.primaryAnswers() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	notes, err := from.Vigil(ctx)
	if err == nil && !lease.Watched(s.Role, notes, time.Now().Add(-s.OwnClockError)) {
		s.Unwatched = true
		s.Pulse = nil
	}
}

// showsFreshLease reports whether a server of the primary has answered with a lease that was renewed a moment ago.
func (s *Survey) showsFreshLease() bool {
	for _, server := range s.Config.Cluster(s.Role.Primary).Servers() {
		db := s.Agents[server.Name].Status.GetDatabase()
		if db.GetWritable() && millis(db.GetLeaseMs()) > s.Role.Lease-2*s.Role.Lease/lease.RenewalsPerLease {
			return true
		}
	}
	return false
}

func (s *Survey) primaryState() PrimaryState {
	switch {
	case s.EtcdErr != nil || s.Role.Epoch == 0:
		return PrimaryUnknown
	case s.Role.Phase == fleet.Revoked:
		// A primary that has not heard of the failover commits until its last lease ends.
		if s.FinalRenewal == nil || s.At.Sub(max(s.FinalRenewal.Ceiling, s.Role.Identity.At).Time()) <= s.Role.Lease {
			return PrimaryUnknown
		}
		return PrimaryLost
	case s.Pulse != nil && s.Pulse.Alive():
		return PrimaryAlive
	case s.Pulse != nil:
		return PrimaryLost
	case s.showsFreshLease():
		return PrimaryAlive
	}
	return PrimaryUnknown
}

// primaryAnswers reports whether some server of the primary has told its agent which role record it knows.
func (s *Survey) primaryAnswers() bool {
	return slices.ContainsFunc(s.Config.Cluster(s.Role.Primary).Servers(), func(server config.Server) bool {
		return s.Agents[server.Name].Status.GetDatabase().GetPins().Version().Epoch != 0
	})
}

// silent reports whether no agent and no coordinator of a cluster has answered.
func (d *diagnosis) silent(name fleet.ClusterName) bool {
	cluster := d.Config.Cluster(name)
	for _, c := range cluster.Coordinators {
		if d.Coordinators[c.Name].Err == nil {
			return false
		}
	}
	for _, server := range cluster.Servers() {
		if d.Agents[server.Name].Err == nil {
			return false
		}
	}
	return true
}

// siteAnswers reports whether a member of etcd at the site that has this cluster's name is up.
func (d *diagnosis) siteAnswers(name fleet.ClusterName) bool {
	return slices.ContainsFunc(d.Etcd, func(m store.MemberHealth) bool { return m.Site == string(name) && m.Err == nil })
}

// onlySite gives the one region that answers, if the other is silent, and so is every member of etcd elsewhere.
func (d *diagnosis) onlySite() (here fleet.ClusterName, alone bool) {
	if here = d.Role.Primary; d.silent(here) {
		here = d.Role.Standby
	}
	return here, d.Role.Epoch != 0 && d.silent(d.Role.Primary) != d.silent(d.Role.Standby) &&
		!slices.ContainsFunc(d.Etcd, func(m store.MemberHealth) bool { return m.Site != string(here) && m.Err == nil })
}

// isCutOff reports whether a region's processes answer the caller, while the etcd that the primary uses has no news of that site.
func (d *diagnosis) isCutOff(name fleet.ClusterName) bool {
	runs := func(c config.Coordinator) bool { return d.Coordinators[c.Name].Err == nil }
	return d.EtcdErr == nil && d.report.PrimaryState == PrimaryAlive && !d.Elected[name] && !d.siteAnswers(name) && slices.ContainsFunc(d.Config.Cluster(name).Coordinators, runs)
}

// primaryIsLost is false for a primary whose servers answer, and only lack their leases. That one is fenced, and mending its
// way to etcd loses nothing.
func (d *diagnosis) primaryIsLost() bool {
	answers := func(p pair) bool {
		// An error from the server is an answer too, unless it says that the server is empty.
		code := problem.Code(p.primary.database().GetFailure().GetCode())
		return p.primary.database() != nil && code != problem.Unreachable && code != database.NotEnrolled
	}
	return d.report.PrimaryState == PrimaryLost && d.Role.Phase == fleet.Open && !slices.ContainsFunc(d.pairs, answers)
}

func (d *diagnosis) doNotFailOver() string {
	return fmt.Sprintf("Do not fail over: %s still takes writes, and all since the last sync point would be lost.", d.Role.Primary)
}

// regionHoldup finds that a whole region is lost or out of reach. Blaming each of its nodes would then lead the operator to
// restart things one by one, when the question is whether to fail over.
func (d *diagnosis) regionHoldup() (Holdup, bool) {
	role, alive := d.Role, d.report.PrimaryState == PrimaryAlive && d.isLate() && d.Role.Phase == fleet.Open
	h := Holdup{Shards: []string{}, Stage: StageLink, Code: codeLinkDown, Hint: "Mend the link between the regions. " + d.doNotFailOver()}
	switch {
	case d.Unwatched && role.Phase == fleet.Open:
		h.Region = role.Primary
		h.Stage = StageMark
		h.Code = codePrimaryUnknown
		h.Cause = fmt.Sprintf("%s has not renewed a lease since a long outage of this etcd, so it is lost, or takes writes beside a rebuilt one", role.Primary)
		h.Hint = handoff.UnwatchedHint(role)
	case d.primaryIsLost():
		h.Region, h.Stage, h.Code = role.Primary, StageMark, codePrimaryLost
		h.Cause = fmt.Sprintf("no node of %s has renewed its lease in etcd for %s, so it takes no more writes", role.Primary, span(d.unrenewedFor()))
		h.Hint = fmt.Sprintf(`Unless %s can be back at once, run "tidemark failover --to %s". It says what would be lost, and asks first.`, role.Primary, role.Standby)
		if d.siteAnswers(role.Primary) {
			h.Hint = fmt.Sprintf(`The member of etcd in %s still answers, so only its agents or servers may be down. "tidemark doctor" names them, and starting them loses nothing. `, role.Primary) + h.Hint
		}
		if d.Head.Epoch < role.Reign {
			h.Hint = fmt.Sprintf(`Bring %s back. %s has not followed it yet, so a failover loses all that %s has committed. `+
				`"tidemark failover --to %s --dry-run" says how it could take over.`, role.Primary, role.Standby, role.Primary, role.Standby)
		}
	case !alive || d.awaitsRejoin():
		return h, false
	case d.silent(role.Primary):
		h.Region = role.Primary
		h.Cause = fmt.Sprintf("nothing in %s answers from here, but it is alive: it renews its leases in etcd", role.Primary)
	case d.silent(role.Standby) && d.Elected[role.Standby]:
		h.Region = role.Standby
		h.Cause = fmt.Sprintf("nothing in %s answers from here, but it is alive: its coordinator is in touch with etcd", role.Standby)
	case d.silent(role.Standby):
		h.Region, h.Stage, h.Code = role.Standby, StageApply, codeStandbyLost
		h.Cause = fmt.Sprintf("nothing in %s answers from here, and its coordinators are not in touch with etcd", role.Standby)
		h.Hint = fmt.Sprintf("Bring %s back. %s", role.Standby, d.doNotFailOver())
	default:
		return h, false
	}
	return h, true
}

// unrenewedFor is the time watched, or longer if the clocks say so.
func (d *diagnosis) unrenewedFor() time.Duration {
	if !d.Pulse.Last.HasTime() {
		return d.Pulse.Watched
	}
	return max(d.Pulse.Watched, d.At.Sub(d.Pulse.Last.Ceiling.Time()))
}

// linkIsCut reports whether the primary is alive, and no node of the standby hears it.
func (d *diagnosis) linkIsCut() bool {
	holdups := d.report.HoldingBack
	if len(holdups) == 0 || d.report.PrimaryState != PrimaryAlive || slices.ContainsFunc(holdups, func(h Holdup) bool { return h.Code != codeLinkDown }) {
		return false
	}
	// A stream that has only just broken is starting again, and has not been silent for long. After a handoff all of them start anew.
	patience := LateAfter(d.Role)
	if d.Head.Epoch < d.Role.Epoch {
		patience += streamsStartWithin
	}
	return holdups[0].Region != "" || len(holdups) == len(d.pairs) && d.At.Sub(d.Head.Time) > patience
}

// warnOfLostNodes adds to the hint for a node of the primary that is down while the others take writes. Waiting is not free then:
// nothing is secured past the moment when it stopped, so a later failover gives up more.
func (d *diagnosis) warnOfLostNodes() {
	if d.report.PrimaryState != PrimaryAlive {
		return
	}
	for i, h := range d.report.HoldingBack {
		onPrimary := h.Stage == StageMark || h.Stage == StageShip
		if onPrimary && slices.Contains([]string{"agent_down", "server_down", "no_leader", string(database.NotEnrolled)}, h.Code) {
			d.report.HoldingBack[i].Hint += " If the node is gone for good, decide soon: a failover loses all that the other nodes commit meanwhile. See docs/runbooks/lost-node.md."
		}
	}
}

// stuckNodes finds the nodes of a new primary that have neither the promoted point nor a way to it. The advice to rejoin, which
// would otherwise follow a failover, would be wrong then.
func (d *diagnosis) stuckNodes() (holdups []Holdup) {
	for _, p := range d.pairs {
		if f := p.primary.Status.GetDutyFailure(); f.GetCode() == string(promote.NotAtBase) && d.Role.Phase == fleet.Open {
			h := p.failed(p.primary, StageMark, f)
			h.Hint = "Give it back its disk, a replica that holds the point, or the archive. Or else: " + handoff.WaysOut(d.Role)
			holdups = append(holdups, h)
		} else if f.GetCode() == string(rejoin.Unreported) && d.Role.Phase == fleet.Open {
			holdups = append(holdups, p.failed(p.primary, StageMark, f))
		} else if d.Role.Phase == fleet.Open && d.Role.Epoch != d.Role.Reign && slices.Contains(d.Unopened, p.name) &&
			p.primary.database().GetFailure().GetCode() == string(database.NotEnrolled) {
			// The archive is no help, since the rebuilt etcd cannot tell that the node never took writes.
			holdups = append(holdups, p.holdup(p.primary, StageMark, string(promote.NotAtBase), "it has not opened since the failover, and its disk is not enrolled",
				"Give it back its disk, or a replica that holds the point. Or else: "+handoff.WaysOut(d.Role)))
		}
	}
	return holdups
}

// completeHints names the side in every failover that a hint advises. An agent words its failure without the role record, and a
// failover without --to may be taken for a repeat of the last one.
func (d *diagnosis) completeHints() {
	complete := strings.NewReplacer(`"tidemark failover"`, fmt.Sprintf(`"tidemark failover --to %s"`, d.Role.Standby)).Replace
	for i, h := range d.report.HoldingBack {
		d.report.HoldingBack[i].Hint = complete(h.Hint)
	}
	for i, w := range d.report.Warnings {
		d.report.Warnings[i].Hint = complete(w.Hint)
	}
}
