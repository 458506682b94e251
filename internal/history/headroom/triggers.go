package headroom

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A trigger or a rule can store a row's value in another table, whose column may be narrower. Where an INSERT or an UPDATE plainly gives
// NEW.id to a column, the values are followed there. Where they go through a variable or a call instead, they may end in any column that
// the trigger writes, or that a function which it calls does. The narrowest of those makes a guess.

// trigger is a trigger or a rule.
type trigger struct {
	Body  string
	Owner uint32 // of its body
	// Inserts says that it runs for each inserted row, and Before that it can change that row.
	Inserts, Before bool
	// Transition says that it reads the rows from a transition table.
	Transition bool
}

// program is the application's code, and the tables that it may write. Both are listed by name alone, since a search path can lead anywhere.
type program struct {
	bodies map[string][]tokens
	tables map[string][]table
}

type table struct {
	OID     uint32
	Name    string
	Columns []string
	Numbers []int16
}

// write is a statement's mention of the table that it writes.
type write struct {
	table string
	rest  tokens // of the statement
}

func writesIn(body tokens) (writes []write) {
	for i := range body {
		if !body.is(i, "UPDATE") && !(body.is(i, "INTO") && body.is(i-1, "INSERT", "MERGE")) {
			continue
		}
		name := i + 1
		if body.is(name, "ONLY") {
			name++
		}
		for body.is(name+1, ".") {
			name += 2
		}
		if name < len(body) {
			writes = append(writes, write{unquote(body[name]), body[name+1:].until(";")})
		}
	}
	return writes
}

// withStrings adds what the strings say, since EXECUTE may run them.
func withStrings(body tokens) tokens {
	all := slices.Clone(body)
	for _, t := range body {
		if t[0] == '\'' {
			all = append(all, tokenize(";"+strings.ReplaceAll(t, "'", " ")+";")...)
		}
	}
	return all
}

