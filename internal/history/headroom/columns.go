package headroom

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/internal/database"
)

// place is a column that gets a sequence's values, or something that is made of them.
type place struct {
	*uses
	columnID
	value value
	// authors are the roles that have had a say in the value before it came here.
	authors []uint32
	// inherits says that the column of the table's parent is a place too, and speaks for all that the two have in common.
	inherits bool
	// onlyOwns says that nothing but OWNED BY shows the values to go there.
	onlyOwns bool
	// varies says that other columns of the row are joined to the value, so its length is not known.
	varies bool
}

// value gives the SQL for what a place gets when the sequence gives out $1.
type value func(filler) string

const plainValue = "($1::bigint)"

func constant(sql string) value { return func(filler) string { return sql } }

// filler stands in for a column of the row that has nothing to do with the sequence.
type filler func(sibling) string

// fromSample begins the name of a column of a sampled row.
const fromSample = "sample."

func withNull(s sibling) string { return "NULL::" + s.Type.Name }

var fillers = []filler{
	withNull,
	func(s sibling) string {
		switch {
		case s.Type.Category == "D":
			return "'2000-01-01 00:00'::" + s.Type.Name
		case s.Type.Category == "E":
			return "enum_first(NULL::" + s.Type.Name + ")"
		case s.Type.Category == "A":
			return "'{}'::" + s.Type.Name
		case s.Type.OID == pgtype.UUIDOID:
			return "'00000000-0000-0000-0000-000000000001'::uuid"
		}
		return "'1'::" + s.Type.Name
	},
	func(s sibling) string { return fromSample + s.Name },
}

// mostHops bounds the way of a value, which a foreign key to a generated column could lead round in a circle.
const mostHops = 16

// mostValues bounds the different values that are followed through one column. A trigger that inserts several rows into its own table
// would otherwise multiply them at each hop.
const mostValues = 8

// followColumns follows each sequence's values from column to column, and notes what limits them there.
func followColumns(ctx context.Context, q database.Querier, all []*uses) error {
	c := catalog{columns: map[columnID]*column{}}
	if err := q.QueryRow(ctx, domainsSQL).Scan(&c.domains); err != nil {
		return err
	}
	rows, _ := q.Query(ctx, sourcesSQL)
	sources, err := pgx.CollectRows(rows, pgx.RowToStructByPos[source])
	if err != nil {
		return err
	}
	type identity struct {
		*uses
		columnID
		value string
	}
	seen := map[identity]*place{}
	values := map[identity]int{} // with no value
	var next []*place
	reach := func(p *place) *place {
		id := identity{p.uses, p.columnID, p.value(withNull)}
		if seen[id] != nil {
			return seen[id]
		}
		at := identity{uses: p.uses, columnID: p.columnID}
		if values[at]++; values[at] > mostValues {
			p.hidden = true
			return p
		}
		if id.value == plainValue {
			p.authors = nil
		}
		seen[id], next = p, append(next, p)
		return p
	}
	for _, p := range newIndex(all).entrances(sources) {
		reach(p)
	}
	for hop := 0; len(next) > 0 && hop < mostHops; hop++ {
		if err := c.read(ctx, q, next); err != nil {
			return err
		}
		places := slices.DeleteFunc(next, func(p *place) bool { return !p.takesValues(c.columns[p.columnID]) })
		next = nil
		for _, p := range places {
			col := c.columns[p.columnID]
			for _, child := range col.Children {
				reach(&place{uses: p.uses, columnID: child, value: p.value, authors: p.authorsAt(col)}).inherits = true
			}
		}
		for _, p := range places {
			if err := ctx.Err(); err != nil {
				return err
			}
			col := c.columns[p.columnID]
			passOn := func(onward []*place, authors ...uint32) {
				for _, to := range onward {
					to.authors = joined(p.authorsAt(col), authors...)
					reach(to)
				}
			}
			passOn(p.examine(col))
			for _, t := range col.Triggers {
				if c.code == nil {
					if c.code, err = readProgram(ctx, q); err != nil {
						return err
					}
				}
				passOn(p.followTrigger(col, t, c.code), t.Owner)
			}
		}
	}
	for _, p := range next {
		p.hidden = true
	}
	return nil
}

