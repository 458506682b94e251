package restore

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// Refill restores the origin of a reign into a node of the new primary that lacks it, and opens the node's books there.
// The node can then be promoted like the others. It gives up what the node has only once the archive's rows have been
// found to add up and have been restored here once, in a rehearsal. It goes on where it stopped after an error.
func Refill(ctx context.Context, cfg *config.Config, server config.Server, conn *pgx.Conn, role fleet.Role, log *slog.Logger) error {
	a, it, err := Reach(ctx, cfg, server.Node, role.Origin())
	if err != nil {
		return err
	}
	if err := database.RequireLocale(ctx, conn, server.Name, database.Locale(it.Manifest.Locale)); err != nil {
		return err
	}
	n := &node{Itinerary: it, archive: a, server: server, log: log, conn: conn, jobs: cfg.Agent.CopyWorkers, ahead: cfg.Agent.CopyWorkers}
	if n.term, err = history.TakeTerm(ctx, conn); err != nil {
		return err
	}
	// Under the term, so that this cannot be an agent that slept through the promotion.
	if state, err := database.ReadState(ctx, conn); err != nil {
		return err
	} else if state.Side != fleet.Standby || state.Reign >= role.Reign {
		return problem.New(problem.Superseded, "cannot refill server %q: it is the %s of reign %d", server.Name, state.Side, state.Reign).
			WithHint("This passes by itself once the agent has heard of the handoff.")
	}
	sums, err := n.replaceTables(ctx, cfg)
	if err != nil {
		return err
	}
	resume, err := a.ResumeAt(ctx, n.Itinerary)
	if err != nil {
		return err
	}
	n.refillMarkers(ctx, cfg, role.Origin())
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := history.Start(ctx, tx, n.term, history.State{Position: fleet.Position{U: role.Origin().U}, Contents: n.Contents, Sums: sums}); err != nil {
			return err
		}
		if err := history.SaveMarkers(ctx, tx, []fleet.Marker{role.Origin()}); err != nil {
			return err
		}
		statements := &pgx.Batch{}
		statements.Queue(`DELETE FROM tidemark.refilled`)
		statements.Queue(`INSERT INTO tidemark.refilled (u, resume) VALUES ($1, $2)`, int64(role.Origin().U), int64(resume))
		n.queueEndOfSecrets(statements)
		schema.QueuePruneMadeTables(statements)
		if err := tx.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `DELETE FROM tidemark.restore; DELETE FROM tidemark.restore_loads; DELETE FROM tidemark.copy; DELETE FROM tidemark.waived_rehearsals`)
		return err
	})
}

// Salvage restores a sync point into a standby node that has lost it, and opens the node's books there, at a position in the twin's
// log. conn took the term. Like Refill it rehearses first if the node has tables, and goes on where it stopped after an error.
func Salvage(ctx context.Context, cfg *config.Config, server config.Server, conn *pgx.Conn, term history.Term, point fleet.Marker, at fleet.Position,
	log *slog.Logger) error {
	a, it, err := Reach(ctx, cfg, server.Node, point)
	if err != nil {
		return err
	}
	return salvage(ctx, cfg, server, conn, term, a, it, at, true, log)
}

// SalvageBy is Salvage for any itinerary. Its marker has no number if it ends at a batch that is no sync point.
func SalvageBy(ctx context.Context, cfg *config.Config, server config.Server, conn *pgx.Conn, term history.Term, a *archive.Archive, it *archive.Itinerary,
	at fleet.Position, log *slog.Logger) error {
	return salvage(ctx, cfg, server, conn, term, a, it, at, false, log)
}

// salvage takes the earlier markers from a too, if withMarkers says that it has them.
func salvage(ctx context.Context, cfg *config.Config, server config.Server, conn *pgx.Conn, term history.Term, a *archive.Archive, it *archive.Itinerary,
	at fleet.Position, withMarkers bool, log *slog.Logger) error {
	if err := database.RequireLocale(ctx, conn, server.Name, database.Locale(it.Manifest.Locale)); err != nil {
		return err
	}
	defer database.StartEndingBlockers(ctx, server, cfg.Agent.ReaderPatience, log)()
	n := &node{Itinerary: it, archive: a, server: server, log: log, conn: conn, term: term, jobs: cfg.Agent.CopyWorkers, ahead: cfg.Agent.CopyWorkers}
	sums, err := n.replaceTables(ctx, cfg)
	if err != nil {
		return err
	}
	// The batches that the node seals again must get the links that their markers have.
	batch, err := a.BatchAt(ctx, n.Itinerary)
	if err != nil {
		return err
	}
	if withMarkers {
		n.refillMarkers(ctx, cfg, it.Marker)
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := history.Start(ctx, tx, term, history.State{Position: at, Contents: n.Contents, Sums: sums, Link: fleet.DigestFrom(batch.GetLink())}); err != nil {
			return err
		}
		if it.Marker.Number != 0 {
			if err := history.SaveMarkers(ctx, tx, []fleet.Marker{it.Marker}); err != nil {
				return err
			}
		}
		statements := &pgx.Batch{}
		n.queueEndOfSecrets(statements)
		schema.QueuePruneMadeTables(statements)
		initcopy.QueueSalvaging(statements, at.U, n.hasSecrets())
		statements.Queue(`DELETE FROM tidemark.restore`)
		statements.Queue(`DELETE FROM tidemark.restore_loads`)
		return tx.SendBatch(ctx, statements).Close()
	})
}

