package schema

import (
	"slices"
	"strings"
)

// ATTACH PARTITION and INHERIT compare the checks, the indexes and the formulas of two tables by their form. So a loaded expression must be
// the very one that was dumped, or a later statement that has passed on the primary fails on the standby, and in every restore.
//
// PostgreSQL prints each node of a stored expression. But its parser merges a node with its operand in three places, where it goes by how
// that operand is spelled: a sign with a number, an AND or an OR with one of its own kind, and a cast with ARRAY[...].
// For the first two, a cast to "anyelement" spells the operand otherwise, and leaves no node behind. It would for a type with a modifier,
// so the extension sees to the third, in copy/array_casts.c.

// verbatim gives statements that pg_dump has printed in a spelling that is stored as the printed expressions were. The loader calls it, and
// not the dump, so that it also serves the dumps that an archive has from earlier releases.
func verbatim(sql string) string {
	return rewrite(sql, true, func(terms []term) []term {
		var out []term
		for i, t := range terms {
			if isVarcharList(terms[:i+1]) {
				t.inner = t.inner[:1]
			}
			if i > 0 && terms[i-1].text == "EXTRACT" {
				t.inner = withQuotedField(t.inner)
			}
			out = append(out, t)
			if i == 0 && nestsLikeItself(terms) || endsSignedNumber(terms, i) {
				out = append(out, term{text: "::pg_catalog.anyelement"})
			}
		}
		return out
	})
}

// endsSignedNumber reports whether the term at i is the last of "- 5" or "- 5.00". A negative constant is printed in quotes, and a
// negative option without the space.
func endsSignedNumber(terms []term, i int) bool {
	first := i
	if i >= 2 && terms[i-1].text == "." {
		first = i - 2
	}
	if !isDigits(terms[i]) || startsWith(terms[i+1:], ".") || first == 0 || !isDigits(terms[first]) || terms[first].space == "" || terms[first-1].text != "-" {
		return false
	}
	// Only in a statistics object does a sign lack its own parentheses. After an operand it would be a subtraction.
	return first == 1 || slices.Contains([]string{",", "CASE", "WHEN", "THEN", "ELSE"}, terms[first-2].text)
}

func isDigits(t term) bool { return strings.Trim(t.text, "0123456789") == "" }

// withQuotedField takes the arguments of EXTRACT. A field that was written as 'YEAR' is printed as a word, which is read in lower case.
func withQuotedField(arguments []term) []term {
	if len(arguments) > 2 && arguments[1].text == "FROM" && inWord(arguments[0].text[0]) {
		arguments[0].text = "'" + arguments[0].text + "'"
	}
	return arguments
}

// isVarcharList reports whether the terms end as "varchar_column IN ('a')" is printed. That commonest cast of an array is left out, for a server
// that still has the library of 0.4.0. The operator needs it, so the parser puts it back where it was.
func isVarcharList(terms []term) bool {
	endsWith := func(terms []term, texts ...string) bool {
		return startsWith(terms[max(0, len(terms)-len(texts)):], texts...)
	}
	list := terms[len(terms)-1].inner
	return (endsWith(terms, "::", "text", "=", "ANY", "(") || endsWith(terms, "::", "text", "<", ">", "ALL", "(")) &&
		len(list) == 4 && startsWith(list, "(", "::", "text", "[") &&
		len(list[0].inner) == 2 && startsWith(list[0].inner, "ARRAY", "[") && endsWith(list[0].inner[1].inner, "::", "character", "varying")
}
