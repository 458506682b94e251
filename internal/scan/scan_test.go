package scan

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// bag counts images.
type bag map[string]int

func (b bag) count(_ change.TableID, delta change.Flow, back bool) error {
	return change.Delta(delta.Head).Each(func(p change.Pair) {
		if !back {
			b[string(p.New)]++
		} else if b[string(p.New)]--; b[string(p.New)] == 0 {
			delete(b, string(p.New))
		}
	})
}

func (b bag) dropColumns(_ change.TableID, columns map[change.ColumnID]bool) bool {
	before := maps.Clone(b)
	clear(b)
	for image, n := range before {
		var rest []byte
		for e := range change.Image(image).Entries() {
			if !columns[e.ID] {
				rest = append(rest, e.Raw...)
			}
		}
		b[string(rest)] += n
	}
	maps.DeleteFunc(b, func(_ string, n int) bool { return n == 0 })
	return true
}

// node is one enrolled primary with no agent.
type node struct {
	*testing.T
	pg  *pgtest.Server
	app *pgx.Conn
}

func startNode(t *testing.T) node {
	t.Parallel()
	pg := pgtest.Start(t, "autovacuum = off")
	pg.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	return node{t, pg, pg.Connect(pgserver.Superuser)}
}

func (n node) run(conn *pgx.Conn, statements ...string) {
	n.Helper()
	for _, sql := range statements {
		if _, err := conn.Exec(n.Context(), sql); err != nil {
			n.Fatalf("%s: %v", sql, err)
		}
	}
}

// reading is a scan of the table t.
type reading struct {
	node
	*Reader
	id      change.TableID
	counted bag
}

// begin reads the first piece, and makes the others small.
func (n node) begin(options Options) reading {
	n.Helper()
	r := reading{node: n, counted: bag{}}
	pgtest.Must(n.T, n.app.QueryRow(n.Context(), `SELECT id FROM tidemark.tables WHERE relid = 't'::text::regclass`).Scan(&r.id))
	options.Server, options.Purpose = config.Server{Name: "a", Conninfo: n.pg.Conninfo(pgserver.Superuser)}, "verify"
	options.Tables, options.Past, options.Queue = []int64{int64(r.id)}, Present, pgtest.Patience
	options.Count, options.DropColumns = r.counted.count, r.counted.dropColumns
	var err error
	r.Reader, err = Open(n.Context(), options)
	pgtest.Must(n.T, err)
	n.Cleanup(r.Close)
	t := r.tables[r.id]
	t.end, _, err = r.Size(n.Context(), r.id)
	pgtest.Must(n.T, err)
	t.step = 4
	pgtest.Must(n.T, r.step())
	return r
}

func (r reading) step() error {
	if _, _, err := r.Piece(r.Context(), r.id); err != nil {
		return err
	}
	return r.release(r.Context())
}

// finish fails the test unless the scan fails, or has counted just what its last snapshot sees.
func (r reading) finish(between func()) error {
	r.Helper()
	defer r.Close()
	for ctx := r.Context(); !r.IsRead(r.id); {
		between()
		if err := r.Renew(ctx); err != nil {
			return err
		}
		if err := r.step(); err != nil {
			return err
		}
	}
	if err := r.Finish(r.Context()); err != nil {
		return err
	}
	want := bag{}
	rows, _ := r.Query(r.Context(), `SELECT tidemark.pieces(tidemark.images($1))`, int64(r.id))
	pgtest.Must(r.T, database.EachDelta(rows, nil, func(delta change.Flow) error { return want.count(r.id, delta, false) }))
	if len(want) == 0 || !maps.Equal(r.counted, want) {
		r.Errorf("the scan has counted %d distinct rows, which are not the %d that its snapshot sees", len(r.counted), len(want))
	}
	return nil
}

// The table has no key, and many rows that are equal.
const createTable = `CREATE TABLE t AS SELECT n % 1000 AS k, 0 AS v, repeat('x', 100) AS body FROM generate_series(1, 5000) n`