// replaceTables restores the itinerary in place of what the node holds, or goes on with that.
func (n *node) replaceTables(ctx context.Context, cfg *config.Config) (sums checksum.Tables, err error) {
	n.scratch = scratchOf(cfg, n.server)
	if err := n.openUnlessWaived(ctx, cfg); err != nil {
		return nil, err
	}
	if n.record, err = readRecord(ctx, n.conn); err != nil {
		return nil, err
	}
	if n.stage == StageDone || !n.continues(n.record, "") {
		if err := schema.MayRefill(ctx, n.conn, n.server); err != nil {
			return nil, err
		}
		if err := prove(ctx, n.archive, n.Itinerary, n.scratch); err != nil {
			return nil, err
		}
		// A prepared batch would keep the rehearsal waiting. It is not the origin's, or the node would need no refill.
		if _, _, err := history.Settle(ctx, n.conn, n.term, math.MinInt64); err != nil {
			return nil, err
		}
		if err := n.rehearseRefill(ctx, cfg); err != nil {
			return nil, err
		}
		// The rehearsal takes as long as a restore, and an operator may have made a table meanwhile.
		if err := schema.MayRefill(ctx, n.conn, n.server); err != nil {
			return nil, err
		}
		statements := n.term.Statements()
		if !n.hasSecrets() {
			initcopy.QueueKeepSecrets(statements, n.Marker.U)
		}
		if err := n.conn.SendBatch(ctx, statements).Close(); err != nil {
			return nil, err
		}
		if err := initcopy.Reset(ctx, n.conn, n.term); err != nil {
			return nil, err
		}
		statements = n.term.Statements()
		n.queueRecord(statements, "", refillMemory(cfg))
		if err := n.conn.SendBatch(ctx, statements).Close(); err != nil {
			return nil, err
		}
	}
	n.log.Warn("refilling the node from the archive", "point", n.Point, "base", n.Base.At.Number, "segments", len(n.Legs))
	defer n.closeWorkers()
	if err := n.connectWorkers(ctx); err != nil {
		return nil, err
	}
	return n.run(ctx)
}

// refillMemory is the part of an agent's memory that the sieves may take.
func refillMemory(cfg *config.Config) int64 { return int64(cfg.Agent.MemoryMiB) << 20 / 2 }

// refillMarkers gives the node as much of the ledger before the base as the other nodes keep, if that leads to the base.
func (n *node) refillMarkers(ctx context.Context, cfg *config.Config, base fleet.Marker) {
	if err := copyMarkers(ctx, n.archive, n.server.Node, n.conn, base, cfg.Retention.History); err != nil {
		n.log.Warn("the node's table of sync points will have a gap", "error", err) // which is no reason to keep it closed
	}
}

func copyMarkers(ctx context.Context, a *archive.Archive, node fleet.NodeName, conn *pgx.Conn, base fleet.Marker, kept time.Duration) error {
	view, err := a.ViewFor(ctx, node)
	if err != nil {
		return err
	}
	last, _, _ := view.MarkerAt(ctx, max(view.Horizon(), base.U-fleet.Timestamp(kept.Microseconds())).Time()) // zero if none is that old
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		for last.Number < base.Number {
			markers, err := view.Markers(ctx, last.Number+1, int(min(base.Number-last.Number, archive.MaxSegmentMarkers)))
			if err != nil {
				return err
			}
			if len(markers) == 0 || last.Number > 0 && !markers[0].Follows(last) {
				break
			}
			if err := history.SaveMarkers(ctx, tx, markers); err != nil {
				return err
			}
			last = markers[len(markers)-1]
		}
		if last.Hash() != base.Hash() {
			return fmt.Errorf("the archive's markers lead to %d, and not to the base", last.Number)
		}
		return nil
	})
}

// Reach finds one node's way to a published marker. A route that ends in it vouches for all that comes before.
func Reach(ctx context.Context, cfg *config.Config, name fleet.NodeName, m fleet.Marker) (*archive.Archive, *archive.Itinerary, error) {
	a, err := archive.Open(cfg)
	if err != nil {
		return nil, nil, err
	}
	catalog, err := a.CatalogFrom(ctx, name, m.Number)
	if err != nil {
		return nil, nil, err
	}
	it, err := a.Itinerary(ctx, catalog, m)
	return a, it, err
}
