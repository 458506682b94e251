// Package oracle judges a run by what its clients and operators were told.
//
// It shares no code with the replicator and trusts none of its checksums. It rebuilds the snapshot at U from the record
// of transfers, and compares that with rows that were read by plain SQL. Judge is a pure function of a History, so a
// record that was kept can be judged again.
package oracle

import (
	"fmt"
	"iter"
	"slices"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// Point is a sync point, as "tidemark points --json" prints it.
type Point struct {
	Number   int64  `json:"number"`
	Epoch    int64  `json:"epoch"`
	U        int64  `json:"u,string"`
	D        int64  `json:"d,string"`
	Checksum string `json:"checksum"`
	// Skipped is how many numbers just below this one the ledger says that it has passed over.
	Skipped int64 `json:"skipped,omitempty"`
}

// predecessor is the number of the sync point that this one says it follows.
func (p Point) predecessor() int64 { return p.Number - 1 - p.Skipped }

// Rebuild is what the operator was told by "tidemark rebuild". It allows a gap in the numbers.
type Rebuild struct {
	Epoch       int64 `json:"epoch"`
	Point       int64 `json:"point"` // the newest that it found
	FirstNumber int64 `json:"first_number"`
}

// Restarts says when the lab started or ended processes, in microseconds since 1970. A restart of nearly everything allows a gap too.
type Restarts struct {
	Members [][]int64        `json:"members,omitempty"` // for each member of etcd
	Servers []ServerRestarts `json:"servers,omitempty"`
}

// ServerRestarts are those of one server.
type ServerRestarts struct {
	Cluster string  `json:"cluster"`
	Node    string  `json:"node"`
	At      []int64 `json:"at"`
}

// Sighting is a sync point, and when an observer learned of it, in microseconds since 1970.
type Sighting struct {
	Point
	Nodes int   `json:"nodes"` // how many took part in it
	Seen  int64 `json:"seen"`
	// ClockAhead, in milliseconds, is not zero if the sync point says that its U is ahead of true time.
	ClockAhead int64 `json:"clock_ahead_ms,omitempty"`
}

// Listing is a run of sync points from one source, in the order in which that gave them.
type Listing struct {
	Source string  `json:"source"`
	Points []Point `json:"points"`
	// Links has one entry for each of Points, or none if the source does not give them.
	Links []Link `json:"links,omitempty"`
	// Whole says that the source claims to start at the first sync point.
	Whole bool `json:"whole,omitempty"`
	// Through is a sync point that was already published when the source was asked, and so must be listed.
	Through int64 `json:"through,omitempty"`
}

// Handoff is a change of primary, as the operator was told of it.
type Handoff struct {
	Planned  bool   `json:"planned"` // a switchover, not a failover
	Primary  string `json:"primary"`
	Epoch    int64  `json:"epoch"`
	Point    int64  `json:"point"`    // the number of the sync point that the new primary started from
	Started  int64  `json:"started"`  // before the first command for it was run
	Finished int64  `json:"finished"` // after a command reported success
	// Fork is the number of the record that it appended to the ledger, if Point was not the last.
	Fork int64 `json:"fork,omitempty"`
	// Back says that the handoff before it got stuck, and that this one returned to the old primary and all its commits.
	Back bool `json:"back,omitempty"`
	// Accepted says that the operator consented to a point below the secured watermark, and that the failover made use of that.
	Accepted bool `json:"accepted,omitempty"`
}

// History is all that was seen of a run.
type History struct {
	Layout        payments.Layout `json:"layout"`
	Rebuilds      []Rebuild       `json:"rebuilds,omitempty"`
	Restarts      Restarts        `json:"restarts,omitzero"`
	FirstPrimary  string          `json:"first_primary"`
	Handoffs      []Handoff       `json:"handoffs"`
	Listings      []Listing       `json:"listings"`
	Probes        []Probe         `json:"probes,omitempty"`
	Stalls        []Stall         `json:"stalls,omitempty"`
	Landings      []Landing       `json:"landings,omitempty"`
	Losses        []LossReport    `json:"losses,omitempty"`
	Feed          []FeedLine      `json:"feed,omitempty"`
	Sightings     []Sighting      `json:"sightings,omitempty"`
	Statuses      []Status        `json:"statuses,omitempty"`
	Outages       []Outage        `json:"outages,omitempty"`
	Strays        []Stray         `json:"strays,omitempty"`
	StraysRefused int             `json:"strays_refused,omitempty"`
	Amnesias      []Amnesia       `json:"amnesias,omitempty"`
	// ClockLead is the most by which a scenario pushed timestamps ahead on purpose, in microseconds.
	ClockLead int64 `json:"clock_lead"`
	// Transfers must be every transfer ever sent to the data, but for the probes.
	Transfers []payments.Transfer `json:"-"`
	// Snapshots come in rising order of U, one at a time, because together they may not fit in memory.
	Snapshots iter.Seq2[*Snapshot, error] `json:"-"`
}

// Rule names what a violation breaks.
type Rule string

// The rules, by promise.
const (
	// P1: the standby at D is the primary at U.
	WrongBalance  Rule = "wrong-balance"  // an account is not what its transfers make it
	WrongTotal    Rule = "wrong-total"    // the balances do not add up to what they started with
	WrongRow      Rule = "wrong-row"      // a row is altered, doubled, missing, in the wrong shard, or from no transfer
	WrongShards   Rule = "wrong-shards"   // some account is owned by no shard, or by two
	MissingWrite  Rule = "missing-write"  // an acknowledged transfer at or below U is absent
	EarlyWrite    Rule = "early-write"    // a transfer above U is present
	RefusedWrite  Rule = "refused-write"  // a transfer is present although its client was told that it failed
	TornWrite     Rule = "torn-write"     // only one leg of a transfer is present
	UnstableWrite Rule = "unstable-write" // a transfer of unknown outcome came and went, or two reads at one U disagree
	WrongOrder    Rule = "wrong-order"    // a transfer's timestamp is not above that of one which it followed
	WrongChecksum Rule = "wrong-checksum" // a sync point's checksum is not that of its rows

	// P2: sync points only move forward.
	LostPoint     Rule = "lost-point"
	RepeatedPoint Rule = "repeated-point"
	BackwardPoint Rule = "backward-point"
	ChangedPoint  Rule = "changed-point"
	BrokenChain   Rule = "broken-chain" // a marker does not hold the hash of the one before
	EarlyPoint    Rule = "early-point"  // published before a node had applied it

	// P3: one writable side.
	StaleWrite  Rule = "stale-write"
	StaleEpoch  Rule = "stale-epoch"
	StrayCommit Rule = "stray-commit" // a server that is not the primary, or has lost its disk, committed anything at all

	// P4: handoffs.
	LostWrite       Rule = "lost-write"       // a switchover dropped an acknowledged transfer
	RevivedWrite    Rule = "revived-write"    // a transfer beyond a handoff's point is present after it
	WrongHandover   Rule = "wrong-handover"   // the reported point is not the last one of the old primary
	UnsafeWrite     Rule = "unsafe-write"     // a transfer was acknowledged that no replica had
	UnreportedWrite Rule = "unreported-write" // a failover lost an acknowledged transfer, and the report lacks it
	WrongReport     Rule = "wrong-report"     // the report has what was not lost, or part of a transfer

	// P6: what crossed the link is kept.
	LostSecured   Rule = "lost-secured"   // a failover went below the secured watermark without consent
	LostProtected Rule = "lost-protected" // or lost a transfer that was acknowledged under tidemark.max_loss = 0

	// What operators and auditors are told.
	WrongFeed   Rule = "wrong-feed"   // the change feed lacks, repeats, splits or misplaces a published transfer, or has another
	WrongStatus Rule = "wrong-status" // status said what was not so
	WrongTime   Rule = "wrong-time"   // a timestamp is far from true time without cause, or its sync point does not say so
)

// Violation is one breach of a promise.
type Violation struct {
	Rule     Rule   `json:"rule"`
	Evidence string `json:"evidence"`
}

func (v Violation) String() string { return string(v.Rule) + ": " + v.Evidence }

// examplesPerRule bounds a verdict. One bug can break millions of rows.
const examplesPerRule = 5

// Verdict is the result of judging a run.
type Verdict struct {
	PointsChecked int // distinct sync points compared row for row
	RowsChecked   int64
	// Tried counts the occasions on which the rarer rules could have been broken. A rule with none has shown nothing.
	Tried    map[string]int
	Counts   map[Rule]int
	Examples []Violation
}

// Add counts a violation.
func (v *Verdict) Add(rule Rule, format string, args ...any) {
	if v.Counts == nil {
		v.Counts = map[Rule]int{}
	}
	if v.Counts[rule]++; v.Counts[rule] <= examplesPerRule {
		v.Examples = append(v.Examples, Violation{rule, fmt.Sprintf(format, args...)})
	}
}

// Violations is how many were found.
func (v *Verdict) Violations() int {
	total := 0
	for _, n := range v.Counts {
		total += n
	}
	return total
}

// Judge checks a history against every rule. An error means that the record could not be judged.
func Judge(h History) (Verdict, error) {
	v := Verdict{Tried: map[string]int{}}
	h.Transfers = slices.Clip(h.Transfers)
	for _, probe := range h.Probes {
		h.Transfers = append(h.Transfers, probe.Transfer)
	}
	points := judgeListings(&v, h)
	judgeLandings(&v, h.Landings)
	judgeEpochs(&v, h)
	reigns := judgeHandoffs(&v, h, points)
	book := newBook(&v, h, reigns)
	judgeStrays(&v, h, reigns)
	judgeSecured(&v, h, reigns)
	judgeProtected(&v, h, reigns, points)
	judgeStatuses(&v, h, points)
	judgeWatermarks(&v, h, points)
	book.judgeStalls(h.Stalls)
	if len(points) > 0 { // without Tidemark, transfers have no timestamps
		book.judgeOrder(h.Probes)
		judgeTime(&v, h)
	}
	for _, report := range h.Losses {
		book.judgeLosses(report, h.Handoffs)
	}
	if h.Snapshots == nil {
		return v, nil
	}
	checked := map[int64]bool{}
	for snapshot, err := range h.Snapshots {
		if err != nil {
			return v, err
		}
		if err := book.judge(snapshot); err != nil {
			return v, err
		}
		if snapshot.Nodes != nil {
			judgeChecksum(&v, snapshot, h.Layout, points[snapshot.Point])
		}
		if snapshot.Point != 0 {
			checked[snapshot.Point] = true
		}
	}
	v.PointsChecked = len(checked)
	book.judgeFeed(h, points)
	return v, nil
}
