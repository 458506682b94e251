package oracle

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// book rebuilds each snapshot from the transfers, and compares.
//
// For an acknowledged or refused transfer the record says whether it belongs in a snapshot. For one of unknown outcome
// the snapshot's own ledger says so, and is then held to it: in its other leg, in the balances, and in every later read.
type book struct {
	verdict   *Verdict
	layout    payments.Layout
	reigns    reigns
	transfers []payments.Transfer
	index     map[int64]int // by id
	// For each transfer of unknown outcome, the last snapshots that lacked it and that held it.
	absentAt, presentAt map[int64]*sample
	lastU               int64
}

// sample is what is remembered of a snapshot.
type sample struct {
	name string
	u    int64
}

func newBook(v *Verdict, h History, rs reigns) *book {
	rs.judgeWriters(v, h.Transfers, h.ClockLead)
	b := &book{
		verdict: v, layout: h.Layout, reigns: rs, transfers: h.Transfers, index: make(map[int64]int, len(h.Transfers)),
		absentAt: map[int64]*sample{}, presentAt: map[int64]*sample{},
	}
	for i := range h.Transfers {
		b.index[h.Transfers[i].ID] = i
	}
	return b
}

func (b *book) judge(s *Snapshot) error {
	if s.U < b.lastU {
		return fmt.Errorf("%s comes after a snapshot at %d", s.Name, b.lastU)
	}
	b.lastU = s.U
	b.judgeBounds(s)
	legs := b.judgeLedgers(s)

	balances := make([]int64, b.layout.TotalAccounts())
	this := &sample{s.Name, s.U}
	for i := range b.transfers {
		if t := &b.transfers[i]; b.belongs(t, legs[i], s, this) {
			balances[t.Debit] -= t.Amount
			balances[t.Credit] += t.Amount
		}
	}
	b.judgeAccounts(s, balances)
	return nil
}

// judgeBounds checks that the shards divide the accounts among themselves, with no gap and no overlap.
func (b *book) judgeBounds(s *Snapshot) {
	shards := slices.SortedFunc(slices.Values(s.Shards), func(x, y Shard) int { return cmp.Compare(x.First, y.First) })
	var next int64
	for _, shard := range shards {
		if shard.First == shard.End {
			continue
		}
		if shard.First != next {
			b.verdict.Add(WrongShards, "%s: %s on %s starts at account %d, and the shard before ends at %d", s.Name, shard.Name, shard.Node, shard.First, next)
		}
		next = shard.End
	}
	if next != b.layout.TotalAccounts() {
		b.verdict.Add(WrongShards, "%s: the shards end at account %d, not %d", s.Name, next, b.layout.TotalAccounts())
	}
}

// judgeLedgers checks each ledger row against its transfer. For each transfer it gives a bit for each leg that is there.
func (b *book) judgeLedgers(s *Snapshot) []uint8 {
	legs := make([]uint8, len(b.transfers))
	for _, shard := range s.Shards {
		b.verdict.RowsChecked += int64(len(shard.Ledger))
		for _, row := range shard.Ledger {
			i, known := b.index[payments.TransferOf(row.ID)]
			leg := uint8(1) << (row.ID & 1)
			switch {
			case !known:
				b.verdict.Add(WrongRow, "%s: %s.ledger has %+v, which no client sent", s.Name, shard.Name, row.Entry)
				continue
			case legs[i]&leg != 0:
				b.verdict.Add(WrongRow, "%s: ledger row %d exists twice", s.Name, row.ID)
			case row.AlteredText || !slices.Contains(b.transfers[i].Entries(), row.Entry):
				b.verdict.Add(WrongRow, "%s: %s.ledger has %+v for %s", s.Name, shard.Name, row, &b.transfers[i])
			case !shard.owns(row.Account):
				b.verdict.Add(WrongRow, "%s: %s.ledger has a row of account %d, which it does not own", s.Name, shard.Name, row.Account)
			}
			legs[i] |= leg
		}
	}
	return legs
}

