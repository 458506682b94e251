package status

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/pace"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Verdict is the one word with which a report opens.
type Verdict string

// The verdicts. A report has the first that applies.
const (
	Unknown       Verdict = "unknown"         // nothing that knows the role record answered, or the primary may have another etcd
	StaleEtcd     Verdict = "stale etcd"      // etcd knows less than the servers do, and has to be rebuilt
	Uninitialised Verdict = "not initialised" // "tidemark init" has not been run
	Lost          Verdict = "primary lost"    // no server of the primary answers, and none renews its lease
	Diverged      Verdict = "diverged"        // the standby's rows are not the primary's
	HandingOver   Verdict = "handing over"    // a switchover or a failover is under way
	Stuck         Verdict = "handoff stuck"   // a node of the new primary cannot reach the point that was promoted
	Fenced        Verdict = "fenced"          // a node of the primary refuses writes
	NoStandby     Verdict = "no standby"      // the old primary has not rejoined after a failover
	Copying       Verdict = "copying"         // a node is making its copy
	LinkCut       Verdict = "link cut"        // the primary is alive, and the standby does not hear it
	Paused        Verdict = "paused"          // an operator holds the standby at one sync point
	Stalled       Verdict = "stalled"         // no sync point has been published lately
	Lagging       Verdict = "lagging"         // sync points are published, but they are old
	Degraded      Verdict = "degraded"        // sync points are fresh, but something needs attention
	Healthy       Verdict = "healthy"
)

// Stage is a step on the path of a change. Reports, metrics and runbooks use the same names.
type Stage string

// The stages, in the order in which a change passes them.
const (
	StageMark    Stage = "mark"    // the primary's server promises that nothing older will commit
	StageClock   Stage = "clock"   // it checks its clock against the timekeepers
	StageShip    Stage = "ship"    // its agent decodes and sends
	StageLink    Stage = "link"    // the changes cross to the twin
	StageCopy    Stage = "copy"    // the twin makes its copy first
	StageApply   Stage = "apply"   // the twin stores and seals them
	StagePublish Stage = "publish" // the coordinator writes the marker to etcd
)

// Report is what "tidemark status --json" prints. Fields may be added, but none is renamed or removed.
type Report struct {
	Verdict    Verdict           `json:"verdict"`
	Summary    string            `json:"summary"`
	Deployment string            `json:"deployment"`
	Primary    fleet.ClusterName `json:"primary"`
	Standby    fleet.ClusterName `json:"standby"`
	Epoch      fleet.Epoch       `json:"epoch"`
	Phase      fleet.Phase       `json:"phase"`
	Paused     bool              `json:"paused"`
	// PrimaryState is what decides whether to fail over.
	PrimaryState PrimaryState `json:"primary_state"`
	// AgeMillis is how far the newest sync point's U lies in the past. It is 0 while Point is.
	AgeMillis int64        `json:"age_ms"`
	Point     uint64       `json:"point"`
	Marker    fleet.Marker `json:"marker,omitzero"`
	// Secured is the secured watermark: every standby node holds all commits up to it durably, applied or not. A failover
	// catches up to it. Both are 0 while Point is.
	Secured          fleet.Timestamp `json:"secured"`
	SecuredAgeMillis int64           `json:"secured_age_ms"`
	// SecuredAlone has the nodes whose part in Secured would not outlive their one machine, each with the reason.
	SecuredAlone map[fleet.NodeName]string `json:"secured_alone,omitempty"`
	// Suspension is that of tidemark.max_loss, while one is in force.
	Suspension *store.Suspension `json:"max_loss_suspension,omitempty"`
	// CostMillis is the span of commits that a failover would lose: from Secured to the primary's last renewal of a lease. Unlike
	// SecuredAgeMillis it stops growing when the primary is lost. It is null if that renewal is not known.
	CostMillis *int64 `json:"failover_cost_ms"`
	// FailoverReady says that a failover would go ahead with no consent, if the primary were lost now. Otherwise Objections says why not.
	FailoverReady bool               `json:"failover_ready"`
	Objections    handoff.Objections `json:"objections"`
	// Automatic says whether the standby would take over by itself, and why it has not.
	Automatic handoff.AutomaticState `json:"automatic_failover"`
	// CatchUpMillis is about how long a failover would spend applying what is in the spools, or on the longest of the Refills.
	CatchUpMillis int64    `json:"catch_up_ms"`
	Refills       []Refill `json:"refills,omitempty"`
	// Away lists the standby's nodes that do not answer and cannot be refilled. CostMillis then counts from the newest sync point.
	Away []fleet.NodeName `json:"away,omitempty"`
	// stopped is a node that cannot pass some change, with the code for why. HoldingBack leaves it out when a region is lost.
	stopped Holdup
	// Hearsay says that etcd did not answer, so the fields above are what the processes last heard.
	Hearsay     bool      `json:"hearsay,omitempty"`
	HoldingBack []Holdup  `json:"holding_back"`
	Warnings    []Warning `json:"warnings"`

	// Slowest says what the slowest 1% of the sync points of the last two minutes waited for, the most frequent cause first.
	Slowest []Wait `json:"slowest"`

	// Hooks are those of the handoff that began this epoch.
	Hooks []store.HookRun `json:"hooks,omitempty"`

	// Verified and Archived are the newest sync points that every node has scanned its stored rows at, and has archived.
	Verified uint64 `json:"verified_point"`
	Archived uint64 `json:"archived_point"`

	Coordinator   string    `json:"coordinator"` // the one that is publishing
	EtcdMembers   int       `json:"etcd_members"`
	EtcdAnswering int       `json:"etcd_answering"`
	Nodes         []Node    `json:"nodes"`
	Joining       []Joining `json:"joining,omitempty"`
	At            time.Time `json:"at"`
}

