package migrate_test

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// gameRows is enough for several blocks of pieces.
const gameRows = 1500

// gameTables always exist, with the columns id, n, code and doc. The last has no key.
var gameTables = []string{"accounts", "payments", "events"}

// rounds are played once each, in a random order, with a sync point after each.
var rounds = []func(*game){
	(*game).load, (*game).buildConcurrently, (*game).buildPlainly, (*game).outrunTwin, (*game).changeWithoutPause,
	(*game).rewriteKeepingText, (*game).rewriteSendingRows,
	func(g *game) { g.migration(g.table(), pick(g, alterations)) },
	func(g *game) {
		for _, table := range gameTables {
			g.migration(table, func(g *game, table string) { g.run("ALTER TABLE %s DROP doc", table) })
			g.catchUp()
		}
	},
	(*game).transactions, (*game).transactions, (*game).transactions, (*game).transactions, (*game).backlog,
	func(g *game) { g.teachCode(""); g.fill(g.table()) },
	func(g *game) { g.changeKinds(""); g.touch("accounts") },
	func(g *game) { g.fill("payments"); g.catchUp(); g.touch("payments") },
	func(g *game) { g.run("ALTER TABLE %s ADD %s int DEFAULT 7", g.table(), g.name("extra")) },
	func(g *game) { g.renew("events"); g.truncate("events") },
	func(g *game) {
		g.run("ALTER TABLE accounts ADD %[1]s int; UPDATE accounts SET %[1]s = id", g.name("extra"))
		g.makePoint()
		g.run("ALTER TABLE accounts DROP extra%d", g.names)
	},
}

// Each step succeeds whatever came before, because it asks the database how things stand.
var (
	writes      = []func(*game, string){(*game).fill, (*game).touch, (*game).touch, (*game).scatter, (*game).thin, (*game).moveKeys}
	alterations = []func(*game, string){(*game).addColumn, (*game).addColumn, (*game).dropColumn, (*game).retypeColumn, (*game).truncate}
	rareChanges = []func(*game, string){(*game).renew, (*game).teachCode, (*game).changeKinds, (*game).renameLabel, (*game).replaceEnum, (*game).renameRole}
)

// columnKinds gives, for each type of the columns that come and go, a value that depends on a number.
var columnKinds = [][2]string{
	{"integer", "%s %% 9"}, {"bigint", "%s"}, {"text", "repeat('t', %s %% 3 * 400)"}, {"numeric(12,2)", "%s / 4.0"},
	{"mood", "(enum_range(NULL::mood))[1 + %s %% 2]"}, {"regrole", "(ARRAY[clerk(), to_regrole('app')])[1 + %s %% 2]"}, {"integer[]", "ARRAY[%s, NULL]"},
}

func pick[T any](g *game, from []T) T { return from[g.random.IntN(len(from))] }

func (g *game) table() string { return pick(g, gameTables) }

func (g *game) name(stem string) string {
	g.names++
	return fmt.Sprint(stem, g.names)
}

func (g *game) run(format string, args ...any) {
	g.t.Helper()
	sql := fmt.Sprintf(format, args...)
	g.t.Log(sql + ";")
	g.exec(g.app, sql)
}

func (g *game) setUp() {
	g.run(`CREATE SCHEMA shard_1; SET search_path = shard_1; SET tidemark.small_table_size = 0; CREATE TYPE mood AS ENUM ('calm', 'busy'); CREATE ROLE clerk;
		CREATE FUNCTION clerk() RETURNS regrole STABLE LANGUAGE sql AS $$SELECT oid::regrole FROM pg_roles WHERE rolname ~ '^clerk'$$;
		CREATE TABLE codes AS SELECT 1 AS newest, 0 AS shift`)
	g.defineKind()
	for _, table := range gameTables {
		g.renew(table)
	}
}

