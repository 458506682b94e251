package oracle

import (
	"cmp"
	"encoding/hex"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// The transfers of the story, by id.
const (
	local     = iota // east, in sync point 1
	cross            // east, in sync point 2
	maybe            // east, outcome unknown, in sync point 2
	refused          // east
	lost             // east, acknowledged beyond sync point 2, which the failover went back to
	maybeLost        // east, outcome unknown, lost too
	after            // west, in sync point 3
)

// story is a correct run with a failover, which each test then spoils.
type story struct {
	History
	snapshots []*Snapshot // at sync points 1, 2 and 3, then the primary at the end
}

func newStory() *story {
	transfer := func(id, debit, credit, sent int64, outcome payments.Outcome, ts int64, cluster string) payments.Transfer {
		return payments.Transfer{
			ID: id, Debit: debit, Credit: credit, Amount: 1 << id, Cross: debit/2 != credit/2,
			Due: sent, Sent: sent, Ended: sent + 5, Outcome: outcome, Timestamp: ts, Cluster: cluster,
		}
	}
	points := []Point{{1, 1, 100, 110, "a", 0}, {2, 1, 200, 210, "b", 0}, {3, 2, 500, 510, "c", 0}}
	s := &story{History: History{
		Layout: payments.Layout{Nodes: 2, Shards: 2, Accounts: 2}, FirstPrimary: "east",
		Handoffs: []Handoff{{Primary: "west", Epoch: 2, Point: 2, Started: 300, Finished: 450}},
		Listings: []Listing{{Source: "follower", Points: points}, {Source: "table", Points: slices.Clone(points), Whole: true, Through: 3}},
		Transfers: []payments.Transfer{
			transfer(local, 0, 1, 98, payments.Acknowledged, 100, "east"),
			transfer(cross, 1, 2, 150, payments.Acknowledged, 152, "east"),
			transfer(maybe, 3, 0, 160, payments.Unknown, 0, "east"),
			transfer(refused, 2, 3, 170, payments.Refused, 0, "east"),
			transfer(lost, 2, 3, 250, payments.Acknowledged, 252, "east"),
			transfer(maybeLost, 0, 1, 260, payments.Unknown, 0, "east"),
			transfer(after, 0, 3, 400, payments.Acknowledged, 402, "west"),
		},
	}}
	s.snapshots = []*Snapshot{{Point: 1, U: 100, Existed: 120}, {Point: 2, U: 200, Existed: 270}, {Point: 3, U: 500}, {U: Everything}}
	s.fill(0, local)
	s.fill(1, local, cross, maybe)
	s.fill(2, local, cross, maybe, after)
	s.fill(3, local, cross, maybe, after)
	return s
}

// fill makes a snapshot hold exactly these transfers.
func (s *story) fill(snapshot int, ids ...int) {
	shards := []Shard{{First: 0, End: 2}, {First: 2, End: 4}}
	for id := range int64(4) {
		shards[id/2].Accounts = append(shards[id/2].Accounts, AccountRow{ID: id, Balance: payments.OpeningBalance})
	}
	for _, id := range ids {
		t := s.Transfers[id]
		shards[t.Debit/2].Accounts[t.Debit%2].Balance -= t.Amount
		shards[t.Credit/2].Accounts[t.Credit%2].Balance += t.Amount
		for _, entry := range t.Entries() {
			shards[entry.Account/2].Ledger = append(shards[entry.Account/2].Ledger, LedgerRow{Entry: entry})
		}
	}
	s.snapshots[snapshot].Shards = shards
}

func (s *story) shard(snapshot, shard int) *Shard { return &s.snapshots[snapshot].Shards[shard] }

// chain has the table give its markers' links too.
func (s *story) chain() []Link {
	table, previous := &s.Listings[1], strings.Repeat("0", 64)
	for _, p := range table.Points {
		table.Links = append(table.Links, Link{Time: p.D, Nodes: 2, Previous: previous})
		previous = markerHash(p, table.Links[len(table.Links)-1])
	}
	return table.Links
}

// probe adds one that the new primary acknowledged after the last sync point.
func (s *story) probe() *Probe {
	s.snapshots = s.snapshots[:3]
	s.Probes = []Probe{{Epoch: 2, Transfer: payments.Transfer{
		ID: 99, Debit: 2, Credit: 3, Amount: 1, Sent: 600, Ended: 605, Outcome: payments.Acknowledged, Timestamp: 602, Cluster: "west",
	}}}
	return &s.Probes[0]
}

// status adds an answer about the new primary, a minute after the last sync point.
func (s *story) status(primaryState string) *Status {
	s.Statuses = []Status{{Asked: 60e6, Answered: 61e6, Primary: "west", PrimaryState: primaryState, Epoch: 2, Phase: "open", Point: 3}}
	return &s.Statuses[0]
}

// commitThrough has the new primary commit once a second from long before a status until long after it.
func (s *story) commitThrough(status *Status) {
	s.snapshots = s.snapshots[:3]
	for sent := status.Asked - 10e6; sent < status.Answered+10e6; sent += 1e6 {
		s.Transfers = append(s.Transfers, payments.Transfer{
			ID: sent, Debit: 0, Credit: 1, Amount: 1, Sent: sent, Ended: sent + 5, Outcome: payments.Acknowledged, Timestamp: sent + 2,
			Cluster: "west", Server: "west-n0-a",
		})
	}
}

// lapse has status call a committing node closed, while its leader takes one probe and this server refuses another.
func (s *story) lapse(refuser string) {
	status := s.status("alive")
	status.Nodes = []NodeStatus{{Name: "n0", Writable: new(bool)}}
	s.commitThrough(status)
	taken := s.Transfers[len(s.Transfers)-1]
	taken.ID, taken.Sent, taken.Timestamp, taken.Ended = 7, status.Asked+10, status.Asked+12, status.Asked+15
	refused := payments.Transfer{ID: 8, Credit: 1, Sent: status.Asked + 20, Ended: status.Asked + 25, Outcome: payments.Refused, Cluster: "west", Server: refuser}
	s.Probes = []Probe{{Transfer: taken, Epoch: 2}, {Transfer: refused}}
}

// fork has the failover go back to the first sync point, so that the second is its record.
func (s *story) fork(consent bool) {
	s.snapshots = s.snapshots[:1]
	s.Handoffs[0].Point, s.Handoffs[0].Fork, s.Handoffs[0].Accepted = 1, 2, consent
	for i := range s.Listings {
		s.Listings[i].Points[1].Checksum = "a"
	}
}

// secure has status show this secured watermark just before the failover.
func (s *story) secure(watermark int64) {
	s.Statuses = []Status{{Asked: 280, Answered: 290, Primary: "east", Epoch: 1, Secured: watermark}}
}

// lead has a sync point seen whose U is a day ahead. The scenario pushed by some microseconds, and the point admits to some milliseconds.
func (s *story) lead(pushed, admitted int64) {
	s.ClockLead = pushed
	s.Sightings = []Sighting{{Point: Point{U: 86400e6}, Seen: 600, ClockAhead: admitted}}
}

// report has the rejoin list these transfers.
func (s *story) report(ids ...int) *LossReport {
	report := LossReport{Epoch: 2, Count: len(ids)}
	for _, id := range ids {
		t := s.Transfers[id]
		line := LostTransaction{Timestamp: cmp.Or(t.Timestamp, 262), Moves: []Move{{t.Debit, -t.Amount}, {t.Credit, t.Amount}}}
		for _, entry := range t.Entries() {
			line.Entries = append(line.Entries, LostEntry{entry.ID, entry.Account, entry.Amount})
		}
		report.Lines = append(report.Lines, line)
	}
	s.Losses = []LossReport{report}
	return &s.Losses[0]
}

// halfFold has a fork's report give the two legs of a transfer at different timestamps: one from a log, and one in a batch.
func (s *story) halfFold() []LostTransaction {
	s.fork(true)
	report := s.report(cross, lost)
	whole := report.Lines[0]
	report.Lines = []LostTransaction{
		{Timestamp: whole.Timestamp, Moves: whole.Moves[:1], Entries: whole.Entries[:1]},
		{Timestamp: 200, Folded: true, Moves: whole.Moves[1:], Entries: whole.Entries[1:]},
		report.Lines[1],
	}
	report.Count = len(report.Lines)
	return report.Lines
}

// judge goes through a folder, as a real run does.
func (s *story) judge(t *testing.T) Verdict {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	folder := Folder(t.TempDir())
	recorder, err := payments.NewRecorder(folder.TransfersPath("load"))
	must(err)
	for _, transfer := range s.Transfers {
		recorder.Add(transfer)
	}
	must(recorder.Close())
	for _, snapshot := range s.snapshots {
		must(folder.SaveSnapshot(snapshot))
	}
	must(folder.Save(s.History))
	verdict, err := folder.Judge()
	must(err)
	return verdict
}

func TestEachRuleCanFail(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		spoil func(*story)
		want  []Rule // exactly these
	}{
		"nothing is wrong": {func(*story) {}, nil},
		"a slow reply from the old primary is not a stale write": {func(s *story) { s.Transfers[lost].Ended = 600 }, nil},
		"an unknown transfer may never have happened": {func(s *story) {
			s.fill(1, local, cross)
			s.fill(2, local, cross, after)
			s.fill(3, local, cross, after)
		}, nil},

		"a balance is off":      {func(s *story) { s.shard(1, 0).Accounts[0].Balance++ }, []Rule{WrongBalance, WrongTotal}},
		"balances are swapped":  {func(s *story) { a := s.shard(0, 0).Accounts; a[0].Balance, a[1].Balance = a[1].Balance, a[0].Balance }, []Rule{WrongBalance}},
		"a holder is altered":   {func(s *story) { s.shard(1, 1).Accounts[1].AlteredText = true }, []Rule{WrongRow}},
		"a memo is altered":     {func(s *story) { s.shard(1, 0).Ledger[0].AlteredText = true }, []Rule{WrongRow}},
		"an amount is altered":  {func(s *story) { s.shard(1, 0).Ledger[0].Amount++ }, []Rule{WrongRow}},
		"an account is missing": {func(s *story) { s.shard(0, 1).Accounts = s.shard(0, 1).Accounts[:1] }, []Rule{WrongRow, WrongTotal}},
		"an account is doubled": {func(s *story) { h := s.shard(0, 1); h.Accounts = append(h.Accounts, h.Accounts[0]) }, []Rule{WrongRow, WrongTotal}},
		"an entry is doubled":   {func(s *story) { h := s.shard(0, 0); h.Ledger = append(h.Ledger, h.Ledger[0]) }, []Rule{WrongRow}},
		"an entry is invented": {func(s *story) {
			s.shard(0, 1).Ledger = []LedgerRow{{Entry: payments.Entry{ID: 99, Account: 2}}}
		}, []Rule{WrongRow}},
		"an entry is in the wrong shard": {func(s *story) { s.shard(0, 1).Ledger, s.shard(0, 0).Ledger = s.shard(0, 0).Ledger, nil }, []Rule{WrongRow}},
		"two shards own an account":      {func(s *story) { s.shard(0, 0).End = 3 }, []Rule{WrongShards}},

		"a transfer at U is missing":      {func(s *story) { s.fill(0) }, []Rule{MissingWrite, WrongBalance}},
		"a transfer above U is present":   {func(s *story) { s.fill(0, local, cross) }, []Rule{EarlyWrite, WrongBalance}},
		"a refused transfer is present":   {func(s *story) { s.fill(3, local, cross, maybe, after, refused) }, []Rule{RefusedWrite, WrongBalance}},
		"an unknown transfer has one leg": {func(s *story) { h := s.shard(1, 1); h.Ledger = h.Ledger[:1] }, []Rule{TornWrite}},
		"an unknown transfer moved money and left no entry": {func(s *story) {
			s.fill(1, local, cross, maybe, maybeLost)
			s.shard(1, 0).Ledger = s.shard(1, 0).Ledger[:3]
		}, []Rule{WrongBalance}},
		"an unknown transfer vanishes":                 {func(s *story) { s.fill(2, local, cross, after) }, []Rule{UnstableWrite}},
		"an unknown transfer is not on the primary":    {func(s *story) { s.fill(3, local, cross, after) }, []Rule{UnstableWrite}},
		"an unknown transfer shows before it was sent": {func(s *story) { s.fill(0, local, maybe) }, []Rule{EarlyWrite}},
		"an unknown transfer is only on the primary": {func(s *story) {
			s.Handoffs, s.Transfers = nil, s.Transfers[:lost]
			s.snapshots = []*Snapshot{{U: Everything}, {U: Everything}}
			s.fill(0, local, cross)
			s.fill(1, local, cross, maybe)
		}, []Rule{UnstableWrite}},

		"the primary is called lost, and is":  {func(s *story) { s.status("lost") }, nil},
		"a committing primary is called lost": {func(s *story) { s.commitThrough(s.status("lost")) }, []Rule{WrongStatus}},
		"a committing node is called closed": {func(s *story) {
			status := s.status("alive")
			status.Nodes = []NodeStatus{{Name: "n0", Writable: new(bool)}}
			s.commitThrough(status)
		}, []Rule{WrongStatus}},
		"a dead primary is called alive": {func(s *story) {
			s.Outages = []Outage{{Cluster: "west", From: 1000, Until: s.status("alive").Answered}}
		}, []Rule{WrongStatus}},
		"a dead node is called writable": {func(s *story) {
			status, yes := s.status("lost"), true
			status.Nodes = []NodeStatus{{Name: "n0", Writable: &yes}}
			s.Outages = []Outage{{Cluster: "west", From: 1000, Until: status.Answered}}
		}, []Rule{WrongStatus}},
		"a node is called closed, and did refuse a probe": {func(s *story) { s.lapse("west-n0-a") }, nil},
		"it refused just before the status, and took none until then": {func(s *story) {
			s.lapse("west-n0-a")
			s.Probes[1].Sent, s.Probes[1].Ended = 60e6-100, 60e6-90
		}, nil},
		"it refused, and took one again before the status": {func(s *story) {
			s.lapse("west-n0-a")
			s.Probes[1].Sent, s.Probes[1].Ended = 60e6-100, 60e6-90
			s.Probes[0].Sent, s.Probes[0].Timestamp, s.Probes[0].Ended = 60e6-80, 60e6-75, 60e6-70
		}, []Rule{WrongStatus}},
		"it is called lost while every node refuses": {func(s *story) { s.lapse("west-n0-a"); s.Statuses[0].PrimaryState = "lost" }, nil},
		"it is called lost while only one node refuses": {func(s *story) {
			s.lapse("west-n0-a")
			s.Statuses[0].PrimaryState = "lost"
			s.Statuses[0].Nodes = append(s.Statuses[0].Nodes, NodeStatus{Name: "n1"})
		}, []Rule{WrongStatus}},
		"only its replica refused":  {func(s *story) { s.lapse("west-n0-b") }, []Rule{WrongStatus}},
		"a stall is called healthy": {func(s *story) { s.status("alive").Verdict = "healthy" }, []Rule{WrongStatus}},
		"a deposed primary is called healthy": {func(s *story) {
			s.Statuses = []Status{{Asked: 460, Answered: 470, Verdict: "healthy", Primary: "east", Epoch: 1, Point: 2}}
		}, []Rule{WrongStatus}},

		"the failover reaches the secured watermark": {func(s *story) { s.secure(200) }, nil},
		"the failover falls short of it":             {func(s *story) { s.secure(260) }, []Rule{LostSecured}},
		"it falls short with consent":                {func(s *story) { s.secure(260); s.Handoffs[0].Accepted = true }, nil},

		"a protected transfer is kept": {func(s *story) { s.Transfers[cross].Protected, s.Transfers[maybeLost].Protected = true, true }, nil},
		"a protected transfer is lost": {func(s *story) { s.Transfers[lost].Protected = true }, []Rule{LostProtected}},
		"it is lost with consent":      {func(s *story) { s.Transfers[lost].Protected, s.Handoffs[0].Accepted = true, true }, nil},

		"the watermark goes back": {func(s *story) {
			s.Statuses = []Status{{Asked: 600, Answered: 610, Epoch: 2, Secured: 590}, {Asked: 620, Answered: 630, Epoch: 2, Secured: 580}}
		}, []Rule{WrongStatus}},
		"the watermark is below the sync point": {func(s *story) { s.status("alive").Secured = 499 }, []Rule{WrongStatus}},

		"a failover goes back with consent": {func(s *story) { s.fork(true) }, nil},
		"it goes back unasked":              {func(s *story) { s.fork(false) }, []Rule{WrongHandover}},
		"its record has other rows": {func(s *story) {
			s.fork(true)
			for i := range s.Listings {
				s.Listings[i].Points[1].Checksum = "b"
			}
		}, []Rule{WrongHandover}},
		"one leg of a transfer is in a batch":       {func(s *story) { s.halfFold() }, nil},
		"the later leg is in no batch":              {func(s *story) { s.halfFold()[1].Folded = false }, []Rule{WrongReport}},
		"the exact leg has another timestamp":       {func(s *story) { s.halfFold()[0].Timestamp++ }, []Rule{WrongReport}},
		"the exact leg lacks its balance":           {func(s *story) { s.halfFold()[0].Moves = nil }, []Rule{WrongReport}},
		"the exact leg has the other's balance":     {func(s *story) { l := s.halfFold(); l[0].Moves, l[1].Moves = l[1].Moves, l[0].Moves }, []Rule{WrongReport}},
		"the two legs are in different batches":     {func(s *story) { s.halfFold()[0].Folded = true }, []Rule{WrongReport}},
		"an ordinary report folds its transactions": {func(s *story) { s.report(lost).Lines[0].Folded = true }, []Rule{WrongReport}},

		"a stray write meets the new primary": {func(s *story) { s.Strays = []Stray{{"west", "west-n0-a", 390, 400}} }, nil},
		"the standby commits":                 {func(s *story) { s.Strays = []Stray{{"west", "west-n0-a", 100, 110}} }, []Rule{StrayCommit}},
		"the deposed side commits":            {func(s *story) { s.Strays = []Stray{{"east", "east-n0-a", 460, 470}} }, []Rule{StrayCommit}},
		"the primary commits on an empty disk": {func(s *story) {
			s.Strays = []Stray{{"east", "east-n0-a", 280, 290}}
			s.Amnesias = []Amnesia{{"east-n0-a", 270, 450}}
		}, []Rule{StrayCommit}},

		"U is a day ahead":                             {func(s *story) { s.lead(0, 0) }, []Rule{WrongTime}},
		"one wrong clock drags U, and that is said":    {func(s *story) { s.lead(0, 86400e3) }, []Rule{WrongTime}},
		"U was pushed a day ahead, and says so":        {func(s *story) { s.lead(86400e6, 86400e3) }, nil},
		"it admits to only an hour":                    {func(s *story) { s.lead(86400e6, 3600e3) }, []Rule{WrongTime}},
		"a commit is a day ahead, and no point has it": {func(s *story) { s.Transfers[after].Timestamp = 86400e6; s.snapshots = s.snapshots[:2] }, []Rule{WrongTime}},
		"a commit is dated an hour early": {func(s *story) {
			s.Sightings = []Sighting{{Point: s.Listings[0].Points[2], Seen: 3601e6}}
			s.Transfers[after].Sent, s.Transfers[after].Ended = 3600e6, 3600e6+5
		}, []Rule{WrongTime}},

		"a point is skipped":       {func(s *story) { s.Listings[0].Points = slices.Delete(s.Listings[0].Points, 1, 2) }, []Rule{LostPoint}},
		"a table lacks its first":  {func(s *story) { s.Listings[1].Points = s.Listings[1].Points[1:] }, []Rule{LostPoint}},
		"a table lacks its last":   {func(s *story) { s.Listings[1].Points = s.Listings[1].Points[:2] }, []Rule{LostPoint}},
		"a point is repeated":      {func(s *story) { l := &s.Listings[0]; l.Points = append(l.Points, l.Points[2]) }, []Rule{RepeatedPoint}},
		"a point comes again late": {func(s *story) { l := &s.Listings[0]; l.Points = append(l.Points, l.Points[0]) }, []Rule{BackwardPoint}},
		"D goes back":              {func(s *story) { s.Listings[0].Points[2].D, s.Listings[1].Points[2].D = 210, 210 }, []Rule{BackwardPoint}},
		"a point is changed":       {func(s *story) { s.Listings[1].Points[0].Checksum = "z" }, []Rule{ChangedPoint}},

		"the chain is whole":            {func(s *story) { s.chain() }, nil},
		"a marker's time is changed":    {func(s *story) { s.chain()[1].Time++ }, []Rule{BrokenChain}},
		"a marker skips the one before": {func(s *story) { l := s.chain(); l[2].Previous = l[1].Previous }, []Rule{BrokenChain}},

		"the old side writes after the new one has": {func(s *story) { s.Transfers[lost].Sent, s.Transfers[lost].Ended = 410, 415 }, []Rule{StaleWrite}},
		"the old side writes after the handoff": {func(s *story) {
			s.Transfers[after].Ended, s.Transfers[lost].Sent, s.Transfers[lost].Ended = 480, 460, 465
		}, []Rule{StaleWrite}},
		"a paused primary wakes and commits what it had been sent": {func(s *story) {
			s.Transfers[lost].Timestamp, s.Transfers[lost].Ended = 30_000_000, 30_000_003
		}, []Rule{StaleWrite}},
		"a slow reply with a timestamp from a fast clock is not a stale write": {func(s *story) {
			s.ClockLead, s.Transfers[lost].Timestamp, s.Transfers[lost].Ended = 5_000_000, 5_000_252, 30_000_000
		}, nil},
		"the standby writes before any handoff": {func(s *story) { s.Transfers[lost].Cluster = "west" }, []Rule{StaleWrite}},
		"a switchover loses a write":            {func(s *story) { s.Handoffs[0].Planned = true }, []Rule{LostWrite}},
		"a failover keeps too much":             {func(s *story) { s.fill(3, local, cross, maybe, after, lost) }, []Rule{RevivedWrite, WrongBalance}},
		"a failover keeps an unknown transfer":  {func(s *story) { s.fill(3, local, cross, maybe, after, maybeLost) }, []Rule{RevivedWrite}},
		"a failover reports an earlier point":   {func(s *story) { s.Handoffs[0].Point = 1 }, []Rule{WrongHandover, RevivedWrite, WrongBalance}},

		"a timestamp is below that of the account's last transfer": {func(s *story) {
			s.Transfers[local].Timestamp, s.Transfers[cross].Timestamp, s.snapshots = 100, 99, s.snapshots[1:]
		}, []Rule{WrongOrder}},
		"a timestamp is below that of the node's last transfer": {func(s *story) {
			s.Transfers[local].Server, s.Transfers[cross].Server = "east-n0-a", "east-n0-b"
			s.Transfers[cross].Debit, s.Transfers[cross].Credit, s.Transfers[cross].Timestamp, s.snapshots = 2, 3, 99, nil
		}, []Rule{WrongOrder}},
		"a lost transfer orders nothing":    {func(s *story) { s.ClockLead, s.Transfers[lost].Timestamp = 1000, 900 }, nil},
		"a probe is right":                  {func(s *story) { p := s.probe(); p.Stated, p.Observed, p.Saw = 2, 601, after }, nil},
		"a probe is below what it observed": {func(s *story) { s.probe().Observed = 602 }, []Rule{WrongOrder}},
		"a probe is below what it read": {func(s *story) {
			s.probe().Saw, s.Transfers[after].Ended, s.Transfers[after].Timestamp = after, 700, 650
			s.fill(2, local, cross, maybe)
		}, []Rule{WrongOrder}},
		"a probe reads a refused transfer":    {func(s *story) { s.probe().Saw = refused }, []Rule{RefusedWrite}},
		"a probe states an old epoch":         {func(s *story) { s.probe().Stated = 1 }, []Rule{StaleEpoch}},
		"a probe's server is in an old epoch": {func(s *story) { p := s.probe(); p.Stated, p.Epoch = 1, 1 }, []Rule{StaleEpoch}},
		"a probe commits on the old side":     {func(s *story) { s.probe().Cluster = "east" }, []Rule{StaleWrite}},

		"a node has applied its point":       {func(s *story) { s.Landings = []Landing{{Point: 2, U: 200, Applied: 200}} }, nil},
		"a node has not applied its point":   {func(s *story) { s.Landings = []Landing{{Point: 2, U: 200, Applied: 100}} }, []Rule{EarlyPoint}},
		"a checksum is not that of the rows": {func(s *story) { s.snapshots[0].Nodes = []string{""} }, []Rule{WrongChecksum}},

		"a commit does not wait for the replica": {func(s *story) { s.Stalls = []Stall{{"east", 240, 290}} }, []Rule{UnsafeWrite}},
		"a commit waits for the replica":         {func(s *story) { s.Stalls = []Stall{{"east", 240, 254}} }, nil},
		"a commit is safe only after the handoff": {func(s *story) {
			s.Stalls, s.Transfers[lost].Ended = []Stall{{"east", 240, 590}}, 600
		}, []Rule{StaleWrite}},

		"a report is right":                     {func(s *story) { s.report(lost) }, nil},
		"a report has an unknown transfer":      {func(s *story) { s.report(lost, maybeLost) }, nil},
		"a report lacks a transfer":             {func(s *story) { s.report(maybeLost) }, []Rule{UnreportedWrite}},
		"a report has a transfer that was kept": {func(s *story) { s.report(cross, lost) }, []Rule{WrongReport}},
		"a report has a refused transfer":       {func(s *story) { s.report(lost, refused) }, []Rule{WrongReport}},
		"a report has a transfer twice":         {func(s *story) { s.report(lost, lost) }, []Rule{WrongReport}},
		"a report lacks a change of balance":    {func(s *story) { l := &s.report(lost).Lines[0]; l.Moves = l.Moves[:1] }, []Rule{WrongReport}},
		"a report is miscounted":                {func(s *story) { s.report(lost).Count++ }, []Rule{WrongReport}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory()
			test.spoil(s)
			verdict := s.judge(t)
			slices.Sort(test.want)
			if got := slices.Sorted(maps.Keys(verdict.Counts)); !slices.Equal(got, test.want) {
				t.Errorf("broke %v, want %v: %v", got, test.want, verdict.Examples)
			}
		})
	}
}

