package schema

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A tree has each constant as the bytes of its value. Those are the same on two servers of one version if the type holds no OID, and if
// its text is read back to the very same bytes. That of a tsquery is not, for one. An extension's type may also change its bytes with
// its package. Such constants are compared only by "verify", in the text of the dumps.

// plainTypes are those whose bytes count, also in an array.
var plainTypes = strings.Fields(`bool char name int2 int4 int8 oid float4 float8 numeric money text varchar bpchar bytea bit varbit uuid json jsonb
	date time timetz timestamp timestamptz interval inet cidr macaddr macaddr8 pg_lsn int4range int8range numrange daterange tsrange tstzrange`)

// oidTypes gives the catalog that a value of each type refers to.
var oidTypes = map[string]string{
	"regclass": "pg_class", "regtype": "pg_type", "regproc": "pg_proc", "regprocedure": "pg_proc", "regoper": "pg_operator", "regoperator": "pg_operator",
	"regconfig": "pg_ts_config", "regdictionary": "pg_ts_dict", "regnamespace": "pg_namespace", "regcollation": "pg_collation",
}

// The OIDs of the two signs that the parser can make part of a number.
const (
	negateInteger = 558
	negateNumeric = 1751
)

// constant gives a text for a constant with any signs before it. The text is empty for a NULL, and for a value that does not count.
func (n *names) constant(node tree) (value string, isConstant bool) {
	negated := false
	for node.kind() == "OPEXPR" && (node.field("opno").number() == negateInteger || node.field("opno").number() == negateNumeric) {
		node, negated = node.field("args").items[0], !negated
	}
	if node.kind() != "CONST" || negated && node.isNull() {
		return "", false
	}
	if node.isNull() {
		return "", true
	}
	typ, bytes := n.of("pg_type", node.resultType()), node.datum()
	switch {
	case negated && typ == "int4":
		bytes = binary.NativeEndian.AppendUint32(nil, -binary.NativeEndian.Uint32(bytes))
	case negated && typ == "numeric":
		negate(withoutLength(bytes))
	}
	if slices.Contains(plainTypes, strings.TrimSuffix(typ, "[]")) {
		return fmt.Sprintf("%s %x", typ, bytes), true
	}
	var named []string
	element, oids := node.resultType(), bytes
	if strings.HasSuffix(typ, "[]") {
		element, oids = elementsOf(bytes)
	}
	for oid := range slices.Chunk(oids[:len(oids)/4*4], 4) {
		if label, isEnum := n.labels[enumValue{element, binary.NativeEndian.Uint32(oid)}]; isEnum {
			named = append(named, label)
		} else if catalog := oidTypes[strings.TrimSuffix(typ, "[]")]; catalog != "" {
			named = append(named, n.of(catalog, binary.NativeEndian.Uint32(oid)))
		}
	}
	if named == nil {
		return "", true
	}
	return fmt.Sprintf("%s %q", typ, named), true
}

// datum gives the bytes of a constant, which is printed as ":constvalue 4 [ 7 0 0 0 0 0 0 0 ]". They are signed on some processors.
func (t tree) datum() (bytes []byte) {
	at := slices.IndexFunc(t.items, func(item tree) bool { return item.word == "[" })
	if at < 1 {
		return nil
	}
	for _, item := range t.items[at+1 : len(t.items)-1] {
		b, _ := strconv.Atoi(item.word)
		bytes = append(bytes, byte(b))
	}
	return bytes[:min(len(bytes), int(t.items[at-1].number()))]
}

// withoutLength gives the rest of a value that begins with its own length.
func withoutLength(bytes []byte) []byte { return bytes[min(4, len(bytes)):] }

// negate flips the sign in the head of a numeric, unless it is zero, which has no digits, or is no finite number.
func negate(numeric []byte) {
	const short, special, shortSign, longSign = 0x8000, 0xc000, 0x2000, 0x4000
	switch head := binary.NativeEndian.Uint16(numeric); {
	case head&special == short && len(numeric) > 2:
		binary.NativeEndian.PutUint16(numeric, head^shortSign)
	case head&short == 0 && len(numeric) > 4:
		binary.NativeEndian.PutUint16(numeric, head^longSign)
	}
}

// elementsOf gives the type and the bytes of an array's elements. Its head has its length, its dimensions, the place of the elements if
// any is NULL, and their type. Two numbers for each dimension follow.
func elementsOf(array []byte) (typ uint32, elements []byte) {
	const head = 16
	if len(array) < head {
		return 0, nil
	}
	word := func(i int) uint32 { return binary.NativeEndian.Uint32(array[4*i:]) }
	return word(3), array[min(len(array), int(max(word(2), head+8*word(1)))):]
}