// takesValues is false for a column that is gone, and for one that owns the sequence only so that the two are dropped together.
// A guess takes in only the columns whose width could matter.
func (p *place) takesValues(col *column) bool {
	if col != nil && p.isGuess {
		return col.Type.Category == "N" || col.Type.Category == "S" && col.Type.Modifier >= 0
	}
	return col != nil && (!p.onlyOwns || col.Type.Category == "N" || col.Type.Category == "S")
}

// examine notes what limits the values at one place, and gives the places to which they go on.
func (p *place) examine(col *column) (onward []*place) {
	p.fills = true
	p.fillsNumbers = p.fillsNumbers || col.Type.Category == "N"
	largest, isNumber := col.Type.largest()
	p.limitMagnitude(largest)
	plain := isNumber && p.value(withNull) == plainValue
	if !plain && !p.inherits {
		p.askFits(col)
	}
	if p.varies && !col.takesAnyLength() {
		p.hidden = true
	}
	for _, check := range col.Type.Checks {
		if !p.inherits {
			p.askAll(col, false, func(f filler) string {
				return fmt.Sprintf(`(SELECT %s FROM (SELECT (%s)::%s) t (value))`, check, p.value(f), col.Type.Name)
			})
		}
	}
	for _, r := range col.Readers {
		switch over, expression := p.over(col, r.SQL, r.Columns), tokenize(r.SQL); {
		case r.Inherited && p.inherits:
		case slices.Contains(r.Columns, 0) || (r.Generates != 0 || r.Indexed) && col.mixes(expression): // 0 is the whole row
			p.hidden = true
		case r.Generates != 0:
			onward = append(onward, &place{uses: p.uses, columnID: columnID{Table: p.Table, Number: r.Generates}, value: over, varies: len(r.Columns) > 1})
		case r.Indexed:
			p.askAll(col, p.inherits, p.over(col, "ROW("+r.SQL+")::text IS NOT NULL", r.Columns))
		default:
			p.askAll(col, p.inherits, over)
			p.askParts(col, expression)
		}
	}
	if col.Partitioning != nil {
		p.findLastPartition(col, plain)
	}
	if slices.ContainsFunc(col.Triggers, col.isRemadeBy) {
		p.hidden = true
	}
	for _, referrer := range col.Referrers {
		onward = append(onward, &place{uses: p.uses, columnID: referrer, value: p.value, varies: p.varies})
	}
	return onward
}

// largest gives the largest whole number that a type holds along with all below it. Any other type is taken to hold an integer at most.
func (t dataType) largest() (largest int64, isNumber bool) {
	switch t.OID {
	case pgtype.Int2OID:
		return math.MaxInt16, true
	case pgtype.Int4OID:
		return math.MaxInt32, true
	case pgtype.Int8OID:
		return math.MaxInt64, true
	case pgtype.Float4OID:
		return 1<<24 - 1, true
	case pgtype.Float8OID:
		return 1<<53 - 1, true
	case pgtype.NumericOID:
		precision, scale := (t.Modifier-4)>>16, (t.Modifier-4)&0x7ff
		if t.Modifier < 0 || precision-scale > 18 {
			return math.MaxInt64, true
		}
		return int64(math.Pow10(int(precision-scale))) - 1, true
	}
	return math.MaxInt32, false
}

// over gives the value of an expression over the place's row, of which it names some columns.
func (p *place) over(col *column, sql string, columns []int16) value {
	return func(f filler) string {
		row := []string{fmt.Sprintf(`(%s)::%s AS %s`, p.value(f), col.Type.Name, col.Name)}
		for _, number := range columns {
			if s, exists := col.Siblings[number]; exists && number != p.Number {
				row = append(row, f(s)+" AS "+s.Name)
			}
		}
		return fmt.Sprintf(`(SELECT %s FROM (SELECT %s) t)`, sql, strings.Join(row, ", "))
	}
}

