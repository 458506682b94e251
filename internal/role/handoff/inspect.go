package handoff

import (
	"context"
	"encoding/json"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Findings are what one node's leader shows of the things that would keep it closed, or have it answer wrongly, after a failover.
// Any viewer may read them, so they hold names and no values.
type Findings struct {
	// Outdated are a few of the collations that have changed under its indexes.
	Outdated []string `json:"outdated,omitempty"`
	// Misplaced says why its rows may lie in the wrong partitions.
	Misplaced string `json:"misplaced,omitempty"`
	// Misbuilt is an object that its copy could not rebuild as the primary has it.
	Misbuilt string `json:"misbuilt,omitempty"`
	// BlockedBy is a prepared transaction of another database that keeps it from raising its transaction ids.
	BlockedBy string `json:"blocked_by,omitempty"`
	// Unsynced says that fsync is off, under which a primary refuses writes.
	Unsynced bool `json:"unsynced,omitempty"`

	// The rest is set only by an Inspector. A command has its own ways to ask for it, which also cover a node that is silent.

	Reign fleet.Epoch `json:"reign"`
	// Applied is the U of the newest batch when the inspection began. It is 0 if the inspection left something out.
	Applied fleet.Timestamp `json:"applied,omitempty"`
	// Guessed are a few of the sequences whose gap needs consent.
	Guessed []history.ShortGap `json:"guessed,omitempty"`
	// FirstUnbroken and UnbasedFrom are those of package archiver.
	FirstUnbroken uint64          `json:"first_unbroken,omitempty"`
	UnbasedFrom   fleet.Timestamp `json:"unbased_from,omitempty"`
}

type inspected struct {
	name fleet.NodeName
	Findings
}

// mostNamed bounds each list in the Findings.
const mostNamed = 3

const unsyncedSQL = `SELECT current_setting('fsync') <> 'on'`

// inspect looks at a leader that would open with the rows at u. It gives what it has found so far with an error too.
func inspect(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp, course fleet.Course) (found Findings, err error) {
	if err := conn.QueryRow(ctx, unsyncedSQL).Scan(&found.Unsynced); err != nil {
		return found, err
	}
	outdated, err := database.OutdatedCollations(ctx, conn)
	if err != nil {
		return found, err
	}
	for _, c := range outdated[:min(len(outdated), mostNamed)] {
		found.Outdated = append(found.Outdated, c.String())
	}
	if found.BlockedBy, err = findBlockingPrepared(ctx, conn, u, course); err != nil {
		return found, err
	}
	if found.Misbuilt, err = verify.Misbuilt(ctx, conn); err != nil {
		return found, err
	}
	found.Misplaced, err = verify.DoubtedPlacement(ctx, conn)
	return found, err
}

// inspect notes in the plan the findings of every node that has answered the scout.
//
// A node that fails to say is passed over, since it makes the same checks itself before it opens. On the course Back it opens as a
// primary does after a restart, so there its error counts.
func (s *scout) inspect(ctx context.Context, plan *Plan) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	plan.inspected = make([]inspected, len(s.nodes))
	failures := make([]error, len(s.nodes))
	course := plan.Course
	if course == fleet.Across && plan.Head.Epoch < plan.Role.Reign {
		course = fleet.Back // any return raises the transaction ids as far
	}
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		plan.inspected[i].name = n.node.Name
		if n.conn != nil {
			asking.Go(func() { plan.inspected[i].Findings, failures[i] = inspect(ctx, n.conn, s.head.U, course) })
		}
	}
	asking.Wait()
	for i, err := range failures {
		if err != nil && plan.Course == fleet.Back {
			return cannotReturn(plan.Role).WithDetail("%s could not be inspected: %v. Nothing was changed.", s.nodes[i].node.Name, err)
		}
	}
	return nil
}

// Inspector keeps a standby's leader ready for a failover, in the background: it tries out its sequences, and notes its Findings. So
// neither "status" nor a promotion has to wait for that. The zero Inspector is ready, and is safe for concurrent use.
type Inspector struct {
	newest atomic.Pointer[inspection]
}

