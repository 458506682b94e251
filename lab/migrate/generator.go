package migrate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Generator runs random statements, schema changes and writes mixed, in the schemas that start with a prefix.
//
// Several generators may share a prefix, and then work on each other's objects. Each belongs to one goroutine.
type Generator struct {
	prefix string
	random *rand.Rand

	// Ran counts the statements that succeeded, by template.
	Ran map[string]int
	// Trace, if set, sees each statement with its outcome.
	Trace func(sql string, err error)
}

// NewGenerator gives a generator whose choices follow from the seed and from what it finds in the catalog.
func NewGenerator(prefix string, seed uint64) *Generator {
	return &Generator{prefix: prefix, random: rand.New(rand.NewPCG(seed, 0)), Ran: map[string]int{}}
}

// Step runs one statement, or a few in one transaction.
//
// PostgreSQL may turn a random statement down, and that is no error. A Violation is one, and so is a lost connection.
func (g *Generator) Step(ctx context.Context, conn *pgx.Conn) error {
	statements := []string{""}
	if g.random.IntN(6) == 0 {
		statements = []string{"BEGIN", "", "SAVEPOINT p", "", "", "ROLLBACK TO p", "", "COMMIT"}
		if g.random.IntN(2) == 0 {
			statements = []string{"BEGIN ISOLATION LEVEL REPEATABLE READ", "", "", "", "COMMIT"}
		}
	}
	for _, sql := range statements {
		var kind string
		var err error
		if sql == "" {
			kind, sql, err = g.draw(ctx, conn)
		}
		if err == nil {
			err = run(ctx, conn, sql)
			if g.Trace != nil {
				g.Trace(sql, err)
			}
		}
		if err != nil {
			return g.recover(ctx, conn, sql, err)
		}
		if kind != "" {
			g.Ran[kind]++
		}
	}
	return nil
}

func run(ctx context.Context, conn *pgx.Conn, sql string) (err error) {
	out, in, isCopy := strings.Cut(sql, piped)
	if !isCopy {
		_, err = conn.Exec(ctx, sql)
		return err
	}
	var rows bytes.Buffer
	if _, err = conn.PgConn().CopyTo(ctx, &rows, out); err == nil {
		_, err = conn.PgConn().CopyFrom(ctx, &rows, in)
	}
	return err
}

// PostgreSQL itself raises these internal errors when two sessions change one object.
var catalogRace = regexp.MustCompile(`^(tuple concurrently|cache lookup failed|could not open relation with OID|could not find tuple)`)

// Violation is an error that no fault and no ill-chosen statement can explain.
type Violation struct{ error }

// Judge wraps the error of an everyday statement. It is a Violation if Tidemark refused the statement or broke on it.
func Judge(sql string, err error) error {
	err = fmt.Errorf("%s: %w", sql, err)
	if pg := new(pgconn.PgError); errors.As(err, &pg) && (strings.HasPrefix(pg.Message, "cannot replicate") ||
		strings.HasPrefix(pg.Code, "TM") || pg.Code == "XX000" && !catalogRace.MatchString(pg.Message)) {
		return &Violation{err}
	}
	return err
}

// A random statement can fall between the two halves of another session's concurrent detach. docs/reference/schema-changes.md lists
// this refusal, which changes nothing.
var metADetach = regexp.MustCompile(`^cannot replicate a change to a column, index, constraint or trigger of ".*" while it is being detached$`)

func (g *Generator) recover(ctx context.Context, conn *pgx.Conn, sql string, err error) error {
	var refusal *pgconn.PgError
	judged := Judge(sql, err)
	if conn.IsClosed() || !errors.As(err, &refusal) {
		return judged
	}
	if errors.As(judged, new(*Violation)) && !metADetach.MatchString(refusal.Message) {
		return judged
	}
	if conn.PgConn().TxStatus() == 'I' {
		return nil
	}
	_, err = conn.Exec(ctx, "ROLLBACK")
	return err
}

var placeholder = regexp.MustCompile(`\{[a-z0-9]+\}`)

// draw fills in a template. It draws again if the catalog has nothing that the template needs.
func (g *Generator) draw(ctx context.Context, conn *pgx.Conn) (kind, sql string, err error) {
	total := 0
	for _, t := range templates {
		total += t.weight
	}
	for {
		at, ticket := 0, g.random.IntN(total)
		for ; ticket >= templates[at].weight; at++ {
			ticket -= templates[at].weight
		}
		words := map[string]string{
			"{prefix}": g.prefix,
			"{new}":    fmt.Sprintf("o%x", g.random.Uint32()),
			"{n}":      fmt.Sprint(g.random.IntN(200)),
		}
		kind, complete := templates[at].sql, true
		for _, word := range placeholder.FindAllString(kind, -1) {
			if err := g.fill(ctx, conn, words, word); err != nil {
				return "", "", err
			}
			complete = complete && words[word] != ""
		}
		if complete {
			return kind, placeholder.ReplaceAllStringFunc(kind, func(word string) string { return words[word] }), nil
		}
	}
}

// A source is a query whose rows each give a value to a group of words. $1 is the prefix.
type source struct {
	words []string
	query string
}

const (
	ownRelations = " FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND starts_with(n.nspname, $1) "
	ownTypes     = " FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace AND starts_with(n.nspname, $1) "
	relationName = "format('%I.%I', nspname, c.relname)"
	typeName     = "format('%I.%I', nspname, typname)"
)