// askAll adds a trial of some conditions, each of them with each filler. A condition that gives NULL has shown nothing. With the sample, it
// must hold for some row, and fail for none.
func (p *place) askAll(col *column, mayBeOver bool, conditions ...value) {
	t := trial{authors: p.authorsAt(col), upstream: p.authors, mayBeOver: mayBeOver}
	for _, condition := range conditions {
		for _, f := range fillers {
			query := "SELECT WHERE " + condition(f)
			if condition(f) != condition(withNull) && strings.Contains(query, fromSample) {
				query = fmt.Sprintf(`SELECT FROM sample HAVING bool_and(%s)`, condition(f))
				t.sampled = p.Table
			}
			if !slices.Contains(t.queries, query) {
				t.queries = append(t.queries, query)
			}
		}
	}
	p.ask(t)
}

// askFits is for a place that gets something else than the number itself. That must fit the column. And lpad, to_char and right lose
// digits without an error. So what differs from its neighbours now, or shows the whole number, must go on doing so.
func (p *place) askFits(col *column) {
	kept := func(f filler, offset string) string {
		return fmt.Sprintf(`(%s)::%s::text`, strings.ReplaceAll(p.value(f), plainValue, "(($1"+offset+")::bigint)"), col.Type.Name)
	}
	fits := func(f filler, offset string) string {
		if col.Type.Category != "S" {
			return kept(f, offset) + " IS NOT NULL"
		}
		// A cast cuts off what an insert would refuse.
		return fmt.Sprintf(`rtrim(%s) = rtrim((%s)::text)`, kept(f, offset), strings.ReplaceAll(p.value(f), plainValue, "(($1"+offset+")::bigint)"))
	}
	conditions := []value{
		func(f filler) string { return fits(f, "") },
		func(f filler) string {
			return fmt.Sprintf(`%s AND %s NOT IN (%s, %s)`, fits(f, " + 1"), kept(f, ""), kept(f, " - 1"), kept(f, " + 1"))
		},
	}
	if col.Type.Category == "S" {
		conditions = append(conditions, func(f filler) string { return fmt.Sprintf(`strpos(%s, $1::bigint::text) > 0`, kept(f, "")) })
	}
	p.askAll(col, false, conditions...)
}

var (
	// fieldOfNew matches a use of the new row's field in a trigger. The first group is its name, and the second says what is done with it.
	fieldOfNew = regexp.MustCompile(`(?i)\bNEW\s*\.\s*("[^"]+"|\w+)\s*(:=|=|IS\s+(?:NOT\s+)?NULL)?`)
	intoNew    = regexp.MustCompile(`(?i)\bINTO\s+(?:STRICT\s+)?NEW\b`)
	// fixedWidth matches a call that loses the digits of the new row's field without an error. The group is the field's name.
	fixedWidth = regexp.MustCompile(`(?i)\b(?:lpad|to_char|right)\s*\([^,;]*?\bNEW\s*\.\s*("[^"]+"|\w+)`)
)

func (col *column) isNamed(field string) bool {
	return strings.EqualFold(strings.Trim(field, `"`), strings.Trim(col.Name, `"`))
}

// isRemadeBy reports whether a trigger gives the column's value a fixed width, wherever it stores that. It also counts one that reads the column
// and sets another, which it may well make of the value.
func (col *column) isRemadeBy(t trigger) bool {
	body := t.Body
	if !t.Inserts {
		return false
	}
	if slices.ContainsFunc(fixedWidth.FindAllStringSubmatch(body, -1), func(call []string) bool { return col.isNamed(call[1]) }) {
		return true
	}
	reads, sets := false, intoNew.MatchString(body)
	for _, use := range fieldOfNew.FindAllStringSubmatch(body, -1) {
		own := col.isNamed(use[1])
		reads = reads || own && use[2] == ""
		sets = sets || !own && strings.HasSuffix(use[2], "=")
	}
	return t.Before && reads && sets
}
