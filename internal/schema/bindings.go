package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A tree that was printed and read back has another shape: nested ANDs are joined, and the cast of an array moves to its elements. What
// must stay is what its names were resolved to. So a fingerprint has the set of those, and neither the shape nor the constants.

// boundFields gives, for each field of a node that holds one OID or a list of them, their catalog.
var boundFields = map[string]string{
	":funcid": "pg_proc", ":aggfnoid": "pg_proc", ":winfnoid": "pg_proc", ":tsmhandler": "pg_proc",
	":opno": "pg_operator", ":opnos": "pg_operator", ":eqop": "pg_operator", ":sortop": "pg_operator", ":cycle_mark_neop": "pg_operator",
	":relid": "pg_class", ":seqid": "pg_class",
}

// unwrittenFields list every column that a relation had when the query was stored, whether the query uses it or not.
var unwrittenFields = []string{":joinaliasvars", ":exclRelTlist"}

// bindings gives the functions, operators, casts, relations and columns that a tree uses. Outside a query its columns are the table's.
func (n *names) bindings(t tree, table uint32) []string {
	found := map[string]bool{}
	n.addBindings(found, t, table, nil)
	return slices.Sorted(maps.Keys(found))
}

// addBindings is given the range table of each query around the node, the innermost last.
func (n *names) addBindings(found map[string]bool, node tree, table uint32, outer []tree) {
	switch node.kind() {
	case "QUERY":
		outer = append(slices.Clip(outer), node.field("rtable"))
	case "FUNCEXPR":
		// A ROW() is printed with a NULL for each field that its type has gained since, and that is read back with a cast.
		if arguments := node.field("args").items; node.field("funcformat").number() != 0 && len(arguments) > 0 && arguments[0].isNull() {
			return
		}
	case "ARRAYCOERCEEXPR":
		if node.isNull() {
			return
		}
	case "COERCEVIAIO":
		found["cast through text to "+n.of("pg_type", node.resultType())] = true
	case "VAR":
		relation := table
		if level := len(outer) - 1 - int(node.field("varlevelsup").number()); level >= 0 {
			entries, at := outer[level].items, int(node.field("varno").number())-1
			if at < 0 || at >= len(entries) || entries[at].field("rtekind").word != "0" {
				return // of a subquery, a function or a join
			}
			relation = entries[at].field("relid").number()
		}
		found[n.of("pg_class", relation)+" "+n.column(relation, node.field("varattno").word)] = true
	}
	for i, item := range node.items {
		var label string
		if node.isNode && i > 0 && i%2 == 0 {
			label = node.items[i-1].word
		}
		if catalog := boundFields[label]; catalog != "" {
			for _, oid := range append([]tree{item}, item.items...) {
				if oid.number() != 0 {
					found[n.of(catalog, oid.number())] = true
				}
			}
		} else if len(item.items) > 0 && !slices.Contains(unwrittenFields, label) {
			n.addBindings(found, item, table, outer)
		}
	}
}

// isNull is true of the constant NULL, whatever it has been relabelled as.
func (t tree) isNull() bool {
	if kind := t.kind(); kind == "RELABELTYPE" || kind == "ARRAYCOERCEEXPR" {
		return t.field("arg").isNull()
	}
	return t.field("constisnull").word == "true"
}

// hasFieldNames spares most trees the queries of fieldNames.
func hasFieldNames(t tree) (has bool) {
	t.eachNode(func(node tree) {
		switch node.kind() {
		case "VAR":
			has = has || node.field("varattno").word == "0" && node.resultType() == record
		case "ROWEXPR":
			has = has || node.resultType() == record
		case "RANGETBLFUNCTION":
			has = has || len(node.field("funccolnames").items) > 0
		}
	})
	return has
}

// fieldNames gives the set of the lists of names that can show in a result: those of a row without a named type, which to_jsonb() makes
// keys of, and those that a query defines for a function, by which json_to_record() looks for keys. Every version stores these alike.
func fieldNames(ctx context.Context, q database.Querier, t tree) ([]string, error) {
	g := growth{q: q, hidden: map[string]int{}}
	if err := g.read(ctx, t, nil); err != nil {
		return nil, err
	}
	found := map[string]bool{}
	for _, list := range fieldLists(t, g.whole) {
		if len(list.Fields) > 0 {
			found[fmt.Sprintf("row %q", list.Fields)] = true
		}
	}
	t.eachNode(func(node tree) {
		var defined []string
		for _, name := range node.field("funccolnames").items {
			defined = append(defined, name.word)
		}
		if defined != nil {
			found[fmt.Sprintf("defined %q", defined)] = true
		}
	})
	return slices.Sorted(maps.Keys(found)), nil
}
