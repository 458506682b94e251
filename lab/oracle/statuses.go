package oracle

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// The spans below are in microseconds. Each is longer than the behaviour that it stands for, so that a slow machine
// cannot make a true answer look false.
const (
	// steadyGap is the longest pause between the commits of a server that still counts as committing all the time. It
	// is well below a lease, so such a server has held its lease throughout.
	steadyGap = 1_500_000
	// deathNoticed is how long after its last renewal a primary may still be called alive: two leases and a half.
	deathNoticed = 15_000_000
	// healthyAge is the age beyond which no sync point may be called healthy. Status itself allows about a second.
	healthyAge = 10_000_000
)

// Status is one answer of "tidemark status --json". It describes some instant between Asked and Answered.
type Status struct {
	Site     string `json:"site"`
	Asked    int64  `json:"asked"`
	Answered int64  `json:"answered"`

	Verdict      string       `json:"verdict"`
	Primary      string       `json:"primary"`
	PrimaryState string       `json:"primary_state"`
	Epoch        int64        `json:"epoch"`
	Phase        string       `json:"phase"`
	Point        int64        `json:"point"`
	Secured      int64        `json:"secured,string"`
	Hearsay      bool         `json:"hearsay"` // etcd did not answer
	Nodes        []NodeStatus `json:"nodes"`
}

// NodeStatus is what a status says of one node of the primary.
type NodeStatus struct {
	Name     string `json:"name"`
	Writable *bool  `json:"writable"`
}

// Outage is a span in which every process of a cluster was dead or frozen.
type Outage struct {
	Cluster     string
	From, Until int64
}

// commitTimes has, for each cluster and for each of its nodes, the times at which commits were acknowledged, in order.
type commitTimes map[string][]int64

func newCommitTimes(transfers []payments.Transfer) commitTimes {
	times := commitTimes{}
	for i := range transfers {
		t := &transfers[i]
		// A slow reply says little about when its server held a lease.
		if t.Outcome != payments.Acknowledged || t.Ended-t.Sent > steadyGap {
			continue
		}
		times[t.Cluster] = append(times[t.Cluster], t.Ended)
		if name := strings.Split(t.Server, "-"); len(name) == 3 { // cluster, node and server
			node := name[0] + "-" + name[1]
			times[node] = append(times[node], t.Ended)
		}
	}
	for _, list := range times {
		slices.Sort(list)
	}
	return times
}

// steady reports whether a cluster or a node committed without a pause from well before a status until well after it.
func (c commitTimes) steady(place string, s Status) bool {
	times := c[place]
	last, end := s.Asked-3*steadyGap, s.Answered+2*steadyGap
	for i := sort.Search(len(times), func(i int) bool { return times[i] > last }); i < len(times) && times[i]-last <= steadyGap; i++ {
		if last = times[i]; last >= end {
			return true
		}
	}
	return false
}

// judgeStatuses compares what operators were told with what clients saw and what the lab had done. "Unknown" is never
// wrong. An answer is wrong when it would lead an operator to fail over from a living primary, or to wait for a dead one.
func judgeStatuses(v *Verdict, h History, points map[int64]Point) {
	commits := newCommitTimes(h.Transfers)
	for _, s := range h.Statuses {
		v.Tried["statuses"]++
		wrong := func(format string, args ...any) {
			v.Add(WrongStatus, "asked from %s between %d and %d, status "+format, append([]any{s.Site, s.Asked, s.Answered}, args...)...)
		}
		if s.PrimaryState == "lost" && commits.steady(s.Primary, s) && !h.everyNodeRefusedDuring(s) {
			wrong("called %s lost, and it was committing all the while", s.Primary)
		}
		for _, node := range s.Nodes {
			// A handoff closes the nodes, and an aborted one may open them again between two commits.
			if s.Phase == "open" && node.Writable != nil && !*node.Writable && commits.steady(s.Primary+"-"+node.Name, s) &&
				!h.handsOverDuring(s) && !h.refusedDuring(s, node.Name) {
				wrong("said that %s of %s takes no writes, and it was committing all the while", node.Name, s.Primary)
			}
		}
		for _, outage := range h.Outages {
			if outage.Cluster != s.Primary || s.Asked < outage.From+deathNoticed || s.Answered > outage.Until {
				continue
			}
			v.Tried["statuses_of_a_dead_primary"]++
			if s.PrimaryState == "alive" || s.Verdict == "healthy" {
				wrong("was %q and called %s %s, which had been down since %d", s.Verdict, s.Primary, s.PrimaryState, outage.From)
			}
			if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Writable != nil && *n.Writable }) {
				wrong("said that a node of %s takes writes, which had been down since %d", s.Primary, outage.From)
			}
		}
		point, listed := points[s.Point]
		if s.Verdict == "healthy" && listed && point.U < s.Asked-healthyAge {
			wrong("was healthy with sync point %d, whose U is %d", s.Point, point.U)
		}
		if s.Verdict == "healthy" && s.Epoch < h.epochOpenBefore(s.Asked) {
			wrong("was healthy with %s as the primary in epoch %d, which was over", s.Primary, s.Epoch)
		}
	}
}

