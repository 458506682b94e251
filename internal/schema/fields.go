package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// The whole row of a subquery or a join takes the names of its fields from the stored query, and to_jsonb() makes keys of them. The query's
// text may give other names. It has today's for a column that was renamed, it numbers two columns of one name, and it has a bare ROW() for
// the alias of a USING. No list of aliases could mend that, since none may repeat a name that is then used. So the statement runs as it is, and
// the primary's names are then written into the query that it has stored.
//
// The two queries need not have the same nodes, as in a restore into another version. So a list of names is found by its item's alias, and by its
// place among the lists with that alias. It is replaced only if there are as many of those as on the primary, and it is as long.
// Another version may have the parts of a GROUP BY or a MERGE in another order. There a list is replaced only if no other has its alias.

// storedFields is about one column of the catalog, for one object. Type, Names and Arguments are as pg_get_object_address takes them.
type storedFields struct {
	Type      string   `json:"type"`
	Names     []string `json:"names"`
	Arguments []string `json:"arguments"`
	Column    string   `json:"column"`
	// Major is the version of PostgreSQL that the tree was read from.
	Major int `json:"major"`
	// Lists has one for each ROW() of no named type and for each item in FROM that is no table, in the order of the tree's text.
	Lists []fieldList `json:"lists"`
}

type fieldList struct {
	Alias string `json:"alias"` // empty for a ROW()
	// Fields is set only where the names matter.
	Fields []string `json:"fields,omitempty"`
}

const queriesWithRows = `
	SELECT class, oid, view, a.*, field, current_setting('server_version_num')::int / 10000, tree FROM (
		SELECT tableoid, oid, ev_class, 'ev_action', ev_action::text FROM pg_rewrite
		UNION ALL SELECT tableoid, oid, ev_class, 'ev_qual', ev_qual::text FROM pg_rewrite
		UNION ALL SELECT tableoid, oid, 0, 'polqual', polqual::text FROM pg_policy
		UNION ALL SELECT tableoid, oid, 0, 'polwithcheck', polwithcheck::text FROM pg_policy
		UNION ALL SELECT tableoid, oid, 0, 'prosqlbody', prosqlbody::text FROM pg_proc
	) trees (class, oid, view, field, tree), pg_identify_object_as_address(class, oid, 0) a
	WHERE oid >= 16384 AND tree LIKE ANY (ARRAY['%:varattno 0 :vartype 2249 %', '%:row_typeid 2249 :row_format 2 %']) ORDER BY class, oid, field`

// keepFieldNames adds a note to each step whose query uses such a row.
func keepFieldNames(ctx context.Context, q database.Querier, dump *script) error {
	type query struct {
		storedFields
		part, view address
		text       string
	}
	rows, _ := q.Query(ctx, queriesWithRows)
	queries, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (s query, err error) {
		s.view.class = pgClass
		return s, row.Scan(&s.part.class, &s.part.oid, &s.view.oid, &s.Type, &s.Names, &s.Arguments, &s.Column, &s.Major, &s.text)
	})
	if err != nil {
		return err
	}
	for _, s := range queries {
		step := cmp.Or(dump.of[s.part], dump.of[s.view])
		if step == nil {
			continue
		}
		trees, _ := parseTrees(s.text)
		g := growth{q: q, hidden: map[string]int{}}
		if err := g.read(ctx, tree{items: trees}, nil); err != nil {
			return err
		}
		if s.Lists = fieldLists(tree{items: trees}, g.whole); len(s.Lists) == 0 {
			continue // the row has no fields
		}
		note, err := meaning{Fields: []storedFields{s.storedFields}}.note()
		if err != nil {
			return err
		}
		step.Sql += "\n" + note
	}
	return nil
}

// fieldLists is given the items whose whole row is used. It leaves out the columns that were dropped or added since, which a copy's query lacks.
func fieldLists(node tree, whole []fromItem) (lists []fieldList) {
	if names := node.field("eref"); names.isNode && node.field("rtekind").word != "0" {
		list := fieldList{Alias: names.field("aliasname").word}
		if at := slices.IndexFunc(whole, func(item fromItem) bool { return item.entry.is(node) }); at >= 0 {
			stored := names.columnNames()
			for _, c := range whole[at].columns {
				if c.number > 0 {
					list.Fields = append(list.Fields, stored[c.number-1])
				}
			}
		}
		if len(names.columnNames()) > 0 {
			lists = append(lists, list)
		}
	}
	for _, item := range node.items {
		lists = append(lists, fieldLists(item, whole)...)
	}
	if names := node.columnNames(); node.kind() == "ROWEXPR" && node.resultType() == record && len(names) > 0 {
		lists = append(lists, fieldList{Fields: names})
	}
	return lists
}

