package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// A stored expression says how a value is converted, and its text only to which type. Since it was written, a cast for those types may
// have been created, dropped or replaced. A dump may also create the cast after the expression, which does not depend on it.

// cast is how a statement converts one type to another. Its names are as SQL spells them.
type cast struct {
	Source string `json:"source"`
	Target string `json:"target"`
	// Method and Context are as in pg_cast. With no method there must be no cast: an array or a row is converted part by part.
	Method   string `json:"method,omitempty"`
	Context  string `json:"context"`
	Function string `json:"function,omitempty"`
}

// conversion is a cast as a tree has it.
type conversion struct {
	source, target, function uint32
	ofArray                  bool // the source is the array of that type
	method                   string
}

var castMethods = map[string]string{"COERCEVIAIO": "i", "RELABELTYPE": "b", "ARRAYCOERCEEXPR": "", "CONVERTROWTYPEEXPR": ""}

func conversionOf(node tree) (c conversion, converts bool) {
	const explicitCast, implicitCast = 1, 2
	c.method, converts = castMethods[node.kind()]
	value := node.field("arg")
	if form, args := node.field("funcformat").number(), node.field("args").items; (form == explicitCast || form == implicitCast) && len(args) > 0 {
		c.method, c.function, converts, value = "f", node.field("funcid").number(), true, args[0]
	}
	if converts {
		c.target = node.resultType()
		c.source, c.ofArray = value.resultOrElementType()
	}
	return c, converts
}

// usedCast is a cast that a tree has, and whether the catalog still has the same.
type usedCast struct {
	cast
	Current bool
}

// baseType is a subquery for the row of pg_type that lies under all of a type's domains.
func baseType(oid string) string {
	return `(WITH RECURSIVE under AS (
		SELECT oid, typbasetype, typtype, typcategory, typrelid FROM pg_type WHERE oid = ` + oid + `
		UNION ALL SELECT b.oid, b.typbasetype, b.typtype, b.typcategory, b.typrelid FROM under JOIN pg_type b ON b.oid = under.typbasetype)
		SELECT * FROM under WHERE typbasetype = 0)`
}

// castIfDoubtful gives nothing for a conversion that every server makes alike: by a cast that is built in or an extension's, or by none.
var castIfDoubtful = `
	SELECT s.oid::regtype::text, t.oid::regtype::text, method, CASE castcontext WHEN 'i' THEN 'i' ELSE 'a' END,
	       coalesce(nullif(function, 0)::regprocedure::text, ''), same IS TRUE
	FROM (SELECT $1::oid, $2::bool, $3::oid, $4::text, $5::oid) used (source, of_array, target, method, function)
	CROSS JOIN LATERAL ` + baseType(`CASE WHEN of_array THEN (SELECT typarray FROM pg_type WHERE oid = source) ELSE source END`) + ` s
	CROSS JOIN LATERAL ` + baseType("target") + ` t LEFT JOIN pg_cast c ON (castsource, casttarget) = (s.oid, t.oid),
	LATERAL (SELECT (castmethod::text, castfunc) = (method, function)) still (same)
	WHERE s.oid <> t.oid AND 'p' NOT IN (s.typtype, t.typtype) AND CASE
		WHEN c.oid IS NULL THEN method IN ('f', 'b') OR method = 'i' AND 'S' NOT IN (s.typcategory, t.typcategory)
		ELSE c.oid >= 16384 AND NOT (same AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype IN ('e', 'i'))) END`

// doubtfulCasts gives the casts that a statement must be lent. Should it convert the same types in two ways, it gets the current one.
// outdated says that some conversion is not the one that the catalog has now.
func (r meaningReader) doubtfulCasts(ctx context.Context, trees []tree) (casts []cast, outdated bool, err error) {
	var all []conversion
	tree{items: trees}.eachNode(func(node tree) {
		if c, converts := conversionOf(node); converts {
			all = append(all, c)
		}
	})
	for _, c := range all {
		if _, known := r.casts[c]; !known {
			rows, _ := r.q.Query(ctx, castIfDoubtful, c.source, c.ofArray, c.target, c.method, c.function)
			if r.casts[c], err = pgx.CollectRows(rows, pgx.RowToStructByPos[usedCast]); err != nil {
				return nil, false, err
			}
		}
		for _, used := range r.casts[c] {
			outdated = outdated || !used.Current
			if at := slices.IndexFunc(casts, func(c cast) bool { return c.Source == used.Source && c.Target == used.Target }); at < 0 {
				casts = append(casts, used.cast)
			} else if used.Current {
				casts[at] = used.cast
			}
		}
	}
	return casts, outdated, nil
}

