package schema

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A stored query knows the columns that its tables and row types had when it was written. Its text is read with those that they have now.
// Mostly that does no harm, as long as each list of aliases has a name for every column. But the whole row of a join, or of a function
// WITH ORDINALITY, would take in the later columns, and no text can leave them out. Then they are hidden while the statement runs.

// laterColumn begins the aliases that are made up for later columns. Canonical leaves them out.
const laterColumn = "tidemark_later_"

// record is the OID of the type of a row that has no named one.
const record = 2249

// rowType is a table, a view or a composite type as it is now. Its fields include the dropped ones.
type rowType struct {
	relation string // as SQL spells it
	fields   []rowField
}

type rowField struct {
	name            string
	dropped, domain bool
}

// fromColumn is a column of an item in FROM.
type fromColumn struct {
	number    int      // in the stored query; 0 for a later one
	names     []string // what it may be printed as
	laterIn   earlierRow
	unprinted bool // PostgreSQL prints no alias for what a function's result has gained
}

// fromItem is a table, a function or a join, with its columns in the order of its list of aliases.
type fromItem struct {
	entry   tree // in the range table
	alias   string
	isTable bool
	columns []fromColumn
}

// growth finds the later columns of one statement.
type growth struct {
	q      database.Querier
	items  []fromItem
	joined []string       // the columns of joins. One that USING names passes its name down to both sides.
	built  []earlierRow   // the types of which ROW() builds an earlier form
	whole  []fromItem     // those whose whole row is used, and has no named type
	hidden map[string]int // how many columns each relation shows
}

// rowTypeOf takes a relation or a type. It gives no fields for a type that is not composite.
func (g *growth) rowTypeOf(ctx context.Context, relation, typ uint32) (r rowType, err error) {
	var f rowField
	rows, _ := g.q.Query(ctx, `
		SELECT attrelid::regclass::text, attname, attisdropped, EXISTS (SELECT FROM pg_type WHERE oid = atttypid AND typtype = 'd') FROM pg_attribute
		WHERE attrelid = coalesce((SELECT typrelid FROM `+baseType("$2")+` t), $1) AND attnum > 0 ORDER BY attnum`, relation, typ)
	_, err = pgx.ForEachRow(rows, []any{&r.relation, &f.name, &f.dropped, &f.domain}, func() error {
		r.fields = append(r.fields, f)
		return nil
	})
	return r, err
}

// earlier gives the type as it was with so many fields, less those that have been dropped.
func (r rowType) earlier(count int) earlierRow {
	e := earlierRow{Relation: r.relation}
	for _, f := range r.fields[:min(count, len(r.fields))] {
		if !f.dropped {
			e.Columns++
		}
	}
	return e
}

// columns is given the names that a query has stored for the type's fields, and how many columns of the item come before them.
func (r rowType) columns(stored []string, before int, ofFunction bool) (columns []fromColumn) {
	for i, f := range r.fields {
		switch {
		case f.dropped:
		case i < len(stored):
			columns = append(columns, fromColumn{number: before + i + 1, names: []string{stored[i], f.name}})
		default:
			columns = append(columns, fromColumn{names: []string{f.name}, laterIn: r.earlier(len(stored)), unprinted: ofFunction})
		}
	}
	for i := len(r.fields); i < len(stored); i++ {
		columns = append(columns, fromColumn{number: before + i + 1, names: []string{stored[i]}})
	}
	return columns
}

