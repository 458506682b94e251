package crowd

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/oracle"
)

// The rules that every run is held to.
const (
	// Unsealed: a marker was published that some node did not hold, or its checksum is not that of the nodes' digests.
	Unsealed oracle.Rule = "unsealed"
	// Skipped: a marker does not follow the one before, in the ledger or on a node's stream.
	Skipped oracle.Rule = "skipped"
	// Lapsed: a primary's lease would have run out between two renewals.
	Lapsed oracle.Rule = "lapsed"
	// Lost: a switchover's base lies before the clock of a node that it sealed.
	Lost oracle.Rule = "lost"
)

// journal is what all the stand-ins did and what the ledger showed, on one clock. It is safe for concurrent use.
type journal struct {
	mu      sync.Mutex
	nodes   []fleet.NodeName
	verdict oracle.Verdict

	seals  map[fleet.Timestamp]map[fleet.NodeName]time.Time // that no session has undone
	head   fleet.Marker
	points []point

	lastSettled   time.Time
	leases        map[fleet.NodeName]grant // the newest
	lastOpened    time.Time
	writesStopped time.Time
	lastClock     fleet.Timestamp
}

type grant struct {
	epoch fleet.Epoch
	asked time.Time
}

// point is a marker as an observer in the standby's region saw it.
type point struct {
	fleet.Marker
	lastSeal, seen time.Time
}

func newJournal(nodes []fleet.NodeName) *journal {
	return &journal{nodes: nodes, seals: map[fleet.Timestamp]map[fleet.NodeName]time.Time{}, leases: map[fleet.NodeName]grant{}}
}

func digestOf(node fleet.NodeName, u fleet.Timestamp) (d fleet.Digest) {
	binary.BigEndian.PutUint64(d[:], uint64(u))
	copy(d[8:], node)
	return d
}

func (j *journal) locked(work func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	work()
}

func (j *journal) violate(rule oracle.Rule, format string, args ...any) {
	j.locked(func() { j.verdict.Add(rule, format, args...) })
}

func (j *journal) seal(node fleet.NodeName, u fleet.Timestamp) fleet.Digest {
	j.locked(func() {
		if j.seals[u] == nil {
			j.seals[u] = make(map[fleet.NodeName]time.Time, len(j.nodes))
		}
		j.seals[u][node] = time.Now()
	})
	return digestOf(node, u)
}

// settled undoes a node's seals beyond u.
func (j *journal) settled(node fleet.NodeName, u fleet.Timestamp) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.lastSettled = time.Now()
	if u < j.head.U {
		j.verdict.Add(Unsealed, "node %s went back beyond marker %d", node, j.head.Number)
	}
	for target, nodes := range j.seals {
		if target > u {
			delete(nodes, node)
		}
	}
}

// granted takes a lease. It runs from when it was asked for.
func (j *journal) granted(role fleet.Role, node fleet.NodeName, asked time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if last := j.leases[node]; last.epoch != role.Epoch {
		j.lastOpened = time.Now()
	} else if time.Since(last.asked) > role.Lease {
		j.verdict.Add(Lapsed, "node %s had no renewal from %s to %s", node, last.asked.UTC().Format(time.TimeOnly), time.Now().UTC().Format(time.TimeOnly))
	}
	j.leases[node] = grant{role.Epoch, asked}
}

// stopWrites gives the clock of a node that seals its epoch.
func (j *journal) stopWrites() fleet.Timestamp {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.writesStopped.IsZero() {
		j.writesStopped = time.Now()
	}
	j.lastClock = fleet.TimestampAt(time.Now())
	return j.lastClock
}

// published takes every marker, in order.
func (j *journal) published(m fleet.Marker) {
	p := point{Marker: m, seen: time.Now()}
	parts := make([]checksum.Part, len(j.nodes))
	for i, node := range j.nodes {
		parts[i] = checksum.Part{Name: string(node), Digest: digestOf(node, m.U)}
	}
	sum := checksum.RollUp(checksum.Fleet, parts)

	j.mu.Lock()
	defer j.mu.Unlock()
	if !m.Follows(j.head) {
		j.verdict.Add(Skipped, "marker %d does not follow marker %d", m.Number, j.head.Number)
	}
	if held := len(j.seals[m.U]); held != len(j.nodes) || m.Checksum != sum {
		j.verdict.Add(Unsealed, "%d of %d nodes hold marker %d; its checksum is %s and theirs %s", held, len(j.nodes), m.Number, m.Checksum.Short(), sum.Short())
	}
	for _, at := range j.seals[m.U] {
		if at.After(p.lastSeal) {
			p.lastSeal = at
		}
	}
	for u := range j.seals {
		if u <= m.U {
			delete(j.seals, u)
		}
	}
	j.head, j.points = m, append(j.points, p)
	j.verdict.PointsChecked++
}
