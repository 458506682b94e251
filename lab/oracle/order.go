package oracle

import (
	"strings"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// judgeOrder checks that timestamps follow cause and effect. Otherwise "the snapshot at U" could hold an effect without
// its cause, and still agree with every timestamp.
//
// A transfer follows each one that was acknowledged before it was sent and that shares its node or one of its accounts.
// What a failover lost binds nothing.
func (b *book) judgeOrder(probes []Probe) {
	type place struct {
		node    string
		account int64
	}
	places := func(t *payments.Transfer) []place {
		all := []place{{account: t.Debit}, {account: t.Credit}}
		if name := strings.Split(t.Server, "-"); len(name) == 3 { // cluster, node and server
			all = append(all, place{node: name[1]})
		}
		return all
	}
	facts := map[place][]fact{}
	for i := range b.transfers {
		if t := &b.transfers[i]; t.Outcome == payments.Acknowledged && b.kept(t) {
			for _, p := range places(t) {
				facts[p] = append(facts[p], fact{t.Ended, t.Timestamp})
			}
		}
	}
	newest := make(map[place]highWater, len(facts))
	for p := range facts {
		newest[p] = newHighWater(facts[p])
	}
	for i := range b.transfers {
		t := &b.transfers[i]
		if t.Outcome != payments.Acknowledged || !b.kept(t) {
			continue
		}
		for _, p := range places(t) {
			if earlier := newest[p].before(t.Sent); earlier >= t.Timestamp {
				b.verdict.Add(WrongOrder, "%s was sent after one with timestamp %d was acknowledged for %+v", t, earlier, p)
				break
			}
		}
	}

	for _, p := range probes {
		if p.Outcome != payments.Acknowledged {
			continue
		}
		if p.Timestamp <= p.Observed {
			b.verdict.Add(WrongOrder, "%s had observed %d", &p.Transfer, p.Observed)
		}
		if p.Saw == 0 {
			continue
		}
		i, known := b.index[p.Saw]
		if !known {
			b.verdict.Add(WrongRow, "%s read a row of transfer %d, which no client sent", &p.Transfer, p.Saw)
		} else if seen := &b.transfers[i]; seen.Outcome == payments.Refused {
			b.verdict.Add(RefusedWrite, "%s read %s", &p.Transfer, seen)
		} else if seen.Timestamp >= p.Timestamp {
			b.verdict.Add(WrongOrder, "%s read %s", &p.Transfer, seen)
		}
	}
}

// kept reports whether an acknowledged transfer outlived the end of its reign.
func (b *book) kept(t *payments.Transfer) bool {
	n := b.reigns.of(t)
	return n >= 0 && t.Timestamp <= b.reigns[n].keptThrough
}
