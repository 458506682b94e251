package verify

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// openEvery is how often the agent looks for provisional tables, while its applier says that there are any.
const openEvery = 250 * time.Millisecond

// Openings is where the node's applier gets the opening sums of provisional tables.
func (s *Service) Openings() *history.Openings { return &s.openings }

// findOpenings scans both twins' rows of each provisional table. It runs even if background verification is off, since
// nothing else can prove such a table's contents.
func (s *Service) findOpenings(ctx context.Context, newAudit func() *audit) error {
	defer s.noteOpeningError(nil)
	s.openings.KeepOnly(nil)
	// The first look finds what an earlier agent left in quarantine.
	for pause, unfinished := openEvery, true; supervise.Pause(ctx, pause) == nil; {
		pause = openEvery
		if len(s.openings.Wanted()) == 0 && !unfinished {
			continue
		}
		a, started := newAudit(), time.Now()
		var err error
		unfinished, err = s.scanProvisional(ctx, a)
		s.noteOpeningError(err)
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("could not find the opening sums of provisional tables, and will try again", "error", err)
			pause, unfinished = guardEvery, true
		} else if len(a.found) > 0 { // the twins differ, and will until somebody repairs them
			pause = max(guardEvery, guardRest*time.Since(started))
		}
	}
	return context.Cause(ctx)
}

func (s *Service) noteOpeningError(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.openingErr = err
}

// scanProvisional compares those provisional tables whose opening sums it lacks. It reports whether any table was unproved, so
// that a later look may have to let it out of quarantine.
func (s *Service) scanProvisional(ctx context.Context, a *audit) (unfinished bool, err error) {
	var contents history.Contents
	var unproved, gone []int64
	err = a.connected(ctx, func(conn *pgx.Conn) (err error) {
		if err := conn.QueryRow(ctx, `
			SELECT ARRAY(SELECT table_id FROM tidemark.quarantine WHERE damaged = $1),
			       ARRAY(SELECT table_id FROM tidemark.quarantine WHERE damaged = $1 AND table_id NOT IN (SELECT id FROM tidemark.tables))`, InEither).
			Scan(&unproved, &gone); err != nil {
			return err
		}
		if len(unproved) > 0 || len(s.openings.Wanted()) > 0 {
			_, contents, err = newestPublished(ctx, conn)
		}
		return err
	})
	if problem.Has(err, problem.NoSuchPoint) {
		return len(unproved) > 0, nil // it has no sync point yet
	} else if err != nil {
		return true, err
	}

	provisional, wanted := contents.ProvisionalTables(), history.NewContents()
	s.openings.KeepOnly(provisional)
	for _, id := range provisional {
		if s.openings.Of(id) == nil || slices.Contains(unproved, int64(id)) {
			wanted.Definitions[id], wanted.Tables[id] = contents.Definitions[id], contents.Tables[id]
		}
	}
	for _, id := range unproved {
		// It has become empty, or has been made equal to its twin. An id that is newer than the contents must stay.
		if _, defined := contents.Definitions[change.TableID(id)]; defined && !contents.Provisional(change.TableID(id)) {
			gone = append(gone, id)
		}
	}
	if len(unproved) > 0 { // this also copies to etcd an entry that a schema change has passed on to a new id
		err = a.amendQuarantine(ctx, func(statements *pgx.Batch) { queueProved(statements, gone) })
	}
	for _, round := range rounds(wanted, "") {
		var c comparison
		if err == nil {
			err = a.inParts(ctx, round, func(part []int64) (err error) {
				c, err = a.compareOnce(ctx, &wire.ScanRequest{Tables: part})
				return err
			}, func(part []int64) error {
				for i, id := range part {
					if place := c.place(i, change.TableID(id)); place != "" {
						a.report(inTable(c.contents.Definitions[change.TableID(id)], place, ""))
					}
				}
				return a.judgeProvisional(ctx, part, c)
			})
		}
	}
	return len(unproved) > 0 || len(a.found) > 0, err
}

// placeProvisional is place for a table of which only the count was recorded.
func (c comparison) placeProvisional(i int, id change.TableID) Place {
	agree, counted := fleet.DigestFrom(c.primary.Digests[i]) == c.standby.sums[id].Digest(), c.contents.Holds(id, c.standby.sums[id])
	switch {
	case agree && counted:
		return ""
	case counted:
		return InEither
	case agree:
		return InBoth
	}
	return InStandby
}

// judgeProvisional acts on what a comparison says of provisional tables. Where the twins agree it finds the opening sum, and
// where they do not it puts the table in quarantine.
func (a *audit) judgeProvisional(ctx context.Context, tables []int64, c comparison) error {
	var agreed, differing []int64
	for i, table := range tables {
		if id := change.TableID(table); !c.contents.Provisional(id) || c.gone[id] {
			continue
		} else if c.place(i, id) == "" {
			agreed = append(agreed, table)
		} else {
			differing = append(differing, table)
			a.Log.Error("the twins' rows of a provisional table differ, so it is in quarantine", "table", c.contents.Definitions[id], "hint", `Run "tidemark verify --deep".`)
		}
	}
	if len(agreed)+len(differing) == 0 {
		return nil
	}
	if err := a.amendQuarantine(ctx, func(statements *pgx.Batch) {
		queueProved(statements, agreed)
		for _, id := range differing {
			a.queueQuarantine(statements, inTable(c.contents.Definitions[change.TableID(id)], InEither, ""), math.MaxInt64)
			// A schema change may have given the table another id since it was read.
			statements.Queue(`SELECT tidemark.pass_on_quarantine($1)`, id)
		}
	}); err != nil || len(agreed) == 0 {
		return err
	}
	var recorded checksum.Sums
	if err := a.connected(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) (err error) {
			recorded, err = history.SumsAt(ctx, tx, agreed, c.u)
			return err
		})
	}); err != nil {
		return err
	}
	for id, sum := range recorded {
		// If not, the id has ended or its history has been pruned, and a later scan will do. Damaged history is for the walk to report.
		if c.contents.Records(id, sum) {
			opening := *c.standby.sums[id]
			opening.Subtract(sum)
			a.openings.Offer(id, &opening)
			a.Log.Info("both twins hold the same rows of a provisional table", "table", c.contents.Definitions[id], "rows", sum.Rows)
		}
	}
	return nil
}

func queueProved(statements *pgx.Batch, tables []int64) {
	statements.Queue(`DELETE FROM tidemark.quarantine WHERE damaged = $1 AND table_id = ANY ($2)`, InEither, tables)
}
