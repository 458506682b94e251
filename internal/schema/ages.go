package schema

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// A statement can be lent only one cast between two types. But one CREATE TABLE or CREATE DOMAIN holds expressions that were written at
// different times, each with the cast of its day. So if any of those casts is outdated, the checks and the defaults are taken out, and
// each is added by a statement of its own. A generated column or a partition key cannot be added later, and stays.
//
// A check is added as NOT VALID, and then marked as valid, which it is while there are no rows. To validate it would run its code, which CREATE does not.

// movableExpression gives the words that begin the element of the statement that has a check or a default, and the statement that
// can add it later. A check that is only inherited is in no element: the server takes the parent's as it is stored.
const movableExpression = `
	SELECT format('CONSTRAINT %I', conname), true, conislocal OR EXISTS (SELECT FROM pg_class WHERE oid = conrelid AND relispartition),
	       CASE WHEN conrelid = 0 THEN format('ALTER DOMAIN %s ADD', contypid::regtype) ELSE format('ALTER TABLE %s ADD', conrelid::regclass) END,
	       conname, CASE WHEN conrelid = 0 THEN contypid::regtype::text ELSE conrelid::regclass::text END
	FROM pg_constraint WHERE (tableoid, oid) = ($1, $2) AND contype = 'c'
	UNION ALL
	SELECT quote_ident(attname), false, true, format('ALTER TABLE ONLY %s ALTER %I SET', adrelid::regclass, attname), '', ''
	FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (d.tableoid, d.oid) = ($1, $2) AND attgenerated = ''`

// splitByAge gives the step as one piece, or else what is left of it and then a piece for each expression that was taken out.
func (r meaningReader) splitByAge(ctx context.Context, step *wire.CopyStep, expressions []expression) ([]piece, error) {
	_, outdated, err := r.doubtfulCasts(ctx, treesOf(expressions))
	if err != nil || !outdated || !slices.Contains([]string{"TABLE", "FOREIGN TABLE", "DOMAIN"}, step.Kind) {
		return []piece{{sql: step.Sql, trees: treesOf(expressions)}}, err
	}
	pieces := []piece{{sql: step.Sql}}
	for _, e := range expressions {
		rows, _ := r.q.Query(ctx, movableExpression, e.of.class, e.of.oid)
		found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[movable])
		if err != nil {
			return nil, err
		}
		var clause string
		if len(found) > 0 {
			if !found[0].Printed {
				continue
			}
			pieces[0].sql, clause = found[0].cutFrom(pieces[0].sql, step.Kind == "DOMAIN")
		}
		if clause == "" {
			pieces[0].trees = append(pieces[0].trees, e.trees...)
		} else if m := found[0]; m.IsCheck {
			pieces = append(pieces, piece{m.Alter + " " + clause + " NOT VALID;", e.trees, []check{m.check}})
		} else {
			pieces = append(pieces, piece{sql: m.Alter + " " + clause + ";", trees: e.trees})
		}
	}
	return pieces, nil
}

// movable is a row of movableExpression.
type movable struct {
	Head             string
	IsCheck, Printed bool
	Alter            string
	check
}

// check is a constraint of a table or a domain, whose name is as SQL spells it.
type check struct {
	Name string `json:"name"`
	Of   string `json:"of"`
}

// markValid also changes the table's row, so that its constraints are read again.
const markValid = `
	WITH marked AS (
		UPDATE pg_constraint SET convalidated = true WHERE conname = $1 AND (conrelid = to_regclass($2) OR contypid = to_regtype($2)) RETURNING conrelid)
	UPDATE pg_class SET relname = relname WHERE oid IN (TABLE marked)`

// cutFrom takes the expression's clause out of a step's text. The clause is empty if the text does not have it.
func (m movable) cutFrom(sql string, ofDomain bool) (rest, clause string) {
	terms, tail := parseTerms(sql)
	terms = joinQuoted(terms)
	var cut []term
	for i := 0; i < len(terms) && cut == nil; i++ {
		switch {
		case ofDomain && startsWith(terms[i:], append(m.words(), "CHECK", "(")...):
			cut = slices.Clone(terms[i : i+4])
			terms = slices.Delete(terms, i, i+4)
		case !ofDomain && terms[i].text == "(":
			// A table that is OF a type may not have an empty list.
			if terms[i].inner, cut = m.cutFromList(joinQuoted(terms[i].inner)); cut != nil && len(terms[i].inner) == 0 && i >= 4 && terms[i-4].text == "OF" {
				terms = slices.Delete(terms, i, i+1)
			}
		}
	}
	var left, taken strings.Builder
	printTerms(&left, terms, true)
	printTerms(&taken, cut, true)
	return left.String() + tail, strings.TrimSpace(taken.String())
}

func (m movable) words() (words []string) {
	terms, _ := parseTerms(m.Head)
	for _, t := range joinQuoted(terms) {
		words = append(words, t.text)
	}
	return words
}

// cutFromList is given the columns and constraints of a table.
func (m movable) cutFromList(list []term) (rest, cut []term) {
	for start, end := 0, 0; start < len(list); start = end + 1 {
		end = start + indexOrEnd(list[start:], ",")
		if m.IsCheck && startsWith(list[start:end], append(m.words(), "CHECK")...) {
			if end < len(list) {
				return slices.Concat(list[:start], list[end+1:]), list[start:end]
			}
			return list[:max(0, start-1)], list[start:end]
		}
		if at := start + indexOrEnd(list[start:end], "DEFAULT"); !m.IsCheck && at < end && list[start].text == m.Head {
			// Within an expression, PostgreSQL prints these words only between parentheses.
			end = at + indexOrEnd(list[at:end], "CONSTRAINT", "NOT", "COLLATE")
			return slices.Concat(list[:at+1], []term{{space: " ", text: "NULL"}}, list[end:]), list[at:end]
		}
	}
	return list, nil
}

func indexOrEnd(terms []term, texts ...string) int {
	if at := slices.IndexFunc(terms, func(t term) bool { return slices.Contains(texts, t.text) }); at >= 0 {
		return at
	}
	return len(terms)
}
