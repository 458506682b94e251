package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A tree that pg_dump has printed and another loader has read back may have another shape: nested ANDs are joined, the cast of an array
// moves to its elements, and a sign becomes part of its number. What must stay is what its names were resolved to, and its constants. So a
// fingerprint has the set of those. Outside a query it also has their order, but for the casts. The parts of a query may be stored in another.

// boundFields gives, for each field of a node that holds one OID or a list of them, their catalog.
var boundFields = map[string]string{
	":funcid": "pg_proc", ":aggfnoid": "pg_proc", ":winfnoid": "pg_proc", ":tsmhandler": "pg_proc",
	":opno": "pg_operator", ":opnos": "pg_operator", ":eqop": "pg_operator", ":sortop": "pg_operator", ":cycle_mark_neop": "pg_operator",
	":relid": "pg_class", ":seqid": "pg_class",
}

// unwrittenFields list every column that a relation had when the query was stored, whether the query uses it or not.
var unwrittenFields = []string{":joinaliasvars", ":exclRelTlist"}

// kindFields tell apart the nodes of one type that are bound to nothing, such as AND from OR.
var kindFields = []string{":boolop", ":nulltesttype", ":booltesttype", ":useOr", ":op", ":kind", ":modulus", ":remainder"}

// binder reads one tree.
type binder struct {
	*names
	rules int32
	table uint32 // whose columns the tree has outside a query

	found    map[string]bool
	order    []string
	hasQuery bool
}

// bindings gives the functions, operators, casts, relations, columns and constants that a tree uses.
func (n *names) bindings(t tree, table uint32, rules int32) []string {
	b := binder{names: n, rules: rules, table: table, found: map[string]bool{}}
	b.read(t, nil, true)
	set := slices.Sorted(maps.Keys(b.found))
	if b.hasQuery || rules < constantRules {
		return set
	}
	return slices.Concat(set, []string{"in this order"}, b.order)
}

func (b *binder) add(binding string, ordered bool) {
	if b.found[binding] = true; ordered {
		b.order = append(b.order, binding)
	}
}

// read is given the range table of each query around the node, the innermost last. ordered is false within a cast's own arguments.
func (b *binder) read(node tree, outer []tree, ordered bool) {
	if b.rules >= constantRules {
		if value, isConstant := b.constant(node); isConstant {
			if value != "" {
				b.add(value, ordered)
			}
			return
		}
	}
	isCast := false
	switch node.kind() {
	case "QUERY":
		outer, b.hasQuery = append(slices.Clip(outer), node.field("rtable")), true
	case "FUNCEXPR":
		// A ROW() is printed with a NULL for each field that its type has gained since, and that is read back with a cast.
		format, arguments := node.field("funcformat").number(), node.field("args").items
		if format != 0 && len(arguments) > 0 && arguments[0].isNull() {
			return
		}
		isCast = format == explicitCast || format == impliedCast
		if b.rules >= constantRules && format == sqlSyntax && b.isExtract(node) {
			b.add("field "+strings.ToLower(string(withoutLength(arguments[0].datum()))), ordered)
			b.add(b.of("pg_proc", node.field("funcid").number()), ordered)
			b.read(arguments[1], outer, ordered)
			return
		}
	case "ARRAYCOERCEEXPR":
		if node.isNull() || b.rules >= constantRules && node.field("arg").isArrayOfNulls() {
			return
		}
	case "ROWEXPR":
		// It keeps its value for a field that has been dropped since, and that is not printed.
		if relation := b.rowTypes[node.resultType()]; relation != 0 && b.rules >= constantRules {
			for i, value := range node.field("args").items {
				if b.columns[columnID{relation, i + 1}] != "" {
					b.read(value, outer, ordered)
				}
			}
			return
		}
	case "COERCEVIAIO":
		b.add("cast through text to "+b.of("pg_type", node.resultType()), false)
	case "VAR":
		relation := b.table
		if level := len(outer) - 1 - int(node.field("varlevelsup").number()); level >= 0 {
			entries, at := outer[level].items, int(node.field("varno").number())-1
			if at < 0 || at >= len(entries) || entries[at].field("rtekind").word != "0" {
				return // of a subquery, a function or a join
			}
			relation = entries[at].field("relid").number()
		}
		b.add(b.of("pg_class", relation)+" "+b.column(relation, node.field("varattno").word), ordered)
	}
	for i, item := range node.items {
		var label string
		if node.isNode && i > 0 && i%2 == 0 {
			label = node.items[i-1].word
		}
		switch catalog := boundFields[label]; {
		case catalog != "":
			for _, oid := range append([]tree{item}, item.items...) {
				if oid.number() != 0 {
					b.add(b.of(catalog, oid.number()), ordered && !isCast)
				}
			}
		case isCast && label == ":args":
			// The third argument of a cast to varchar(n) says whether it cuts a longer value, or fails. A cast that the parser has added
			// fails, but is printed as one that cuts. That matters only if the value is no constant.
			for n, argument := range item.items {
				if n < 2 || !item.items[0].isLiteral() {
					b.read(argument, outer, ordered && n == 0)
				}
			}
		case label == ":quals" && node.kind() == "JOINEXPR" && item.kind() == "CONST" && slices.Equal(item.datum(), []byte{1}):
			// A NATURAL JOIN without a common column is printed with ON TRUE.
		case len(item.items) > 0 && !slices.Contains(unwrittenFields, label):
			b.read(item, outer, ordered)
		case b.rules >= constantRules && len(outer) == 0 && slices.Contains(kindFields, label):
			b.add(label+" "+item.word, false)
		}
	}
}

// The values of a call's "funcformat".
const (
	explicitCast = 1
	impliedCast  = 2
	sqlSyntax    = 3
)

// isExtract tells EXTRACT('YEAR' FROM ...), whose field is printed without quotes.
func (b *binder) isExtract(call tree) bool {
	function := b.objects[objectID{"pg_proc", call.field("funcid").number()}]
	return function != nil && function.label == "extract" && len(call.field("args").items) == 2
}

// isLiteral is true of a constant with any casts.
func (t tree) isLiteral() bool {
	if format := t.field("funcformat").number(); format == explicitCast || format == impliedCast {
		return t.field("args").items[0].isLiteral()
	}
	return t.kind() == "CONST" || t.kind() == "RELABELTYPE" && t.field("arg").isLiteral()
}

// isArrayOfNulls is true of an ARRAY[...] on whose elements a cast would leave no binding.
func (t tree) isArrayOfNulls() bool {
	return t.kind() == "ARRAYEXPR" && !slices.ContainsFunc(t.field("elements").items, func(e tree) bool { return !e.isNull() && !e.isArrayOfNulls() })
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
