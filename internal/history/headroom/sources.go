package headroom

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// drawn matches a draw as pg_get_expr prints it. The first group has the name of a sequence that is bound, and the second a name that is
	// looked up at each call, as in old dumps.
	drawn = regexp.MustCompile(`\b(?:nextval|currval)\((?:'((?:[^']|'')*)'::regclass|\('((?:[^']|'')*)'::[a-z ]+\)::regclass)\)`)
	// relation matches any other name of a relation, such as one that is handed to a function.
	relation   = regexp.MustCompile(`'((?:[^']|'')*)'::regclass`)
	identifier = regexp.MustCompile(`"(?:[^"]|"")*"|[^".\s]+`)
)

// index finds the sequences that a name may mean.
type index struct {
	byRelid   map[uint32]*uses
	byRelname map[[2]string][]*uses // by schema and name, and by name alone
}

func newIndex(all []*uses) index {
	x := index{map[uint32]*uses{}, map[[2]string][]*uses{}}
	for _, u := range all {
		x.byRelid[u.Relid] = u
		for _, schema := range []string{u.Schema, ""} {
			key := [2]string{schema, u.Relname}
			x.byRelname[key] = append(x.byRelname[key], u)
		}
	}
	return x
}

// named takes the inside of a literal. Without a schema, the search path may lead to any sequence of that name.
func (x index) named(literal string) []*uses {
	parts := []string{"", ""}
	for _, part := range identifier.FindAllString(strings.ReplaceAll(literal, "''", "'"), -1) {
		parts = append(parts, unquote(part))
	}
	return x.byRelname[[2]string(parts[len(parts)-2:])]
}

// entrances gives the places at which the sequences' values enter.
func (x index) entrances(sources []source) (places []*place) {
	type entry struct {
		*uses
		columnID
	}
	byDefault := map[entry]bool{}
	for _, s := range sources {
		id := columnID{s.Table, s.Number, s.Domain}
		for _, match := range drawn.FindAllStringSubmatch(s.Default, -1) {
			for _, u := range x.named(match[1] + match[2]) {
				made := drawn.ReplaceAllStringFunc(s.Default, func(call string) string {
					if match := drawn.FindStringSubmatch(call); slices.Contains(x.named(match[1]+match[2]), u) {
						return plainValue
					}
					return "(1::bigint)"
				})
				places = append(places, &place{uses: u, columnID: id, value: constant(made)})
				byDefault[entry{u, id}] = true
			}
		}
		for _, match := range relation.FindAllStringSubmatch(drawn.ReplaceAllString(s.Default, ""), -1) {
			for _, u := range x.named(match[1]) {
				u.hidden = true
			}
		}
	}
	for _, s := range sources {
		switch u, id := x.byRelid[s.Owned], (columnID{Table: s.Table, Number: s.Number}); {
		case u == nil || byDefault[entry{u, id}]:
		case s.Table == 0:
			u.hidden = true
		default:
			places = append(places, &place{uses: u, columnID: id, value: constant(plainValue), onlyOwns: true})
		}
	}
	return places
}
