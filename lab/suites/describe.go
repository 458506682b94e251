package suites

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/rig"
)

// description is what a server holds, as a text for each object. It is made with PostgreSQL's own tools, and none of Tidemark's.
type description map[string]string

// describeSchema leaves out what the documents say is local: tablespaces, publications and subscriptions.
func describeSchema(ctx context.Context, lab *rig.Lab, conninfo string) (description, error) {
	objects, err := lab.PostgresTool(ctx, "pg_dump", "--dbname", conninfo, "--schema-only", "--exclude-schema=tidemark", "--create",
		"--no-tablespaces", "--no-publications", "--no-subscriptions", "--lock-wait-timeout=30s").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("pg_dump failed: %w: %s", err, objects[max(0, len(objects)-500):])
	}
	roles, err := lab.PostgresTool(ctx, "pg_dumpall", "--dbname", conninfo, "--roles-only").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("pg_dumpall failed: %w: %s", err, roles)
	}
	d := description{}
	heading, method := "", ""
	for line := range strings.Lines(string(objects)) {
		switch {
		case strings.HasPrefix(line, "-- Name: "):
			heading = strings.TrimSpace(strings.TrimPrefix(line, "-- Name: "))
		case strings.HasPrefix(line, "SET default_table_access_method"):
			method = line // pg_dump prints it only where it changes, so it is given to each table
		case strings.HasPrefix(line, "CREATE TABLE") && !strings.Contains(method, "= heap;"):
			d[heading] += method + line
		case heading != "" && isStatement(line):
			d[heading] += line
		}
	}
	for line := range strings.Lines(string(roles)) {
		if isStatement(line) {
			d["roles: "+strings.TrimSpace(grantor.ReplaceAllString(line, ""))] = "present"
		}
	}
	return d, nil
}

// grantor is who granted a role. PostgreSQL 15 records that, and makes no use of it.
var grantor = regexp.MustCompile(` GRANTED BY .*`)

// isStatement is false for comments, and for psql's commands, which hold a random key.
func isStatement(line string) bool {
	return line != "\n" && !strings.HasPrefix(line, "--") && !strings.HasPrefix(line, `\`)
}

// describe adds a count and a hash of the rows of each logged table.
func describe(ctx context.Context, lab *rig.Lab, conninfo string) (description, error) {
	d, err := describeSchema(ctx, lab, conninfo)
	if err != nil {
		return nil, err
	}
	conn, err := pgx.Connect(ctx, conninfo+" search_path=pg_catalog")
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, `
		SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind = 'r' AND relpersistence = 'p' AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'tidemark')`)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, table := range tables {
		var sum string
		if err := conn.QueryRow(ctx, `SELECT concat(count(*), ' rows, with the hash ', sum(hashtextextended(record_out(whole_row.*)::text, 0)))
			FROM ONLY `+table+` whole_row`, pgx.QueryExecModeExec).Scan(&sum); err != nil {
			return nil, fmt.Errorf("could not read %s: %w", table, err)
		}
		d["rows of "+table] = sum
	}
	return d, err
}

var password = regexp.MustCompile(` PASSWORD '[^']*'`)

// withoutPasswords is the description as a restore should match it, since the roles that its target has keep their own.
func (d description) withoutPasswords() description {
	stripped := description{}
	for object, text := range d {
		stripped[password.ReplaceAllString(object, "")] = text
	}
	return stripped
}

// differences gives a sentence for each object that is not the same in other.
func (d description) differences(other description) (found []string) {
	all := maps.Clone(d)
	maps.Copy(all, other)
	for _, object := range slices.Sorted(maps.Keys(all)) {
		if d[object] != other[object] {
			found = append(found, fmt.Sprintf("%s is %.1000q on the primary, and %.1000q on the other side", object, d[object], other[object]))
		}
	}
	return found
}