// readFrom gives the items of a query in the order of its range table, where a join comes after what it joins.
func (g *growth) readFrom(ctx context.Context, query tree) (items []fromItem, err error) {
	joins := map[int]tree{}
	for list := slices.Clone(query.field("jointree").field("fromlist").items); len(list) > 0; list = list[1:] {
		if join := list[0]; join.kind() == "JOINEXPR" {
			joins[int(join.field("rtindex").number())] = join
			list = append(list, join.field("larg"), join.field("rarg"))
		}
	}
	for i, entry := range query.field("rtable").items {
		item := fromItem{entry: entry, alias: entry.field("eref").field("aliasname").word, isTable: entry.field("rtekind").word == "0"}
		stored := entry.field("eref").columnNames()
		var r rowType
		if join, isJoin := joins[i+1]; isJoin {
			side := func(name string) []fromColumn { return items[join.field(name).field("rtindex").number()-1].columns }
			item.columns = joinColumns(entry, stored, side("larg"), side("rarg"))
			g.joined = append(g.joined, stored...)
		} else if functions := entry.field("functions").items; len(functions) > 0 {
			before := 0
			for _, function := range functions {
				if r, err = g.rowTypeOf(ctx, 0, function.field("funcexpr").resultType()); err != nil {
					return nil, err
				}
				end := min(before+int(function.field("funccolcount").number()), len(stored))
				item.columns, before = append(item.columns, r.columns(stored[before:end], before, true)...), end
			}
			item.columns = append(item.columns, rowType{}.columns(stored[before:], before, true)...) // WITH ORDINALITY
		} else {
			if item.isTable {
				if r, err = g.rowTypeOf(ctx, entry.field("relid").number(), 0); err != nil {
					return nil, err
				}
			}
			item.columns = r.columns(stored, 0, false)
		}
		items = append(items, item)
	}
	return items, nil
}

// joinColumns gives the columns of USING, then the others of the left side, and then those of the right.
func joinColumns(entry tree, stored []string, left, right []fromColumn) []fromColumn {
	merged := int(entry.field("joinmergedcols").number())
	columns, before := make([]fromColumn, merged), 0
	add := func(side []fromColumn, list tree) {
		numbers := list.items[min(1, len(list.items)):] // a list of integers begins with "i"
		for _, c := range side {
			at := slices.IndexFunc(numbers, func(n tree) bool { return int(n.number()) == c.number })
			switch {
			case at < 0:
				columns = append(columns, c)
			case at < merged:
				columns[at] = fromColumn{number: at + 1, names: slices.Concat(columns[at].names, c.names, stored[at:at+1])}
			default:
				columns = append(columns, fromColumn{number: before + at + 1, names: append(slices.Clip(c.names), stored[before+at])})
			}
		}
		before = len(numbers) - merged
	}
	add(left, entry.field("joinleftcols"))
	add(right, entry.field("joinrightcols"))
	return columns
}

// read goes through a tree. outer has the items of each query around it, the innermost last.
func (g *growth) read(ctx context.Context, node tree, outer [][]fromItem) error {
	switch kind := node.kind(); {
	case kind == "QUERY":
		items, err := g.readFrom(ctx, node)
		if err != nil {
			return err
		}
		g.items, outer = append(g.items, items...), append(slices.Clip(outer), items)
	case kind == "VAR" && node.field("varattno").word == "0" && node.resultType() == record:
		level, at := len(outer)-1-int(node.field("varlevelsup").number()), int(node.field("varno").number())-1
		if level < 0 || at < 0 || at >= len(outer[level]) {
			break
		}
		g.whole = append(g.whole, outer[level][at])
		for _, c := range outer[level][at].columns {
			if c.number == 0 {
				g.hidden[c.laterIn.Relation] = c.laterIn.Columns
			}
		}
	case kind == "ROWEXPR" && node.resultType() != record:
		r, err := g.rowTypeOf(ctx, 0, node.resultType())
		if err != nil {
			return err
		}
		if count := len(node.field("args").items); count < len(r.fields) {
			g.built = append(g.built, r.earlier(count))
			// PostgreSQL prints a NULL for each later field. Read back, that is checked against the field's domain. Outside a query
			// nothing may be hidden, since the statement may create a table that takes its columns from the type.
			if len(outer) > 0 && slices.ContainsFunc(r.fields[count:], func(f rowField) bool { return f.domain }) {
				g.hidden[r.relation] = r.earlier(count).Columns
			}
		}
	}
	for _, item := range node.items {
		if err := g.read(ctx, item, outer); err != nil {
			return err
		}
	}
	return nil
}

