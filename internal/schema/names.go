package schema

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// OIDs and the numbers of columns differ between twins, so a fingerprint has names in their place. They are read from the catalogs'
// rows. pg_identify_object() would give today's name and not the snapshot's, and spells some names differently in each version.

// reference says what a column of a catalog refers to. If that is pg_attribute, relation is the column that has the table.
type reference struct{ catalog, relation string }

// catalogColumn is a column of a catalog, as the server has it.
type catalogColumn struct {
	typ string
	reference
}

type objectID struct {
	catalog string
	oid     uint32
}

type columnID struct {
	relation uint32
	number   int
}

type enumValue struct{ typ, oid uint32 }

// named is what is known of an object before its rows are read.
type named struct {
	of        *catalog
	kind      string
	namespace uint32
	label     string
	arguments []string // as the catalog's columns of that name have them
	// counts is false for what a dump does not build: what is built in, local, temporary, or made by an extension's script.
	counts bool
}

// names is those of one server under one snapshot.
type names struct {
	layout   map[string]catalogColumn // by "catalog.column"
	objects  map[objectID]*named
	columns  map[columnID]string
	rowTypes map[uint32]uint32 // the relation that has the fields of each
	labels   map[enumValue]string
}

const readLayout = `
	SELECT concat(relname, '.', attname), typname, coalesce(k.catalog, ''), coalesce(k.relation, '')
	FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid LEFT JOIN (
		SELECT fktable, fkcols[cardinality(fkcols)], concat(pktable), CASE WHEN cardinality(fkcols) > 1 THEN fkcols[1] END FROM pg_get_catalog_foreign_keys()
	) k (class, field, catalog, relation) ON (class, field) = (c.oid, attname)
	WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND attnum > 0`

// readScripted gives the extensions' members, and what belongs to those, such as a table's indexes.
const readScripted = `
	WITH RECURSIVE scripted AS (
		SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
		UNION SELECT d.* FROM scripted s, LATERAL (
			SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (s.classid, s.objid) AND deptype IN ('a', 'i') AND objsubid = 0 OFFSET 0) d)
	SELECT concat(classid::regclass), objid FROM scripted`

// eachRow runs a query that may read the relation own, and gives each row as the server prints it. A NULL is nil.
func eachRow(ctx context.Context, q database.Querier, ownRoles []string, query string, visit func([][]byte)) error {
	rows, _ := q.Query(ctx, `WITH own AS (SELECT $1::name[]) `+query, pgx.QueryResultFormats{pgx.TextFormatCode}, ownRoles)
	defer rows.Close()
	for rows.Next() {
		visit(rows.RawValues())
	}
	return rows.Err()
}

func parseOID(text []byte) uint32 {
	oid, _ := strconv.ParseUint(string(text), 10, 32)
	return uint32(oid)
}

func readNames(ctx context.Context, q database.Querier, ownRoles []string) (*names, error) {
	n := &names{layout: map[string]catalogColumn{}, objects: map[objectID]*named{}, columns: map[columnID]string{}, rowTypes: map[uint32]uint32{}, labels: map[enumValue]string{}}
	var name string
	var column catalogColumn
	rows, _ := q.Query(ctx, readLayout)
	if _, err := pgx.ForEachRow(rows, []any{&name, &column.typ, &column.catalog, &column.relation}, func() error {
		column.reference = cmp.Or(undeclaredReferences[name], column.reference)
		n.layout[name] = column
		return nil
	}); err != nil {
		return nil, err
	}
	for i := range catalogs {
		if c := &catalogs[i]; c.kind != "" {
			if err := n.readObjects(ctx, q, ownRoles, c); err != nil {
				return nil, fmt.Errorf("could not read %s: %w", c.name, err)
			}
		}
	}
	var id objectID
	rows, _ = q.Query(ctx, readScripted)
	if _, err := pgx.ForEachRow(rows, []any{&id.catalog, &id.oid}, func() error {
		if o := n.objects[id]; o != nil {
			o.counts = false
		}
		return nil
	}); err != nil {
		return nil, err
	}
	var typ, relation uint32
	rows, _ = q.Query(ctx, `SELECT reltype, oid FROM pg_class WHERE reltype <> 0`)
	if _, err := pgx.ForEachRow(rows, []any{&typ, &relation}, func() error {
		n.rowTypes[typ] = relation
		return nil
	}); err != nil {
		return nil, err
	}
	var value enumValue
	rows, _ = q.Query(ctx, `SELECT enumtypid, oid, enumlabel FROM pg_enum`)
	if _, err := pgx.ForEachRow(rows, []any{&value.typ, &value.oid, &name}, func() error {
		n.labels[value] = name
		return nil
	}); err != nil {
		return nil, err
	}
	var of columnID
	rows, _ = q.Query(ctx, `SELECT attrelid, attnum, attname FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped`)
	_, err := pgx.ForEachRow(rows, []any{&of.relation, &of.number, &name}, func() error {
		n.columns[of] = name
		return nil
	})
	return n, err
}