// load leaves a large transaction open until the standby has begun to apply it.
func (g *game) load() {
	g.catchUp() // A stream that has just started again sends no pieces before its next mark.
	lanes := func() []string {
		return g.ask(g.reader, `SELECT (pg_snapshot_xmax(pg_current_snapshot())::text::bigint >> 32 << 32) + backend_xid::text::bigint FROM pg_stat_activity
			WHERE application_name = 'tidemark early apply' AND backend_xid IS NOT NULL`)
	}
	pgtest.Eventually(g.t, "nothing is being applied early", func() bool { return len(lanes()) == 0 })
	g.run("BEGIN")
	g.fill("payments")
	pgtest.Eventually(g.t, "the load is being applied early", func() bool {
		found := lanes()
		g.lanes = append(g.lanes, found...)
		return len(found) > 0
	})
	g.run("COMMIT")
}

func (g *game) buildConcurrently() {
	g.run("CREATE INDEX CONCURRENTLY %s ON %s (%s)", g.name("built"), g.table(), pick(g, []string{"n", "code, n", "kind(code), id"}))
}

// buildPlainly leaves its transaction open until the standby has begun the spare, and does anything at all in the rest of it.
func (g *game) buildPlainly() {
	table := g.table()
	g.catchUp()
	g.run("BEGIN")
	if g.random.IntN(2) == 0 {
		g.touch(table)
	}
	g.run("CREATE INDEX %s ON %s (%s)", g.name("plain"), table, pick(g, []string{"n", "code, n", "kind(code), id"}))
	build := g.ask(g.truth, `SELECT number::text FROM tidemark.ask_for_builds('{}')`)[0]
	pgtest.Eventually(g.t, "the spare is begun", func() bool {
		return len(g.ask(g.reader, `SELECT index::text FROM tidemark.spares() WHERE index::text ~ '`+build+`'`)) > 0
	})
	if g.random.IntN(2) == 0 {
		g.steps(table, 1)
	}
	g.run("COMMIT")
}

func (g *game) rewriteKeepingText() { g.rewrite("bigint") }

func (g *game) rewriteSendingRows() { g.rewrite("numeric") }

// rewrite leaves its transaction open until the standby has done what it will about a shadow, and does anything at all in the rest of
// it. A table that has lost a column gets none, so mostly it takes a new one.
func (g *game) rewrite(typeName string) {
	table := g.table()
	isNew := g.random.IntN(3) > 0
	if isNew {
		g.renew(table)
		g.addColumn(table)
	}
	g.run("ALTER TABLE %s ALTER n TYPE int", table)
	g.catchUp()
	pgtest.Eventually(g.t, "no shadow is left", func() bool { return g.ask(g.reader, "SELECT ("+noShadows+")::text")[0] == "true" })
	g.run("BEGIN; ALTER TABLE %s ALTER n TYPE %s", table, typeName)
	if isNew {
		pgtest.Eventually(g.t, "the shadow is begun", func() bool {
			files := g.ask(g.reader, "SELECT unnest("+shadowFiles+")::text")
			for _, file := range files {
				g.files += " " + typeName + file + " "
			}
			return len(files) > 0
		})
	}
	if g.random.IntN(2) == 0 {
		g.steps(table, 1)
	}
	g.run("COMMIT")
}

// slowTable makes a table whose rows take the standby half a millisecond each.
func (g *game) slowTable() string {
	table := g.name("slow")
	g.run(`CREATE FUNCTION %[1]s(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF id %% 50 = 0 AND current_setting('application_name') ~ '^tidemark' THEN PERFORM pg_sleep(0.025); END IF; RETURN id;
		END $$; CREATE TABLE %[1]s (id int PRIMARY KEY, pad text); CREATE INDEX ON %[1]s (%[1]s(id))`, table)
	g.catchUp()
	return table
}

