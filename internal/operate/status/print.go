package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// These bounds keep a report to 24 lines for a fleet of any size, with one thing wrong or with everything.
const (
	shownHoldups  = 2
	shownWarnings = 2
	shownNodes    = 6
	// shownSecuredLead is how far the secured watermark must be ahead of the sync points to get a line of its own.
	shownSecuredLead = time.Second
)

// Print lays the report out for people. With all, nothing is left out. Codes are shown, because the runbooks go by them.
func (r *Report) Print(w io.Writer, all bool) {
	if r.Epoch == 0 {
		fmt.Fprintf(w, "%s: %s, %s\n", r.Deployment, strings.ToUpper(string(r.Verdict)), r.Summary)
	} else {
		fmt.Fprintf(w, "%s -> %s: %s, %s\n", r.Primary, r.Standby, strings.ToUpper(string(r.Verdict)), r.Summary)
		r.printFacts(w)
		r.printHooks(w, all)
		r.printFailover(w, all)
		r.printAutomatic(w, all)
	}
	limit := func(n int) int {
		if all {
			return 1 << 30
		}
		return n
	}
	if all || len(r.HoldingBack) == 0 {
		r.printSlowest(w, limit(shownWaits))
	}
	r.printHoldups(w, limit(shownHoldups))
	r.printNodes(w, limit(shownNodes))
	r.printWarnings(w, limit(shownWarnings), limit(4))
}

func (r *Report) printFacts(w io.Writer) {
	point := fmt.Sprintf("Consistent through sync point %d (%s old)", r.Point, span(r.Age()))
	if r.Point == 0 {
		point = "No sync point yet"
	}
	if r.Point == 0 && r.Hearsay {
		point = "The newest sync point is not known" // only the standby's processes hear of sync points
	}
	fmt.Fprintf(w, "%s, epoch %d", point, r.Epoch)
	if r.Verified > 0 {
		fmt.Fprintf(w, ", scanned at %d", r.Verified)
	}
	if r.Archived > 0 {
		fmt.Fprintf(w, ", archived to %d", r.Archived)
	}
	if r.Hearsay {
		fmt.Fprint(w, ", as last heard without etcd")
	}
	if r.Secured > r.Marker.U && r.AgeMillis-r.SecuredAgeMillis >= shownSecuredLead.Milliseconds() {
		fmt.Fprintf(w, "\nSecured up to %s ago: %s", span(r.SecuredAge()), r.catchUpOutlook())
	} else if r.Point != 0 {
		fmt.Fprintf(w, ", secured up to %s ago", span(r.SecuredAge()))
	}
	if len(r.Away) > 0 && r.SecuredAgeMillis < r.AgeMillis {
		fmt.Fprintf(w, ", but only if node %s returns", r.Away[0])
	}
	if alone := slices.Sorted(maps.Keys(r.SecuredAlone)); len(alone) > 0 {
		fmt.Fprintf(w, "\nOnly one machine has what is secured for %s (%s: %s)", english.Plural(len(alone), "node", ""), alone[0], r.SecuredAlone[alone[0]])
	}
	for _, j := range r.Joining {
		fmt.Fprintf(w, "\n%s", j)
	}
	if len(r.Refills) > 0 {
		longest := slices.MaxFunc(r.Refills, func(a, b Refill) int { return cmp.Compare(a.Millis, b.Millis) })
		fmt.Fprintf(w, "\nIf node %s stays away, a failover needs an empty server for it, and about %s to fill that from the archive and %s",
			longest.Node, span(max(millis(longest.Millis), time.Second)), longest.Partner)
	}
	shards := 0
	for _, node := range r.Nodes {
		shards += len(node.Shards)
	}
	fmt.Fprintf(w, "\n%s %s, %s, %d of %d etcd members up, coordinator %s\n",
		humanize.Comma(int64(shards)), english.PluralWord(shards, "shard", ""), r.writableNodes(), r.EtcdAnswering, r.EtcdMembers, cmp.Or(r.Coordinator, "none"))
}

// catchUpOutlook says what a failover could do with the spools. It promises no time while a node cannot pass some change.
func (r *Report) catchUpOutlook() string {
	if r.stopped.Code != "" {
		return fmt.Sprintf("a failover cannot apply that until node %s is mended [%s]", r.stopped.Node, r.stopped.Code)
	}
	return "a failover would first apply that, in about " + span(max(millis(r.CatchUpMillis), time.Second))
}

