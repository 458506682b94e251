package restore

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// loadBytes of images make a transaction. A restore cannot be resumed across a change of it, so it is part of the plan.
const loadBytes = 1 << 20

// loadsAhead, for each connection, even out the segments, which are slow to sift, and the base, which is slow to store.
const loadsAhead = 8

// load is rows that are stored in one transaction, together with its number.
type load struct {
	number int64
	tables []int64
	rows   []int64
	deltas [][]byte
	long   *longImage // in place of deltas: the image of its only row
	// file is not 0 if it has rows of a table that keeps its order. The loads of one file are stored one after the other.
	file int64
}

// loadRows stores the loads that are missing.
func (n *node) loadRows(ctx context.Context, scanner *scanner) error {
	first, err := n.extensionTables(ctx)
	if err != nil {
		return err
	}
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

	firstCounts, counts := n.countRows(first)
	if len(first) > 0 {
		if err := n.loadTables(ctx, scanner, firstCounts, stored, true); err != nil {
			return err
		}
	}
	return n.loadTables(ctx, scanner, counts, stored, false)
}

// countRows gives the rows that each wanted table is to get: of those that are loaded first, and of the others.
func (n *node) countRows(first map[change.TableID]bool) (firstCounts, counts map[change.TableID]int64) {
	firstCounts = map[change.TableID]int64{}
	counts = map[change.TableID]int64{}
	for id := range n.wanted {
		if first[id] {
			firstCounts[id] = n.Contents.Tables[id].Rows
		} else {
			counts[id] = n.Contents.Tables[id].Rows
		}
	}
	return firstCounts, counts
}

// loadTables gives some tables their rows. It has to sift from the start even if some loads are stored, but that is the cheap
// part. The sifting begins while the tables are still being created, and a table that is full is indexed and scanned while
// others are loaded. The loads of the tables that go first have negative numbers, and those tables are scanned at the end.
func (n *node) loadTables(ctx context.Context, scanner *scanner, counts map[change.TableID]int64, stored map[int64]bool, first bool) error {
	group, ctx := errgroup.WithContext(ctx)
	tasks, spent := newAgenda(ctx, counts, n.ahead), scanner.spent // loads and scans take turns with the same buffers
	group.Go(func() error {
		err := n.sift(ctx, counts, spent, func(l load) error {
			if first {
				l.number = -1 - l.number
			}
			if stored[l.number] {
				tasks.skipLoad(l)
				return nil
			}
			return tasks.addLoad(l)
		})
		if err == nil {
			tasks.endLoads()
		}
		return err
	})
	group.Go(func() error {
		if err := n.prepareTables(ctx); err != nil {
			return err
		}
		chores, err := n.indexChores(ctx)
		if err != nil {
			return err
		}
		if !first {
			chores = append(chores, n.scanChores(scanner, tasks)...)
		}
		tasks.setChores(chores)
		n.enter(StageRows)
		for i, conn := range n.workers {
			group.Go(func() error { return n.rejected(n.serve(ctx, i, conn, tasks, spent)) })
		}
		return nil
	})
	err := group.Wait()
	if !first {
		scanner.keepOnly(tasks.exact)
	}
	return err
}

// indexChores gives the indexes that have yet to be created, and those that are switched off.
func (n *node) indexChores(ctx context.Context) (chores []chore, err error) {
	indexes, err := n.seedEnv().Loader().EarlyIndexes(ctx)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		chores = append(chores, chore{index.Table, index.Exclusive, index.Build})
	}
	off, err := n.indexesOff(ctx)
	for _, index := range off {
		if index.CallsFunctions {
			continue // the check builds it, once every table has its rows
		}
		chores = append(chores, chore{table: index.Table, do: func(ctx context.Context, conn *pgx.Conn) error { return n.reindex(ctx, conn, index) }})
	}
	return chores, err
}

type index struct {
	Table          change.TableID
	Name           string
	CallsFunctions bool
}

// indexesOff lists the largest table's first.
func (n *node) indexesOff(ctx context.Context) ([]index, error) {
	rows, _ := n.conn.Query(ctx, `
		SELECT id, indexrelid::regclass::text, `+callsFunctions+` FROM tidemark.tables JOIN pg_index ON indrelid = relid
		WHERE NOT indisready AND indislive ORDER BY pg_relation_size(relid) DESC`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[index])
}

