package migrate_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestShortcutsAgreeWithPlainSQL")
	seeds     = flag.Uint64("seeds", 2, "how many seeds TestShortcutsAgreeWithPlainSQL plays, each in a lab of its own")
)

// shortcut is a way in which Tidemark saves work on a large table or transaction.
type shortcut struct {
	name      string
	onPrimary bool
	wasTaken  string // a condition in SQL
	// again is set if taking it is a race, which a busy machine can lose. It gives the shortcut another chance.
	again func(*game)
}

var shortcuts = []shortcut{
	{"pieces of an open transaction", true, `EXISTS (SELECT FROM pg_stat_replication_slots WHERE stream_txns > 0)`, (*game).load},
	{"early apply", false, `EXISTS (SELECT FROM unnest(current_setting('test.lanes')::xid8[]) x WHERE pg_xact_status(x) = 'committed')`, (*game).load},
	{"a spare index", false, `EXISTS (SELECT FROM pg_class WHERE relname ~ '^built' AND relfilenode < oid)`, (*game).buildConcurrently},
	{"the spare of a plain build", false, `EXISTS (SELECT FROM pg_class WHERE relname ~ '^plain' AND relfilenode < oid)`, (*game).buildPlainly},
	{"a shadow", false, tookShadow("bigint"), (*game).rewriteKeepingText},
	{"a shadow beside the rows that were sent", false, tookShadow("numeric"), (*game).rewriteSendingRows},
	{"a paced transaction", false, `current_setting('test.sleeps') ~ 'early apply'`, (*game).outrunTwin},
	{"a paced schema change", false, `current_setting('test.sleeps') ~ 'backlog'`, (*game).changeWithoutPause},
	{"a birth value", false, `EXISTS (SELECT FROM tidemark.tables WHERE births IS NOT NULL)`, nil},
	{"files set aside", false, `EXISTS (TABLE tidemark.set_aside_tables)`, nil},
	{"an unlogged drop", false, `EXISTS (TABLE tidemark.dropped_columns)`, nil},
	{"a large value left out", false, `EXISTS (SELECT FROM tidemark.history WHERE table_id <> 0 AND position('\x004c04' IN delta) > 0)`, nil},
}

// tookShadow is a condition: one of the tables has the file of a shadow that was made for a change to this type.
func tookShadow(typeName string) string {
	return `EXISTS (SELECT FROM pg_class WHERE relnamespace = 'shard_1'::regnamespace AND current_setting('test.shadows') ~ (' ` + typeName + `' || relfilenode || ' '))`
}

const plannersRewrite = "the planner's rewrite of tidemark.at"

// game is one seed's run. shortcuts_moves_test.go has its moves.
type game struct {
	*fleet
	random *rand.Rand
	app    *pgx.Conn
	truth  *pgx.Conn // a superuser's on the primary, which uses no index
	reader *pgx.Conn // a superuser's on the standby, which prefers them
	names  int       // how many have been made up
	lanes  []string  // the ids of transactions that were applying early
	sleeps string    // for whom the application's statements have slept
	files  string    // of shadows, each after the type that it was for
	taken  map[string]bool
	points []point
}

// point is a sync point, with what the primary held then.
type point struct {
	number, d int64
	described []string
	rows      migrate.Memory
	probes    []probe
}

type probe struct{ table, condition, answer string }

func (p probe) of(from string) string {
	return `SELECT count(*) || ' ' || coalesce(md5(string_agg(concat_ws(':', id, n, code, doc), ',' ORDER BY id, n, code, doc)), '') FROM ` + from + ` WHERE ` + p.condition
}

// Each shortcut has tests of its own. This one mixes them, and judges only by what plain SQL on the primary gave.
//
//	go test ./lab/migrate -run Shortcuts -parallel 2 -first-seed 100 -seeds 20
func TestShortcutsAgreeWithPlainSQL(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			g := startGame(t, seed)
			for _, i := range g.random.Perm(len(rounds)) {
				rounds[i](g)
				g.makePoint()
			}
			for _, p := range g.points {
				g.checkPast(p)
			}
			g.checkRestore(g.points[len(g.points)-1-g.random.IntN(len(g.points)/2)])
			g.requireEveryShortcut()
			g.compare()
		})
	}
}

func startGame(t *testing.T, seed uint64) *game {
	t.Parallel()
	f := &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{
		Nodes: 1, RTT: 4 * time.Millisecond, Settings: []string{"logical_decoding_work_mem = 64kB"},
	})}
	primary := f.Leaders(f.primary)[0]
	g := &game{
		fleet: f, random: rand.New(rand.NewPCG(seed, 0)), taken: map[string]bool{},
		truth: f.connect(primary.AdminConninfo), reader: f.connect(f.Leaders(f.standby)[0].AdminConninfo),
	}
	config, err := pgx.ParseConfig(primary.Conninfo)
	pgtest.Must(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if _, follower, found := strings.Cut(notice.Message, " ms for "); found && !strings.Contains(g.sleeps, follower) {
			g.sleeps += follower + ";"
		}
	}
	g.app, err = pgx.ConnectConfig(t.Context(), config)
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(g.app) })
	g.exec(g.truth, `ALTER ROLE app CREATEROLE; SET enable_indexscan = off; SET enable_bitmapscan = off`)
	g.exec(g.reader, `SET enable_seqscan = off; SET jit = off`)
	g.setUp()
	g.makePoint()
	return g
}

