package schema

import (
	"regexp"
	"slices"
	"strings"
)

// PostgreSQL does not read back exactly the expressions that it prints. They keep their meaning, but these six change
// their form:
//
//	written                   printed                                   printed after being read back
//	varchar_column IN ('a')   ANY ((ARRAY['a'::varchar])::text[])       ANY (ARRAY[('a'::varchar)::text])
//	n BETWEEN 1 AND 2 AND b   (((n >= 1) AND (n <= 2)) AND b)           ((n >= 1) AND (n <= 2) AND b)
//	-1::integer               (- 1)                                     '-1'::integer
//	EXTRACT('DAY' FROM d)     EXTRACT(DAY FROM d)                       EXTRACT(day FROM d)
//	EXISTS (SELECT 'x')       SELECT 'x'::text                          SELECT 'x'::text AS text
//	ROW(1)::t, before t grew  ROW(1, NULL)::t                           ROW(1, NULL::integer)::t
//
// A load prevents the first four (see verbatim.go). Canonical hides all but the third from a comparison.

// term is a token of SQL, or a pair of brackets with the terms between them.
type term struct {
	space string // before it
	text  string // the token, or the opening bracket
	inner []term
	end   string // the closing bracket, with the space before it
}

// parseTerms reads up to a closing bracket that has no opening one, or to the end.
func parseTerms(sql string) (terms []term, rest string) {
	for {
		trimmed := strings.TrimLeft(sql, " \t\r\n")
		if trimmed == "" || trimmed[0] == ')' || trimmed[0] == ']' {
			return terms, sql
		}
		n := tokenLength(trimmed)
		if n < 0 {
			n = len(trimmed)
		} else if strings.HasPrefix(trimmed, "::") {
			n = 2
		}
		t := term{space: sql[:len(sql)-len(trimmed)], text: trimmed[:n]}
		sql = trimmed[n:]
		if t.text == "(" || t.text == "[" {
			t.inner, sql = parseTerms(sql)
			closed := min(len(sql)-len(strings.TrimLeft(sql, " \t\r\n"))+1, len(sql))
			t.end, sql = sql[:closed], sql[closed:]
		}
		terms = append(terms, t)
	}
}

// rewrite gives sql with each list of terms changed, the innermost first.
func rewrite(sql string, spaced bool, change func([]term) []term) string {
	var changeAll func([]term) []term
	changeAll = func(terms []term) []term {
		for i := range terms {
			terms[i].inner = changeAll(terms[i].inner)
		}
		return change(terms)
	}
	terms, rest := parseTerms(sql)
	var out strings.Builder
	printTerms(&out, changeAll(terms), spaced)
	return out.String() + rest
}

// printTerms keeps the spaces that there were, or else puts one before every term.
func printTerms(out *strings.Builder, terms []term, spaced bool) {
	for _, t := range terms {
		if !spaced {
			t.space, t.end = " ", strings.TrimSpace(t.end)
		}
		out.WriteString(t.space + t.text)
		printTerms(out, t.inner, spaced)
		out.WriteString(t.end)
	}
}

// startsWith takes "(" and "[" to stand for such brackets with anything in them.
func startsWith(terms []term, texts ...string) bool {
	return len(terms) >= len(texts) && slices.EqualFunc(terms[:len(texts)], texts, func(t term, text string) bool { return t.text == text })
}

// nestsLikeItself reports whether terms are an AND whose first operand is an AND, or the same for OR.
func nestsLikeItself(terms []term) bool {
	for _, word := range []string{"AND", "OR"} {
		if startsWith(terms, "(", word) && !startsWith(terms[0].inner, "SELECT") &&
			slices.ContainsFunc(terms[0].inner, func(t term) bool { return t.text == word }) {
			return true
		}
	}
	return false
}

// Canonical gives the same text for a dumped statement and for the dump of what that statement creates. It is for comparing,
// and may not be valid SQL.
func Canonical(sql string) string {
	return rewrite(sql, false, func(terms []term) []term {
		for nestsLikeItself(terms) {
			terms = slices.Concat(terms[0].inner, terms[1:])
		}
		var out []term
		for len(terms) > 0 {
			if startsWith(terms, "ROW", "(") {
				terms[1].inner = withBareLastNulls(terms[1].inner)
			}
			if startsWith(terms, "EXTRACT", "(") && len(terms[1].inner) > 0 {
				terms[1].inner[0].text = strings.ToLower(terms[1].inner[0].text)
			}
			if cast, rest, found := castOfArray(terms); found {
				out, terms = append(out, cast...), rest
			} else if startsWith(terms, ",") && len(terms) > 1 && strings.HasPrefix(terms[1].text, laterColumn) {
				terms = terms[2:]
			} else if startsWith(terms, "AS") && len(terms) > 1 && namesTypeOfLast(terms[1].text, out) {
				terms = terms[2:]
			} else {
				out, terms = append(out, terms[0]), terms[1:]
			}
		}
		return out
	})
}

