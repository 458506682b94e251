package headroom

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A sequence that only functions name has no column that says how large its values may be. A function is tried out where that is safe
// and tells all. Any other hides what it does with the value.

// draw is a function's use of a sequence.
type draw struct {
	Name, Schema string // of the sequence, in lower case; the schema is empty if the function does not give it
	// Wraps says that the function uses the value only modulo a small number, as generators of ids from the time do.
	Wraps bool
	Owner uint32
	// Certain says that the result is known to be stored in one of Types.
	Certain    bool
	Expression string
	Types      []string
}

// followFunctions adds the uses of the sequences that no column of numbers shows.
func followFunctions(ctx context.Context, q database.Querier, all []*uses) error {
	rows, _ := q.Query(ctx, functionDraws)
	draws, err := pgx.CollectRows(rows, pgx.RowToStructByPos[draw])
	if err != nil {
		return err
	}
	byName := map[string][]draw{}
	for _, d := range draws {
		byName[d.Name] = append(byName[d.Name], d)
	}
	for _, u := range all {
		for _, d := range byName[strings.ToLower(u.Relname)] {
			if !u.fillsNumbers && (d.Schema == "" || d.Schema == strings.ToLower(u.Schema)) {
				u.addDraw(d)
			}
		}
	}
	return nil
}

// addDraw asks whether the result fits its type and, if that type is certain, still shows every digit of the value.
func (u *uses) addDraw(d draw) {
	switch {
	case len(d.Types) > 0:
		t := trial{authors: []uint32{d.Owner}, speculative: !d.Certain}
		for _, name := range d.Types {
			query := fmt.Sprintf(`SELECT FROM (SELECT (SELECT %s)) t (made), cast(made::%s AS text) kept WHERE length(kept) >= length(rtrim(made::text))`,
				d.Expression, name)
			if d.Certain {
				query += ` AND strpos(kept, $1::bigint::text) > 0`
			}
			t.queries = append(t.queries, query)
		}
		u.ask(t)
	case d.Wraps && !u.declared(): // those values repeat in any case
		u.limitMagnitude(max(1<<15-1, 2*min(magnitude(u.Used), 1<<61)))
	case d.Certain && !d.Wraps:
		u.hidden = true
	}
}

