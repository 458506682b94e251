// Package migrate changes schemas at random, and compares two databases with PostgreSQL's own tools.
//
// It shares no code with the product, so a mistake in Tidemark's encoding or checksums cannot hide one in replication.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

func texts(ctx context.Context, conn *pgx.Conn, sql string, args ...any) ([]string, error) {
	rows, _ := conn.Query(ctx, sql, append([]any{pgx.QueryExecModeExec}, args...)...)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// notDumped has what a dump leaves out: the index that each foreign key rests on, and its names on partitions. It also has the
// columns that lack a parent's NOT NULL.
const notDumped = `
	SELECT format('%I.%I has the key %I on %I', nspname, t.relname, k.conname, i.relname)
	FROM pg_constraint k JOIN pg_class t ON t.oid = k.conrelid JOIN pg_namespace n ON n.oid = t.relnamespace JOIN pg_class i ON i.oid = k.conindid
	WHERE k.contype = 'f' AND t.relpersistence <> 't' AND nspname <> ALL ($1)
	UNION
	SELECT format('%I.%I may have NULL in %I', nspname, relname, a.attname)
	FROM pg_inherits JOIN pg_class t ON t.oid = inhrelid JOIN pg_namespace n ON n.oid = relnamespace
	JOIN pg_attribute p ON p.attrelid = inhparent JOIN pg_attribute a ON a.attrelid = inhrelid AND a.attname = p.attname
	WHERE p.attnotnull AND NOT a.attnotnull AND relkind = 'r' AND relpersistence <> 't' AND nspname <> ALL ($1)
	ORDER BY 1`

// Describe gives a database as lines to compare: its "pg_dump --schema-only", and every row of the tables in the schemas with
// this prefix. It fails if an index lacks a row. The connection must be a superuser's.
func Describe(ctx context.Context, conn *pgx.Conn, prefix string, excluded ...string) ([]string, error) {
	lines, err := dumpSchema(ctx, conn, excluded)
	if err != nil {
		return nil, err
	}
	if err := CheckIndexes(ctx, conn); err != nil {
		return nil, err
	}
	unsaid, err := texts(ctx, conn, notDumped, append([]string{"tidemark"}, excluded...))
	if err != nil {
		return nil, err
	}
	lines = append(lines, unsaid...)
	tables, err := texts(ctx, conn, "SELECT "+relationName+ownRelations+"WHERE relkind = 'r' AND relpersistence = 'p' AND nspname <> ALL ($2) ORDER BY 1",
		prefix, append([]string{"pg_catalog", "information_schema", "tidemark"}, excluded...))
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		rows, err := texts(ctx, conn, "SELECT $1 || (whole_row.*)::text FROM ONLY "+table+" whole_row ORDER BY 1", table)
		if err != nil {
			return nil, fmt.Errorf("cannot read %s: %w", table, err)
		}
		lines = append(lines, rows...)
	}
	return lines, nil
}

// CheckIndexes borrows amcheck's function for one transaction, and so leaves the database as it was.
func CheckIndexes(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `BEGIN; SET LOCAL tidemark.internal = on;
		CREATE FUNCTION pg_temp.check_index(regclass, boolean) RETURNS void LANGUAGE c STRICT AS '$libdir/amcheck', 'bt_index_check';
		SET LOCAL tidemark.internal = off; SET TRANSACTION READ ONLY;
		SELECT pg_temp.check_index(indexrelid, true) FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
		WHERE amname = 'btree' AND relkind = 'i' AND indisvalid AND indrelid IN (SELECT relid FROM tidemark.tables)`)
	if _, rollback := conn.Exec(ctx, `ROLLBACK`); err != nil || rollback != nil {
		return fmt.Errorf("could not check the indexes: %w", errors.Join(err, rollback))
	}
	return nil
}

// dumpSchema uses the pg_dump that came with the server.
func dumpSchema(ctx context.Context, conn *pgx.Conn, excluded []string) ([]string, error) {
	var binDir string
	if err := conn.QueryRow(ctx, "SELECT setting FROM pg_config WHERE name = 'BINDIR'").Scan(&binDir); err != nil {
		return nil, err
	}
	args := []string{"--schema-only", "--no-publications", "--dbname", conn.Config().ConnString()}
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
