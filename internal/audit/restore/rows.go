package restore

import (
	"context"
	"strings"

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

// packer cuts rows into numbered loads.
type packer struct {
	limit int
	emit  func(load) error
	err   error // the first that emit gave

	next   load
	bytes  int
	place  int // of the last row's table
	places map[change.TableID]int
}

func (p *packer) add(table change.TableID, image change.Image) {
	if p.bytes == 0 || p.next.tables[p.place] != int64(table) {
		var known bool
		if p.place, known = p.places[table]; !known {
			p.place, p.places[table] = len(p.next.tables), len(p.next.tables)
			p.next.tables, p.next.deltas = append(p.next.tables, int64(table)), append(p.next.deltas, nil)
			if p.place == 0 { // most loads are of one table
				p.next.deltas[0] = make([]byte, 0, p.limit+p.limit/16)
			}
		}
	}
	p.next.deltas[p.place] = change.Delta(p.next.deltas[p.place]).Append(change.Pair{New: image})
	if p.bytes += len(image) + 2; p.bytes >= p.limit {
		p.flush()
	}
}

func (p *packer) flush() {
	if p.bytes > 0 && p.err == nil {
		p.err = p.emit(p.next)
	}
	p.next, p.bytes = load{number: p.next.number + 1}, 0
	clear(p.places)
}

// sift cuts the rows that are left at the sync point into loads, the same way every time.
func (n *node) sift(ctx context.Context, emit func(load) error) error {
	loads := &packer{limit: n.plan.LoadBytes, emit: emit, places: map[change.TableID]int{}}
	sources := sourcesOf(n.Itinerary)
	var total int64
	for _, s := range sources {
		total += s.size
	}
	for s, passes := newSieve(n.plan.Salt, n.plan.SieveRows), int64(1); s.nextPass(); passes++ {
		err := fetch(ctx, n.archive, sources, func(b block) error {
			for _, c := range b.changes {
				table := change.TableID(c.Table)
				if n.wanted[table] && s.sift(table, c.Delta, func(image change.Image) { loads.add(table, image) }) != nil {
					return n.inconsistent(table, "A delta cannot be parsed.")
				}
			}
			n.report(func(p *Progress) { p.Done, p.Total = p.Done+b.bytes, total*(passes+int64(len(s.later))) })
			n.result.ArchiveBytes += b.bytes
			return loads.err
		})
		if err != nil {
			return err
		}
		if table, found := s.unexplained(); found {
			return n.inconsistent(table, "Its history removes a row that it never had.")
		}
	}
	loads.flush()
	return loads.err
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
	return n.rejected(group.Wait())
}

// rejected explains an error that the rows themselves have caused, and that no retry will get past.
func (n *node) rejected(err error) error {
	e := database.ServerError(err)
	if e.Code != database.RowDiverged && !strings.HasPrefix(e.Code, "22") && !strings.HasPrefix(e.Code, "23") {
		return err
	}
	what := "a table"
	if e.TableName != "" {
		what = e.SchemaName + "." + e.TableName
	}
	return problem.New(archive.Damaged, "cannot restore %s of node %q: the target rejects its archived rows", what, n.Base.Node).
		WithDetail("%s (%s)", e.Message, e.Where).
		WithHint(`If "tidemark proof --point %d" fails too, the archive is damaged. If not, the target differs in its locale or its extensions.`, n.Point)
}
