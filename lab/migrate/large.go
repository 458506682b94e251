package migrate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// largeRows is how many rows each session of LargeTransactions has to itself.
const largeRows = 3000

// LargeTables is the SQL that makes the tables for LargeTransactions.
func LargeTables(schema string) string {
	return strings.ReplaceAll(`CREATE SCHEMA {s}; CREATE TYPE {s}.mood AS ENUM ('calm', 'busy');
		CREATE TABLE {s}.items (id int PRIMARY KEY, mood {s}.mood, n int, pad text);
		CREATE TABLE {s}.coded (id int PRIMARY KEY, code text UNIQUE, pad text);
		CREATE TABLE {s}.events (owner int, pad text)`, "{s}", schema)
}

// largeStatements each touch the rows from {low} to {high}.
var largeStatements = []string{
	`INSERT INTO {s}.items SELECT i, 'calm', 0, md5(random()::text) FROM generate_series({low}, {high}) i ON CONFLICT DO NOTHING`,
	`INSERT INTO {s}.items AS was SELECT i, 'busy', 0, 'new' FROM generate_series({low}, {high}) i ON CONFLICT (id) DO UPDATE SET n = was.n + 1`,
	`UPDATE {s}.items SET n = n + 1 WHERE id BETWEEN {low} AND {high}`,
	`UPDATE {s}.items SET n = n WHERE id BETWEEN {low} AND {high}`,
	`UPDATE {s}.items SET id = -id WHERE id BETWEEN {low} AND {high}; UPDATE {s}.items SET id = {low} + {high} + id WHERE -id BETWEEN {low} AND {high}`,
	`UPDATE {s}.items SET pad = (SELECT string_agg(md5(id || '.' || i || random()), '') FROM generate_series(1, 100) i) WHERE id BETWEEN {low} AND {low} + 30`,
	`DELETE FROM {s}.items WHERE id BETWEEN {low} AND {high} AND random() < 0.5`,
	`INSERT INTO {s}.coded SELECT i, md5(random()::text), 'new' FROM generate_series({low}, {high}) i ON CONFLICT DO NOTHING`,
	// Unique values pass from row to row.
	`WITH gone AS (DELETE FROM {s}.coded WHERE id BETWEEN {low} AND {high} RETURNING *)
		INSERT INTO {s}.coded SELECT {low} + {high} - id, code, pad FROM gone ORDER BY 1`,
	`INSERT INTO {s}.events SELECT {low}, 'same' FROM generate_series(1, 1000)`,
	`DELETE FROM {s}.events WHERE owner = {low}`,
	// Enough to be paced.
	`INSERT INTO {s}.items SELECT 100 * {high} + i, 'calm', 0, repeat('p', 1500) FROM generate_series(1, 4000) i;
		DELETE FROM {s}.items WHERE id BETWEEN 100 * {high} AND 100 * {high} + 4000`,
	`DO $$ BEGIN FOR i IN {low} .. {low} + 600 LOOP
		BEGIN UPDATE {s}.items SET n = n + 1 WHERE id = i; PERFORM 1 / (i % 3); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$`,
}

// LargeTransactions gives a step that runs one transaction of thousands of rows, with pauses, savepoints and now and then a schema
// change. Each session on a server needs a number of its own.
func LargeTransactions(schema string, session int, random *rand.Rand) func(context.Context, *pgx.Conn) error {
	names := strings.NewReplacer("{s}", schema, "{low}", fmt.Sprint(1+session*largeRows), "{high}", fmt.Sprint((1+session)*largeRows),
		"{own}", fmt.Sprint("own", session))
	statement := func() string { return largeStatements[random.IntN(len(largeStatements))] }
	return func(ctx context.Context, conn *pgx.Conn) error {
		script := []string{"BEGIN"}
		for range 1 + random.IntN(4) {
			switch random.IntN(16) {
			case 0:
				script = append(script, "SAVEPOINT a", statement(), "ROLLBACK TO a")
			case 1:
				script = append(script, "SAVEPOINT a", "SAVEPOINT b", statement(), "RELEASE b", statement(), "ROLLBACK TO a")
			case 2:
				script = append(script, "SAVEPOINT a", statement(), "SAVEPOINT b", statement(), "ROLLBACK TO b", "RELEASE a")
			case 3, 4:
				script = append(script, "SAVEPOINT a", `DROP TABLE IF EXISTS {s}.{own}; CREATE TABLE {s}.{own} (id int, mood {s}.mood);
					INSERT INTO {s}.{own} SELECT i, 'busy' FROM generate_series(1, 2000) i; ALTER TABLE {s}.{own} ALTER id TYPE bigint`,
					[]string{"RELEASE a", "ROLLBACK TO a"}[random.IntN(2)])
			}
			script = append(script, statement())
		}
		script = append(script, []string{"COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(5)])
		for _, sql := range script {
			if _, err := conn.Exec(ctx, names.Replace(sql)); err != nil {
				return Judge(sql, err)
			}
			time.Sleep(time.Duration(random.IntN(3)*random.IntN(100)) * time.Millisecond)
		}
		return nil
	}
}

// SmallTransactions gives a step that changes single rows among those of some sessions of LargeTransactions. So large
// transactions wait for small ones, and small ones for large ones.
func SmallTransactions(schema string, sessions int, random *rand.Rand) func(context.Context, *pgx.Conn) error {
	return func(ctx context.Context, conn *pgx.Conn) error {
		sql := fmt.Sprintf(`UPDATE %s.items SET n = n + 1000 WHERE id IN (SELECT id FROM %[1]s.items WHERE id = %d FOR UPDATE SKIP LOCKED)`,
			schema, random.IntN(sessions*largeRows))
		if _, err := conn.Exec(ctx, sql); err != nil {
			return Judge(sql, err)
		}
		return nil
	}
}
