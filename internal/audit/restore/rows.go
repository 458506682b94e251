package restore

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// loadBytes of images make a transaction. A restore cannot be resumed across a change of it, so it is part of the plan.
const loadBytes = 1 << 20

// loadsAhead, for each connection, even out the segments, which are slow to sift, and the base, which is slow to store.
const loadsAhead = 16

// load is rows that are stored in one transaction, together with its number.
type load struct {
	number int64
	tables []int64
	deltas [][]byte
}

// loadRows stores the loads that are missing. It has to sift from the start even so, but that is the cheap part. The sifting
// begins while the tables are still being created.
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

	loads, spent := make(chan load, n.ahead), make(chan []byte, n.ahead+2*n.jobs)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(loads)
		return n.sift(ctx, spent, func(l load) error {
			if stored[l.number] {
				return nil
			}
			return send(ctx, loads, l)
		})
	})
	group.Go(func() error {
		if err := n.prepareTables(ctx); err != nil {
			return err
		}
		n.enter(StageRows)
		return n.work(ctx, func(ctx context.Context, conn *pgx.Conn) error { return n.store(ctx, conn, loads, spent) })
	})
	return group.Wait()
}

// store sends each load while the server is still busy with the one before, so that it never waits for the client.
func (n *node) store(ctx context.Context, conn *pgx.Conn, loads <-chan load, spent chan<- []byte) error {
	statement, err := conn.Prepare(ctx, "load", `
		WITH noted AS (INSERT INTO tidemark.restore_loads VALUES ($2)) SELECT tidemark.apply($1, NULL, 0, $3, $4)`)
	if err != nil {
		return err
	}
	pipeline := conn.PgConn().StartPipeline(ctx)
	finishOne := func() error {
		for {
			switch result, err := pipeline.GetResults(); result := result.(type) {
			case *pgconn.ResultReader:
				if _, err := result.Close(); err != nil {
					return err
				}
			default: // the end of its transaction
				return err
			}
		}
	}
	values, sent := make([][]byte, len(statement.ParamOIDs)), false
	for l := range loads {
		for i, value := range []any{int64(n.term), l.number, l.tables, l.deltas} {
			if values[i], err = conn.TypeMap().Encode(statement.ParamOIDs[i], pgx.BinaryFormatCode, value, values[i][:0]); err != nil {
				return err
			}
		}
		recycle(spent, l.deltas[0])
		pipeline.SendQueryPrepared(statement.Name, values, []int16{pgx.BinaryFormatCode}, nil)
		if err = pipeline.Sync(); err == nil && sent {
			err = finishOne()
		}
		if sent = true; err != nil {
			return err
		}
	}
	if sent {
		err = finishOne()
	}
	return errors.Join(err, pipeline.Close())
}

// reuse gives an empty buffer with room for about size bytes. One that has been used before costs no page faults.
func reuse(spent <-chan []byte, size int) []byte {
	select {
	case buffer := <-spent:
		return buffer[:0]
	default:
		return make([]byte, 0, size+size/16)
	}
}

// recycle keeps a buffer for reuse, unless a long row has blown it up.
func recycle(spent chan<- []byte, buffer []byte) {
	if cap(buffer) <= 2*loadBytes {
		select {
		case spent <- buffer:
		default:
		}
	}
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
