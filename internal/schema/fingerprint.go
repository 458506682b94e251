package schema

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A dump is text, and the object that PostgreSQL builds from it may print alike and yet call another function. So a schema is proved by
// the catalog's own rows. An object's digest is the sum of the hashes of its rows and those of its parts, such as a table's columns,
// constraints and triggers. catalogs.go says which columns count, names.go replaces OIDs, and bindings.go reads stored expressions.

// Object names something in a schema, or outside any. Kind is pg_dump's word for it.
type Object struct{ Kind, Schema, Name string }

func (o Object) String() string {
	if o.Schema == "" {
		return strings.ToLower(o.Kind) + " " + o.Name
	}
	return fmt.Sprintf("%s %s.%s", strings.ToLower(o.Kind), o.Schema, o.Name)
}

func (o Object) compare(other Object) int {
	return cmp.Or(cmp.Compare(o.Schema, other.Schema), cmp.Compare(o.Name, other.Name), cmp.Compare(o.Kind, other.Kind))
}

func objectOf(p *wire.ObjectPrint) Object { return Object{p.Kind, p.Schema, p.Name} }

// Fingerprint gives a digest of each replicated object, without the privileges of ownRoles. q must be a transaction with a single
// snapshot, and have pg_catalog first on its path. It locks none of the application's tables.
//
// original is the fingerprint that the result will be compared with, or nil. Its rules are followed if they are known.
func Fingerprint(ctx context.Context, q database.Querier, ownRoles []string, original *wire.Fingerprint) (*wire.Fingerprint, error) {
	c, err := takeCensus(ctx, q, ownRoles, original)
	return c.print, err
}

// rulesFor gives a server the newest rules only once it has format 5, since a program of 0.4.0 would not compare by them.
func rulesFor(ctx context.Context, q database.Querier, original *wire.Fingerprint) (int32, error) {
	if rules := original.GetRules(); rules >= firstRules && rules <= constantRules {
		return rules, nil
	}
	updated, err := database.Updated(ctx, q)
	if updated {
		return constantRules, err
	}
	return firstRules, err
}

// census is a fingerprint, with the names that its objects' OIDs have on this server.
type census struct {
	print *wire.Fingerprint
	*names
}

func takeCensus(ctx context.Context, q database.Querier, ownRoles []string, original *wire.Fingerprint) (census, error) {
	rules, err := rulesFor(ctx, q, original)
	if err != nil {
		return census{}, err
	}
	print := &wire.Fingerprint{Rules: rules, OwnRoles: append([]string{}, ownRoles...)}
	slices.Sort(print.OwnRoles)
	if err := q.QueryRow(ctx, `SELECT `+database.MajorSQL).Scan(&print.Major); err != nil {
		return census{}, err
	}
	names, err := readNames(ctx, q, print.OwnRoles)
	if err != nil {
		return census{}, fmt.Errorf("could not take the schema's fingerprint: %w", err)
	}
	prints := map[Object]*wire.ObjectPrint{}
	if err := names.eachFact(ctx, q, print, func(o Object, portable bool, text string) {
		if prints[o] == nil {
			prints[o] = &wire.ObjectPrint{Kind: o.Kind, Schema: o.Schema, Name: o.Name}
		}
		if hash := blake3.Sum256([]byte(text)); portable {
			prints[o].Portable += binary.BigEndian.Uint64(hash[:])
		} else {
			prints[o].Versioned += binary.BigEndian.Uint64(hash[:])
		}
	}); err != nil {
		return census{}, fmt.Errorf("could not take the schema's fingerprint: %w", err)
	}
	for _, o := range slices.SortedFunc(maps.Keys(prints), Object.compare) {
		print.Objects = append(print.Objects, prints[o])
	}
	return census{print, names}, nil
}

// factReader turns the rows of the catalogs into facts, which are texts without OIDs.
type factReader struct {
	*names
	q        database.Querier
	ownRoles []string
	rules    int32
	emit     func(o Object, portable bool, text string)
	// withRows are the trees whose fields' names take further queries, and so must wait until a catalog has been read.
	withRows []storedTree
}

type storedTree struct {
	of   Object
	row  string // the portable fact of the row that has it, and its column
	tree tree
}

func (n *names) eachFact(ctx context.Context, q database.Querier, of *wire.Fingerprint, emit func(o Object, portable bool, text string)) error {
	r := &factReader{names: n, q: q, ownRoles: of.OwnRoles, rules: of.Rules, emit: emit}
	for i := range catalogs {
		if err := r.read(ctx, &catalogs[i]); err != nil {
			return fmt.Errorf("could not read %s: %w", catalogs[i].name, err)
		}
	}
	for _, s := range r.withRows {
		fields, err := fieldNames(ctx, q, s.tree)
		if err != nil {
			return err
		}
		if len(fields) > 0 {
			emit(s.of, true, fmt.Sprintf("%s has the fields %q", s.row, fields))
		}
	}
	return nil
}