var sources = []source{
	{[]string{"{schema}"}, "SELECT nspname::text FROM pg_namespace WHERE starts_with(nspname, $1)"},
	{[]string{"{table}", "{table oid}"}, "SELECT " + relationName + ", c.oid::text" + ownRelations + "WHERE relkind IN ('r', 'p')"},
	{[]string{"{other}"}, "SELECT " + relationName + ownRelations + "WHERE relkind IN ('r', 'p')"},
	{[]string{"{index}"}, "SELECT " + relationName + ownRelations + "WHERE relkind IN ('i', 'I')"},
	{[]string{"{view}"}, "SELECT " + relationName + ownRelations + "WHERE relkind = 'v'"},
	{[]string{"{sequence}"}, "SELECT " + relationName + ownRelations + "WHERE relkind = 'S'"},
	{[]string{"{triggered}", "{trigger}"}, "SELECT " + relationName + ", quote_ident(tgname)" + ownRelations + "JOIN pg_trigger ON tgrelid = c.oid WHERE NOT tgisinternal AND tgparentid = 0"},
	{[]string{"{function}"}, "SELECT format('%I.%I()', nspname, proname) FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace AND starts_with(nspname, $1)"},
	{[]string{"{composite}"}, "SELECT " + relationName + ownRelations + "WHERE relkind = 'c'"},
	{[]string{"{partition}", "{parent}", "{bound}"}, "SELECT " + relationName + ", inhparent::regclass::text, pg_get_expr(relpartbound, 0)" +
		ownRelations + "JOIN pg_inherits ON inhrelid = c.oid WHERE relispartition AND relkind = 'r'"},
	{[]string{"{constrained}", "{constraint}"}, "SELECT " + relationName + ", quote_ident(conname)" + ownRelations + "JOIN pg_constraint ON conrelid = c.oid"},
	{[]string{"{enum}", "{label}"}, "SELECT " + typeName + ", quote_literal(enumlabel)" + ownTypes + "JOIN pg_enum ON enumtypid = t.oid"},
	{[]string{"{own type}"}, "SELECT " + typeName + " || suffix" + ownTypes + "LEFT JOIN pg_class c ON c.oid = typrelid, unnest('{\"\",\"[]\"}'::text[]) suffix " +
		"WHERE typtype IN ('e', 'd') OR relkind = 'c'"},
}

// fill gives a word, and those that go with it, a value. It stays empty if there is none.
func (g *Generator) fill(ctx context.Context, conn *pgx.Conn, words map[string]string, word string) error {
	if _, done := words[word]; done {
		return nil
	}
	switch word {
	case "{type}", "{type2}":
		words[word] = builtinTypes[g.random.IntN(len(builtinTypes))]
		if g.random.IntN(3) > 0 {
			return nil
		}
		err := g.fill(ctx, conn, words, "{own type}")
		words[word] = cmp.Or(words["{own type}"], words[word])
		return err
	case "{column}", "{value}", "{columns}", "{values}":
		if err := g.fill(ctx, conn, words, "{table}"); err != nil || words["{table}"] == "" {
			return err
		}
		return g.fillColumns(ctx, conn, words)
	}
	for _, s := range sources {
		for _, offered := range s.words {
			if offered != word {
				continue
			}
			rows, err := table(ctx, conn, s.query+" ORDER BY 1", g.prefix)
			if len(rows) > 0 {
				for i, value := range rows[g.random.IntN(len(rows))] {
					words[s.words[i]] = value
				}
			}
			return err
		}
	}
	panic("no source for " + word)
}

func (g *Generator) fillColumns(ctx context.Context, conn *pgx.Conn, words map[string]string) error {
	columns, err := table(ctx, conn, `SELECT quote_ident(attname), format_type(atttypid, NULL), coalesce(e.typtype, t.typtype)::text,
			format_type(coalesce(e.oid, t.oid), NULL), attgenerated::text
		FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_type e ON e.oid = t.typelem
		WHERE attrelid = $1::text::oid AND attnum > 0 ORDER BY attnum`, words["{table oid}"])
	if err != nil || len(columns) == 0 {
		return err
	}
	var names, values []string
	chosen := g.random.IntN(len(columns))
	for i, column := range columns {
		name, value := column[0], valueOf(column[1], column[2], column[3])
		if i == chosen {
			words["{column}"], words["{value}"] = name, value
		}
		if column[4] == "" {
			names, values = append(names, name), append(values, value)
		}
	}
	words["{columns}"], words["{values}"] = strings.Join(names, ", "), strings.Join(values, ", ")
	return nil
}

// valueOf is an expression in n of a type. For an array, kind and element describe its elements.
func valueOf(name, kind, element string) string {
	if value, ok := builtinValues[name]; ok {
		return value
	}
	value := "n::" + element
	switch kind {
	case "e":
		value = fmt.Sprintf("(enum_range(NULL::%s))[1 + n %% 4]", element)
	case "c":
		value = fmt.Sprintf("jsonb_populate_record(NULL::%s, jsonb_build_object('a', n))", element)
	}
	if name != element {
		return "ARRAY[" + value + "]"
	}
	return value
}

// table runs a query whose columns are all text.
func table(ctx context.Context, conn *pgx.Conn, sql, argument string) ([][]string, error) {
	rows, _ := conn.Query(ctx, sql, argument)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (values []string, _ error) {
		for _, value := range row.RawValues() {
			values = append(values, string(value))
		}
		return values, nil
	})
}