func TestSharesNoCodeWithTheReplicator(t *testing.T) {
	t.Parallel()
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for dependency := range strings.Lines(string(out)) {
		if strings.Contains(dependency, "/tidemark/internal/") {
			t.Errorf("the oracle depends on %s", dependency)
		}
	}
}

func TestChecksumOfTheReferencePage(t *testing.T) {
	t.Parallel()
	accounts := tableSum{definition: pastDefinition{Columns: []pastColumn{{ID: 1, Name: "id"}, {ID: 2, Name: "balance"}, {ID: 4, Name: "holder"}}}}
	accounts.addRow([]*string{new("7"), nil, new("Ann")})
	accounts.add("8", "-12.50", "")
	ledger := tableSum{definition: pastDefinition{Columns: numbered("memo"), Parents: []string{"public.books", "public.all"}}}
	ledger.addRow([]*string{nil})
	ledger.addRow([]*string{nil})
	bound := tableSum{definition: pastDefinition{
		Columns: append(accounts.definition.Columns, pastColumn{5, "currency", new("455552")}), Binding: []int{1},
	}}
	bound.addRow([]*string{new("7"), nil, new("Ann"), new("EUR")})
	bound.add("8", "-12.50", "", "EUR")
	bound.addRow([]*string{new("9"), nil, nil, nil})
	if got := bound.entry(); hex.EncodeToString(got[:]) != "40dfceb5754eb2ac07c2540fe713fc82e6031cc9f093d9e1f8852a5b0b61d7d1" {
		t.Errorf("got the entry %x for the table with a binding", got)
	}
	shard := rollUp("schema", map[string]digest{"accounts": accounts.entry(), "ledger": ledger.entry()})
	fleet := rollUp("fleet", map[string]digest{"n0": rollUp("node", map[string]digest{"shard_0000": shard}), "n1": rollUp("node", nil)})
	if got, want := hex.EncodeToString(fleet[:]), "5179073193ef3dc0fbd065a59b7f1234bb51562ded851d49b597d401d9a448fb"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	first := Point{Number: 1, Epoch: 1, U: 1799051496000000, D: 1799051496100000, Checksum: hex.EncodeToString(fleet[:])}
	got := markerHash(first, Link{Time: first.D, Nodes: 2, Previous: strings.Repeat("0", 64)})
	if want := "26f659a0fadc2d2196745450719f431f8ca1b6861daa53fd1e4b49cd23a6e980"; got != want {
		t.Errorf("got the marker %s, want %s", got, want)
	}
}
