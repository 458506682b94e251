package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// partPages is 32 MiB of a table. It bounds how long a schema change can be kept waiting for a table's lock.
	partPages = 4096
	// partTables bounds the small tables that share a part.
	partTables = 200
)

// round reads some tables of a base snapshot under one database snapshot.
type round struct {
	*baseTaker
	number int
	export string

	mu      sync.Mutex
	sums    checksum.Tables
	failure error // the last error that the server gave for a table
}

// piece is a range of a table's pages.
type piece struct {
	table        change.TableID
	first, pages int64
}

// run adds the tables that add up to the manifest, and gives the others.
func (r *round) run(ctx context.Context, tables []change.TableID) (left []change.TableID, err error) {
	r.sums = checksum.Tables{}
	// It holds no lock, so it keeps nothing waiting but vacuum.
	holder, err := database.Connect(ctx, r.server, "archive snapshot")
	if err != nil {
		return nil, err
	}
	defer database.Close(holder)
	if _, err := holder.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`); err != nil {
		return nil, err
	}
	if err := holder.QueryRow(ctx, `SELECT pg_export_snapshot()`).Scan(&r.export); err != nil {
		return nil, err
	}
	loads, err := r.divide(ctx, tables)
	if err != nil {
		return nil, err
	}

	parts := make([]*wire.BaseManifestPart, 1+len(loads))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(r.config.Agent.CopyWorkers)
	for i := range parts {
		parts[i] = &wire.BaseManifestPart{Name: fmt.Sprintf("%03d-%06d", r.number, i)}
		holds, read := tables, r.readInverse
		if i > 0 {
			holds, read = nil, func(ctx context.Context, conn *pgx.Conn, _ []change.TableID, add adder) error {
				return r.readPieces(ctx, conn, loads[i-1], add)
			}
			for _, p := range loads[i-1] {
				holds = append(holds, p.table)
			}
		}
		for _, id := range holds {
			parts[i].Tables = append(parts[i].Tables, int64(id))
		}
		group.Go(func() error { return r.storePart(groupCtx, parts[i], holds, read) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	found := history.NewContents()
	for _, id := range tables {
		if found.SetTable(id, r.sums.Of(id, nil)); found.Tables[id] != r.contents.Tables[id] {
			left = append(left, id)
		}
	}
	for _, part := range parts {
		part.Tables = slices.DeleteFunc(part.Tables, func(id int64) bool {
			_, isLeft := slices.BinarySearch(left, change.TableID(id))
			return isLeft
		})
		if len(part.Tables) > 0 && part.Size > 0 {
			r.manifest.Parts = append(r.manifest.Parts, part)
		}
	}
	return left, nil
}

// divide cuts the tables into the pieces of each part. A table that has been dropped has none.
func (r *round) divide(ctx context.Context, tables []change.TableID) (loads [][]piece, err error) {
	var id, length, room int64
	rows, _ := r.conn.Query(ctx, `
		SELECT id, coalesce(pg_relation_size(relid), 0) / current_setting('block_size')::int FROM `+history.StoredTables+` t WHERE id = ANY ($1) ORDER BY id`, asIntegers(tables))
	_, err = pgx.ForEachRow(rows, []any{&id, &length}, func() error {
		for first := int64(0); first < length; first += partPages {
			p := piece{change.TableID(id), first, min(partPages, length-first)}
			if p.pages > room || len(loads[len(loads)-1]) == partTables {
				loads, room = append(loads, nil), partPages
			}
			loads[len(loads)-1], room = append(loads[len(loads)-1], p), room-p.pages
		}
		return nil
	})
	return loads, err
}

// adder puts a delta, or its inverse, into a part.
type adder func(table change.TableID, delta change.Flow, inverse bool) error

// storePart writes what read gives. If the server cuts that short, the part is dropped, and its tables will not add up.
func (r *round) storePart(ctx context.Context, part *wire.BaseManifestPart, tables []change.TableID,
	read func(context.Context, *pgx.Conn, []change.TableID, adder) error) error {
	w, err := r.archive.Create(r.base.PartKey(part.Name), r.scratch)
	if err != nil {
		return err
	}
	defer w.Close()
	conn, err := database.Connect(ctx, r.server, "archive reader")
	if err != nil {
		return err
	}
	sums, bytes := checksum.Tables{}, 0
	_, err = conn.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '`+r.export+`'`)
	if err == nil {
		err = read(ctx, conn, tables, func(table change.TableID, delta change.Flow, inverse bool) error {
			sum := checksum.NewTable(r.contents.Definitions[table].Binding)
			err := sum.Watch(delta, func(delta change.Flow) error {
				size, err := w.Delta(0, table, delta, inverse)
				bytes += size
				return err
			})
			if inverse {
				sums.Of(table, sum.Binding()).Subtract(sum)
			} else {
				sums.Of(table, sum.Binding()).Add(sum)
			}
			return err
		})
	}
	database.Close(conn)
	if database.ServerError(err).Code != "" {
		r.note(err)
		return nil
	} else if err != nil || bytes == 0 {
		return err
	}
	if err := w.Store(ctx); err != nil {
		return err
	}
	part.Size = w.Size()
	r.mu.Lock()
	for id, sum := range sums {
		r.sums.Of(id, sum.Binding()).Add(sum)
	}
	r.mu.Unlock()
	if err != nil {
		return err
	}
	// Between parts, when no lock is held.
	return waitFor(ctx, r.limiter, bytes)
}

