package schema

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const firstUserOID = 16384

// doubtfulTrees gives the stored expressions whose text might mean something else: those with an operator that is not built in, a
// function that shares its name, a function in FROM, a whole row or a cast. With an application's implicit cast, any may.
// Each comes with its object, and with the object whose step creates it if it has none of its own.
const doubtfulTrees = `
	SELECT class, oid, whole_class::oid, whole, tree FROM (
		SELECT tableoid, oid, 'pg_class'::regclass, adrelid, adbin::text FROM pg_attrdef
		UNION ALL SELECT tableoid, oid, 'pg_class', conrelid, conbin::text FROM pg_constraint WHERE conrelid <> 0
		UNION ALL SELECT tableoid, oid, 'pg_type', contypid, conbin::text FROM pg_constraint WHERE conrelid = 0
		UNION ALL SELECT tableoid, oid, 'pg_class', ev_class, concat_ws(' ', ev_qual, ev_action) FROM pg_rewrite
		UNION ALL SELECT 'pg_class'::regclass::oid, indexrelid, 'pg_constraint', coalesce(k.oid, 0), concat(indexprs, indpred)
		          FROM pg_index LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype = 'x'
		UNION ALL SELECT 'pg_class'::regclass::oid, partrelid, 0, 0, partexprs::text FROM pg_partitioned_table
		UNION ALL SELECT tableoid, oid, 0, 0, tgqual::text FROM pg_trigger
		UNION ALL SELECT tableoid, oid, 0, 0, concat(polqual, polwithcheck) FROM pg_policy
		UNION ALL SELECT tableoid, oid, 0, 0, concat(proargdefaults, prosqlbody) FROM pg_proc
		UNION ALL SELECT tableoid, oid, 0, 0, typdefaultbin::text FROM pg_type
		UNION ALL SELECT tableoid, oid, 0, 0, stxexprs::text FROM pg_statistic_ext
	) trees (class, oid, whole_class, whole, tree)
	WHERE oid >= 16384 AND tree <> '' AND (tree LIKE ANY (ARRAY['%{RANGETBLFUNCTION %', '%:varattno 0 %', '%{ROWEXPR %',
		'%{COERCEVIAIO %', '%{RELABELTYPE %', '%{ARRAYCOERCEEXPR %', '%{CONVERTROWTYPEEXPR %', '%:funcformat 1 %', '%:funcformat 2 %'])
		OR EXISTS (` + ownImplicitCasts + `) OR EXISTS (
		SELECT FROM pg_depend WHERE (classid, objid) = (class, trees.oid) AND (refclassid = 'pg_operator'::regclass OR
			refclassid = 'pg_proc'::regclass AND EXISTS (
				SELECT FROM pg_proc f JOIN pg_proc r USING (proname, pronamespace) WHERE f.oid = refobjid AND r.oid <> f.oid))))
	ORDER BY class, oid`

// operatorsToMove is given all the operators of a step, and those that its text cannot name. It adds the others of their names, since
// the text does not tell those apart either. Two operators of one name and the same types cannot both be in pg_catalog, and stay.
const operatorsToMove = `
	WITH used AS (SELECT * FROM pg_operator WHERE oid = ANY ($1) AND oprnamespace <> 'pg_catalog'::regnamespace)
	SELECT oprnamespace::regnamespace::text, oprname, ` + operandTypes + ` FROM used
	WHERE (oprnamespace, oprname) IN (SELECT oprnamespace, oprname FROM used WHERE oid = ANY ($2)) AND (oprnamespace, oprname) NOT IN (
		SELECT u.oprnamespace, oprname FROM used u JOIN pg_operator o USING (oprname, oprleft, oprright)
		WHERE o.oid <> u.oid AND (o.oid = ANY ($1) OR o.oprnamespace = 'pg_catalog'::regnamespace))
	ORDER BY 1, 2, 3`