func (g *game) exec(conn *pgx.Conn, sql string) {
	g.t.Helper()
	if _, err := conn.Exec(g.t.Context(), sql); err != nil {
		g.t.Fatalf("%s: %v", sql, err)
	}
}

func (g *game) try(conn *pgx.Conn, sql string) ([]string, error) {
	rows, _ := conn.Query(g.t.Context(), sql, pgx.QueryExecModeSimpleProtocol)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func (g *game) ask(conn *pgx.Conn, sql string) []string {
	g.t.Helper()
	values, err := g.try(conn, sql)
	if err != nil {
		g.t.Fatalf("%s: %v", sql, err)
	}
	return values
}

// makePoint waits for a sync point, and checks the standby's present and one earlier point.
func (g *game) makePoint() {
	g.t.Helper()
	g.catchUp()
	var p point
	var err error
	pgtest.Must(g.t, g.reader.QueryRow(g.t.Context(), `SELECT number, d FROM tidemark.sync_points ORDER BY number DESC LIMIT 1`).Scan(&p.number, &p.d))
	g.t.Logf("-- sync point %d", p.number)
	p.rows, err = migrate.Remember(g.t.Context(), g.truth, prefix)
	pgtest.Must(g.t, err)
	for _, table := range gameTables {
		for _, condition := range []string{
			"true", fmt.Sprint("id = ", g.random.IntN(gameRows)), fmt.Sprint("n = ", g.random.IntN(5)),
			fmt.Sprintf("code = %d", g.newestCode()),
		} {
			asked := probe{table: "shard_1." + table, condition: condition}
			asked.answer = g.ask(g.truth, asked.of(asked.table))[0]
			p.probes = append(p.probes, asked)
			g.expectAnswer(asked, asked.table)
		}
		// A function has no past, so this is asked only now.
		byKind := probe{table: "shard_1." + table, condition: fmt.Sprintf("shard_1.kind(code) = shard_1.kind(%d)", g.newestCode())}
		byKind.answer = g.ask(g.truth, byKind.of(byKind.table))[0]
		g.expectAnswer(byKind, byKind.table)
		g.expectAnswer(byKind, fmt.Sprintf("tidemark.at(NULL::%s, %d)", byKind.table, p.d))
	}
	p.described, err = migrate.Describe(g.t.Context(), g.truth, prefix)
	pgtest.Must(g.t, err)
	found, err := migrate.Describe(g.t.Context(), g.reader, prefix)
	pgtest.Must(g.t, err)
	if difference := migrate.Difference(p.described, found); difference != "" {
		g.t.Fatal(difference)
	}
	g.points = append(g.points, p)
	g.checkPast(g.points[g.random.IntN(len(g.points))])
	g.noteShortcuts()
}

func (g *game) expectAnswer(p probe, from string) {
	g.t.Helper()
	if got := g.ask(g.reader, p.of(from))[0]; got != p.answer {
		g.t.Fatalf("%s WHERE %s gives %s on the standby, and gave %s on the primary", from, p.condition, got, p.answer)
	}
}

func (g *game) checkPast(p point) {
	g.t.Helper()
	if _, err := p.rows.Check(g.t.Context(), g.reader, p.d); err != nil {
		g.t.Fatalf("sync point %d: %v", p.number, err)
	}
	for _, asked := range p.probes {
		from := fmt.Sprintf("tidemark.at(NULL::%s, %d)", asked.table, p.d)
		// It may refuse a table that was made anew, or whose present types cannot hold the old values.
		got, err := g.try(g.reader, asked.of(from))
		if migrate.IsRefusalOfThePast(err) {
			continue
		} else if err != nil || got[0] != asked.answer {
			g.t.Fatalf("%s WHERE %s gives %v (%v), and the primary gave %s at sync point %d", from, asked.condition, got, err, asked.answer, p.number)
		}
		if !g.taken[plannersRewrite] && p.number < g.points[len(g.points)-1].number {
			g.taken[plannersRewrite] = strings.Contains(fmt.Sprint(g.ask(g.reader, "EXPLAIN "+asked.of(from))), "at_keeps")
		}
	}
}

func (g *game) checkRestore(p point) {
	g.t.Helper()
	spare, err := g.Spare(g.t.Context(), "restored")
	pgtest.Must(g.t, err)
	g.tidemark("restore", "--point", fmt.Sprint(p.number), "--into", spare.ConfigPath())
	(&fleet{Lab: spare, t: g.t}).expect(p.described, "east")
}

func (g *game) noteShortcuts() {
	g.t.Helper()
	g.exec(g.reader, `SET test.lanes = '{`+strings.Join(g.lanes, ",")+`}'; SET test.sleeps = $$`+g.sleeps+`$$; SET test.shadows = '`+g.files+`'`)
	for _, s := range shortcuts {
		conn := g.reader
		if s.onPrimary {
			conn = g.truth
		}
		g.taken[s.name] = g.taken[s.name] || g.ask(conn, "SELECT ("+s.wasTaken+")::text")[0] == "true"
	}
}

func (g *game) requireEveryShortcut() {
	g.t.Helper()
	for _, s := range shortcuts {
		if s.again != nil && !g.taken[s.name] {
			pgtest.Eventually(g.t, s.name+" is taken", func() bool {
				s.again(g)
				g.makePoint()
				return g.taken[s.name]
			})
		}
		if !g.taken[s.name] {
			g.t.Errorf("no move has led to %s", s.name)
		}
	}
	if !g.taken[plannersRewrite] {
		g.t.Errorf("no read has led to %s", plannersRewrite)
	}
}