// belongs says whether a transfer must show in the snapshot's balances, and reports a ledger that says otherwise.
func (b *book) belongs(t *payments.Transfer, legs uint8, s *Snapshot, this *sample) bool {
	present := legs != 0
	if t.Cross && present && legs != 0b11 {
		b.verdict.Add(TornWrite, "%s has one leg of %s", s.Name, t)
	}
	switch t.Outcome {
	case payments.Refused:
		if present {
			b.verdict.Add(RefusedWrite, "%s has %s", s.Name, t)
		}
		return false
	case payments.Unknown:
		b.judgeUnknown(t, present, s, this)
		return present
	}
	kept := b.kept(t) || b.abandonedAt(t, s.U)
	wanted := kept && t.Timestamp <= s.U
	switch {
	case wanted && !present:
		b.verdict.Add(MissingWrite, "%s lacks %s", s.Name, t)
	case present && !kept:
		b.verdict.Add(RevivedWrite, "%s has %s, which lies beyond the point of a handoff", s.Name, t)
	case present && !wanted:
		b.verdict.Add(EarlyWrite, "%s has %s", s.Name, t)
	}
	return wanted
}

// judgeUnknown holds a transfer of unknown outcome to one story. What any sync point holds must stay for good, even
// across reigns, unless a failover went back to before that point.
func (b *book) judgeUnknown(t *payments.Transfer, present bool, s *Snapshot, this *sample) {
	held, lacked := b.presentAt[t.ID], b.absentAt[t.ID]
	if held != nil && b.abandonedAt(t, held.u) && !b.abandonedAt(t, s.U) {
		held = nil
		delete(b.presentAt, t.ID)
	}
	if !present {
		if held != nil {
			b.verdict.Add(UnstableWrite, "%s has %s, but %s does not", held.name, t, s.Name)
		}
		b.absentAt[t.ID] = this
		return
	}
	if held == nil || !b.abandonedAt(t, s.U) { // a kept point that held it must not be forgotten for one that was given up
		b.presentAt[t.ID] = this
	}
	switch n := b.reigns.of(t); {
	case held != nil:
	case s.Existed != 0 && s.Existed < t.Sent:
		b.verdict.Add(EarlyWrite, "%s existed by %d, yet has %s", s.Name, s.Existed, t)
	case n < 0 || t.Sent > b.reigns[n].over && t.Cluster != "":
		b.verdict.Add(StaleWrite, "%s has %s, which went to a side that was not the primary", s.Name, t)
	case lacked == nil:
	case lacked.u == s.U:
		b.verdict.Add(UnstableWrite, "%s has %s, but %s does not", s.Name, t, lacked.name)
	case lacked.u >= b.reigns[n].keptThrough && lacked.u != math.MaxInt64 && !b.abandonedAt(t, s.U):
		b.verdict.Add(RevivedWrite, "%s has %s, which %s lacked when its reign was over", s.Name, t, lacked.name)
	}
}

// judgeAccounts compares every account with what the transfers changed it by.
func (b *book) judgeAccounts(s *Snapshot, changes []int64) {
	seen := make([]bool, len(changes))
	var total int64
	for _, shard := range s.Shards {
		b.verdict.RowsChecked += int64(len(shard.Accounts))
		for _, row := range shard.Accounts {
			total += row.Balance
			switch {
			case row.ID < 0 || row.ID >= int64(len(seen)) || seen[row.ID]:
				b.verdict.Add(WrongRow, "%s: %s.accounts has an extra row %d", s.Name, shard.Name, row.ID)
				continue
			case row.AlteredText:
				b.verdict.Add(WrongRow, "%s: %s.accounts has another holder for %d", s.Name, shard.Name, row.ID)
			case !shard.owns(row.ID):
				b.verdict.Add(WrongRow, "%s: %s.accounts has %d, which it does not own", s.Name, shard.Name, row.ID)
			}
			seen[row.ID] = true
			if want := payments.OpeningBalance + changes[row.ID]; row.Balance != want {
				b.verdict.Add(WrongBalance, "%s: account %d in %s has %d, not %d", s.Name, row.ID, shard.Name, row.Balance, want)
			}
		}
	}
	for id, ok := range seen {
		if !ok {
			b.verdict.Add(WrongRow, "%s lacks account %d", s.Name, id)
		}
	}
	if want := payments.OpeningBalance * b.layout.TotalAccounts(); total != want {
		b.verdict.Add(WrongTotal, "%s: the balances sum to %d, not %d", s.Name, total, want)
	}
}
