package oracle

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// Probe is a transfer that was sent straight to one server in plain SQL, whether or not that server should take it.
type Probe struct {
	payments.Transfer
	Stated   int64 `json:",omitempty"` // what tidemark.epoch was set to
	Epoch    int64 `json:",omitempty"` // what current_epoch() gave inside the transaction
	Observed int64 `json:",omitempty"` // what was passed to observe()
	Saw      int64 `json:",omitempty"` // a transfer whose ledger row it read
}

// Stall is a span in which every replica of a cluster was frozen. A commit that was sent in it cannot have been safe
// before its end.
type Stall struct {
	Cluster     string
	From, Until int64
}

// fact is a value that was known to a client by some time.
type fact struct{ by, value int64 }

// highWater answers: what is the highest value that was known before this time?
type highWater []fact

func newHighWater(facts []fact) highWater {
	slices.SortFunc(facts, func(a, b fact) int { return cmp.Compare(a.by, b.by) })
	for i := 1; i < len(facts); i++ {
		facts[i].value = max(facts[i].value, facts[i-1].value)
	}
	return facts
}

func (h highWater) before(time int64) int64 {
	if n := sort.Search(len(h), func(i int) bool { return h[i].by >= time }); n > 0 {
		return h[n-1].value
	}
	return 0
}

// judgeEpochs checks that no write succeeded in an epoch that was known to be over when it was sent, or that never was.
func judgeEpochs(v *Verdict, h History) {
	var facts []fact
	for _, handoff := range h.Handoffs {
		facts = append(facts, fact{handoff.Finished, handoff.Epoch})
	}
	for _, p := range h.Probes {
		if p.Outcome == payments.Acknowledged {
			facts = append(facts, fact{p.Ended, p.Epoch})
		}
	}
	epochs := newHighWater(facts)
	for _, p := range h.Probes {
		known := epochs.before(p.Sent)
		v.Tried["probes_"+p.Outcome.String()]++
		if p.Stated != 0 && p.Stated < known {
			v.Tried["stale_epochs"]++
		}
		switch {
		case p.Outcome != payments.Acknowledged:
		case p.Stated != 0 && p.Stated != p.Epoch:
			v.Add(StaleEpoch, "%s stated epoch %d, and its server was in epoch %d", &p.Transfer, p.Stated, p.Epoch)
		case p.Epoch < known:
			v.Add(StaleEpoch, "%s ran in epoch %d, and epoch %d was open before it was sent", &p.Transfer, p.Epoch, known)
		}
	}
}

// judgeStalls dates commits by their replicas. Times alone cannot tell a late commit from a slow reply.
func (b *book) judgeStalls(stalls []Stall) {
	for _, stall := range stalls {
		for i := range b.transfers {
			t := &b.transfers[i]
			if t.Outcome == payments.Refused || t.Cluster != stall.Cluster || t.Sent < stall.From || t.Sent > stall.Until {
				continue
			}
			if b.verdict.Tried["stalled_commits"]++; t.Outcome == payments.Unknown {
				continue
			}
			if t.Ended < stall.Until {
				b.verdict.Add(UnsafeWrite, "%s, while every replica was frozen until %d", t, stall.Until)
			} else if n := b.reigns.of(t); n >= 0 && b.reigns[n].over < stall.Until {
				b.verdict.Add(StaleWrite, "%s: no replica had it before %d, and the other side was open by %d", t, stall.Until, b.reigns[n].over)
			}
		}
	}
}