// rivalsOfCalls is given the function of each call in a step, with the number of its arguments, and whether any call names one. A dump
// casts each argument to its exact type. That leaves room for doubt only with defaults, names, and functions that take any type. An
// extension's author has seen to it that its own functions do not clash.
const rivalsOfCalls = `
	WITH calls AS (SELECT oid, min(arguments) AS least FROM unnest($1::oid[], $2::int[]) c (oid, arguments) GROUP BY 1)
	SELECT DISTINCT pronamespace::regnamespace::text, proname, oidvectortypes(r.proargtypes), CASE WHEN own.oid IS NULL THEN 0 ELSE r.pronargdefaults END
	FROM calls JOIN pg_proc f USING (oid) JOIN pg_proc r USING (proname, pronamespace) LEFT JOIN calls own ON own.oid = r.oid
	WHERE r.oid <> f.oid AND r.oid >= 16384 AND (own.oid IS NULL OR own.least = r.pronargs AND r.pronargdefaults > 0)
	  AND ($3 OR f.pronargdefaults + r.pronargdefaults > 0 OR EXISTS (SELECT FROM pg_type t WHERE t.oid = ANY (f.proargtypes) AND typtype = 'p'))
	  AND NOT EXISTS (SELECT FROM pg_depend a JOIN pg_depend b USING (classid, refclassid, refobjid, deptype)
	                  WHERE (classid, a.objid, b.objid, deptype) = (f.tableoid, f.oid, r.oid, 'e'))
	ORDER BY 1, 2, 3`

// keepMeanings reads from the catalog what the expressions of each step mean, and adds a note to a step whose text cannot say it.
func keepMeanings(ctx context.Context, q database.Querier, dump *script) (err error) {
	all := map[*wire.CopyStep][]expression{}
	defaults := map[address][]tree{}
	var part, whole address
	var text string
	rows, _ := q.Query(ctx, doubtfulTrees)
	if _, err := pgx.ForEachRow(rows, []any{&part.class, &part.oid, &whole.class, &whole.oid, &text}, func() error {
		if part.class == pgAttrdef {
			defaults[part], _ = parseTrees(text)
		}
		// With no step, it is not dumped: it is in an excluded schema, or an extension's script or a parent's trigger makes it.
		if step := cmp.Or(dump.of[part], dump.of[whole]); step != nil {
			trees, _ := parseTrees(text)
			all[step] = append(all[step], expression{part, trees})
		}
		return nil
	}); err != nil {
		return err
	}
	r := meaningReader{q: q, casts: map[conversion][]usedCast{}}
	if err := q.QueryRow(ctx, `
		SELECT ARRAY(SELECT DISTINCT f.oid FROM pg_proc f JOIN pg_proc r USING (proname, pronamespace) WHERE r.oid <> f.oid AND r.oid >= 16384),
		       EXISTS (`+ownImplicitCasts+`)`).
		Scan(&r.overloaded, &r.hasImplicit); err != nil {
		return err
	}
	for step, expressions := range all {
		if step.Sql, err = r.amended(ctx, step, expressions); err != nil {
			return err
		}
	}
	for _, d := range dump.droppedDefaults {
		noted, err := r.withNote(ctx, piece{sql: d.sql, trees: defaults[d.of]})
		if err != nil {
			return err
		}
		if noted != d.sql {
			d.by.Sql += "\n" + noteStart + "{}" // or its note would be about the child too
		}
		d.by.Sql += "\n" + noted
	}
	return nil
}

// expression is what one object has stored.
type expression struct {
	of    address
	trees []tree
}

func treesOf(expressions []expression) (trees []tree) {
	for _, e := range expressions {
		trees = append(trees, e.trees...)
	}
	return trees
}

// piece is statements with the trees that they store.
type piece struct {
	sql   string
	trees []tree
	valid []check // which they add as NOT VALID
}

// amended gives a step's text with its notes. Expressions that may have been written at different times get a statement each.
func (r meaningReader) amended(ctx context.Context, step *wire.CopyStep, expressions []expression) (string, error) {
	trees := treesOf(expressions)
	pieces := []piece{{sql: step.Sql, trees: trees}}
	if create, alter, found := splitPolicy(step); found && len(trees) == 2 {
		pieces = []piece{{sql: create, trees: trees[:1]}, {sql: alter, trees: trees[1:]}}
	} else if len(expressions) > 1 {
		var err error
		if pieces, err = r.splitByAge(ctx, step, expressions); err != nil {
			return "", err
		}
	}
	var texts []string
	changed := false
	for _, p := range pieces {
		text, err := r.withNote(ctx, p)
		if err != nil {
			return "", err
		}
		changed = changed || text != p.sql
		if len(pieces) > 1 && clauseAt(text, noteStart) < 0 {
			text += noteStart + "{}" // or the next note would be about this piece too
		}
		texts = append(texts, text)
	}
	if !changed {
		return step.Sql, nil
	}
	return strings.Join(texts, "\n"), nil
}

