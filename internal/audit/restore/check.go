package restore

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
)

// scanPages is 8 MiB of a table.
const scanPages = 1024

// job is a part of the last stage: an index to build, or pages to hash. pages also stands for its cost.
type job struct {
	Index        string
	Table        int64
	First, Pages int64
}

// check builds the indexes, and hashes what the node stores. It gives each table's sum if all are the sync point's.
func (n *node) check(ctx context.Context) (checksum.Sums, error) {
	found, err := n.definitions(ctx)
	if err != nil {
		return nil, err
	}
	// The indexes come first, largest first, because they cannot be divided.
	rows, _ := n.conn.Query(ctx, `
		WITH stored AS (
			SELECT id, relid, pg_relation_size(relid) / current_setting('block_size')::int AS length
			FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid WHERE kind = 'table')
		SELECT indexrelid::regclass::text, id, 0::bigint, length FROM stored JOIN pg_index ON indrelid = relid WHERE NOT indisready
		UNION ALL
		SELECT '', id, first, least($1, length - first) FROM stored, generate_series(0, length - 1, $1::bigint) first
		ORDER BY 4 DESC`, scanPages)
	jobs, err := pgx.CollectRows(rows, pgx.RowToStructByPos[job])
	if err != nil {
		return nil, err
	}
	queue := make(chan job, len(jobs))
	for _, j := range jobs {
		queue <- j
		n.report(func(p *Progress) { p.Total += j.Pages })
	}
	close(queue)

	sums, err := n.doAll(ctx, queue)
	if err != nil {
		return nil, err
	}
	for id, sum := range sums {
		found.SetTable(id, sum)
		n.result.Rows += sum.Rows
	}
	return sums, n.compare(found)
}

// scanned is stored rows on their way to be hashed.
type scanned struct {
	table change.TableID
	delta change.Delta
}

// doAll hashes apart from the connections, so that the server never waits for that.
func (n *node) doAll(ctx context.Context, queue <-chan job) (checksum.Sums, error) {
	var mu sync.Mutex
	sums, unhashed := checksum.Sums{}, make(chan scanned, 2*n.jobs)
	spent := make(chan []byte, 5*n.jobs)
	group, ctx := errgroup.WithContext(ctx)
	for range 2 * n.jobs { // a row takes about twice as long to hash as to read
		group.Go(func() error {
			for s := range unhashed {
				var sum checksum.Sum
				if err := sum.Apply(s.delta); err != nil {
					return err
				}
				mu.Lock()
				sums.Of(s.table).Add(&sum)
				n.result.Bytes += int64(len(s.delta))
				mu.Unlock()
				recycle(spent, s.delta)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(unhashed)
		return n.work(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			for j := range queue {
				if err := n.do(ctx, conn, j, unhashed, spent); err != nil {
					return err
				}
				n.report(func(p *Progress) { p.Done += j.Pages })
			}
			return nil
		})
	})
	return sums, group.Wait()
}

func (n *node) do(ctx context.Context, conn *pgx.Conn, j job, unhashed chan<- scanned, spent <-chan []byte) error {
	if j.Index != "" {
		// It marks the index valid again.
		statements := n.term.Statements()
		statements.Queue(`REINDEX INDEX ` + j.Index)
		if err := conn.SendBatch(ctx, statements).Close(); err != nil {
			return fmt.Errorf("could not build index %s: %w", j.Index, err)
		}
		return nil
	}
	var delta pgtype.DriverBytes
	rows, _ := conn.Query(ctx, `SELECT tidemark.page_images($1, $2, $3)`, j.Table, j.First, j.Pages)
	_, err := pgx.ForEachRow(rows, []any{&delta}, func() error {
		return send(ctx, unhashed, scanned{change.TableID(j.Table), append(reuse(spent, loadBytes), delta...)})
	})
	return err
}

// definitions gives the names and columns that the node's tables really have.
func (n *node) definitions(ctx context.Context) (history.Contents, error) {
	found := history.NewContents()
	var text []byte
	rows, _ := n.conn.Query(ctx, `SELECT tidemark.definitions()`)
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		d, err := change.ParseDefinition(text)
		found.Definitions[d.ID] = d
		return err
	})
	return found, err
}

// compare checks what was found against the contents, which are known to add up to the marker's checksum.
func (n *node) compare(found history.Contents) error {
	for id := range n.wanted {
		want, got := n.Contents.Definitions[id], found.Definitions[id]
		if want.String() != got.String() || !slices.Equal(want.Columns, got.Columns) {
			return n.inconsistent(id, "The restored table does not have the name and columns that it had then.")
		}
		if want, got := n.Contents.Tables[id], found.Tables[id]; want != got {
			return n.inconsistent(id, fmt.Sprintf("It had %d rows with the digest %s. The target stores %d with %s.",
				want.Rows, want.Digest.Short(), got.Rows, got.Digest.Short()))
		}
	}
	for id := range found.Tables {
		if !n.wanted[id] {
			n.Contents.Definitions[id] = found.Definitions[id]
			return n.inconsistent(id, "The target stores rows of a table that it should not have.")
		}
	}
	n.result.Tables = len(n.wanted)
	return nil
}
