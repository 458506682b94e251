package headroom

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// Any reader of the standby can make temporary objects, and keep them locked. They say nothing of the application, so the survey leaves them out.
const (
	temporarySchemas   = `(SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'))`
	temporaryRelations = `(SELECT oid FROM pg_class WHERE relpersistence = 't')`

	applicationFunctions = `pg_proc WHERE oid >= 16384 AND pronamespace <> 'tidemark'::regnamespace AND pronamespace NOT IN ` + temporarySchemas
)

// columnID names a column. With no table it names a domain, whose default may be used anywhere.
type columnID struct {
	Table  uint32
	Number int16
	Domain uint32
}

// column is what the catalogs say of one.
type column struct {
	Name  string // quoted
	Owner uint32
	Type  dataType
	// Children and Referrers get the same values, by inheritance and by a foreign key.
	Children, Referrers []columnID
	Readers             []reader
	// Siblings are all columns of the table, by number. They are given only if there are Readers.
	Siblings map[int16]sibling
	// Partitioning is set if the column is in the table's partition key, and a row may find no partition.
	Partitioning *partitioning
	Triggers     []trigger
}

type sibling struct {
	Name string // quoted
	Type dataType
}

// reader is an expression over a row that names the column.
type reader struct {
	SQL     string
	Columns []int16
	// Generates is the number of the column that it computes. Indexed says that it is the expressions of an index. Otherwise it is a
	// condition that the row must meet.
	Generates int16
	Indexed   bool
	// Inherited says that the table has it from its parent.
	Inherited bool
}

type dataType struct {
	OID      uint32
	Name     string
	Modifier int32
	Category string
	// For a domain, the fields above are those of the type at its bottom. Checks are conditions on VALUE.
	Checks []string
	// Owners are those of a domain, and then of the domains on which it is built.
	Owners []uint32
}

// describeType gives a dataType for the pg_type y, with the modifier m.
const describeType = `'OID', y.oid::bigint, 'Name', format_type(y.oid, m), 'Modifier', m, 'Category', typcategory`

const domainsSQL = `
	WITH RECURSIVE chain (domain, owners, link, base, m) AS (
		SELECT oid, ARRAY[typowner::bigint], oid, typbasetype, typtypmod FROM pg_type WHERE typtype = 'd' AND typnamespace NOT IN ` + temporarySchemas + `
		UNION ALL
		SELECT domain, owners || typowner::bigint, oid, typbasetype, greatest(m, typtypmod) FROM chain JOIN pg_type ON oid = base AND typtype = 'd'
	), checks AS (
		SELECT domain, array_agg(pg_get_expr(conbin, 0) ORDER BY k.oid) AS conditions
		FROM chain JOIN pg_constraint k ON contypid = link AND contype = 'c' GROUP BY domain
	)
	SELECT coalesce(json_object_agg(domain, json_build_object(` + describeType + `, 'Checks', conditions, 'Owners', owners)), '{}')
	FROM chain JOIN pg_type y ON y.oid = base AND typtype <> 'd' LEFT JOIN checks USING (domain)`

// columnsSQL describes the columns whose tables and numbers it is given. An expression's columns are taken from its tree.
const columnsSQL = `
	SELECT class, number, json_build_object(
		'Name', quote_ident(a.attname), 'Owner', c.relowner::bigint, 'Type', json_build_object(` + describeType + `),
		'Children', CASE WHEN c.relhassubclass THEN (
			SELECT json_agg(json_build_object('Table', inhrelid::bigint, 'Number', child.attnum) ORDER BY inhrelid)
			FROM pg_inherits JOIN pg_attribute child ON child.attrelid = inhrelid AND child.attname = a.attname
			WHERE inhparent = class AND (SELECT relpersistence <> 't' FROM pg_class WHERE oid = inhrelid)) END,
		'Referrers', (
			SELECT json_agg(json_build_object('Table', conrelid::bigint, 'Number', conkey[array_position(confkey, number)]) ORDER BY k.oid)
			FROM pg_depend JOIN pg_constraint k ON k.oid = objid AND classid = 'pg_constraint'::regclass
			WHERE refclassid = 'pg_class'::regclass AND refobjid = class AND refobjsubid = number AND confrelid = class AND number = ANY (confkey)),
		'Readers', readers,
		'Siblings', CASE WHEN readers IS NOT NULL OR partitioning IS NOT NULL THEN (
			SELECT json_object_agg(attnum, json_build_object('Name', quote_ident(attname), 'Type', json_build_object(` + describeType + `)))
			FROM pg_attribute JOIN pg_type y ON y.oid = atttypid, LATERAL (SELECT atttypmod) modifier (m) WHERE attrelid = class) END,
		'Partitioning', partitioning,
		'Triggers', CASE WHEN c.relhastriggers OR c.relhasrules THEN ARRAY(
			SELECT json_build_object('Body', prosrc, 'Owner', proowner::bigint, 'Inserts', tgtype & 5 = 5, 'Before', tgtype & 2 = 2,
			                         'Transition', coalesce(tgoldtable, tgnewtable) IS NOT NULL)
			FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = class AND tgenabled <> 'D' AND tgfoid >= 16384
			UNION ALL
			SELECT json_build_object('Body', pg_get_ruledef(oid), 'Owner', c.relowner::bigint) FROM pg_rewrite WHERE ev_class = class AND ev_type <> '1') END)
	FROM unnest($1::oid[], $2::smallint[]) wanted (class, number) JOIN pg_class c ON c.oid = class
	JOIN pg_attribute a ON a.attrelid = class AND a.attnum = number JOIN pg_type y ON y.oid = a.atttypid, LATERAL (SELECT a.atttypmod) modifier (m),
	LATERAL (
		SELECT json_agg(json_build_object('SQL', pg_get_expr(tree, class), 'Indexed', indexed, 'Generates', generates, 'Inherited', inherited,
		                'Columns', ARRAY(SELECT DISTINCT found[1]::int FROM regexp_matches(tree::text, ':varattno (-?\d+)', 'g') found ORDER BY 1))) AS readers
		FROM (
			SELECT conbin, false, 0, coninhcount > 0 FROM pg_constraint WHERE conrelid = class AND contype = 'c'
			UNION ALL
			SELECT indexprs, true, 0, relispartition FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = class AND indislive AND indexprs IS NOT NULL
			UNION ALL
			SELECT adbin, false, adnum, attinhcount > 0 FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = class AND attgenerated <> ''
		) expressions (tree, indexed, generates, inherited) WHERE strpos(tree::text, ':varattno ' || number::text || ' ') + strpos(tree::text, ':varattno 0 ') > 0
	) r LEFT JOIN LATERAL (
		SELECT json_build_object('Key', partattrs::smallint[], 'Expression', pg_get_expr(partexprs, class), 'List', partstrat = 'l',
		       'Columns', ARRAY(SELECT DISTINCT found[1]::int FROM regexp_matches(partexprs::text, ':varattno (-?\d+)', 'g') found ORDER BY 1),
		       'Bounds', ARRAY(SELECT pg_get_expr(relpartbound, 0) FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent = class ORDER BY oid)) AS partitioning
		FROM pg_partitioned_table WHERE partrelid = class AND partstrat <> 'h' AND partdefid = 0
		  AND (number = ANY (partattrs) OR strpos(partexprs::text, ':varattno ' || number::text || ' ') > 0)
	) p ON true`