// outrunTwin writes rows faster than the standby can, in a transaction that touches one of the game's tables too.
func (g *game) outrunTwin() {
	table := g.slowTable()
	g.run("BEGIN; SET LOCAL client_min_messages = debug1")
	g.touch(g.table())
	for i := 0; i < 24 && (i < 3 || !strings.Contains(g.sleeps, "early apply")); i++ {
		g.run("INSERT INTO %s SELECT 2000 * %d + i, repeat('p', 1500) FROM generate_series(1, 2000) i; SELECT pg_sleep(0.05)", table, i)
	}
	g.run("COMMIT; DROP TABLE %s", table)
}

// changeWithoutPause commits schema changes faster than the standby can apply the rows that come with them.
func (g *game) changeWithoutPause() {
	table := g.slowTable()
	g.run("SET client_min_messages = debug1")
	for i := range 30 {
		g.run("ALTER TABLE %s ALTER pad SET DEFAULT '%d'; INSERT INTO %[1]s SELECT 200 * %[2]d + 50 * i FROM generate_series(1, 4) i; SELECT pg_sleep(0.03)", table, i)
	}
	g.run("RESET client_min_messages; DROP TABLE %s", table)
}

// migration tries a change of a table and takes it back, writes every row, and changes the table after all. The last two come in one
// message, so that the decoder mostly reads the rows when the catalogs already have that change.
func (g *game) migration(table string, attempt func(*game, string)) {
	g.run("BEGIN; SAVEPOINT attempt")
	attempt(g, table)
	g.run("ROLLBACK TO attempt; RELEASE attempt; CREATE TABLE %s ()", g.name("version"))
	g.run("UPDATE %s SET n = 4 - n; ALTER TABLE %[1]s ADD %s int; COMMIT", table, g.name("extra"))
}