// writableNodes never counts a node as closed only because it could not be asked.
func (r *Report) writableNodes() string {
	writable, unknown := 0, 0
	for _, node := range r.Nodes {
		switch known := cmp.Or(node.Writable, node.Renewing); {
		case known == nil:
			unknown++
		case *known:
			writable++
		}
	}
	if unknown > 0 {
		return fmt.Sprintf("%d of %d nodes writable and %d not heard from", writable, len(r.Nodes), unknown)
	}
	return fmt.Sprintf("%d of %d nodes writable", writable, len(r.Nodes))
}

// printHoldups tells a cause that many nodes share once.
func (r *Report) printHoldups(w io.Writer, limit int) {
	var groups [][]Holdup
	for _, h := range r.HoldingBack {
		i := slices.IndexFunc(groups, func(g []Holdup) bool { return g[0].Code == h.Code && g[0].Stage == h.Stage })
		if i < 0 || limit >= len(r.HoldingBack) {
			groups = append(groups, []Holdup{h})
		} else {
			groups[i] = append(groups[i], h)
		}
	}
	if len(groups) > 0 {
		fmt.Fprintln(w)
	}
	for _, group := range groups[:min(limit, len(groups))] {
		h := group[0]
		where, cause := h.Who(), h.Cause
		if h.Node != "" {
			cause = h.Server + ": " + cause
		}
		if h.Node != "" && !h.Pinpointed && len(h.Shards) > 0 {
			where += " (" + some(h.Shards, 2) + ")"
		}
		if len(group) > 1 {
			where += fmt.Sprintf(", and %d more nodes likewise", len(group)-1)
		}
		fmt.Fprintf(w, "held at %s: %s [%s]\n  cause: %s\n  hint:  %s\n", h.Stage, where, h.Code, cause, h.Hint)
		if h.Statement != "" {
			fmt.Fprintf(w, "  work:  %s\n", h.Work())
		}
	}
}

func (r *Report) printNodes(w io.Writer, limit int) {
	nodes := slices.Clone(r.Nodes)
	if len(nodes) == 0 {
		return
	}
	if len(nodes) > limit {
		slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(b.LagMillis, a.LagMillis) })
	}
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSHARDS\tLEASE\tSTANDBY\tLAG\tWAL HELD\tSPOOL")
	for _, n := range nodes[:min(limit, len(nodes))] {
		lease, wal, activity := "unknown", "unknown", n.Activity
		if n.Renewing != nil {
			lease = map[bool]string{true: "renewed", false: "lapsed"}[*n.Renewing]
		}
		if n.Writable != nil {
			if lease, wal = "fenced", size(n.RetainedWALBytes); *n.Writable {
				lease = span(millis(n.LeaseMillis))
			}
		}
		if n.Copy != nil {
			activity = fmt.Sprintf("copying %s %d%%", n.Copy.Stage, n.Copy.Percent())
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", n.Name, len(n.Shards), lease, activity, span(millis(n.LagMillis)), wal, size(n.SpoolBytes))
	}
	table.Flush()
	if len(nodes) > limit {
		fmt.Fprintf(w, "and %d more, none over %s behind; --all lists them\n", len(nodes)-limit, span(millis(nodes[limit].LagMillis)))
	}
}

func (r *Report) printWarnings(w io.Writer, limit, subjects int) {
	if len(r.Warnings) > 0 {
		fmt.Fprintln(w)
	}
	for i, warning := range r.Warnings[:min(limit, len(r.Warnings))] {
		more := ""
		if i == limit-1 && len(r.Warnings) > limit {
			more = fmt.Sprintf(" (--all shows %d more warnings)", len(r.Warnings)-limit)
		}
		fmt.Fprintf(w, "warning: %s: %s [%s]\n  hint:  %s%s\n", warning.Fact, some(warning.Subjects, subjects), warning.Code, warning.Hint, more)
	}
}

// span rounds a duration to what a person cares about.
func span(d time.Duration) string {
	switch {
	case d < time.Second:
		return fmt.Sprintf("%dms", d.Milliseconds())
	case d < time.Minute:
		return fmt.Sprintf("%.1fs", d.Seconds())
	}
	return d.Round(time.Second).String()
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func some(names []string, most int) string {
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}

func count(names []string, noun string) string {
	switch {
	case len(names) == 1:
		return noun + " " + names[0]
	case len(names) <= 3:
		return noun + "s " + strings.Join(names, ", ")
	}
	return fmt.Sprintf("%d %ss", len(names), noun)
}
