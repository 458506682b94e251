package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A chore is one thing that a DBA does to the large table. In its SQL, {rows} is the number of rows in one month.
type chore struct {
	name string
	sql  []string
	// bulk work changes every row that it touches, so no replicator can make it free. It is scored apart.
	bulk bool
	// copies is how many rows copyLongRows loads after the SQL.
	copies int
}

// months is how many full partitions the large table starts with. Payments go to one more.
const months = 4

// statementRows gives one month of rows, of about 120 bytes each.
func statementRows(month int) string {
	return fmt.Sprintf(`SELECT %[1]d::bigint * {rows} + n, DATE '2026-%02[1]d-01' + n %% 28, n %% 100000, 1 + n %% 9973, 'new',
		md5(n::text) || md5((n + %[1]d)::text), n FROM generate_series(0, {rows} - 1) n`, month)
}

func monthBounds(month int) string {
	return fmt.Sprintf(`FOR VALUES FROM ('2026-%02d-01') TO ('2026-%02d-01')`, month, month+1)
}

// largeTable is the SQL that makes it. The month after the last is loaded beside the table, for a chore to attach.
func largeTable() []string {
	sql := []string{
		`CREATE SCHEMA books`,
		`CREATE TABLE books.statements (id bigint NOT NULL, day date NOT NULL, account int NOT NULL, cents int NOT NULL,
			state text NOT NULL, reference text NOT NULL, legacy int) PARTITION BY RANGE (day)`,
		`CREATE TABLE books.current PARTITION OF books.statements ` + monthBounds(11),
	}
	for month := 1; month <= months+1; month++ {
		sql = append(sql,
			fmt.Sprintf(`CREATE TABLE books.month%d (LIKE books.statements, CHECK (day >= '2026-%02[1]d-01' AND day < '2026-%02d-01'))`, month, month+1),
			fmt.Sprintf(`INSERT INTO books.month%d %s`, month, statementRows(month)),
			fmt.Sprintf(`ALTER TABLE books.month%d ADD PRIMARY KEY (id, day)`, month))
		if month <= months {
			sql = append(sql, fmt.Sprintf(`ALTER TABLE books.statements ATTACH PARTITION books.month%d %s`, month, monthBounds(month)))
		}
	}
	return append(sql, `ALTER TABLE books.statements ADD PRIMARY KEY (id, day)`, `ANALYZE books.statements`)
}

// onEachMonth repeats a statement for every full partition, as PostgreSQL needs for an index that is built concurrently.
func onEachMonth(format string) (sql []string) {
	for month := 1; month <= months; month++ {
		sql = append(sql, fmt.Sprintf(format, month))
	}
	return sql
}

// chores are done in this order, each on what the ones before have left.
func chores() []chore {
	const backfill = `DO $$ BEGIN FOR low IN {rows} .. 2 * {rows} BY 5000 LOOP
		UPDATE books.month1 SET state = 'filled' WHERE id >= low AND id < low + 5000; COMMIT; PERFORM pg_sleep(0.05); END LOOP; END $$`
	return []chore{
		{name: "add-column", sql: []string{`ALTER TABLE books.statements ADD COLUMN currency text NOT NULL DEFAULT 'EUR'`}},
		{name: "drop-column", sql: []string{`ALTER TABLE books.statements DROP COLUMN legacy`}},
		{name: "index", sql: onEachMonth(`CREATE INDEX CONCURRENTLY ON books.month%d (account)`)},
		{name: "unique-index", sql: onEachMonth(`CREATE UNIQUE INDEX CONCURRENTLY ON books.month%d (reference)`)},
		{name: "validate", sql: []string{
			`ALTER TABLE books.statements ADD CONSTRAINT positive CHECK (cents > 0) NOT VALID`,
			`ALTER TABLE books.statements VALIDATE CONSTRAINT positive`,
		}},
		{name: "attach", sql: []string{
			`ALTER TABLE books.month5 ADD COLUMN currency text NOT NULL DEFAULT 'EUR', DROP COLUMN legacy`,
			`ALTER TABLE books.month5 ADD CONSTRAINT positive CHECK (cents > 0)`,
			`ALTER TABLE books.statements ATTACH PARTITION books.month5 ` + monthBounds(5),
		}},
		{name: "backfill", sql: []string{backfill}},
		{name: "vacuum-full", sql: []string{`VACUUM FULL books.month1`}},
		{name: "reindex", sql: []string{`REINDEX TABLE CONCURRENTLY books.month2`}},
		{name: "truncate", sql: []string{`TRUNCATE books.month3`}},
		{name: "detach", sql: []string{`ALTER TABLE books.statements DETACH PARTITION books.month5 CONCURRENTLY`}},
		{name: "drop-partition", sql: []string{`DROP TABLE books.month4`}},

		{name: "bulk-insert", bulk: true, sql: []string{
			`CREATE TABLE books.month6 PARTITION OF books.statements FOR VALUES FROM ('2026-06-01') TO ('2026-08-01')`,
			`INSERT INTO books.statements (id, day, account, cents, state, reference) SELECT id, day, account, cents, state, reference
				FROM (` + statementRows(6) + ` UNION ALL ` + statementRows(7) + `) s (id, day, account, cents, state, reference)`,
		}},
		{name: "bulk-update", bulk: true, sql: []string{`UPDATE books.month6 SET state = 'settled'`}},
		{name: "rewrite", bulk: true, sql: []string{`ALTER TABLE books.statements ALTER cents TYPE bigint`}},
		{name: "bulk-delete", bulk: true, sql: []string{`DELETE FROM books.month6`}},
	}
}

func withRows(sql []string, rows int) []string {
	filled := make([]string, len(sql))
	for i := range sql {
		filled[i] = strings.ReplaceAll(sql[i], "{rows}", fmt.Sprint(rows/months))
	}
	return filled
}

// statementPause is the time between two payments into the large table.
const statementPause = 10 * time.Millisecond

// payIntoLargeTable inserts rows until the context ends, and gives the longest that one took. The transfers of the load
// never touch that table, so they would not show a lock that a chore holds for too long.
func payIntoLargeTable(ctx context.Context, server rig.Server) (longest time.Duration, err error) {
	alive := context.WithoutCancel(ctx) // a payment that is waiting counts in full
	conn, err := pgx.Connect(alive, server.Conninfo)
	if err != nil {
		return 0, err
	}
	defer conn.Close(alive)
	for {
		began := time.Now()
		if _, err := conn.Exec(alive, `INSERT INTO books.statements (id, day, account, cents, state, reference)
			VALUES ($1, '2026-11-15', 1, 1, 'new', '')`, pgx.QueryExecModeExec, began.UnixNano()); err != nil {
			return longest, err
		}
		longest = max(longest, time.Since(began))
		if trial.Sleep(ctx, statementPause) != nil {
			return longest, nil
		}
	}
}