// splitPolicy gives a statement for each of a policy's two expressions, which may have been written at different times.
func splitPolicy(step *wire.CopyStep) (create, alter string, found bool) {
	if step.Kind != "POLICY" {
		return "", "", false
	}
	at := clauseAt(step.Sql, " WITH CHECK (")
	if at < 0 {
		return "", "", false
	}
	terms, _ := parseTerms(step.Sql)
	var policy strings.Builder
	printTerms(&policy, joinQuoted(terms)[1:7], true) // POLICY name ON schema.table
	return step.Sql[:at] + ";", "ALTER" + policy.String() + step.Sql[at:], true
}

// meaningReader remembers what it has asked about casts, since every shard makes the same few conversions.
type meaningReader struct {
	q           database.Querier
	casts       map[conversion][]usedCast
	overloaded  []uint32 // the functions that share their name with one that is not built in
	hasImplicit bool     // the application has an implicit cast
}

// uses is what the expressions of one step refer to.
type uses struct {
	operators []uint32
	unnamed   []uint32 // the operators for which the text has no schema
	functions []uint32
	arguments []int // how many each of those is called with
	byName    bool  // some call names an argument
}

func (u *uses) add(node tree) {
	if operator := node.field("opno").number(); operator != 0 {
		u.operators = append(u.operators, operator)
	}
	switch node.kind() {
	case "DISTINCTEXPR", "NULLIFEXPR":
		u.addUnnamed(node)
	case "ROWCOMPAREEXPR":
		for _, operator := range node.field("opnos").items {
			u.operators, u.unnamed = append(u.operators, operator.number()), append(u.unnamed, operator.number())
		}
	case "CASEEXPR":
		for _, when := range node.field("args").items {
			if node.field("arg").isNode {
				u.addUnnamed(when.field("expr"))
			}
		}
	case "JOINEXPR":
		if len(node.field("usingClause").items) > 0 {
			u.addUnnamed(node.field("quals"))
		}
	case "SUBLINK":
		if test := node.field("testexpr"); test.kind() == "BOOLEXPR" {
			u.addUnnamed(test)
		}
	case "FUNCEXPR", "AGGREF", "WINDOWFUNC":
		u.functions = append(u.functions, cmp.Or(node.field("funcid").number(), node.field("aggfnoid").number(), node.field("winfnoid").number()))
		u.arguments = append(u.arguments, len(node.field("args").items))
	case "NAMEDARGEXPR":
		u.byName = true
	}
}

// addUnnamed takes a comparison, or the AND or OR of one for each column.
func (u *uses) addUnnamed(comparison tree) {
	each := []tree{comparison}
	if comparison.kind() == "BOOLEXPR" {
		each = comparison.field("args").items
	}
	for _, c := range each {
		u.unnamed = append(u.unnamed, c.field("opno").number())
	}
}

// withNote gives a statement with what it needs to mean the same as its trees.
func (r meaningReader) withNote(ctx context.Context, p piece) (_ string, err error) {
	sql, trees, m := p.sql, p.trees, meaning{Valid: p.valid}
	if sql, m.Rows, err = keepEarlierRows(ctx, r.q, sql, trees); err != nil {
		return "", err
	}
	if m.Casts, _, err = r.doubtfulCasts(ctx, trees); err != nil {
		return "", err
	}
	if m.Implicit, err = r.implicitCasts(ctx, trees); err != nil {
		return "", err
	}
	var u uses
	tree{items: trees}.eachNode(u.add)
	if slices.ContainsFunc(u.unnamed, func(oid uint32) bool { return oid >= firstUserOID }) {
		rows, _ := r.q.Query(ctx, operatorsToMove, u.operators, u.unnamed)
		if m.Operators, err = pgx.CollectRows(rows, pgx.RowToStructByPos[operator]); err != nil {
			return "", err
		}
	}
	if slices.ContainsFunc(u.functions, func(oid uint32) bool { return slices.Contains(r.overloaded, oid) }) {
		rows, _ := r.q.Query(ctx, rivalsOfCalls, u.functions, u.arguments, u.byName)
		if m.Rivals, err = pgx.CollectRows(rows, pgx.RowToStructByPos[rival]); err != nil {
			return "", err
		}
	}
	if len(m.Operators)+len(m.Rivals)+len(m.Casts)+len(m.Implicit)+len(m.Rows)+len(m.Valid) == 0 {
		return sql, nil
	}
	note, err := m.note()
	return sql + note, err
}