func readProgram(ctx context.Context, q database.Querier) (*program, error) {
	p := &program{map[string][]tokens{}, map[string][]table{}}
	var name, text string
	var written []string
	rows, _ := q.Query(ctx, `
		SELECT proname, oidvectortypes(proargtypes) || ';' || coalesce(pg_get_function_sqlbody(oid), prosrc)
		FROM `+applicationFunctions+`
		UNION SELECT '', coalesce(pg_get_ruledef(oid), '') FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1' AND ev_class NOT IN `+temporaryRelations)
	if _, err := pgx.ForEachRow(rows, []any{&name, &text}, func() error {
		body := withStrings(tokenize(text))
		p.bodies[name] = append(p.bodies[name], body)
		for _, w := range writesIn(body) {
			written = append(written, w.table)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	// Each shard has a table of the same name. Of those that are alike, one speaks for all.
	rows, _ = q.Query(ctx, `
		SELECT min(c.oid), relname, names, numbers FROM pg_class c, LATERAL (
			SELECT array_agg(attname ORDER BY attnum), array_agg(attnum ORDER BY attnum), array_agg((atttypid, atttypmod)::text ORDER BY attnum)
			FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) a (names, numbers, types)
		WHERE relname = ANY ($1) AND c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'f') AND relpersistence <> 't' AND relnamespace <> 'tidemark'::regnamespace
		GROUP BY relname, names, numbers, types, CASE WHEN relhassubclass THEN c.oid END,
		         ARRAY(SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c' ORDER BY 1)
		ORDER BY 1`, written)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[table])
	for _, t := range tables {
		p.tables[t.Name] = append(p.tables[t.Name], t)
	}
	return p, err
}

// assignments calls visit for each expression that the statement gives to a column, which has either a name or a position.
func (w write) assignments(visit func(name string, position int, expression tokens)) {
	rest := w.rest
	if set := len(rest.until("SET")); set <= 2 && set < len(rest) { // an alias may come between
		for _, item := range rest[set+1:].until("FROM", "WHERE", "RETURNING").split(",") {
			if item.is(1, "=") {
				visit(unquote(item[0]), 0, item[2:])
			}
		}
		return
	}
	var names []tokens
	if rest.is(0, "(") {
		list := rest[1:].until()
		names, rest = list.split(","), rest[min(len(list)+2, len(rest)):]
	}
	var rows []tokens
	if rest.is(0, "VALUES") {
		rows = rest[1:].until("ON", "RETURNING").split(",")
	} else if rest.is(0, "SELECT") && !rest.is(1, "DISTINCT") {
		rows = []tokens{rest[1:].until("FROM", "WHERE", "ON", "UNION", "RETURNING")}
	}
	for _, row := range rows {
		items := row.bare().split(",")
		if slices.ContainsFunc(items, func(item tokens) bool { return item.is(len(item)-1, "*") }) {
			continue
		}
		for position, item := range items {
			if names == nil {
				visit("", position, item)
			} else if position < len(names) && len(names[position]) == 1 {
				visit(unquote(names[position][0]), 0, item)
			}
		}
	}
}

// isField reports whether NEW.column or OLD.column starts at i.
func (col *column) isField(t tokens, i int) bool {
	return t.is(i, "NEW", "OLD") && t.is(i+1, ".") && i+2 < len(t) && col.isNamed(t[i+2])
}

// reads counts the places at which a trigger takes the column's value. To test it, or to look rows up by it, is none.
func (col *column) reads(t trigger, body tokens) (count int) {
	isWhole, mayName, inCondition := t.Transition, false, false
	for i := range body {
		inCondition = body.is(i, "WHERE", "IF", "ELSIF", "WHEN") || inCondition && !body.is(i, "THEN", ";", "SELECT", "SET", "DO", "LOOP")
		switch {
		case col.isField(body, i):
			if !body.is(i+3, ":=", "=", "IS") && !(inCondition && (body.is(i-1, "=", "<>", "FROM") || body.is(i+3, "<>"))) {
				count++
			}
		case body.is(i, "NEW", "OLD") && !body.is(i-1, "RETURN") && (!body.is(i+1, ".") || body.is(i+2, "*")):
			isWhole = true
		case body[i] == "*" || col.isNamed(strings.Trim(body[i], "'")) && !col.isField(body, i-2):
			mayName = true
		}
	}
	if isWhole && mayName {
		count++
	}
	return count
}

// followTrigger gives the places in which a trigger stores the values of this one.
func (p *place) followTrigger(col *column, t trigger, code *program) (onward []*place) {
	body := tokenize(t.Body)
	unexplained := col.reads(t, body)
	for _, w := range writesIn(body) {
		w.assignments(func(name string, position int, expression tokens) {
			made, reads := p.madeOf(col, expression)
			unexplained -= reads
			for _, to := range code.tables[w.table] {
				if name != "" {
					position = slices.Index(to.Columns, name)
				}
				if reads > 0 && position >= 0 && position < len(to.Numbers) {
					onward = append(onward, &place{uses: p.uses, columnID: columnID{Table: to.OID, Number: to.Numbers[position]}, value: made, varies: p.varies})
				}
			}
		})
	}
	if unexplained > 0 && !p.isGuess {
		onward = append(onward, p.reachable(col, withStrings(body), code, map[string]bool{})...)
	}
	return onward
}

// madeOf gives the value of an expression, and how often it reads the column. That is 0 unless all the rest of it is constants, casts
// and operators, which a trial can run.
func (p *place) madeOf(col *column, expression tokens) (made value, reads int) {
	expression = expression.bare()
	if len(expression) == 3 && col.isField(expression, 0) {
		return p.value, 1
	}
	var rest tokens
	for i := 0; i < len(expression); i++ {
		switch first := expression[i][0]; {
		case col.isField(expression, i):
			rest, reads, i = append(rest, col.Name), reads+1, i+2
		case strings.IndexByte("'0123456789()+-*/%|:", first) >= 0 || expression.is(i-1, "::") && expression.is(i, plainTypes...):
			rest = append(rest, expression[i])
		default:
			return nil, 0
		}
	}
	return p.over(col, rest.String(), nil), reads
}

var plainTypes = []string{"smallint", "int2", "integer", "int", "int4", "bigint", "int8", "numeric", "text", "varchar"}

// reachable gives, as guesses, all columns that some code writes, by itself or by the functions that it calls. A variable or a cast of
// a narrow type limits the guess too, and so does a number with which the value is compared.
func (p *place) reachable(col *column, body tokens, code *program, called map[string]bool) (onward []*place) {
	guess := p.guessed()
	for _, w := range writesIn(body) {
		for _, to := range code.tables[w.table] {
			for _, number := range to.Numbers {
				onward = append(onward, &place{uses: guess, columnID: columnID{Table: to.OID, Number: number}, value: p.value})
			}
		}
	}
	for i := range body {
		switch name := unquote(body[i]); {
		case body.is(i, "smallint", "int2"):
			guess.limitMagnitude(math.MaxInt16)
		case body.is(i, "integer", "int", "int4"):
			guess.limitMagnitude(math.MaxInt32)
		case body.is(i-2, "INSERT") && body.is(i-1, "INTO") && body.is(i, "%", ";"): // the table's name is computed
			p.hidden = true
		case body.is(i-4, "NEW") && body.is(i-1, "<", "<=", ">", ">=") && col.isNamed(body[i-2]):
			if bound, err := strconv.ParseInt(name, 10, 64); err == nil {
				guess.limit(bound - 1)
			}
		case body.is(i+1, "(") && !called[name]:
			called[name] = true
			for _, inner := range code.bodies[name] {
				onward = append(onward, p.reachable(col, inner, code, called)...)
			}
		}
	}
	return onward
}