// catalog holds the columns that have been read so far. One that was dropped meanwhile is nil.
type catalog struct {
	domains map[uint32]dataType
	columns map[columnID]*column
	code    *program // read once a column has a trigger
}

func (c catalog) resolve(t dataType) dataType {
	if base, is := c.domains[t.OID]; is {
		return base
	}
	return t
}

// read adds the columns of some places.
func (c catalog) read(ctx context.Context, q database.Querier, places []*place) error {
	var tables []uint32
	var numbers []int16
	for _, p := range places {
		if _, has := c.columns[p.columnID]; has {
			continue
		}
		c.columns[p.columnID] = nil
		if domain, is := c.domains[p.Domain]; is {
			c.columns[p.columnID] = &column{Owner: domain.Owners[0], Type: domain}
		} else {
			tables, numbers = append(tables, p.Table), append(numbers, p.Number)
		}
	}
	rows, _ := q.Query(ctx, columnsSQL, tables, numbers)
	_, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (id columnID, err error) {
		var col column
		err = row.Scan(&id.Table, &id.Number, &col)
		col.Type = c.resolve(col.Type)
		for number, s := range col.Siblings {
			col.Siblings[number] = sibling{s.Name, c.resolve(s.Type)}
		}
		c.columns[id] = &col
		return id, err
	})
	return err
}

// source is where the catalogs show a sequence's values to enter: a default, which names the sequence, or a column that owns it.
type source struct {
	Table   uint32
	Number  int16
	Domain  uint32
	Default string
	Owned   uint32
}

// sourcesSQL gives the defaults that call nextval or name a relation, and the owners. A column without a default has its domain's. A
// rule or a view that calls nextval is given with neither a column nor a domain. The function 1574 is nextval, and the type 2205 is
// regclass. With 0 for its table, pg_get_expr takes no lock.
const sourcesSQL = `
	WITH domains AS (
		SELECT oid, pg_get_expr(typdefaultbin, 0) AS made FROM pg_type
		WHERE typdefaultbin::text ~ ':funcid 1574 |:consttype 2205 ' AND typnamespace NOT IN ` + temporarySchemas + `)
	SELECT adrelid, adnum, 0::oid, pg_get_expr(adbin, 0), 0::oid FROM pg_attrdef
	WHERE (strpos(adbin::text, ':funcid 1574 ') > 0 OR strpos(adbin::text, ':consttype 2205 ') > 0) AND strpos(adbin::text, ':varattno ') = 0
	  AND adrelid NOT IN ` + temporaryRelations + `
	UNION ALL
	SELECT 0, 0, oid, made, 0 FROM domains
	UNION ALL
	SELECT attrelid, attnum, 0, made, 0 FROM domains d JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = d.oid AND classid = 'pg_class'::regclass
	JOIN pg_attribute ON attrelid = objid AND attnum = objsubid AND NOT atthasdef JOIN pg_class c ON c.oid = attrelid AND relkind IN ('r', 'p') AND relpersistence <> 't'
	UNION ALL
	SELECT refobjid, refobjsubid, 0, '', objid FROM pg_sequence JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid
	WHERE refclassid = 'pg_class'::regclass AND refobjsubid > 0
	UNION ALL
	SELECT 0, 0, 0, '', refobjid FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass
	JOIN pg_sequence ON seqrelid = refobjid WHERE r.oid >= 16384 AND strpos(ev_action::text, ':funcid 1574 ') > 0 AND ev_class NOT IN ` + temporaryRelations