func (n *names) readObjects(ctx context.Context, q database.Querier, ownRoles []string, c *catalog) error {
	counts := `c.oid >= 16384`
	if c.namespace != "" {
		counts = `c.` + c.namespace + ` IN (SELECT n.oid FROM pg_namespace n WHERE ` + replicatedSchema + `)`
	}
	selected := append([]string{"c.oid", c.kind, cmp.Or(c.namespace, "0"), cmp.Or(c.label, `''`), counts + ` AND ` + cmp.Or(c.where, "true")},
		strings.Fields(c.arguments)...)
	return eachRow(ctx, q, ownRoles, `SELECT `+strings.Join(selected, ", ")+` FROM `+c.name+` c`, func(row [][]byte) {
		o := &named{of: c, kind: string(row[1]), namespace: parseOID(row[2]), label: string(row[3]), counts: string(row[4]) == "t"}
		for _, argument := range row[5:] {
			o.arguments = append(o.arguments, string(argument))
		}
		n.objects[objectID{c.name, parseOID(row[0])}] = o
	})
}

// object gives the name by which people are told of an object.
func (n *names) object(o *named) Object {
	object := Object{Kind: o.kind, Name: o.label}
	if schema := n.objects[objectID{"pg_namespace", o.namespace}]; schema != nil && schema != o {
		object.Schema = schema.label
	}
	var arguments []string
	for i, column := range strings.Fields(o.of.arguments) {
		arguments = append(arguments, n.references(n.layout[o.of.name+"."+column].catalog, o.arguments[i], 0))
	}
	if arguments != nil {
		object.Name += "(" + strings.Join(arguments, ", ") + ")"
	}
	return object
}

// of gives the name that stands for an OID, with its schema unless that is pg_catalog.
func (n *names) of(catalog string, oid uint32) string {
	o := n.objects[objectID{catalog, oid}]
	if o == nil {
		return "-"
	}
	object := n.object(o)
	if object.Schema == "" || object.Schema == "pg_catalog" {
		return object.Name
	}
	if strings.ContainsAny(object.Schema, `."`) {
		object.Schema = strconv.Quote(object.Schema)
	}
	return object.Schema + "." + object.Name
}

// column keeps the number of a system column, and the 0 that stands for an expression or a whole row.
func (n *names) column(relation uint32, number string) string {
	if i, _ := strconv.Atoi(number); i > 0 {
		return strconv.Quote(n.columns[columnID{relation, i}])
	}
	return number
}

// references names each number in a value, which may be an array or a vector.
func (n *names) references(catalog, value string, relation uint32) string {
	numbers := strings.FieldsFunc(value, func(r rune) bool { return strings.ContainsRune("{}, ", r) })
	for i, number := range numbers {
		if catalog == "pg_attribute" {
			numbers[i] = n.column(relation, number)
		} else {
			numbers[i] = n.of(catalog, parseOID([]byte(number)))
		}
	}
	return strings.Join(numbers, ", ")
}