// renamedFields gives the text of the tree $1 with the lists in $2, which are from version $3. In that text a backslash quotes each space and bracket of a name, so no name can
// pass for a label. PostgreSQL keeps two equal aliases apart by a number, and may cut a long one for that.
const renamedFields = `
	WITH parts AS (
		SELECT n, part, lag(part) OVER (ORDER BY n) AS before, substring(part FROM '^(?:[^\\)]|\\.)*') AS names
		FROM string_to_table($1, ' :colnames (') WITH ORDINALITY p (part, n)
	), lists (wanted, n, alias, count, names) AS (
		SELECT false, n, CASE WHEN before ~ ' :row_typeid 2249 :row_format \d$' THEN ''
		                      WHEN substr(part, length(names) + 1) ~ '^\)\} :rtekind [1-9]'
		                      THEN regexp_replace(substring(before FROM ' :eref \{ALIAS :aliasname ((?:[^\\ ]|\\.)+)$'), '\\(.)', '\1', 'g') END,
		       regexp_count(names, '(?:[^\\ ]|\\.)+'), names
		FROM parts WHERE n > 1
		UNION ALL
		SELECT true, n, list ->> 'alias', jsonb_array_length(list -> 'fields'), (
			SELECT string_agg('"' || regexp_replace(name, '[ \t\n(){}\\]', '\\\&', 'g') || '"', ' ' ORDER BY i)
			FROM jsonb_array_elements_text(list -> 'fields') WITH ORDINALITY f (name, i))
		FROM jsonb_array_elements($2) WITH ORDINALITY l (list, n)
	), placed AS (
		SELECT *, row_number() OVER (alike ORDER BY n) AS place, count(*) OVER alike AS total
		FROM lists, left(regexp_replace(alias, '(_\d+)+$', ''), 14) stem WINDOW alike AS (PARTITION BY wanted, stem)
	), changes AS (
		SELECT here.n, there.names FROM placed here JOIN placed there USING (stem, place, total, count) WHERE there.wanted AND NOT here.wanted
		AND (total = 1 OR $3 = current_setting('server_version_num')::int / 10000 OR $1 !~ ' :(groupClause|mergeActionList) \('))
	SELECT string_agg(coalesce(c.names || substr(part, length(p.names) + 1), part), ' :colnames (' ORDER BY n) FROM parts p LEFT JOIN changes c USING (n)`

// storeFields lends itself a cast, since pg_node_tree takes no input. A table's rules and policies are read again once its row has changed.
const storeFields = `DO $do$
	DECLARE
		note jsonb := current_setting('tidemark_copy.fields');
		object record;
		stored text;
		renamed text;
	BEGIN
		SELECT * INTO object FROM jsonb_to_record(note) n (type text, names text[], arguments text[]), pg_get_object_address(type, names, coalesce(arguments, '{}'));
		EXECUTE format('SELECT %I FROM %s WHERE oid = $1', note ->> 'column', object.classid::regclass) INTO stored USING object.objid;
		EXECUTE $query$` + renamedFields + `$query$ INTO renamed USING stored, note -> 'lists', (note ->> 'major')::int;
		IF renamed <> stored THEN
			INSERT INTO pg_cast (oid, castsource, casttarget, castmethod, castcontext, castfunc) VALUES (1, 'text'::regtype, 'pg_node_tree'::regtype, 'b', 'e', 0);
			EXECUTE format('UPDATE %s SET %I = $2::pg_node_tree WHERE oid = $1', object.classid::regclass, note ->> 'column') USING object.objid, renamed;
			DELETE FROM pg_cast WHERE oid = 1;
			UPDATE pg_class SET relname = relname WHERE oid IN (
				SELECT ev_class FROM pg_rewrite WHERE (tableoid, oid) = (object.classid, object.objid)
				UNION ALL SELECT polrelid FROM pg_policy WHERE (tableoid, oid) = (object.classid, object.objid));
		END IF;
	END $do$`

func (f storedFields) queue(statements *pgx.Batch) {
	statements.Queue(`SELECT set_config('tidemark_copy.fields', $1::jsonb::text, true)`, f)
	statements.Queue(storeFields)
}