// Holdup is one reason why the newest sync point is not newer. If it is not one node's, Node is empty.
type Holdup struct {
	Node   fleet.NodeName `json:"node"`
	Server string         `json:"server"` // the process to look at
	// Region is set if a whole region is lost or out of reach.
	Region fleet.ClusterName `json:"region,omitempty"`
	// Shards are those at fault if Pinpointed, and otherwise all of the node's.
	Shards     []string `json:"shards"`
	Pinpointed bool     `json:"pinpointed"`
	Stage      Stage    `json:"stage"`
	Code       string   `json:"code"`
	Cause      string   `json:"cause"`
	Hint       string   `json:"hint"`
	// Table and Statement are what keeps the node busy, where that is known. The statement is cut before its first constant.
	Table     string `json:"table,omitempty"`
	Statement string `json:"statement,omitempty"`
}

// Warning is something that needs attention, but holds no sync point back.
type Warning struct {
	Code     string   `json:"code"`
	Subjects []string `json:"subjects"`
	Fact     string   `json:"fact"`
	Hint     string   `json:"hint"`
}

// Node is a pair of twins.
type Node struct {
	Name    fleet.NodeName   `json:"name"`
	Primary fleet.ServerName `json:"primary"` // the leader on each side
	Standby fleet.ServerName `json:"standby"`
	Shards  []string         `json:"shards"`
	// Writable is null if the primary's leader did not answer.
	Writable    *bool `json:"writable"`
	LeaseMillis int64 `json:"lease_ms"`
	// Renewing says whether etcd showed its lease being renewed. That is looked for only if no server shows a fresh lease.
	Renewing *bool `json:"renewing,omitempty"`
	// LagMillis is how old a sync point would be if it waited for this node alone.
	LagMillis        int64  `json:"lag_ms"`
	Activity         string `json:"activity"` // of the standby's agent
	RetainedWALBytes int64  `json:"retained_wal_bytes"`
	SpoolBytes       int64  `json:"spool_bytes"`
	// Secured is how far this node holds its commits durably. It is 0 if its standby's leader did not answer.
	Secured fleet.Timestamp `json:"secured"`
	Copy    *Copy           `json:"copy,omitempty"`
	Release string          `json:"release"` // of the standby's agent
}

// Refill is what a failover would need for a standby node that is dead, if it never returns.
type Refill struct {
	Node fleet.NodeName `json:"node"`
	// Partner has its second spool.
	Partner string `json:"partner"`
	// Millis is about how long an empty server would take to be filled from the archive and that spool.
	Millis int64 `json:"ms"`
}

// Copy is how far a node's copy has come in its present stage.
type Copy struct {
	Stage string `json:"stage"`
	Done  int64  `json:"done"`
	Total int64  `json:"total"`
	Rows  int64  `json:"rows"`
	Bytes int64  `json:"bytes"`
	pace.Pace
}

// Percent is of the present stage.
func (c Copy) Percent() int64 { return min(100, 100*c.Done/max(c.Total, 1)) }

// Age is AgeMillis as a duration.
func (r *Report) Age() time.Duration { return time.Duration(r.AgeMillis) * time.Millisecond }

// Copied estimates how much of the fleet's copy is done, from 0 to 1. Rows count for most, and indexes for the rest.
func (r *Report) Copied() (done float64) {
	for _, node := range r.Nodes {
		switch c := node.Copy; {
		case c == nil && (r.Point > 0 || node.Activity == string(session.Streaming)), c != nil && c.Stage == "done":
			done++
		case c != nil && c.Stage == "rows":
			done += 0.8 * float64(c.Percent()) / 100
		case c != nil && c.Stage == "indexes":
			done += 0.8 + 0.19*float64(c.Percent())/100
		}
	}
	return done / float64(max(1, len(r.Nodes)))
}
