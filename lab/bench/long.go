package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// manyTables is how many the chore "tables" creates.
const manyTables = 18_000

// longChores are single statements on a table of all the rows, to which no payment goes, and a long run of schema changes.
func longChores(rows int) []chore {
	return []chore{
		{name: "copy", sql: []string{`CREATE TABLE books.long (id bigint PRIMARY KEY, account int, cents int, state text, reference text)`}, copies: rows},
		{name: "update", sql: []string{`UPDATE books.long SET state = 'settled'`}},
		{name: "plain-index", sql: []string{`CREATE INDEX long_accounts ON books.long (account)`, `DROP INDEX books.long_accounts`}},
		{name: "to-bigint", sql: []string{`ALTER TABLE books.long ALTER cents TYPE bigint`}},
		{name: "to-numeric", sql: []string{`ALTER TABLE books.long ALTER cents TYPE numeric`}},
		{name: "delete", sql: []string{`DELETE FROM books.long`}},
		{name: "tables", sql: []string{`CREATE SCHEMA many`, fmt.Sprintf(`DO $$ BEGIN FOR i IN 1 .. %d LOOP
			EXECUTE format('CREATE TABLE many.t%%s (id serial PRIMARY KEY, n int); INSERT INTO many.t%%1$s (n) VALUES (1)', i); COMMIT; END LOOP; END $$`, manyTables)}},
	}
}

// LongChoreNames are what WeekOptions.Long may have.
func LongChoreNames() (names []string) {
	for _, c := range longChores(0) {
		names = append(names, c.name)
	}
	return names
}

// chosenChores gives the long ones that the options name, in their own order.
func (w WeekOptions) chosenChores() ([]chore, error) {
	for _, name := range w.Long {
		if !slices.Contains(LongChoreNames(), name) {
			return nil, problem.New(problem.BadConfig, "cannot do the chore %q", name).WithHint("Choose among %v.", LongChoreNames())
		}
	}
	needsRows := slices.ContainsFunc(w.Long, func(name string) bool { return name != "tables" })
	return slices.DeleteFunc(longChores(w.Rows), func(c chore) bool {
		return !slices.Contains(w.Long, c.name) && !(needsRows && c.copies > 0)
	}), nil
}

// copyLongRows loads rows of about 120 bytes.
func copyLongRows(ctx context.Context, conninfo string, rows int) error {
	conn, err := pgx.Connect(ctx, conninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		lines := bufio.NewWriterSize(writer, 1<<16)
		for i := range uint64(rows) {
			fmt.Fprintf(lines, "%d\t%d\t%d\tnew\t%032x%032x\n", i, i%100_000, 1+i%9973, i*0x9e3779b97f4a7c15, i*0xc2b2ae3d27d4eb4f)
		}
		writer.CloseWithError(lines.Flush())
	}()
	_, err = conn.PgConn().CopyFrom(ctx, reader, `COPY books.long FROM STDIN`)
	return err
}