type inspection struct {
	findings []byte
	expires  time.Time
}

const (
	// An Inspector rests for restPerWork times as long as its last look took, within the two bounds.
	restPerWork               = 50
	shortestRest, longestRest = 2 * time.Second, time.Minute
	// findingsLast is how long findings are still shown once the next are due.
	findingsLast = 30 * time.Second
)

// Findings gives the JSON of the newest, or nil if none are recent.
func (in *Inspector) Findings() []byte {
	if newest := in.newest.Load(); newest != nil && time.Now().Before(newest.expires) {
		return newest.findings
	}
	return nil
}

// Run inspects until it fails, or ctx ends. It runs the application's code, so ctx must end at a failover's first fence.
func (in *Inspector) Run(ctx context.Context, server config.Server, role fleet.Role) error {
	conn, err := database.Connect(ctx, server, "inspect")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// A trial must end with this agent too. It can be made again, so it does not keep its locks while a replica is away.
	if _, err := conn.Exec(ctx, `SET client_connection_check_interval = 100; SET synchronous_commit = local`); err != nil {
		return err
	}
	// A trial could hold up the batches that a switchover waits for. But if they stop coming, the primary may have been lost amid it.
	if role.Phase == fleet.Draining {
		if err := restUnlessApplyStops(ctx, conn, longestRest, 0); err != nil {
			return err
		}
	}
	for {
		began := time.Now()
		found, err := inspectFully(ctx, conn, role)
		if err != nil {
			return err
		}
		text, err := json.Marshal(found)
		if err != nil {
			return err
		}
		took := time.Since(began)
		rest := min(max(restPerWork*took, shortestRest), longestRest)
		if found.FirstUnbroken == 0 { // the copy has no sync point yet, so what it shows is about to change
			rest = shortestRest
		}
		in.newest.Store(&inspection{text, time.Now().Add(rest + 2*took + findingsLast)})
		if err := restUnlessApplyStops(ctx, conn, rest, found.Applied); err != nil {
			return err
		}
	}
}

// restUnlessApplyStops cuts a rest short if the node has applied more since it was inspected, and then stands still. The primary may have been
// lost, and an automatic failover waits for an inspection of the very rows that it would promote.
func restUnlessApplyStops(ctx context.Context, conn *pgx.Conn, rest time.Duration, inspected fleet.Timestamp) error {
	for last := inspected; rest > 0; rest -= time.Second {
		if err := supervise.Pause(ctx, min(rest, time.Second)); err != nil {
			return err
		}
		newest, _, err := history.Newest(ctx, conn, math.MaxInt64)
		if err != nil || newest.U == last && last != inspected {
			return err
		}
		last = newest.U
	}
	return nil
}

func inspectFully(ctx context.Context, conn *pgx.Conn, role fleet.Role) (Findings, error) {
	newest, applies, err := history.Newest(ctx, conn, math.MaxInt64)
	if err != nil || !applies { // it is being copied
		return Findings{}, err
	}
	found, err := inspect(ctx, conn, newest.U, fleet.Across)
	if err != nil {
		return found, err
	}
	found.Reign, found.Applied = role.Reign, newest.U
	if err := history.TrySequences(ctx, conn); err != nil {
		return found, err
	}
	// The gap grows for as long as the primary is lost, and these findings may be a minute old by the opening.
	short, err := history.ShortGaps(ctx, conn, promote.SequenceGap(max(time.Since(newest.U.Time()), role.Lease))+history.GapOfAMinute)
	if err != nil {
		return found, err
	}
	for _, gap := range short {
		// One that is untried has come since a moment ago, and a command would try it first. An automatic failover cannot.
		if gap.Untried() {
			found.Applied = 0
		} else if gap.NeedsConsent() && len(found.Guessed) < mostNamed {
			found.Guessed = append(found.Guessed, gap)
		}
	}
	first, err := archiver.FirstUnbroken(ctx, conn)
	if err != nil {
		return found, err
	}
	found.FirstUnbroken = first.Number
	found.UnbasedFrom, err = archiver.UnbasedFrom(ctx, conn, role)
	return found, err
}
