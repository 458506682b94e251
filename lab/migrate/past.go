package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Memory is what the primary's tables held at one moment. A row maps each column's name to its text, or to nil.
// It leaves out tables with children, whose rows a read at D mixes with their own.
type Memory map[string][]row

type row map[string]*string

func lines(rows []row) []string {
	var texts []string
	for _, r := range rows {
		text, _ := json.Marshal(r) // with sorted keys
		texts = append(texts, string(text))
	}
	slices.Sort(texts)
	return texts
}

// readRows reads these columns, in the text of their output functions.
func readRows(ctx context.Context, conn *pgx.Conn, from string, columns []string) ([]row, error) {
	var values []string
	for _, column := range columns {
		values = append(values, fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN format('%%s', %[1]s) END", pgx.Identifier{column}.Sanitize()))
	}
	rows, _ := conn.Query(ctx, "SELECT jsonb_object($1::text[], ARRAY["+strings.Join(values, ", ")+"]::text[]) FROM "+from,
		pgx.QueryExecModeDescribeExec, append([]string{}, columns...))
	return pgx.CollectRows(rows, pgx.RowTo[row])
}

// Remember reads the tables in the schemas with this prefix. Nothing may change them meanwhile.
func Remember(ctx context.Context, conn *pgx.Conn, prefix string) (Memory, error) {
	if _, err := conn.Exec(ctx, "SET TimeZone = 'UTC'"); err != nil {
		return nil, err
	}
	tables, err := table(ctx, conn, "SELECT "+relationName+", c.oid::text"+ownRelations+
		"WHERE relkind = 'r' AND c.oid NOT IN (SELECT inhparent FROM pg_inherits)", prefix)
	if err != nil {
		return nil, err
	}
	memory := Memory{}
	for _, t := range tables {
		columns, err := texts(ctx, conn, "SELECT attname::text FROM pg_attribute WHERE attrelid = "+t[1]+" AND attnum > 0 AND NOT attisdropped")
		if err != nil {
			return nil, err
		}
		if memory[t[0]], err = readRows(ctx, conn, t[0], columns); err != nil {
			return nil, err
		}
	}
	return memory, nil
}

// Check reads the standby at the sync point of that moment, as a superuser. tidemark.rows_at must give every table as it
// was. tidemark.at may refuse a table that has changed since, but what it gives must be right. Check counts those answers.
func (m Memory) Check(ctx context.Context, conn *pgx.Conn, d int64) (answers int, err error) {
	if _, err := conn.Exec(ctx, "SET TimeZone = 'UTC'"); err != nil {
		return 0, err
	}
	for _, name := range slices.Sorted(maps.Keys(m)) {
		rows, _ := conn.Query(ctx, "SELECT tidemark.rows_at($1, $2)", name, d)
		found, err := pgx.CollectRows(rows, pgx.RowTo[row])
		if err != nil {
			return 0, fmt.Errorf("cannot read %s at %d: %w", name, d, err)
		}
		if difference := Difference(lines(m[name]), lines(found)); difference != "" {
			return 0, &Violation{fmt.Errorf("rows_at gives another %s at %d: %s", name, d, difference)}
		}
	}
	survivors, err := findSurvivors(ctx, conn, d)
	if err != nil {
		return 0, err
	}
	for _, s := range survivors {
		if _, remembered := m[s.Was]; !remembered {
			continue
		}
		found, err := readRows(ctx, conn, fmt.Sprintf("tidemark.at(NULL::%s, %d)", s.Is, d), slices.Collect(maps.Keys(s.Columns)))
		if IsRefusalOfThePast(err) && (!namesNoRole(err) || hasRoleColumn(ctx, conn, s.Is)) {
			continue
		} else if err != nil {
			return 0, fmt.Errorf("cannot read %s at %d: %w", s.Is, d, err)
		}
		var expected []row
		for _, old := range m[s.Was] {
			renamed := row{}
			for is, was := range s.Columns {
				renamed[is] = old[was]
			}
			expected = append(expected, renamed)
		}
		if difference := Difference(lines(expected), lines(found)); difference != "" {
			return 0, &Violation{fmt.Errorf("at gives another %s (then %s) at %d: %s", s.Is, s.Was, d, difference)}
		}
		answers++
	}
	return answers, nil
}

// IsRefusalOfThePast reports whether tidemark.at has said that a table's present shape cannot show its earlier rows. A regrole says
// that in its own way, if a value is not the name of a role any more.
func IsRefusalOfThePast(err error) bool {
	pg := new(pgconn.PgError)
	return errors.As(err, &pg) && (pg.Code == "55000" || strings.HasPrefix(pg.Code, "22")) || namesNoRole(err)
}

func namesNoRole(err error) bool {
	pg := new(pgconn.PgError)
	return errors.As(err, &pg) && (pg.Code == "42704" || pg.Code == "42602") && strings.Contains(pg.Where, "fitting the past rows")
}

// hasRoleColumn is false if that is not known, so that the refusal then counts as a fault.
func hasRoleColumn(ctx context.Context, conn *pgx.Conn, table string) (has bool) {
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1::text::regclass AND atttypid = 'regrole'::regtype)`, table).Scan(&has)
	return err == nil && has
}

// survivor is a childless table that existed at a sync point, under its names then and now.
type survivor struct {
	Was, Is string
	Columns map[string]string // present name to former name, or to "" for a new column
}

func findSurvivors(ctx context.Context, conn *pgx.Conn, d int64) ([]survivor, error) {
	rows, _ := conn.Query(ctx, `
		SELECT former.name, t.relid::text, (
			SELECT coalesce(jsonb_object_agg(c->>'name', coalesce(f->>'name', '')), '{}')
			FROM jsonb_array_elements(tidemark.definition(t.id)->'columns') c
			LEFT JOIN jsonb_array_elements(former.definition->'columns') f ON f->'id' = c->'id')
		FROM tidemark.tables_at($1) former JOIN tidemark.tables t ON t.id = (definition->>'id')::bigint
		WHERE t.relid NOT IN (SELECT inhparent FROM pg_inherits)`, d)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[survivor])
}
