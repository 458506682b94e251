package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// sideTable is replicated like any other, but is no part of the payments data. A scenario that uses it judges it.
const sideTable = "side.items"

// bulkPatience bounds a wait for gigabytes to be replicated.
const bulkPatience = 30 * time.Minute

// createSideTable makes it on every node, with a key "id" and these columns.
func (r *Run) createSideTable(ctx context.Context, columns string) error {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		if err := trial.Exec(ctx, server.Conninfo, "CREATE SCHEMA side; CREATE TABLE "+sideTable+" (id bigint PRIMARY KEY, "+columns+")"); err != nil {
			return err
		}
	}
	_, err := r.AwaitFresh(ctx)
	return err
}

// expectSideRows checks that a fresh sync point has the primary's side tables, and that they hold this many rows.
func (r *Run) expectSideRows(ctx context.Context, rows int64) error {
	point, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	var total int64
	for node, server := range r.Lab.Leaders(r.Primary()) {
		want, err := trial.Ask[[]int64](ctx, server.Conninfo, sideSummary(sideTable))
		if err != nil {
			return err
		}
		got, err := r.sideSummaryAt(ctx, node, point)
		if err != nil {
			return err
		}
		if got[0] != want[0] || got[1] != want[1] {
			return fmt.Errorf("%s has the count and hash %v on %s, but %v at sync point %d", sideTable, want, server.Name, got, point.Number)
		}
		total += got[0]
	}
	if total != rows {
		return fmt.Errorf("%s has %d rows on all nodes, and should have %d", sideTable, total, rows)
	}
	return nil
}

func sideSummary(source string) string {
	return "SELECT ARRAY[count(*), coalesce(sum(hash_record(t)), 0)] FROM " + source + " t"
}

func (r *Run) sideSummaryAt(ctx context.Context, node int, point oracle.Sighting) (summary []int64, err error) {
	source := fmt.Sprintf("tidemark.at(NULL::%s, %d)", sideTable, point.D)
	// The marker reaches the standby's tables a moment after it is published.
	err = trial.Until(ctx, bulkPatience, func(ctx context.Context) (err error) {
		summary, err = trial.Ask[[]int64](ctx, r.Lab.Leaders(r.Standby())[node].Conninfo, sideSummary(source))
		return err
	})
	return summary, err
}

// keepPublishing fails if sync points stop covering the primary's clock at any time in this span.
func (r *Run) keepPublishing(ctx context.Context, length time.Duration) error {
	for end := time.Now().Add(length); ; {
		if _, err := r.AwaitFresh(ctx); err != nil || time.Now().After(end) {
			return err
		}
		if err := trial.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// expectCommits waits until the primary has acknowledged another second's worth of the load. Trouble with replication
// must never stop that.
func (r *Run) expectCommits(ctx context.Context) error {
	want := r.Load.Counts().Acknowledged + r.Load.Rate()
	return trial.Until(ctx, trial.Patience, func(context.Context) error {
		if r.Load.Counts().Acknowledged < want {
			return fmt.Errorf("the primary has stopped acknowledging transfers (last error: %v)", r.Load.LastError())
		}
		return nil
	})
}

// catchUp is Recover after a long stall. It notes when the age is under a second again, if that is within a minute.
func (r *Run) catchUp(ctx context.Context) error {
	healed := time.Now()
	if err := r.Recover(ctx); err != nil {
		return err
	}
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		asked := time.Now()
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		if time.Since(asked) < time.Second {
			r.Note("age_under_1s_after_ms", time.Since(healed).Milliseconds())
			break
		}
	}
	return nil
}

// fleetStatus is what scenarios use of "tidemark status --json".
type fleetStatus struct {
	Coordinator string
	HoldingBack []holdup `json:"holding_back"`
	Nodes       []struct {
		Name       string
		SpoolBytes int64 `json:"spool_bytes"`
		Secured    int64 `json:"secured,string"`
		Copy       *copyStatus
	}
}

type copyStatus struct {
	Stage             string
	Done, Total, Rows int64
}

type holdup struct {
	Node, Stage, Code, Cause string
	Shards                   []string
}

// awaitStatus asks from the standby's region until the status shows what is wanted.
func (r *Run) awaitStatus(ctx context.Context, what string, shows func(fleetStatus) bool) (seen fleetStatus, err error) {
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		seen = fleetStatus{}
		err := r.Tidemark(ctx, r.Standby(), &seen, "status")
		if shows(seen) {
			return nil
		}
		return fmt.Errorf("status does not show %s: %+v (%v)", what, seen, err)
	})
	return seen, err
}

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}
