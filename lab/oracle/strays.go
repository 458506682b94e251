package oracle

import "slices"

// Stray is a commit that a server acknowledged although the lab did not take it for the primary. It needs no tables, so
// it also tries the fence of a server that has lost its disk or its enrolment, where a probe finds nothing to update.
type Stray struct {
	Cluster, Server string
	Sent, Ended     int64
}

// Amnesia is a span in which a server had lost commits that it had acknowledged, and no handoff had replaced it yet.
// It must not commit then, whichever cluster is the primary.
type Amnesia struct {
	Server      string
	From, Until int64
}

// judgeStrays excuses a commit only if its cluster may have been the primary at some instant while it ran.
func judgeStrays(v *Verdict, h History, rs reigns) {
	v.Tried["strays_refused"] += h.StraysRefused
	for _, stray := range h.Strays {
		switch {
		case !slices.ContainsFunc(rs, func(r reign) bool {
			return r.cluster == stray.Cluster && r.started <= stray.Ended && stray.Sent <= r.over
		}):
			v.Add(StrayCommit, "%s committed between %d and %d, and %s was not the primary", stray.Server, stray.Sent, stray.Ended, stray.Cluster)
		case slices.ContainsFunc(h.Amnesias, func(a Amnesia) bool {
			return a.Server == stray.Server && a.From <= stray.Sent && stray.Ended <= a.Until
		}):
			v.Add(StrayCommit, "%s committed between %d and %d, after it had lost its disk", stray.Server, stray.Sent, stray.Ended)
		}
	}
}