func TestAScanIsExactWhileRowsMove(t *testing.T) {
	n := startNode(t)
	n.run(n.app, createTable, `CREATE INDEX ON t (k)`)
	writing, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	write := func(conn *pgx.Conn, random *rand.Rand, writer int) error {
		_, err := conn.Exec(t.Context(), fmt.Sprintf([]string{
			`UPDATE t SET v = v + 1 WHERE k = %d`,
			`UPDATE t SET body = repeat('y', (random() * 900)::int) WHERE k = %d`,
			`UPDATE t SET body = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100)) WHERE k = %d`,
			`WITH gone AS (DELETE FROM t WHERE ctid = (SELECT min(ctid) FROM t WHERE k = %d) RETURNING *) INSERT INTO t TABLE gone`,
			`BEGIN; DELETE FROM t WHERE k = %d; SELECT pg_sleep(0.01); ROLLBACK`,
			`BEGIN; SELECT FROM t WHERE k = %[1]d FOR KEY SHARE; SAVEPOINT s; UPDATE t SET v = -1 WHERE k = %[1]d; SELECT pg_sleep(0.01); COMMIT`,
		}[random.IntN(6)], 3*random.IntN(333)+writer))
		return err
	}
	for writer := range 2 {
		conn, random := n.pg.Connect(pgserver.Superuser), rand.New(rand.NewPCG(1, uint64(writer)))
		writers.Go(func() {
			for writing.Err() == nil {
				if err := write(conn, random, writer); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 3 {
		pgtest.Must(t, n.begin(Options{}).finish(func() {
			pgtest.Must(t, write(n.app, random, 2))
			n.run(n.app, `VACUUM t`)
		}))
	}
}

func TestAScanSeesTheCommitOfATransactionThatWroteBeforeItBegan(t *testing.T) {
	n := startNode(t)
	n.run(n.app, createTable)
	older := n.pg.Connect(pgserver.Superuser)
	n.run(older, `BEGIN`, `DELETE FROM t WHERE k = 1`)
	for k := 2; k < 100; k++ { // more than a snapshot can list
		n.run(older, fmt.Sprintf(`SAVEPOINT s; UPDATE t SET v = 1 WHERE k = %d`, k))
	}
	n.run(n.app, `UPDATE t SET v = 1 WHERE k = 500`)
	r := n.begin(Options{})
	pgtest.Must(t, r.Renew(t.Context()))
	n.run(older, `COMMIT`)
	pgtest.Must(t, r.finish(func() {}))
}

func TestAScanThatWaitsHoldsBackNeitherVacuumNorAnIndexBuild(t *testing.T) {
	n := startNode(t)
	n.run(n.app, createTable)
	r := n.begin(Options{})
	n.run(n.app, `DELETE FROM t WHERE k < 500`, `SET statement_timeout = '`+fmt.Sprint(pgtest.Patience.Milliseconds())+`'`)
	pgtest.Must(t, r.Await(t.Context(), func(ctx context.Context) error {
		_, err := n.app.Exec(ctx, `CREATE INDEX CONCURRENTLY ON t (k)`) // which waits for every older snapshot
		return err
	}))
	pgtest.Must(t, r.finish(func() { n.run(n.app, `VACUUM t`) }))
}

func TestAScanGoesOnAfterAMigrationOrSaysThatItCannot(t *testing.T) {
	n := startNode(t)
	for migration, goesOn := range map[string]bool{
		`ALTER TABLE t ALTER v SET DEFAULT 1`:                                    true,
		`ALTER TABLE t RENAME v TO w`:                                            true,
		`ALTER TABLE t ADD extra int`:                                            true,
		`ALTER TABLE t ADD extra int DEFAULT 7`:                                  true,
		`ALTER TABLE t DROP body`:                                                true,
		`ALTER TYPE mood ADD VALUE 'glad'`:                                       true,
		`ALTER TABLE t ADD extra float DEFAULT random()`:                         false,
		`ALTER TABLE t ALTER v TYPE bigint`:                                      false,
		`ALTER TYPE mood RENAME VALUE 'calm' TO 'still'`:                         false,
		`ALTER TYPE pair DROP ATTRIBUTE a`:                                       false,
		`ALTER TABLE named RENAME TO renamed`:                                    false,
		`VACUUM FULL t`:                                                          false,
		`TRUNCATE t; INSERT INTO t (id) VALUES (1)`:                              false,
		`RESET tidemark.small_table_size; ALTER TABLE t ADD extra int DEFAULT 7`: false,
	} {
		for _, renews := range []bool{true, false} {
			n.run(n.app, `DROP SCHEMA IF EXISTS shard_1 CASCADE; CREATE SCHEMA shard_1; SET search_path = shard_1; SET tidemark.small_table_size = 0`,
				`CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b mood[]); CREATE TABLE named ()`,
				`CREATE TABLE t (id int PRIMARY KEY, v int, body text, p pair, r regclass)`,
				`INSERT INTO t SELECT n, n, repeat('x', 100), '(1,{calm})', 'named' FROM generate_series(1, 300) n`)
			if strings.Contains(migration, "ADD extra") { // a table with such columns gets no birth values
				n.run(n.app, `ALTER TABLE t DROP p, DROP r`)
			}
			r := n.begin(Options{WatchNames: true})
			n.run(n.app, `UPDATE t SET body = 'y' WHERE id % 7 = 0`, migration, `UPDATE t SET id = -id WHERE id % 5 = 0`)
			var err error
			if !renews { // the last piece is read under a snapshot from before the migration
				r.tables[r.id].step = piecePages
				err = r.step()
			}
			if err == nil {
				err = r.finish(func() {})
			}
			if r.Close(); goesOn && err != nil || !goesOn && !problem.Has(err, Interrupted) {
				t.Errorf("after %q the scan gave %v", migration, err)
			}
		}
	}
}