// queueLoan puts the cast in the place of the one that the server has, if any. number tells a statement's casts apart, and is no cast's OID.
func (c cast) queueLoan(statements *pgx.Batch, number uint32) {
	statements.Queue(`UPDATE pg_cast SET castsource = 0, casttarget = $1 WHERE castsource = to_regtype($2) AND casttarget = to_regtype($3)`,
		number, c.Source, c.Target)
	statements.Queue(`
		INSERT INTO pg_cast (oid, castsource, casttarget, castmethod, castcontext, castfunc)
		SELECT * FROM (SELECT $1::oid, to_regtype($2), to_regtype($3), nullif($4, '')::"char", $5::text::"char",
		                      CASE $4 WHEN 'f' THEN to_regprocedure(nullif($6, ''))::oid ELSE 0 END) lent (o, s, t, m, c, f) WHERE lent IS NOT NULL`,
		number, c.Source, c.Target, c.Method, c.Context, c.Function)
}

func (c cast) queueReturn(statements *pgx.Batch, number uint32) {
	statements.Queue(`DELETE FROM pg_cast WHERE oid = $1`, number)
	statements.Queue(`UPDATE pg_cast SET castsource = to_regtype($2), casttarget = to_regtype($3) WHERE castsource = 0 AND casttarget = $1`,
		number, c.Source, c.Target)
}

// A dump casts each argument of a call to its exact type, unless the function takes any type. Then a later implicit cast lets other
// functions of that name fit too: with one from an enum to text, 'is '::text || state is ambiguous.

// implicitCast has its names as SQL spells them.
type implicitCast struct {
	Source string `json:"source"`
	Target string `json:"target"`
}

const (
	ownImplicitCasts = `
		SELECT castsource, casttarget FROM pg_cast c WHERE oid >= 16384 AND castcontext = 'i'
		AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype IN ('e', 'i'))`
	setCastContext = `UPDATE pg_cast SET castcontext = $3::text::"char" WHERE castsource = to_regtype($1) AND casttarget = to_regtype($2)`
)

// implicitCastsOfCalls is given the function of each call, and beside it the type of each argument. The cast of an element also converts an array.
var implicitCastsOfCalls = `
	SELECT DISTINCT castsource::regtype::text, casttarget::regtype::text
	FROM unnest($1::oid[], $2::oid[]) calls (function, argument) JOIN pg_proc f ON f.oid = function
	CROSS JOIN LATERAL ` + baseType("argument") + ` a
	LEFT JOIN LATERAL ` + baseType("(SELECT typelem FROM pg_type WHERE oid = a.oid)") + ` element ON true
	JOIN (` + ownImplicitCasts + `) c ON castsource IN (a.oid, element.oid)
	WHERE EXISTS (SELECT FROM pg_type t WHERE t.oid = ANY (f.proargtypes) AND typtype = 'p') ORDER BY 1, 2`

// implicitCasts gives the casts that could make a call in the trees ambiguous.
func (r meaningReader) implicitCasts(ctx context.Context, trees []tree) ([]implicitCast, error) {
	if !r.hasImplicit {
		return nil, nil
	}
	var functions, types []uint32
	tree{items: trees}.eachNode(func(call tree) {
		function := cmp.Or(call.field("opfuncid").number(), call.field("funcid").number(), call.field("aggfnoid").number(), call.field("winfnoid").number())
		for _, argument := range slices.Concat(call.field("aggdirectargs").items, call.field("args").items) {
			if kind := argument.kind(); kind == "TARGETENTRY" {
				argument = argument.field("expr")
			} else if kind == "NAMEDARGEXPR" {
				argument = argument.field("arg")
			}
			if typ, _ := argument.resultOrElementType(); function != 0 {
				functions, types = append(functions, function), append(types, typ)
			}
		}
	})
	rows, _ := r.q.Query(ctx, implicitCastsOfCalls, functions, types)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[implicitCast])
}
