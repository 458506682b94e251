package initcopy

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// keepForeignKeys adds what pg_dump leaves to chance, and later statements depend on. Of two equal unique indexes, a key
// rests on one, and a drop of that one takes the key with it. And a key has a row for each partition at either end, whose
// names depend on the order in which those came and went.
//
// A new key on a partitioned table also takes in an equal one on a partition. So such keys move to the front, outermost first.
func keepForeignKeys(ctx context.Context, q database.Querier, steps []*wire.CopyStep) error {
	keys := map[string]*wire.CopyStep{}
	first := len(steps)
	for i, step := range steps {
		if step.Kind == "FK CONSTRAINT" {
			keys[step.Name], first = step, min(first, i)
		}
	}
	var name, choices string
	var depth int // of a partitioned table, from 1; else 0
	depths := map[*wire.CopyStep]int{}
	rows, _ := q.Query(ctx, `
		WITH RECURSIVE parents (oid, depth) AS (
		    SELECT oid, 1 FROM pg_class WHERE relkind = 'p' AND NOT relispartition
		    UNION ALL
		    SELECT c.oid, depth + 1 FROM parents p JOIN pg_inherits ON inhparent = p.oid JOIN pg_class c ON c.oid = inhrelid WHERE relkind = 'p')
		SELECT translate(format('%s.%s %s', nspname, relname, conname), E'\r\n', '  '), coalesce(tidemark.key_choices(k.oid)::text, ''), coalesce(depth, 0)
		FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN parents p ON p.oid = conrelid
		WHERE contype = 'f' AND conparentid = 0`)
	_, err := pgx.ForEachRow(rows, []any{&name, &choices, &depth}, func() error {
		if step := keys[name]; step != nil {
			step.KeyChoices, depths[step] = choices, depth
		}
		return nil
	})
	// pg_dump has put all that any key needs before the first.
	slices.SortStableFunc(steps[first:], func(a, b *wire.CopyStep) int {
		return cmp.Compare(cmp.Or(depths[a], len(steps)), cmp.Or(depths[b], len(steps)))
	})
	return err
}

// keepIndexOrder joins the steps for equal indexes into one, in the primary's order. Wherever either would do, as when a
// partition is attached, PostgreSQL goes by that order.
func keepIndexOrder(ctx context.Context, q database.Querier, steps []*wire.CopyStep) ([]*wire.CopyStep, error) {
	places := map[string]int{}
	for i, step := range steps {
		if step.Kind == "INDEX" || step.Kind == "CONSTRAINT" {
			places[step.Kind+" "+step.Name] = i
		}
	}
	var names []string
	var table string
	rows, _ := q.Query(ctx, `
		SELECT array_agg(translate(CASE WHEN conname IS NULL THEN format('INDEX %s.%s', nspname, i.relname)
		                           ELSE format('CONSTRAINT %s.%s %s', nspname, t.relname, conname) END, E'\r\n', '  ') ORDER BY indexrelid),
		       min(format('%I.%I', nspname, t.relname))
		FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid JOIN pg_namespace n ON n.oid = t.relnamespace
		LEFT JOIN pg_constraint ON conindid = indexrelid AND contype IN ('p', 'u', 'x')
		GROUP BY indrelid, ARRAY(SELECT unnest(indkey[:indnkeyatts - 1]) ORDER BY 1), indpred IS NULL, indexprs IS NULL
		HAVING count(*) > 1`)
	_, err := pgx.ForEachRow(rows, []any{&names, &table}, func() error {
		first, sql := len(steps), ""
		var lead *wire.CopyStep // the earliest, so that whatever needs one of them still comes later
		for _, name := range names {
			if i, dumped := places[name]; dumped {
				if i < first {
					first, lead = i, steps[i]
				}
				sql += steps[i].Sql + "\n"
				steps[i] = nil
				delete(places, name)
			}
		}
		if lead != nil {
			if lead.Kind == "CONSTRAINT" && !strings.HasPrefix(sql, "ALTER") {
				sql = "LOCK ONLY " + table + ";\n" + sql // two steps that each raised their lock would deadlock
			}
			lead.Sql, steps[first] = sql, lead
		}
		return nil
	})
	return slices.DeleteFunc(steps, func(s *wire.CopyStep) bool { return s == nil }), err
}
