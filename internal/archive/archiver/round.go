package archiver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Small tables share a scan, up to so many pages and tables.
	sharePages  = 4096
	shareTables = 200
	// lockPatience outlasts a schema change that waits for its sync point.
	lockPatience = 10 * time.Minute
)

// round reads some tables of a base snapshot once.
type round struct {
	*baseTaker
	number  int
	named   atomic.Int64 // parts
	isNoted bool         // see attempt.go

	mu      sync.Mutex
	shares  []share
	failure error // the last error that the server gave for a table
	// interrupted are the tables whose scan gave way to a schema change. That says nothing against them.
	interrupted []int64
}

// share is what one scan has stored of its tables. With their backlog it adds up to the sync point.
type share struct {
	Tables  []int64                   `json:"tables"`
	Parts   []storedPart              `json:"parts"`
	Sums    map[change.TableID][]byte `json:"sums"`
	Backlog scan.Backlog              `json:"backlog"`
}

// run adds the tables that add up to the manifest, and gives the others. It scans them one by one, or else several together. Those of
// the round's shares so far need no scan.
func (r *round) run(ctx context.Context, tables []change.TableID, oneByOne bool) (left []change.TableID, err error) {
	if err := r.requireHistory(ctx); err != nil {
		return nil, err
	}
	stored := map[int64]bool{}
	for _, s := range r.shares {
		for _, id := range s.Tables {
			stored[id] = true
		}
	}
	loads, err := r.divide(ctx, slices.DeleteFunc(asIntegers(tables), func(id int64) bool { return stored[id] }), oneByOne)
	if err != nil {
		return nil, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(r.config.Agent.CopyWorkers)
	for _, load := range loads {
		group.Go(func() error {
			s, err := r.storeShare(groupCtx, load)
			r.mu.Lock()
			defer r.mu.Unlock()
			if err == nil {
				r.shares = append(r.shares, s)
			} else if problem.Has(err, scan.Interrupted) || database.ServerError(err).Code != "" {
				if problem.Has(err, scan.Interrupted) {
					r.interrupted = append(r.interrupted, load...)
				}
				r.failure, err = err, nil // its tables will not add up
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return r.addUp(ctx, tables)
}

// addUp stores the backlogs, and lists the parts in the order in which a restore needs them: see storeShare.
func (r *round) addUp(ctx context.Context, tables []change.TableID) (left []change.TableID, err error) {
	backlog, err := r.storeBacklogs(ctx)
	if err == nil {
		err = r.requireHistory(ctx)
	}
	if err != nil {
		return nil, err
	}
	shares, sums := append([]share{backlog}, r.shares...), checksum.Tables{}
	for _, s := range shares {
		for id, encoded := range s.Sums {
			sum, err := checksum.ParseTable(encoded)
			if err != nil {
				return nil, err
			}
			sums.Of(id, sum.Binding()).Add(sum)
		}
	}
	left = slices.DeleteFunc(slices.Clone(tables), func(id change.TableID) bool { return r.contents.Matches(id, sums.Of(id, nil)) })
	for _, s := range shares {
		right := slices.DeleteFunc(s.Tables, func(id int64) bool {
			_, isLeft := slices.BinarySearch(left, change.TableID(id))
			return isLeft
		})
		for _, part := range s.Parts {
			if len(right) > 0 {
				r.manifest.Parts = append(r.manifest.Parts, &wire.BaseManifestPart{Name: part.Name, Tables: right, Size: part.Size})
			}
		}
	}
	return left, nil
}

// divide gives the tables of each scan.
func (r *round) divide(ctx context.Context, tables []int64, oneByOne bool) (loads [][]int64, err error) {
	var id, pages, room int64
	rows, _ := r.conn.Query(ctx, `
		SELECT id, coalesce(pg_table_size(relid), 0) / current_setting('block_size')::int
		FROM unnest($1::bigint[]) id LEFT JOIN `+history.StoredTables+` t USING (id) ORDER BY id`, tables)
	_, err = pgx.ForEachRow(rows, []any{&id, &pages}, func() error {
		if len(loads) == 0 || oneByOne || pages > room || len(loads[len(loads)-1]) == shareTables {
			loads, room = append(loads, nil), sharePages
		}
		loads[len(loads)-1], room = append(loads[len(loads)-1], id), room-pages
		return nil
	})
	return loads, err
}

// storeShare scans some tables. A restore must meet the removal of a row before its creation. So the parts with the inverse of history
// come first, then those with the rows that left during the scan, and then all other rows.
func (r *round) storeShare(ctx context.Context, tables []int64) (s share, err error) {
	sums := checksum.Tables{}
	inverse, gone, rows := r.newSeries(sums, true), r.newSeries(sums, true), r.newSeries(sums, false)
	all := []*series{inverse, gone, rows}
	for _, each := range all {
		defer each.close()
	}
	reader, err := scan.Open(ctx, scan.Options{
		Server: r.server, Purpose: "archive reader", Tables: tables, Past: r.base.At.U, Queue: lockPatience,
		Count: func(table change.TableID, delta change.Flow, back bool) error {
			if back {
				return gone.add(table, delta)
			}
			return rows.add(table, delta)
		},
	})
	if err != nil {
		return s, err
	}
	defer reader.Close()
	unpaid := 0 // Only pieces are held to the rate. The changes that a renewal adds would grow with the pause.
	for _, id := range tables {
		for !reader.IsRead(change.TableID(id)) {
			if rows.bytes+gone.bytes >= partBytes {
				storeGone, storeRows, due := gone.cut(), rows.cut(), unpaid
				unpaid = 0
				err = reader.Await(ctx, func(ctx context.Context) error { return r.storeAtRate(ctx, due, storeGone, storeRows) })
			} else if unpaid > 0 {
				err = reader.Yield(ctx)
			}
			if before := rows.bytes; err == nil && !reader.IsRead(change.TableID(id)) {
				_, _, err = reader.Piece(ctx, change.TableID(id))
				unpaid += max(rows.bytes-before, 1)
			}
			if err != nil {
				return s, err
			}
		}
	}
	if err := reader.Finish(ctx); err != nil {
		return s, err
	}
	backlog, err := reader.Since(ctx, tables, r.base.At.U, false, inverse.add)
	if reader.Close(); err != nil {
		return s, err
	}
	if err := r.storeAtRate(ctx, unpaid, inverse.cut(), gone.cut(), rows.cut()); err != nil {
		return s, err
	}
	s = newShare(tables, sums, backlog, all...)
	r.noteShare(s)
	return s, nil
}

func newShare(tables []int64, sums checksum.Tables, backlog scan.Backlog, parts ...*series) share {
	s := share{Tables: tables, Sums: map[change.TableID][]byte{}, Backlog: backlog}
	for id, sum := range sums {
		s.Sums[id] = sum.AppendTo(nil)
	}
	for _, each := range parts {
		s.Parts = append(s.Parts, each.stored...)
	}
	return s
}

func (r *round) storeAtRate(ctx context.Context, bytes int, stores ...func(context.Context) error) error {
	var storing errgroup.Group
	for _, store := range stores {
		storing.Go(func() error { return store(ctx) })
	}
	if err := storing.Wait(); err != nil {
		return err
	}
	return waitFor(ctx, r.limiter, bytes)
}

// storeBacklogs goes through history once for all the shares.
func (r *round) storeBacklogs(ctx context.Context) (share, error) {
	var backlogs []scan.Backlog
	var tables []int64
	for _, s := range r.shares {
		backlogs, tables = append(backlogs, s.Backlog), append(tables, s.Backlog.Tables...)
	}
	sums := checksum.Tables{}
	inverse := r.newSeries(sums, true)
	defer inverse.close()
	err := scan.ReadBacklogs(ctx, r.conn, r.base.At.U, backlogs, inverse.add, func() error {
		if bytes := inverse.bytes; bytes >= partBytes {
			return r.storeAtRate(ctx, bytes, inverse.cut())
		}
		return nil
	})
	if err == nil {
		err = inverse.cut()(ctx)
	}
	return newShare(tables, sums, scan.Backlog{}, inverse), err
}

func (r *round) requireHistory(ctx context.Context) error {
	intact, err := historyLeadsFrom(ctx, r.conn, r.base.At.U)
	if err != nil || intact || r.ofOutline {
		return err
	}
	return problem.New(problem.Superseded, "could not finish a base snapshot: the node's history no longer leads from sync point %d", r.base.At.Number).
		WithHint("It has been promoted or copied again. Another snapshot is taken by itself.")
}

func (r *round) nextName() string { return fmt.Sprintf("%03d-%06d", r.number, r.named.Add(1)) }

func asIntegers(tables []change.TableID) []int64 {
	ids := make([]int64, len(tables))
	for i, id := range tables {
		ids[i] = int64(id)
	}
	return ids
}
