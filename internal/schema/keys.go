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

// keepForeignKeys adds what pg_dump leaves to chance, and later statements depend on. Of two equal unique indexes, a key
// rests on one, and a drop of that one takes the key with it. And a key has a row for each partition at either end, whose
// names depend on the order in which those came and went.
//
// A new key on a partitioned table also takes in an equal one on a partition. So such keys move to the front, outermost first.
func keepForeignKeys(ctx context.Context, q database.Querier, dump *script) error {
	steps := dump.steps
	first := slices.IndexFunc(steps, func(s *wire.CopyStep) bool { return s.Kind == "FK CONSTRAINT" })
	if first < 0 {
		return nil
	}
	key := address{class: pgConstraint}
	var choices string
	var depth int // of a partitioned table, from 1; else 0
	depths := map[*wire.CopyStep]int{}
	rows, _ := q.Query(ctx, `
		WITH RECURSIVE parents (oid, depth) AS (
		    SELECT oid, 1 FROM pg_class WHERE relkind = 'p' AND NOT relispartition
		    UNION ALL
		    SELECT c.oid, depth + 1 FROM parents p JOIN pg_inherits ON inhparent = p.oid JOIN pg_class c ON c.oid = inhrelid WHERE relkind = 'p')
		SELECT k.oid, coalesce(tidemark.key_choices(k.oid)::text, ''), coalesce(depth, 0)
		FROM pg_constraint k LEFT JOIN parents p ON p.oid = conrelid
		WHERE contype = 'f' AND conparentid = 0`)
	_, err := pgx.ForEachRow(rows, []any{&key.oid, &choices, &depth}, func() error {
		if step := dump.of[key]; step != nil {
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
func keepIndexOrder(ctx context.Context, q database.Querier, dump *script) error {
	steps, places := dump.steps, map[*wire.CopyStep]int{}
	for i, step := range steps {
		places[step] = i
	}
	var classes, oids []uint32
	var table string
	rows, _ := q.Query(ctx, `
		SELECT array_agg(coalesce(k.tableoid, t.tableoid) ORDER BY indexrelid), array_agg(coalesce(k.oid, indexrelid) ORDER BY indexrelid),
		       min(format('%I.%I', nspname, t.relname))
		FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_namespace n ON n.oid = t.relnamespace
		LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype IN ('p', 'u', 'x')
		GROUP BY indrelid, ARRAY(SELECT unnest(indkey[:indnkeyatts - 1]) ORDER BY 1), indpred IS NULL, indexprs IS NULL
		HAVING count(*) > 1`)
	_, err := pgx.ForEachRow(rows, []any{&classes, &oids, &table}, func() error {
		first, sql := len(steps), ""
		var lead *wire.CopyStep // the earliest, so that whatever needs one of them still comes later
		for n, oid := range oids {
			if i, dumped := places[dump.of[address{classes[n], oid}]]; dumped {
				if i < first {
					first, lead = i, steps[i]
				}
				sql += steps[i].Sql + "\n"
				steps[i] = nil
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
	dump.steps = slices.DeleteFunc(steps, func(s *wire.CopyStep) bool { return s == nil })
	return err
}
