package restore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Reload gives some tables of a standby node the rows that they had at a sync point, and touches no other. It calls empty once it has
// found that point in the archive. The tables must then be empty, and be defined as they were. conn took the term.
//
// The caller proves the result. An attempt that is interrupted must start again with empty tables.
func Reload(ctx context.Context, cfg *config.Config, server config.Server, conn *pgx.Conn, term history.Term, point fleet.Marker,
	tables map[change.TableID]bool, empty func() error, log *slog.Logger) error {
	a, it, err := Reach(ctx, cfg, server.Node, point)
	// The twin may not have archived the last moments of its time as the standby yet.
	for until := time.Now().Add(DefaultWait); err != nil && cfg.Archive.URL != "" && time.Now().Before(until) && supervise.Pause(ctx, time.Second) == nil; {
		a, it, err = Reach(ctx, cfg, server.Node, point)
	}
	if err != nil {
		return err
	}
	if err := empty(); err != nil {
		return err
	}
	jobs := cfg.Agent.CopyWorkers
	n := &node{Itinerary: it, archive: a, server: server, log: log, conn: conn, term: term, jobs: jobs, ahead: jobs, wanted: tables}
	n.scratch, n.stage = scratchOf(cfg, server), StageRows
	n.plan = plan{Salt: rand.Uint64(), SieveRows: sieveRows(refillMemory(cfg)), LoadBytes: loadBytes, Lanes: lanesFor(jobs), TableLanes: tableLanesFor(jobs)}
	defer n.closeWorkers()
	if err := n.connectWorkers(ctx); err != nil {
		return err
	}
	if err := n.forgetLoads(ctx); err != nil {
		return err
	}
	scanner := startScanner(n.Contents, jobs)
	defer scanner.stop()
	if err := n.loadRows(ctx, scanner); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, `SELECT tidemark.recheck_misplaced()`); err != nil {
		return err
	}
	log.Info("restored some tables from the archive", "tables", len(tables), "point", point.Number, "archive_bytes", n.result.ArchiveBytes)
	return n.forgetLoads(ctx)
}

func (n *node) forgetLoads(ctx context.Context) error {
	statements := n.term.Statements()
	statements.Queue(`DELETE FROM tidemark.restore_loads`)
	return n.conn.SendBatch(ctx, statements).Close()
}
