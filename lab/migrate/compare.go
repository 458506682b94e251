// Package migrate changes schemas at random, and compares two databases with PostgreSQL's own tools.
//
// It shares no code with the product, so a mistake in Tidemark's encoding or checksums cannot hide one in replication.
package migrate

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Querier is a connection or a transaction.
type Querier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
}

// Contents maps the qualified name of each table to its own rows as sorted text.
type Contents map[string][]string

func texts(ctx context.Context, db Querier, sql string, args ...any) ([]string, error) {
	rows, _ := db.Query(ctx, sql, append([]any{pgx.QueryExecModeExec}, args...)...)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// ReadContents reads every permanent table outside PostgreSQL's, Tidemark's and the excluded schemas.
func ReadContents(ctx context.Context, db Querier, excluded ...string) (Contents, error) {
	tables, err := texts(ctx, db, `SELECT format('%I.%I', nspname, relname) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind = 'r' AND relpersistence = 'p' AND nspname <> ALL ($1)`,
		append([]string{"pg_catalog", "information_schema", "tidemark"}, excluded...))
	if err != nil {
		return nil, err
	}
	contents := Contents{}
	for _, table := range tables {
		if contents[table], err = texts(ctx, db, "SELECT (r.*)::text FROM ONLY "+table+" r"); err != nil {
			return nil, fmt.Errorf("cannot read %s: %w", table, err)
		}
		slices.Sort(contents[table])
	}
	return contents, nil
}

// Lines lists each table and each of its rows, in a fixed order.
func (c Contents) Lines() []string {
	var lines []string
	for table, rows := range c {
		lines = append(lines, table)
		for _, row := range rows {
			lines = append(lines, table+" "+row)
		}
	}
	slices.Sort(lines)
	return lines
}

// DumpSchema gives the lines of "pg_dump --schema-only".
func DumpSchema(ctx context.Context, binDir, conninfo string, excluded ...string) ([]string, error) {
	args := []string{"--schema-only", "--no-publications", "--dbname", conninfo}
	for _, schema := range excluded {
		args = append(args, "--exclude-schema", schema)
	}
	out, err := exec.CommandContext(ctx, filepath.Join(binDir, "pg_dump"), args...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("pg_dump failed: %w\n%s", err, out)
	}
	// Backslash commands hold a random key.
	return slices.DeleteFunc(strings.Split(string(out), "\n"), func(line string) bool {
		return line == "" || strings.HasPrefix(line, `\`) || strings.HasPrefix(line, "--")
	}), nil
}

// Difference describes where two lists of lines first differ. It is empty if they do not.
func Difference(primary, standby []string) string {
	at := 0
	for at < len(primary) && at < len(standby) && primary[at] == standby[at] {
		at++
	}
	if at == len(primary) && at == len(standby) {
		return ""
	}
	excerpt := func(lines []string) (text string) {
		for _, line := range lines[max(0, at-2):min(len(lines), at+4)] {
			text += fmt.Sprintf("    %.300s\n", line)
		}
		return text
	}
	return fmt.Sprintf("the primary has %d lines, with\n%sthe standby has %d lines, with\n%s",
		len(primary), excerpt(primary), len(standby), excerpt(standby))
}
