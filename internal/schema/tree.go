package schema

import (
	"cmp"
	"strconv"
	"strings"
)

// tree is a value of the type pg_node_tree, in which the catalog keeps an expression or a query. Its text has nodes such as
// {OPEXPR :opno 96 :args (...)}, lists in parentheses, and words, in which a backslash quotes the next byte. The zero value stands
// for whatever is absent.
type tree struct {
	word   string
	isNode bool
	items  []tree // of a node: its kind, and then each field's label and value
}

// parseTrees reads up to a closing bracket that has no opening one, or to the end.
func parseTrees(text string) (items []tree, rest string) {
	for {
		if text = strings.TrimLeft(text, " \t\n"); text == "" {
			return items, ""
		}
		var t tree
		switch text[0] {
		case ')', '}':
			return items, text[1:]
		case '(', '{':
			t.isNode = text[0] == '{'
			t.items, text = parseTrees(text[1:])
		default:
			var word []byte
			for ; text != "" && !strings.Contains(" \t\n(){}", text[:1]); text = text[1:] {
				if text[0] == '\\' && len(text) > 1 {
					text = text[1:]
				}
				word = append(word, text[0])
			}
			t.word = string(word)
		}
		items = append(items, t)
	}
}

func (t tree) kind() string {
	if !t.isNode || len(t.items) == 0 {
		return ""
	}
	return t.items[0].word
}

// field goes by places, since a user's name may look like a label. Only a constant has a value of several items, which is its last.
func (t tree) field(name string) tree {
	for i := 1; t.isNode && i+1 < len(t.items); i += 2 {
		if t.items[i].word == ":"+name {
			return t.items[i+1]
		}
	}
	return tree{}
}

// number is 0 for anything else.
func (t tree) number() uint32 {
	n, _ := strconv.ParseUint(t.word, 10, 32)
	return uint32(n)
}

// columnNames gives those of an alias or a ROW().
func (t tree) columnNames() (names []string) {
	for _, name := range t.field("colnames").items {
		names = append(names, strings.TrimSuffix(strings.TrimPrefix(name.word, `"`), `"`))
	}
	return names
}

// is tells a node from another with the same content.
func (t tree) is(other tree) bool {
	return len(t.items) > 0 && len(other.items) > 0 && &t.items[0] == &other.items[0]
}

func (t tree) eachNode(visit func(tree)) {
	if t.isNode {
		visit(t)
	}
	for _, item := range t.items {
		item.eachNode(visit)
	}
}

// resultType is 0 for what is no expression, and for ARRAY(SELECT ...).
func (t tree) resultType() uint32 {
	if oid, isElement := t.resultOrElementType(); !isElement {
		return oid
	}
	return 0
}

// resultOrElementType gives an expression's type. For ARRAY(SELECT ...) a tree has only that of the elements.
func (t tree) resultOrElementType() (oid uint32, isElement bool) {
	const boolean, xml, valueSublink, arraySublink = 16, 142, 4, 6
	switch t.kind() {
	case "COLLATE", "COLLATEEXPR":
		return t.field("arg").resultOrElementType()
	case "SUBLINK":
		kind, targets := t.field("subLinkType").number(), t.field("subselect").field("targetList").items
		if kind != valueSublink && kind != arraySublink || len(targets) == 0 {
			return boolean, false
		}
		oid, isElement = targets[0].field("expr").resultOrElementType()
		return oid, isElement || kind == arraySublink
	case "BOOLEXPR", "BOOLEANTEST", "NULLTEST", "ROWCOMPARE", "ROWCOMPAREEXPR", "SCALARARRAYOPEXPR", "JSONISPREDICATE":
		return boolean, false
	case "XMLEXPR":
		return cmp.Or(t.field("type").number(), xml), false
	}
	for _, name := range []string{"vartype", "consttype", "paramtype", "aggtype", "wintype", "refrestype", "funcresulttype", "opresulttype",
		"resulttype", "casetype", "typeId", "array_typeid", "row_typeid", "coalescetype", "minmaxtype", "type"} {
		if oid := t.field(name).number(); oid != 0 {
			return oid, false
		}
	}
	return t.field("returning").field("typid").number(), false
}
