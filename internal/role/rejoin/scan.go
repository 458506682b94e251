package rejoin

import (
	"cmp"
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
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// spanPages of a table are read by one statement. It gives about 16 deltas, so no more hashers than that can share them.
const (
	spanPages   = 2048
	mostHashers = 16
)

// heap is where a table's rows are.
type heap struct{ file, pages int64 }

func readHeaps(ctx context.Context, q database.Querier) (map[change.TableID]heap, error) {
	heaps := map[change.TableID]heap{}
	var id int64
	var e heap
	rows, _ := q.Query(ctx, `
		SELECT id, relfilenode::bigint, pg_relation_size(relid) / current_setting('block_size')::int
		FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid WHERE kind = 'table'`)
	_, err := pgx.ForEachRow(rows, []any{&id, &e.file, &e.pages}, func() error {
		heaps[change.TableID(id)] = e
		return nil
	})
	return heaps, err
}

// tableScan is what has been hashed of one table.
type tableScan struct {
	change.Definition
	heap
	want *checksum.Table

	mu     sync.Mutex
	sum    *checksum.Table // nil before the first span has been hashed, and after the last
	unread int64           // spans
}

type span struct {
	*tableScan
	first int64
}

// compareRows divides the tables into spans of pages, so that a node with one large table uses all its cores too. The spans need no
// common snapshot, since the fence and the term keep every writer out.
func (f *follower) compareRows(ctx context.Context, definitions map[change.TableID]change.Definition, expected checksum.Tables) error {
	heaps, err := readHeaps(ctx, f.conn)
	if err != nil {
		return err
	}
	var spans []span
	for id, d := range definitions {
		if !d.IsTable() {
			continue
		}
		t := &tableScan{Definition: d, heap: heaps[id], want: cmp.Or(expected[id], checksum.NewTable(nil))}
		for first := int64(0); first < max(t.pages, 1); first += spanPages {
			spans = append(spans, span{t, first})
			t.unread++
		}
	}
	connections := f.Config.Agent.CopyWorkers
	hashers := min(max(connections, 2*supervise.Threads/connections), mostHashers)
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range connections {
		group.Go(func() error {
			conn, err := database.Connect(ctx, f.Server, "rejoin")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			for i := taken.Add(1); i <= int64(len(spans)) && err == nil; i = taken.Add(1) {
				err = f.compareSpan(ctx, conn, spans[i-1], hashers)
			}
			return err
		})
	}
	return group.Wait()
}

// compareSpan judges the table if this is the last of its spans.
func (f *follower) compareSpan(ctx context.Context, conn *pgx.Conn, s span, hashers int) error {
	sum := checksum.NewTable(s.want.Binding())
	if err := history.HashPages(ctx, conn, s.ID, s.first, spanPages, hashers, sum); err != nil {
		return fmt.Errorf("could not scan %v: %w", s.Definition, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sum != nil {
		sum.Add(s.sum)
	}
	if s.unread--; s.unread > 0 {
		s.sum = sum
		return nil
	}
	if s.sum = nil; sum.Digest() == s.want.Digest() {
		return nil
	}
	// VACUUM FULL is no write, and moves rows from one span to another.
	if now, err := readHeaps(ctx, conn); err != nil {
		return err
	} else if now[s.ID].file != s.file {
		return fmt.Errorf("could not scan %v: it was rewritten meanwhile", s.Definition)
	}
	return mismatch(fmt.Sprintf("with its log undone, %v still differs from sync point %d", s.Definition, f.role.Origin().Number))
}

const (
	// LeastAllowance is for all of a rejoin that does not depend on the nodes' size.
	LeastAllowance = 10 * time.Minute
	// slowestRate is in bytes a second. A scan and then a whole copy were three times as fast on three shared cores.
	slowestRate  = 10_000_000
	sizePatience = 5 * time.Second
)

// Allowance is a time that the rejoin of a cluster's twin does not need by its size alone. A node that does not answer does not count.
func Allowance(ctx context.Context, primary config.Cluster) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, sizePatience)
	defer cancel()
	sizes := make([]int64, len(primary.Nodes))
	var asking sync.WaitGroup
	for i, node := range primary.Nodes {
		asking.Go(func() {
			if conn, _, err := database.ConnectLeader(ctx, node, "rejoin"); err == nil {
				defer database.Close(conn)
				_ = conn.QueryRow(ctx, `SELECT pg_database_size(current_database())`).Scan(&sizes[i])
			}
		})
	}
	asking.Wait()
	return LeastAllowance + time.Duration(slices.Max(sizes)/slowestRate)*time.Second
}
