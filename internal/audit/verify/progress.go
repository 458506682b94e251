package verify

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/statedir"
)

// progress is how far the background scan has come. One pass takes most of a day, so it is kept in state_dir, and outlives the agent.
type progress struct {
	Pass pass `json:"pass"`
	// Point was the newest sync point when the pass began. The tables with ids up to Through have been found right since.
	Point   uint64 `json:"point"`
	Through int64  `json:"through,string"`
}

// pass tells one pass from another. A handoff, a new copy and any deep verification that ends each begin a new one.
type pass struct {
	Reign    fleet.Epoch     `json:"reign"`
	CopiedAt fleet.Timestamp `json:"copied_at"`
	After    int64           `json:"after_us"`
}

func (a *audit) progressFile() string {
	return filepath.Join(a.config.StateDir, string(a.Server.Name), "verified.json")
}

// resume has the audit leave out what the present pass has verified, or begin a pass at head.
func (a *audit) resume(ctx context.Context, head uint64, last Scans) error {
	now := pass{Reign: a.role.Reign, After: last.Finished.UnixMicro()}
	if err := a.connected(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT coalesce(max(ready_at), 0) FROM tidemark.copy`).Scan(&now.CopiedAt)
	}); err != nil {
		return err
	}
	if a.progress = statedir.ReadNote[progress](a.progressFile()); a.progress == nil || a.progress.Pass != now {
		a.progress = &progress{Pass: now, Point: head}
	} else {
		a.Log.Info("the scan of stored rows goes on where it stopped", "began_at", a.progress.Point)
	}
	return nil
}

// unverified leaves out the tables of a round that the pass has behind it.
func (a *audit) unverified(round []int64) []int64 {
	return slices.DeleteFunc(round, func(id int64) bool { return a.progress != nil && id <= a.progress.Through })
}

// noteVerified is called with the tables in order of id. It stops at the first finding, which a pass that goes on must make again.
func (a *audit) noteVerified(tables []int64) {
	if a.progress == nil || len(a.found) > 0 || a.uncompared != "" {
		return
	}
	a.progress.Through = slices.Max(tables)
	if err := statedir.WriteNote(a.progressFile(), a.progress); err != nil {
		a.Log.Warn("could not note how far the scan of stored rows has come", "error", err)
	}
}
