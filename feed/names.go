package feed

import (
	"strings"

	"github.com/tidemark-db/tidemark/internal/change"
)

// name is a table's. In a pattern, an empty part matches any.
type name struct{ schema, table string }

func nameOf(d *change.Definition) name { return name{d.Schema, d.Name} }

func (n name) String() string { return strings.Trim(n.schema+"."+n.table, ".") }

// parseName takes "table" or "schema.table". A part with a dot or a quote in it is in double quotes, as in SQL. No case is folded.
func parseName(text string) (n name, ok bool) {
	first, rest, ok := cutIdentifier(text)
	if !ok || rest == "" {
		return name{table: first}, ok
	}
	second, end, ok := cutIdentifier(rest[1:])
	return name{first, second}, ok && rest[0] == '.' && end == ""
}

func cutIdentifier(text string) (identifier, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		end := strings.IndexAny(text+".", `."`)
		return text[:end], text[end:], end > 0
	}
	for end := 1; end < len(text); end++ {
		if strings.HasPrefix(text[end:], `""`) {
			end++
		} else if text[end] == '"' {
			return strings.ReplaceAll(text[1:end], `""`, `"`), text[end+1:], end > 1
		}
	}
	return "", "", false
}

// namesOf gives a table's own name, and then those of the tables that it is a partition or a child of.
func namesOf(d *change.Definition) []name {
	names := []name{nameOf(d)}
	for _, parent := range d.Parents {
		n, _ := parseName(parent) // the extension has quoted it
		names = append(names, n)
	}
	return names
}