// functionDraws gives a row for each sequence that a function names, and each type that the result must fit.
//
// A function is tried out only if it is one expression of nextval, constants and a few of PostgreSQL's functions for text, which it
// returns, or assigns to a column as a trigger. The value must go no further: no other function calls it, a default is nothing but the
// call, and the column has no CHECK, no partitions and no generated column that depend on it. If no column is known to take the result,
// the application may store it in any column of that kind, and those types are not certain.
//
// The uncertain types of text share one row, since only the shortest that takes the next value matters. The
// trial runs as the function's owner, so it leaves out types that another role could have made. A row with no type cannot be tried out.
const functionDraws = `
	WITH bodies AS NOT MATERIALIZED (
		SELECT oid, proname, proowner, pronargs, prorettype, coalesce(pg_get_function_sqlbody(oid), prosrc) AS body
		FROM ` + applicationFunctions + `
	), named AS MATERIALIZED (
		SELECT oid AS function, lower(found[1]) AS name, found[2] IS NOT NULL AND regexp_count(body, 'nextval|currval|lastval|last_value', 1, 'i') = 1 AS wraps,
		       lower(CASE WHEN regexp_count(body, 'nextval', 1, 'i') = 1 THEN substring(body FROM '(?i)nextval\s*[(]\s*''"?([\w$]+)"?[.]"?[\w$]+"?''\s*[):]') END) AS schema
		FROM bodies, regexp_matches(body, 'nextval\s*[(][^)]*[^\w$)]([\w$]+)"?''+\s*(?:(?::[^)]*)?([)]\s*%\s*\d{1,4}\M)|[):])', 'gi') found
	), simple AS MATERIALIZED (
		SELECT oid AS function, proowner, prorettype, assigned[1] AS assigned_to, expression
		FROM bodies,
		LATERAL (SELECT regexp_match(body, '^\s*BEGIN\s+(?:IF\s+NEW[.][\w"]+\s+IS\s+NULL\s+THEN\s+)?NEW[.]("\w+"|\w+)\s*:?=([^;]+);'
		                                   '\s*(?:END\s+IF\s*;\s*)?RETURN\s+NEW\s*;\s*END\s*;?\s*$', 'i'),
		                regexp_match(body, '^\s*(?:BEGIN\s+(?:ATOMIC\s+)?)?(?:RETURN|SELECT)\s([^;]+)(?:;\s*(?:END\s*;?\s*)?)?$', 'i')) m (assigned, returned),
		regexp_replace(coalesce(assigned[2], returned[1]), '(?:pg_catalog[.])?nextval\s*[(]\s*''[^'']*''(?:::\w+)?\s*[)]', '($1::bigint)', 'i') expression
		WHERE oid IN (SELECT function FROM named) AND pronargs = 0 AND expression !~* '\mFROM\M|--|/[*]'
		  AND NOT EXISTS (SELECT FROM regexp_matches(expression, '([\w$".]+)\s*[(]', 'g') called
		                  WHERE lower(called[1]) <> ALL ('{lpad,to_char,concat,format,left,right,substr,now,cast,char,varchar,numeric}'))
		  AND lower(proname) NOT IN (SELECT lower(called[1]) FROM bodies, regexp_matches(body, '([\w$]+)"?\s*[(]', 'g') called)
	), takers AS (
		SELECT function, attrelid AS class, attnum AS number
		FROM simple JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = function
		LEFT JOIN pg_trigger t ON classid = 'pg_trigger'::regclass AND t.oid = objid AND tgfoid = function
		LEFT JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid
		LEFT JOIN pg_attribute ON attrelid = coalesce(tgrelid, adrelid) AND CASE
			WHEN assigned_to IS NOT NULL THEN lower(assigned_to) = attname OR assigned_to = '"' || attname || '"'
			WHEN attnum = adnum AND attgenerated = '' THEN pg_get_expr(adbin, 0) = function::regprocedure::text END
		WHERE NOT EXISTS (SELECT FROM pg_depend whole WHERE (whole.classid, whole.objid) = (pg_depend.classid, pg_depend.objid) AND (
			whole.refclassid = 'pg_class'::regclass AND whole.refobjid IN ` + temporaryRelations + ` OR
			whole.refclassid = 'pg_namespace'::regclass AND whole.refobjid IN ` + temporarySchemas + `))
	), stored AS MATERIALIZED (
		TABLE takers
		UNION
		SELECT function, conrelid, conkey[array_position(confkey, number)] FROM takers JOIN pg_constraint ON confrelid = class AND number = ANY (confkey)
	), targets (function, type, modifier, certain) AS (
		SELECT function, prorettype, -1, true FROM simple WHERE prorettype <> 'trigger'::regtype
		UNION
		SELECT function, CASE WHEN NOT (
			EXISTS (SELECT FROM pg_constraint WHERE conrelid = class AND contype = 'c' AND number = ANY (conkey)) OR
			EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = class AND (number = ANY (partattrs) OR partexprs IS NOT NULL)) OR
			EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = class AND refobjsubid = number
			                                AND classid = 'pg_attrdef'::regclass AND deptype = 'n')
		) THEN atttypid END, atttypmod, true
		FROM stored LEFT JOIN pg_attribute ON attrelid = class AND attnum = number
		UNION
		SELECT function, type, modifier, false
		FROM simple JOIN pg_type result ON result.oid = prorettype JOIN (
			SELECT DISTINCT coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod), typcategory
			FROM pg_attribute JOIN pg_class c ON c.oid = attrelid AND relkind = 'r' AND relpersistence <> 't' JOIN pg_type y ON y.oid = atttypid
			WHERE attrelid >= 16384 AND attnum > 0 AND relnamespace <> 'tidemark'::regnamespace AND EXISTS (TABLE simple)
		) anywhere (type, modifier, category) ON category = result.typcategory
		WHERE function NOT IN (SELECT function FROM stored)
	), uses AS (
		SELECT DISTINCT name, schema, wraps, proowner AS owner, expression, type, modifier, coalesce(certain, true) AS certain
		FROM named LEFT JOIN simple USING (function) LEFT JOIN targets USING (function)
	)
	SELECT name, coalesce(schema, ''), wraps, coalesce(owner, 0), certain, coalesce(expression, ''), array_agg(format_type(type, modifier) ORDER BY type, modifier)
	       FILTER (WHERE type = ANY ('{int2,int4,int8,numeric,float4,float8,text,varchar,bpchar}'::regtype[]))
	FROM uses GROUP BY name, schema, wraps, owner, certain, expression,
	                   CASE WHEN certain OR type <> ALL ('{text,varchar,bpchar}'::regtype[]) THEN ARRAY[type::int, modifier] END`