// reindex builds an index under its owner's settings, and marks it valid again.
//
// If the index calls an application's function, rows that differed for the primary can conflict now: its index may have been rebuilt
// under other settings, or the function replaced. Nobody can mend them in a sync point, so the index then takes them all.
func (n *node) reindex(ctx context.Context, conn *pgx.Conn, i index) error {
	build := func(checked bool) error {
		statements := n.term.Statements()
		statements.Queue(`SELECT tidemark.rebuild_index($1::text::regclass, $2)`, i.Name, checked)
		if !checked { // PostgreSQL marks an index only after a build that checked it
			statements.Queue(`UPDATE pg_index SET indisvalid = true, indisready = true WHERE indexrelid = $1::text::regclass`, i.Name)
		}
		if n.rehearsal != nil {
			return n.rehearsal.Attempt(ctx, statements)
		}
		return conn.SendBatch(ctx, statements).Close()
	}
	err := build(true)
	if schema.IsConflict(err) && (i.CallsFunctions || n.acceptsConflict(err)) {
		n.concede("rows conflict in an index, and are all restored; REINDEX will fail until they are mended",
			"index "+i.Name, "first", database.ServerError(err).Detail)
		err = build(false)
	}
	if i.CallsFunctions && schema.MayComeFromCode(err) && n.mayLackSetting() {
		n.concede("an index is left invalid, since its function may need a custom setting that was left out; set that, and run REINDEX",
			"index "+i.Name, "error", err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("could not build index %s: %w", i.Name, err)
	}
	return nil
}

// serve does one connection's share of the agenda.
func (n *node) serve(ctx context.Context, connection int, conn *pgx.Conn, tasks *agenda, spent chan<- []byte) error {
	statement, err := conn.Prepare(ctx, "load", `
		WITH noted AS (INSERT INTO tidemark.restore_loads VALUES ($2)) SELECT tidemark.load_unchecked($1, NULL, 0, $3, $4)`)
	if err != nil {
		return err
	}
	values := make([][]byte, len(statement.ParamOIDs))
	send := func(pipeline *pgconn.Pipeline, l *load) (err error) {
		for i, value := range []any{int64(n.term), l.number, l.tables, l.deltas} {
			if values[i], err = conn.TypeMap().Encode(statement.ParamOIDs[i], pgx.BinaryFormatCode, value, values[i][:0]); err != nil {
				return err
			}
		}
		recycle(spent, l.deltas[0])
		pipeline.SendQueryPrepared(statement.Name, values, []int16{pgx.BinaryFormatCode}, nil)
		return pipeline.Sync()
	}
	// store sends each load while the server is still busy with the one before, so that it never waits for the client.
	store := func(t task) error {
		pipeline := conn.PgConn().StartPipeline(ctx)
		if err := send(pipeline, t.load); err != nil {
			return err
		}
		for t.load != nil {
			next, err := tasks.take(connection, true)
			if next.load != nil {
				err = send(pipeline, next.load)
			}
			if err == nil {
				err = awaitCommit(pipeline)
			}
			if err != nil {
				return err
			}
			tasks.finish(t)
			t = next
		}
		return pipeline.Close()
	}
	for {
		t, err := tasks.take(connection, false)
		if t.load != nil && t.load.long != nil {
			err = n.storeLong(ctx, conn, *t.load)
			if err == nil {
				tasks.finish(t)
			}
		} else if t.load != nil {
			err = store(t)
		} else if t.chore == nil {
			return err
		} else if err = t.chore.do(ctx, conn); err == nil {
			tasks.finish(t)
		}
		if err != nil {
			return err
		}
	}
}

// awaitCommit reads the results of the pipeline's oldest transaction.
func awaitCommit(pipeline *pgconn.Pipeline) error {
	for {
		switch result, err := pipeline.GetResults(); result := result.(type) {
		case *pgconn.ResultReader:
			if _, err := result.Close(); err != nil {
				return err
			}
		default:
			return err
		}
	}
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
func (n *node) inconsistent(table change.TableID, detail string) *problem.Error {
	return problem.New(archive.Damaged, "cannot restore %v of node %q: the archive does not add up to sync point %d",
		n.Contents.Definitions[table], n.Base.Node, n.Point).WithDetail("%s", detail).
		WithHint("The standby's history was damaged before it was archived, or someone has rewritten an object. Sync points from a later base snapshot on are not affected.")
}

// connectWorkers opens the node's parallel connections. All stages use the same ones, because a new backend is slow until
// it has read the catalogs and mapped the shared buffers. The transaction that ends the restore makes their work durable.
func (n *node) connectWorkers(ctx context.Context) error {
	n.workers = make([]*pgx.Conn, n.jobs)
	var group errgroup.Group
	for i := range n.workers {
		group.Go(func() (err error) {
			n.workers[i], err = schema.ConnectWorker(ctx, n.server, "restore")
			return err
		})
	}
	return group.Wait()
}

func (n *node) closeWorkers() {
	for _, conn := range n.workers {
		if conn != nil {
			database.Close(conn)
		}
	}
	n.workers = nil
}

// work does each of some things on one of the node's parallel connections, in order.
func work[T any](ctx context.Context, n *node, things []T, do func(context.Context, *pgx.Conn, T) error) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, conn := range n.workers {
		group.Go(func() error {
			for i := next.Add(1); i <= int64(len(things)); i = next.Add(1) {
				if err := do(ctx, conn, things[i-1]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return n.rejected(group.Wait())
}

// rejected explains an error that the rows themselves have caused, and that no retry will get past.
func (n *node) rejected(err error) error {
	e := database.ServerError(err)
	if e.Code != database.RowDiverged && !strings.HasPrefix(e.Code, "22") && !isViolation(err) {
		return err
	}
	what := "a table"
	if e.TableName != "" {
		what = e.SchemaName + "." + e.TableName
	}
	hint := whoseFault
	if isViolation(err) && !n.forAgent {
		hint += " Or the primary had lost that index or constraint while Tidemark was not loaded. To get the rows without it, pass --accept-schema-differences."
	}
	return problem.New(archive.Damaged, "cannot restore %s of node %q: the target rejects its archived rows", what, n.Base.Node).
		WithDetail("%s (%s)", e.Message, e.Where).WithHint(hint, n.Point)
}

// whoseFault is the hint for rows that the target does not store as they were.
const whoseFault = `If "tidemark proof --point %d" fails too, the archive is damaged. If not, the target differs in its locale or its extensions.`
