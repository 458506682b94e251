package restore

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// loadBytes of images make a transaction. A restore cannot be resumed across a change of it, so it is part of the plan.
const loadBytes = 1 << 20

// load is rows that are stored in one transaction, together with its number.
type load struct {
	number int64
	tables []int64
	deltas [][]byte
}

// loadRows stores the loads that are missing. It has to sift from the start even so, but that is the cheap part.
func (n *node) loadRows(ctx context.Context) error {
	stored := map[int64]bool{}
	var number int64
	rows, _ := n.conn.Query(ctx, `SELECT number FROM tidemark.restore_loads`)
	if _, err := pgx.ForEachRow(rows, []any{&number}, func() error {
		stored[number] = true
		return nil
	}); err != nil {
		return err
	}
	n.result.ResumedLoads = len(stored)

	loads := make(chan load, n.jobs)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(loads)
		return n.sift(ctx, func(l load) error {
			if stored[l.number] {
				return nil
			}
			return send(ctx, loads, l)
		})
	})
	group.Go(func() error {
		return n.work(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			for l := range loads {
				statements := &pgx.Batch{}
				statements.Queue(`SELECT tidemark.apply($1, NULL, 0, $2, $3)`, int64(n.term), l.tables, l.deltas)
				statements.Queue(`INSERT INTO tidemark.restore_loads VALUES ($1)`, l.number)
				if err := conn.SendBatch(ctx, statements).Close(); err != nil {
					return err
				}
			}
			return nil
		})
	})
	return group.Wait()
}

// sift cuts the rows that are left at the sync point into loads, the same way every time.
func (n *node) sift(ctx context.Context, emit func(load) error) error {
	var next load
	var bytes int
	places := map[change.TableID]int{}
	flush := func() error {
		if bytes == 0 {
			return nil
		}
		err := emit(next)
		next, bytes = load{number: next.number + 1}, 0
		clear(places)
		return err
	}

	sources := sourcesOf(n.Itinerary)
	var total int64
	for _, s := range sources {
		total += s.size
	}
	for s, passes := newSieve(n.plan.Salt, n.plan.SieveRows), int64(0); s.nextPass(); {
		passes++
		err := fetch(ctx, n.archive, sources, func(b block) (err error) {
			for _, c := range b.changes {
				table := change.TableID(c.Table)
				if !n.wanted[table] {
					continue
				}
				place, known := places[table]
				if !known {
					place, places[table] = len(next.tables), len(next.tables)
					next.tables, next.deltas = append(next.tables, c.Table), append(next.deltas, make([]byte, 0, len(c.Delta)))
				}
				before := len(next.deltas[place])
				if next.deltas[place], err = s.sift(next.deltas[place], table, c.Delta); err != nil {
					return n.inconsistent(table, "A delta cannot be parsed.")
				}
				if bytes += len(next.deltas[place]) - before; bytes >= n.plan.LoadBytes {
					if err := flush(); err != nil {
						return err
					}
				}
			}
			n.report(func(p *Progress) { p.Done, p.Total = p.Done+b.bytes, total*(passes+int64(len(s.later))) })
			n.result.ArchiveBytes += b.bytes
			return nil
		})
		if err != nil {
			return err
		}
		if table, found := s.unexplained(); found {
			return n.inconsistent(table, "Its history removes a row that it never had.")
		}
	}
	return flush()
}

// inconsistent is for objects that each pass their own checksum, and do not add up.
func (n *node) inconsistent(table change.TableID, detail string) error {
	return problem.New(archive.Damaged, "cannot restore %v of node %q: the archive does not add up to sync point %d",
		n.Contents.Definitions[table], n.Base.Node, n.Point).WithDetail("%s", detail).
		WithHint("The standby's history was damaged before it was archived, or someone has rewritten an object. Sync points from a later base snapshot on are not affected.")
}

// work runs a function on each of the node's parallel connections.
func (n *node) work(ctx context.Context, do func(context.Context, *pgx.Conn) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for range n.jobs {
		group.Go(func() error {
			// The transaction that ends the restore waits for all of these to be durable.
			conn, err := database.ConnectUnsynced(ctx, n.server, "restore")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			return do(ctx, conn)
		})
	}
	return group.Wait()
}
