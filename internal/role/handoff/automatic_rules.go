package handoff

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
)

// A failover cannot be called off. If the primary was only stalled and a node of the standby cannot open, it turns seconds without writes
// into hours. A person can weigh that. So beyond the table of checks, an automatic failover needs proof that the region is gone, that
// little is lost, and that every node can open at once. These rules do no I/O.

// automaticCase is all that they look at.
type automaticCase struct {
	Hearing
	silence lease.Silence
	// behindCutLink says that the primary's coordinator has lately kept its seat in etcd without answering us.
	behindCutLink bool
	// firstNumber goes into the Request.
	firstNumber uint64
}

const (
	decideYourself = `To decide for yourself, look at "tidemark failover --dry-run".`
	mendTheLink    = "Mend the link between the regions. " + decideYourself
)

// doubtsOfLoss are the reasons for which a span without renewals does not show that the region is lost.
func doubtsOfLoss(silence lease.Silence, after time.Duration) (doubts Objections) {
	if silence.Watched < after {
		doubts = append(doubts, Objection{
			Code:   "no_quorum",
			Reason: fmt.Sprintf("etcd has not answered the coordinator for %v without a break, so a sound primary may have been unable to renew.", after),
			Hint:   "The time counts from when etcd has a quorum again.",
		})
	}
	// A fleet of one node renews nothing while its leader moves. A server that needs no lease answers too.
	// The span is shorter, since a region's last server may outlive its last renewal by seconds.
	if silence.Unanswered < after*2/3 {
		doubts = append(doubts, Objection{
			Code:   "primary_answers",
			Reason: "A server of the primary answers, so its region is not lost.",
			Hint:   "Mend what keeps the primary from renewing its leases. " + decideYourself,
		})
	} else if silence.Sign != 0 && silence.SignAge < after {
		doubts = append(doubts, Objection{
			Code:   "link_cut",
			Reason: "An agent of the primary has just told etcd that its server runs, so its region may only be cut off from this one.",
			Hint:   mendTheLink,
		})
	}
	return doubts
}

func (c automaticCase) cost() (time.Duration, bool) { return Cost(c.silence.Last, c.Secured) }

// objections is empty if the failover is to begin.
func (c automaticCase) objections() Objections {
	settings := c.Config.Failover
	all := slices.Concat(doubtsOfLoss(c.silence, max(settings.After, c.Role.Lease)), Outlook(c.Hearing).Objections(Wish{}))
	object := func(code, hint, reason string, args ...any) {
		all = append(all, Objection{Code: code, Reason: fmt.Sprintf(reason, args...), Hint: hint})
	}
	// Leases that have lapsed, as in an outage of etcd, may not resume until the standby answers. The primary is then silent although it is sound.
	if c.behindCutLink && !slices.ContainsFunc(all, func(o Objection) bool { return o.Code == "link_cut" }) {
		object("link_cut", mendTheLink, "A coordinator of %s has just been in touch with etcd, so its region may only be cut off from this one.", c.Role.Primary)
	}
	if c.Role.Paused() {
		object("paused", decideYourself, "An operator holds %s at sync point %d, and a failover would end that.", c.Role.Standby, c.Head.Number)
	}
	if c.unfit() != nil {
		return all
	}
	if cost, known := c.cost(); !known {
		object("max_loss", decideYourself, "etcd does not have the time of the last renewal, so the loss is not known.")
	} else if cost > settings.MaxLoss {
		object("max_loss", decideYourself, "The secured watermark is %v before the last renewal, and failover.max_loss is %v.", cost.Round(time.Millisecond), settings.MaxLoss)
	}
	// Nothing tells beforehand how long a change takes, or whether it fails. The standby applies just as fast before the first fence as after it.
	forecast := foreseeFrom(c.Config.Cluster(c.Role.Standby), c.Overview, c.Records.Latecomers(), c.Agents, c.spooledByThen())
	if goal := max(c.Secured, c.Role.LostWatermark); c.Head.U < goal || forecast.Reach.Sub(c.Head.U) > unaskedLoss {
		object("catching_up", "It begins once that is done. "+decideYourself,
			"%s has yet to apply %v of what it has received.", c.Role.Standby, max(goal, forecast.Reach).Sub(c.Head.U).Round(time.Millisecond))
	} else if nodes := c.uninspected(); len(nodes) > 0 {
		object("uninspected", "It begins once that is done.", "The agent of %s has not inspected its server since the last change.", NameNodes(nodes))
	}
	return all
}

// uninspected lists the nodes whose findings may have been outdated by a schema change.
func (c automaticCase) uninspected() []fleet.NodeName {
	return slices.DeleteFunc(slices.Clone(c.Role.Nodes), func(node fleet.NodeName) bool {
		var found Findings
		return json.Unmarshal(c.Agents[c.Leader(c.Role.Standby, node)].GetFindings(), &found) == nil && found.Applied >= c.Head.U
	})
}