// withBareLastNulls takes the casts from the NULLs that end a list.
func withBareLastNulls(list []term) []term {
	start := len(list)
	for start > 0 && list[start-1].text != "," {
		start--
	}
	if !isNull(list[start:]) {
		return list
	}
	before := max(0, start-1)
	return slices.Concat(withBareLastNulls(list[:before]), list[before:start], []term{{text: "NULL"}})
}

// typeName matches a type as printTerms gives it without its own spaces. PostgreSQL prints the keywords of expressions in capitals.
var typeName = regexp.MustCompile(`^( ([a-z0-9_]+|"[^"]*"|[.,(\[])[)\]]?)+$`)

// isNull reports whether the terms are NULL with any number of casts.
func isNull(terms []term) bool {
	if len(terms) < 3 || terms[1].text != "::" {
		return len(terms) == 1 && terms[0].text == "NULL"
	}
	var name strings.Builder
	printTerms(&name, terms[2:], false)
	return typeName.MatchString(name.String()) && (terms[0].text == "NULL" || terms[0].text == "(" && isNull(terms[0].inner))
}

// castOfArray moves the cast in (ARRAY[a, b])::type[] to each element. The dump of a statistics object leaves out the parentheses.
func castOfArray(terms []term) (moved, rest []term, found bool) {
	array, parenthesized := terms, startsWith(terms, "(", "::") && len(terms[0].inner) == 2
	if parenthesized {
		array, rest = terms[0].inner, terms[1:]
	} else if len(terms) > 2 {
		rest = terms[2:]
	}
	if !startsWith(array, "ARRAY", "[") || len(array[1].inner) == 0 || !startsWith(rest, "::") {
		return nil, nil, false
	}
	// The longest name of a type has four words, or a schema, and a modifier.
	brackets := slices.IndexFunc(rest[:min(len(rest), 8)], func(t term) bool { return t.text == "[" || t.text == "," })
	if brackets < 0 || rest[brackets].text != "[" || len(rest[brackets].inner) > 0 {
		return nil, nil, false
	}
	var elements []term
	for list := array[1].inner; len(list) > 0; {
		end := slices.IndexFunc(list, func(t term) bool { return t.text == "," })
		if end < 0 {
			end = len(list)
		}
		element := list[:end]
		if parenthesized {
			element = []term{{text: "(", inner: element, end: ")"}}
		}
		next := min(end+1, len(list))
		elements, list = slices.Concat(elements, element, rest[:brackets], list[end:next]), list[next:]
	}
	return []term{array[0], {text: "[", inner: elements, end: "]"}}, rest[brackets+1:], true
}

// namesTypeOfLast reports whether the terms end in a cast, and an alias is the one that PostgreSQL gives such a column.
func namesTypeOfLast(alias string, terms []term) bool {
	var name []string
	for _, t := range slices.Backward(terms[max(0, len(terms)-8):]) {
		switch t.text {
		case "(", "[":
		case "::":
			written := strings.Join(name, " ")
			if _, unqualified, found := strings.Cut(written, " . "); found {
				written = unqualified
			}
			return strings.Trim(alias, `"`) == strings.Trim(catalogName(written), `"`)
		default:
			name = slices.Insert(name, 0, t.text)
		}
	}
	return false
}

// catalogName gives pg_type's name for a type that SQL calls otherwise.
func catalogName(name string) string {
	for _, names := range [][2]string{
		{"smallint", "int2"}, {"integer", "int4"}, {"bigint", "int8"}, {"real", "float4"}, {"double precision", "float8"},
		{"boolean", "bool"}, {"character", "bpchar"}, {"character varying", "varchar"}, {"bit varying", "varbit"},
		{"time without time zone", "time"}, {"time with time zone", "timetz"},
		{"timestamp without time zone", "timestamp"}, {"timestamp with time zone", "timestamptz"},
	} {
		if names[0] == name {
			return names[1]
		}
	}
	return name
}