func (g *game) transactions() {
	for range 1 + g.random.IntN(3) {
		g.run("BEGIN")
		g.steps(g.table(), 2)
		g.run("%s", pick(g, []string{"COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}))
	}
}

// backlog has the standby meet many transactions at once.
func (g *game) backlog() {
	g.tidemark("pause", "--yes")
	g.transactions()
	g.transactions()
	g.tidemark("resume")
}

// steps mostly stay with one table, since that is where shortcuts meet.
func (g *game) steps(table string, depth int) {
	for range 1 + g.random.IntN(2+2*depth) {
		switch choice := g.random.IntN(12); {
		case choice < 2 && depth > 0:
			savepoint := g.name("point")
			g.run("SAVEPOINT %s", savepoint)
			g.steps(table, depth-1)
			g.run("%s %s", pick(g, []string{"RELEASE", "ROLLBACK TO"}), savepoint)
		case choice < 5:
			pick(g, alterations)(g, table)
		case choice < 7:
			pick(g, rareChanges)(g, table)
		case choice < 8:
			pick(g, writes)(g, g.table())
		default:
			pick(g, writes)(g, table)
		}
	}
}

// fill writes every row anew. Some have a value that is large, and some one that is stored out of line.
func (g *game) fill(table string) {
	g.run(`DELETE FROM %s; INSERT INTO %[1]s (id, n, code, doc) SELECT i, (i + %d) %% 5, 1 + i %% newest,
		(SELECT string_agg(md5(concat(i, j, %[2]d)), '') FROM generate_series(1, CASE i %% 100 WHEN 0 THEN 120 WHEN 1 THEN 20 ELSE 0 END) j)
		FROM codes, generate_series(1, %d) i`, table, g.random.IntN(1000), gameRows)
}

func (g *game) touch(table string) {
	g.run("UPDATE %s SET n = (n + 1) %% 5 WHERE id %% %d <= 1", table, pick(g, []int{1, 5, 100}))
}

func (g *game) thin(table string) {
	g.run("DELETE FROM %s WHERE id %% 7 = %d", table, g.random.IntN(7))
}

func (g *game) moveKeys(table string) {
	g.run("UPDATE %s SET id = -id WHERE id %% %d = 0", table, pick(g, []int{2, 50}))
}

// extraColumn gives one of the columns that come and go, and adds one if need be.
func (g *game) extraColumn(table string) string {
	for {
		if columns := g.ask(g.app, `SELECT attname FROM pg_attribute WHERE attrelid = '`+table+`'::regclass AND attname ~ '^extra' ORDER BY attnum`); len(columns) > 0 {
			return pick(g, columns)
		}
		g.addColumn(table)
	}
}

func (g *game) scatter(table string) {
	column := g.extraColumn(table)
	typeName := g.ask(g.app, fmt.Sprintf(`SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '%s'::regclass AND attname = '%s'`, table, column))[0]
	for _, kind := range columnKinds {
		if kind[0] == typeName {
			g.run("UPDATE %s SET %s = CASE WHEN id %% 5 > 0 THEN %s END WHERE id %% 3 = %d", table, column, fmt.Sprintf(kind[1], "id"), g.random.IntN(3))
		}
	}
}

func (g *game) addColumn(table string) {
	kind := pick(g, columnKinds)
	value := fmt.Sprintf(kind[1], strconv.Itoa(g.random.IntN(6)))
	g.run("ALTER TABLE %s ADD %s %s DEFAULT %s", table, g.name("extra"), kind[0], pick(g, []string{value, value, "NULL"}))
}

func (g *game) dropColumn(table string) { g.run("ALTER TABLE %s DROP %s", table, g.extraColumn(table)) }

func (g *game) retypeColumn(table string) {
	kind := pick(g, columnKinds)
	g.run("ALTER TABLE %s ALTER %s DROP DEFAULT, ALTER %[2]s TYPE %s USING %s, ALTER n TYPE %s",
		table, g.extraColumn(table), kind[0], fmt.Sprintf(kind[1], "id"), pick(g, []string{"int", "bigint"}))
}

func (g *game) truncate(table string) {
	g.run("TRUNCATE %s", table)
	g.fill(table)
}

func (g *game) renew(table string) {
	key := "PRIMARY KEY"
	if table == "events" {
		key = ""
	}
	g.run("DROP TABLE IF EXISTS %s; CREATE TABLE %[1]s (id int %s, n int, code int, doc text); CREATE INDEX ON %[1]s (kind(code))", table, key)
	g.fill(table)
}

func (g *game) newestCode() int {
	newest, err := strconv.Atoi(g.ask(g.app, "SELECT newest FROM codes")[0])
	pgtest.Must(g.t, err)
	return newest
}

func (g *game) defineKind() {
	g.run("CREATE OR REPLACE FUNCTION kind(code int) RETURNS int IMMUTABLE LANGUAGE sql RETURN CASE WHEN code <= %d THEN code + %s ELSE 0 END",
		g.newestCode(), g.ask(g.app, "SELECT shift FROM codes")[0])
}

// teachCode changes the function in the indexes only for a code that no row has yet, so none of them needs building again.
func (g *game) teachCode(string) {
	g.run("UPDATE codes SET newest = newest + 1")
	g.defineKind()
}

func (g *game) changeKinds(string) {
	g.run("UPDATE codes SET shift = shift + 1")
	g.defineKind()
	for _, table := range gameTables {
		g.run("REINDEX TABLE %s", table)
	}
}

func (g *game) renameLabel(string) {
	g.run("ALTER TYPE mood RENAME VALUE '%s' TO '%s'", pick(g, g.ask(g.app, "SELECT unnest(enum_range(NULL::mood))::text")), g.name("label"))
}

func (g *game) replaceEnum(string) {
	g.run("DROP TYPE mood CASCADE; CREATE TYPE mood AS ENUM ('%s', 'calm')", g.name("label"))
}

func (g *game) renameRole(string) {
	g.run("ALTER ROLE %s RENAME TO %s", g.ask(g.app, "SELECT clerk()::text")[0], g.name("clerk"))
}