func (r *round) note(failure error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = failure
}

// readInverse gives the deltas that take the tables from the snapshot back to the sync point, oldest first.
func (r *round) readInverse(ctx context.Context, conn *pgx.Conn, tables []change.TableID, add adder) error {
	var intact bool
	if err := conn.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.batches WHERE u = $1) AND NOT EXISTS (SELECT FROM tidemark.batches WHERE u > $1 AND opens)
		FROM tidemark.node WHERE side = 'standby'`, int64(r.base.At.U)).Scan(&intact); err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	if !intact && !r.ofOutline {
		return problem.New(problem.Superseded, "could not finish a base snapshot: the node's history no longer leads from sync point %d", r.base.At.Number).
			WithHint("It has been promoted or copied again. Another snapshot is taken by itself.")
	}
	same, rebound, err := history.SplitByRebinding(ctx, conn, r.base.At.U, asIntegers(tables))
	if err != nil {
		return err
	}
	addInverse := func(query string, tables []int64) error {
		var table change.TableID
		rows, _ := conn.Query(ctx, query, int64(r.base.At.U), tables)
		return database.EachDelta(rows, []any{(*int64)(&table)}, func(delta change.Flow) error { return add(table, delta, true) })
	}
	if err := addInverse(history.NetSince, rebound); err != nil {
		return err
	}
	return addInverse(`SELECT table_id, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND table_id = ANY ($2) ORDER BY u, step`, same)
}

func asIntegers(tables []change.TableID) []int64 {
	ids := make([]int64, len(tables))
	for i, id := range tables {
		ids[i] = int64(id)
	}
	return ids
}

func (r *round) readPieces(ctx context.Context, conn *pgx.Conn, pieces []piece, add adder) error {
	if _, err := conn.Exec(ctx, `SAVEPOINT unlocked`); err != nil {
		return err
	}
	for _, p := range pieces {
		rows, _ := conn.Query(ctx, `SELECT tidemark.pieces(tidemark.page_images_for($1, $2, $3, $4))`, int64(p.table), p.first, p.pages, int64(r.base.At.U))
		var torn error // half of a long delta spoils whatever follows it in the part
		err := database.EachDelta(rows, nil, func(delta change.Flow) error {
			torn = add(p.table, delta, false)
			return torn
		})
		if torn == nil && database.ServerError(err).SeverityUnlocalized == "ERROR" {
			r.note(err)
		} else if err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, `ROLLBACK TO unlocked`); err != nil {
			return err
		}
	}
	return nil
}
