package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// oneQueryPages bounds the tables that are read by the code that serves reads at D, which needs one snapshot for all of a table.
const oneQueryPages = 2048

// endedBy gives those of the tables in $2 whose ids had been discarded by batch $1.
const endedBy = `SELECT ARRAY(SELECT table_id FROM tidemark.discarded_tables WHERE u <= $1 AND table_id = ANY ($2))`

// checkRead hashes tables as an auditor reads them at the point. It believes a mismatch only when it has seen it twice, since a migration
// may have come after it chose how to read.
func (a *audit) checkRead(ctx context.Context, tables []int64, contents history.Contents, point fleet.Marker) error {
	suspects, err := a.readAt(ctx, tables, contents, point)
	for i := 0; err == nil && i < len(suspects); i++ {
		again := a.aside()
		again.hasLastWord = true
		var wrong []Mismatch
		if wrong, err = again.readAt(ctx, []int64{int64(suspects[i].TableID)}, contents, point); err == nil && len(wrong) > 0 {
			a.report(wrong[0])
		}
	}
	return err
}

func (a *audit) readAt(ctx context.Context, tables []int64, contents history.Contents, point fleet.Marker) (wrong []Mismatch, err error) {
	t := newTally(&wire.ScanRequest{Tables: tables})
	t.bind(contents.Definitions)
	r, err := a.openReader(ctx, tables, point.U, t)
	if err != nil {
		return nil, err
	}
	defer r.close()
	if _, err := contentsAt(ctx, r, point.U); err != nil { // it may have been pruned since
		return nil, err
	}
	migrated, err := a.checkDefinitions(ctx, r, tables, contents, point.U)
	if err != nil {
		return nil, err
	}
	// After a migration the tables may no longer have the columns of that time. Their rows, and those of large tables, are put together from images.
	var byImages []int64
	refusals := map[int64]error{}
	for _, id := range tables {
		fits := false
		if !migrated {
			if fits, refusals[id], err = r.countPast(ctx, change.TableID(id), point.U); err != nil {
				return nil, err
			}
		}
		if !fits {
			byImages = append(byImages, id)
		}
	}
	if err := r.countStandby(ctx, byImages, point.U); err != nil {
		return nil, err
	}
	if err := r.finish(ctx); err != nil {
		return nil, err
	}
	if err := r.takeBackHistory(ctx, byImages, point.U); err != nil {
		return nil, err
	}
	for _, id := range tables {
		table, detail := change.TableID(id), fmt.Sprintf("Read at sync point %d, it does not have that point's checksum.", point.Number)
		if refusals[id] != nil {
			detail = fmt.Sprintf("It cannot be read at sync point %d: %v.", point.Number, refusals[id])
		}
		if refusals[id] != nil || t.unreadable[table] != "" || t.sums[table].Digest() != recorded(contents, table) {
			wrong = append(wrong, inTable(contents.Definitions[table], InStandby, detail))
		}
	}
	return wrong, nil
}

// countPast counts a table through the code that serves reads at D, if it fits into one query. Damage can make that code refuse.
func (r *reader) countPast(ctx context.Context, id change.TableID, u fleet.Timestamp) (fits bool, refusal, err error) {
	if err := r.yield(ctx); err != nil || !r.Has(id) {
		return false, nil, err
	}
	if _, pages, err := r.Size(ctx, id); err != nil || pages > oneQueryPages {
		return false, nil, err
	}
	err = r.charged(func() error {
		rows, _ := r.Query(ctx, `SELECT tidemark.pieces(tidemark.images_at($1, $2))`, int64(id), int64(u))
		return database.EachDelta(rows, nil, func(delta change.Flow) error { return r.count(id, delta, false) })
	})
	if isDamage(err) {
		return true, fmt.Errorf("%s", database.ServerError(err).Message), r.GiveUp(ctx, id)
	}
	return true, nil, err
}

// countStandby counts the stored rows of those of the tables that were in use at u, or have been since.
func (r *reader) countStandby(ctx context.Context, tables []int64, u fleet.Timestamp) error {
	var ended []int64
	if err := r.QueryRow(ctx, endedBy, int64(u), tables).Scan(&ended); err != nil {
		return err
	}
	for _, id := range tables {
		if slices.Contains(ended, id) {
			continue
		}
		if err := r.countStored(ctx, change.TableID(id), func(err error) bool {
			e := database.ServerError(err)
			if e.SeverityUnlocalized == "ERROR" && (strings.HasPrefix(e.Code, "XX") || strings.HasPrefix(e.Code, "58")) {
				r.tally.unreadable[change.TableID(id)] = e.Message
			}
			return r.tally.unreadable[change.TableID(id)] != ""
		}); err != nil {
			return err
		}
	}
	return nil
}

// settleAt ends a scan that has counted the standby's rows as they are now, and has finished. It takes the tally back to u, which had
// these contents. past is the one that the reader was opened with.
func (a *audit) settleAt(ctx context.Context, r *reader, tables []int64, past, u fleet.Timestamp, contents history.Contents) error {
	if err := a.confirmBindings(r.tally, contents.Definitions); err != nil {
		return err
	}
	var lacksColumn bool
	if err := r.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.dropped_columns WHERE table_id = ANY ($1) AND u > $2 AND u <= $3)`,
		tables, int64(u), int64(past)).Scan(&lacksColumn); err != nil {
		return err
	} else if lacksColumn {
		return problem.New(Interrupted, "could not finish a scan: a column was dropped as it ended").WithHint(afterMigration)
	}
	if _, err := a.checkDefinitions(ctx, r, tables, contents, u); err != nil {
		return err
	}
	return r.takeBackHistory(ctx, tables, u)
}

// takeBackHistory takes the tables' changes above u out of the tally. It ends the scan. The connection is then in a transaction whose lock
// on tidemark.batches keeps a new copy from beginning.
func (r *reader) takeBackHistory(ctx context.Context, tables []int64, u fleet.Timestamp) error {
	var ended []int64 // files that were set aside by then count for nothing
	if err := r.QueryRow(ctx, endedBy, int64(u), tables).Scan(&ended); err != nil {
		return err
	}
	takeBack := func(id change.TableID, delta change.Flow) error {
		return r.charged(func() error { return r.count(id, delta, true) })
	}
	whole := len(r.tally.salt) > 0 && len(r.tally.sums[change.TableID(tables[0])].Binding()) > 0 // a sketch counts the whole rows of one table
	backlog, err := r.Since(ctx, tables, u, whole, takeBack)
	if err != nil {
		return err
	}
	if _, err := r.Exec(ctx, `COMMIT; RESET lock_timeout`); err != nil {
		return err
	}
	if err := scan.ReadBacklogs(ctx, r.Conn, u, []scan.Backlog{backlog}, takeBack, func() error { return r.meter.spend(ctx, 0) }); err != nil {
		return err
	}
	if _, err := r.Exec(ctx, `BEGIN READ ONLY`); err != nil {
		return err
	}
	if batch, _, err := history.Newest(ctx, r, u); err != nil {
		return err
	} else if batch.U != u {
		return problem.New(problem.NoSuchPoint, "cannot find U = %v in this node's history any more", u).
			WithHint(`It may be past retention.history. "tidemark restore" reaches older sync points.`)
	}
	err = r.hashing.Wait()
	for _, id := range ended {
		r.tally.sums[change.TableID(id)] = r.tally.blank(nil)
	}
	return err
}
