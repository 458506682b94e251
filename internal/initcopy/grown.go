package initcopy

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// laterColumn begins the names that nameLaterColumns gives. Canonical leaves them out.
const laterColumn = "tidemark_later_"

// nameLaterColumns mends a flaw in how PostgreSQL prints a function in FROM. If the function returns a table's rows, and the table has
// gained columns since the query was stored, its list of aliases lacks those. Read back, they clash with another name, or take the aliases
// of WITH ORDINALITY and of the next function in ROWS FROM. So each gets an alias of its own. source is the query's entry for the call.
func nameLaterColumns(ctx context.Context, q database.Querier, step *wire.CopyStep, source tree) error {
	stored := source.field("eref").field("colnames").items
	var printed []string
	take := func(count int, dropped []int) {
		for i, name := range stored[:min(count, len(stored))] {
			if !slices.Contains(dropped, i+1) {
				printed = append(printed, strings.TrimSuffix(strings.TrimPrefix(name.word, `"`), `"`))
			}
		}
		stored = stored[min(count, len(stored)):]
	}
	gained := map[int]int{} // by how many aliases come before them
	for _, function := range source.field("functions").items {
		count, later := int(function.field("funccolcount").number()), 0
		var dropped []int
		call := function.field("funcexpr")
		result := cmp.Or(call.field("funcresulttype").number(), call.field("resulttype").number(), call.field("coalescetype").number())
		if err := q.QueryRow(ctx, `
			SELECT array_agg(attnum) FILTER (WHERE attisdropped), count(*) FILTER (WHERE attnum > $2 AND NOT attisdropped)
			FROM pg_type t LEFT JOIN pg_type base ON base.oid = t.typbasetype JOIN pg_attribute ON attrelid = coalesce(base.typrelid, t.typrelid)
			WHERE t.oid = $1`, result, count).Scan(&dropped, &later); err != nil {
			return err
		}
		if take(count, dropped); later > 0 {
			gained[len(printed)] += later
		}
	}
	if take(len(stored), nil); len(gained) == 0 {
		return nil
	}
	alias, number := source.field("eref").field("aliasname").word, 0
	unusedName := func() string {
		for number++; strings.Contains(step.Sql, laterColumn+strconv.Itoa(number)); {
			number++
		}
		return laterColumn + strconv.Itoa(number)
	}
	step.Sql = rewrite(step.Sql, true, func(terms []term) []term {
		terms = joinQuoted(terms)
		for i := 2; i < len(terms); i++ {
			list := terms[i].inner
			if terms[i].text != "(" || terms[i-2].text != "(" && terms[i-2].text != "ORDINALITY" || !isPrintedFor(terms[i-1], alias) ||
				!slices.EqualFunc(slices.DeleteFunc(slices.Clone(list), func(t term) bool { return t.text == "," }), printed, isPrintedFor) {
				continue
			}
			terms[i].inner = nil
			for j, t := range list {
				terms[i].inner = append(terms[i].inner, t)
				for n := 0; j%2 == 0 && n < gained[j/2+1]; n++ {
					terms[i].inner = append(terms[i].inner, term{text: ","}, term{space: " ", text: unusedName()})
				}
			}
		}
		return terms
	})
	return nil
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
	return text == name || numbered && (stem == name || len(text) >= nearlyLongest && strings.HasPrefix(name, stem))
}