// read gives two facts for each row. The versioned one repeats the portable one, which tells the row from the object's others.
func (r *factReader) read(ctx context.Context, c *catalog) error {
	portable := strings.Fields(c.portable)
	compared := slices.DeleteFunc(slices.Concat(portable, strings.Fields(c.versioned)), func(name string) bool { return r.layout[c.name+"."+name].typ == "" })
	if len(compared) == 0 || c.since > r.rules {
		return nil
	}
	wholes := strings.Fields(cmp.Or(c.partOf, "oid"))
	selected := slices.Concat(compared, wholes)
	layout := make([]catalogColumn, len(selected))
	values := make([]string, len(selected))
	for i, name := range selected {
		layout[i], values[i] = r.layout[c.name+"."+name], cmp.Or(c.values[name], "c."+name)
		if layout[i].typ == "regproc" {
			values[i] += "::oid"
		}
		if name == "oid" {
			layout[i].catalog = c.name
		}
	}
	// An object's own condition has been tested with its name.
	where := `greatest(` + strings.Join(values[len(compared):], ", ") + `) >= 16384`
	if c.name == "pg_namespace" {
		where = "true" // initdb makes the schema public
	} else if c.partOf != "" && c.where != "" {
		where += " AND " + c.where
	}
	query := fmt.Sprintf(`SELECT %s, %s, %s FROM %s c WHERE %s`, strings.Join(values, ", "), cmp.Or(c.table, "0"), cmp.Or(c.versionedRows, "false"), c.name, where)

	return eachRow(ctx, r.q, r.ownRoles, query, func(row [][]byte) {
		var whole *named
		for i := len(compared); i < len(selected) && whole == nil; i++ {
			whole = r.objects[objectID{layout[i].catalog, parseOID(row[i])}]
		}
		if whole == nil || !whole.counts {
			return
		}
		object, table, isPortable := r.object(whole), parseOID(row[len(selected)]), string(row[len(selected)+1]) == "f"
		fact := []byte(c.name)
		var identity string
		for i, name := range compared {
			if fact = r.appendValue(fact, name, layout[i], row[i], func(column string) []byte { return row[slices.Index(selected, column)] }); i == len(portable)-1 {
				identity = string(fact)
			}
		}
		r.emit(object, isPortable, identity)
		for i, name := range compared {
			if layout[i].typ != "pg_node_tree" || row[i] == nil {
				continue
			}
			var t tree
			t.items, _ = parseTrees(string(row[i]))
			fact = fmt.Appendf(fact, " %s binds %q", name, r.bindings(t, table, r.rules))
			if hasFieldNames(t) {
				r.withRows = append(r.withRows, storedTree{object, identity + " " + name, t})
			}
		}
		r.emit(object, false, string(fact))
	})
}

// appendValue adds one column to a fact. other gives the value of another column of the row.
func (r *factReader) appendValue(fact []byte, name string, column catalogColumn, value []byte, other func(string) []byte) []byte {
	if value == nil {
		return fact
	}
	fact = append(append(fact, ' '), name...)
	switch {
	case column.typ == "pg_node_tree":
		return fact
	case column.catalog == "pg_attribute":
		value = []byte(r.references(column.catalog, string(value), parseOID(other(column.relation))))
	case column.catalog != "":
		value = []byte(r.references(column.catalog, string(value), 0))
	}
	return fmt.Appendf(fact, "=%d:%s", len(value), value)
}

// Difference is an object that a server does not have as the original has it.
type Difference struct {
	Object
	// Missing says that only the original has it, and Extra that only the other server does.
	Missing, Extra bool
}

// Comparable is false if either fingerprint is missing, or if they were taken by different rules.
func Comparable(a, b *wire.Fingerprint) bool { return a != nil && b != nil && a.Rules == b.Rules }

// Differences compares two fingerprints, and gives nothing unless they are Comparable. Between two major versions of PostgreSQL it
// cannot compare privileges, or what stored expressions call. It does compare the names that their rows give to fields.
func Differences(original, other *wire.Fingerprint) (found []Difference) {
	if !Comparable(original, other) {
		return nil
	}
	unmatched := map[Object]*wire.ObjectPrint{}
	for _, p := range other.Objects {
		unmatched[objectOf(p)] = p
	}
	for _, want := range original.Objects {
		o := objectOf(want)
		if got := unmatched[o]; got == nil || got.Portable != want.Portable || got.Versioned != want.Versioned && original.Major == other.Major {
			found = append(found, Difference{Object: o, Missing: got == nil})
		}
		delete(unmatched, o)
	}
	for o := range unmatched {
		found = append(found, Difference{Object: o, Extra: true})
	}
	slices.SortFunc(found, func(a, b Difference) int { return a.compare(b.Object) })
	return found
}