// keepEarlierRows gives the relations whose later columns must be hidden from a statement, and its text for the columns that it will see.
func keepEarlierRows(ctx context.Context, q database.Querier, sql string, trees []tree) (string, []earlierRow, error) {
	g := growth{q: q, hidden: map[string]int{}}
	if err := g.read(ctx, tree{items: trees}, nil); err != nil {
		return "", nil, err
	}
	if len(g.hidden) > 0 {
		for _, e := range g.built { // the text does not always say which type a ROW() has
			g.hidden[e.Relation] = e.Columns
		}
	}
	var hidden []earlierRow
	for _, relation := range slices.Sorted(maps.Keys(g.hidden)) {
		hidden = append(hidden, earlierRow{relation, g.hidden[relation]})
	}
	number := 0
	unusedName := func() string {
		for number++; strings.Contains(sql, laterColumn+strconv.Itoa(number)); {
			number++
		}
		return laterColumn + strconv.Itoa(number)
	}
	return rewrite(sql, true, func(terms []term) []term {
		terms = joinQuoted(terms)
		for i := 1; i < len(terms); i++ {
			list := &terms[i].inner
			for len(hidden) > 0 && terms[i-1].text == "ROW" && endsInBareNull(*list) {
				*list = (*list)[:max(0, len(*list)-2)]
			}
			if at := slices.IndexFunc(g.items, func(item fromItem) bool { return item.hasGrownAndEnds(terms[:i+1], g.joined) }); at >= 0 {
				*list = g.items[at].fitAliases(*list, g.hidden, unusedName)
			}
		}
		return terms
	}), hidden, nil
}

func endsInBareNull(list []term) bool {
	return len(list) == 1 && list[0].text == "NULL" || len(list) > 1 && startsWith(list[len(list)-2:], ",", "NULL")
}

// hasGrownAndEnds reports whether the item has later columns, and the terms end with its alias and those of its columns.
func (item fromItem) hasGrownAndEnds(terms []term, joined []string) bool {
	n := len(terms)
	if n < 3 || terms[n-1].text != "(" || !isPrintedFor(terms[n-2], item.alias) ||
		item.isTable && (n < 4 || terms[n-4].text != ".") || !item.isTable && terms[n-3].text != "(" && terms[n-3].text != "ORDINALITY" {
		return false
	}
	aliases := slices.DeleteFunc(slices.Clone(terms[n-1].inner), func(t term) bool { return t.text == "," })
	printed := slices.DeleteFunc(slices.Clone(item.columns), func(c fromColumn) bool { return c.unprinted })
	return slices.ContainsFunc(item.columns, func(c fromColumn) bool { return c.number == 0 }) &&
		slices.EqualFunc(aliases, printed, func(t term, c fromColumn) bool {
			return slices.ContainsFunc(slices.Concat(c.names, joined), func(name string) bool { return isPrintedFor(t, name) })
		})
}

// fitAliases gives a printed list of aliases with one for each column that is not hidden.
func (item fromItem) fitAliases(printed []term, hidden map[string]int, unusedName func() string) (list []term) {
	for _, c := range item.columns {
		var alias term
		if !c.unprinted {
			alias, printed = printed[0], printed[min(2, len(printed)):]
		}
		if _, isHidden := hidden[c.laterIn.Relation]; isHidden {
			continue
		} else if c.unprinted {
			alias = term{space: " ", text: unusedName()}
		}
		list = append(list, term{text: ","}, alias)
	}
	return list[min(1, len(list)):]
}

// joinQuoted makes one term of a name that has a doubled quote.
func joinQuoted(terms []term) (joined []term) {
	for _, t := range terms {
		if n := len(joined); n > 0 && t.space == "" && strings.HasPrefix(t.text, `"`) && strings.HasPrefix(joined[n-1].text, `"`) {
			joined[n-1].text += t.text
		} else {
			joined = append(joined, t)
		}
	}
	return joined
}

// isPrintedFor allows for quotes, and for the _1 or _2 by which PostgreSQL keeps two equal names apart. It may cut a long name for that.
func isPrintedFor(t term, name string) bool {
	text := t.text
	if strings.HasPrefix(text, `"`) {
		text = strings.ReplaceAll(strings.TrimSuffix(text[1:], `"`), `""`, `"`)
	}
	const nearlyLongest = 60
	stem, numbered := strings.CutSuffix(strings.TrimRight(text, "0123456789"), "_")
	return text == name || numbered && (stem == name || isPrintedFor(term{text: stem}, name) || len(text) >= nearlyLongest && strings.HasPrefix(name, stem))
}