// judgeWatermarks checks that the secured watermark is never below the sync point that is shown with it, and that it never goes
// back within an epoch. An etcd that was rolled back has forgotten it, so a run with a rebuild is held only to the first.
func judgeWatermarks(v *Verdict, h History, points map[int64]Point) {
	shown := slices.DeleteFunc(slices.Clone(h.Statuses), func(s Status) bool { return s.Hearsay || s.Secured == 0 })
	for _, s := range shown {
		v.Tried["watermarks"]++
		if point, listed := points[s.Point]; listed && s.Secured < point.U {
			v.Add(WrongStatus, "at %d status called %d secured, which is below its sync point %d", s.Answered, s.Secured, s.Point)
		}
		higher := slices.IndexFunc(shown, func(earlier Status) bool {
			return earlier.Epoch == s.Epoch && earlier.Answered < s.Asked && earlier.Secured > s.Secured
		})
		if higher >= 0 && len(h.Rebuilds) == 0 {
			v.Add(WrongStatus, "at %d status called %d secured, and at %d only %d", shown[higher].Answered, shown[higher].Secured, s.Answered, s.Secured)
		}
	}
}

func (h History) handsOverDuring(s Status) bool {
	return slices.ContainsFunc(h.Handoffs, func(handoff Handoff) bool { return handoff.Started <= s.Answered && s.Asked <= handoff.Finished })
}

func (h History) epochOpenBefore(time int64) (epoch int64) {
	for _, handoff := range h.Handoffs {
		if handoff.Finished < time {
			epoch = max(epoch, handoff.Epoch)
		}
	}
	return epoch
}

// judgeSecured checks P6: a failover keeps everything up to the highest secured watermark that status had shown for
// the primary which it replaces, unless the operator consented to less.
func judgeSecured(v *Verdict, h History, rs reigns) {
	for n, handoff := range h.Handoffs {
		if handoff.Planned || handoff.Accepted {
			continue
		}
		var highest Status
		for _, s := range h.Statuses {
			// Clocks start above everything earlier at a handoff, so a watermark of an earlier primary cannot be too high here.
			if s.Primary == rs[n].cluster && s.Epoch < handoff.Epoch && s.Asked >= rs[n].started && s.Secured > highest.Secured {
				highest = s
			}
		}
		if highest.Secured == 0 {
			continue
		}
		v.Tried["secured_failovers"]++
		if rs[n].keptThrough < highest.Secured {
			v.Add(LostSecured, "the failover to epoch %d kept only what lay at or below %d, and at %d status had called %d secured",
				handoff.Epoch, rs[n].keptThrough, highest.Answered, highest.Secured)
		}
	}
}

// everyNodeRefusedDuring reports whether the whole primary had lost its leases at the time of a status, however briefly.
func (h History) everyNodeRefusedDuring(s Status) bool {
	return len(s.Nodes) > 0 && !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return !h.refusedDuring(s, node.Name) })
}

// refusedDuring reports whether a node's leader was seen to refuse writes in a span that reaches into a status. A lease can lapse for
// less than steadyGap, and a status that says so is right. Such a span lies around a refused plain probe, between the probes that the
// same server acknowledged before and after it. A replica refuses everything, so it has no such span.
func (h History) refusedDuring(s Status, node string) bool {
	near := map[string][]Probe{} // by server, in the order of its one session
	for _, p := range h.Probes {
		if strings.HasPrefix(p.Server, s.Primary+"-"+node+"-") && p.Ended >= s.Asked-steadyGap && p.Sent <= s.Answered+steadyGap {
			near[p.Server] = append(near[p.Server], p)
		}
	}
	for _, probes := range near {
		slices.SortFunc(probes, func(a, b Probe) int { return cmp.Compare(a.Sent, b.Sent) })
		refused, led := false, false
		for _, p := range probes {
			acknowledged := p.Outcome == payments.Acknowledged
			led = led || acknowledged
			if acknowledged && p.Sent > s.Answered {
				break
			}
			if acknowledged && p.Ended < s.Asked {
				refused = false // that span was over before the status began
			}
			refused = refused || p.Outcome == payments.Refused && p.Stated == 0
		}
		if refused && led {
			return true
		}
	}
	return false
}
