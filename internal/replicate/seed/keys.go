package seed

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// foreignKeyChoices gives each foreign key under the name of its step, with its index if another would serve too, and with
// statements that rename its copies on partitions.
const foreignKeyChoices = `
	WITH RECURSIVE descent (top, oid) AS (
	    SELECT oid, oid FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
	    UNION ALL
	    SELECT top, c.oid FROM descent d JOIN pg_constraint c ON c.conparentid = d.oid
	), renames (top, sql) AS (
	    SELECT top, string_agg(format(E'\nALTER TABLE ONLY %s RENAME CONSTRAINT %I TO %I;',
	                                  (pg_identify_object('pg_class'::regclass, c.conrelid, 0)).identity, k.conname, c.conname), '')
	    FROM descent d JOIN pg_constraint k ON k.oid = top JOIN pg_constraint c ON c.oid = d.oid
	    WHERE c.conrelid <> k.conrelid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.conrelid AND conname = k.conname)
	    GROUP BY top
	)
	SELECT translate(format('%s.%s %s', nspname, relname, conname), E'\r\n', '  '),
	       CASE WHEN EXISTS (SELECT FROM tidemark.rivals_of(conindid)) THEN (pg_identify_object('pg_class'::regclass, conindid, 0)).identity ELSE '' END,
	       coalesce(sql, '')
	FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN renames ON top = k.oid
	WHERE contype = 'f' AND conparentid = 0`

// keepForeignKeys adds two things that pg_dump leaves to chance, and on which later statements depend. Of two equal unique
// indexes, a key rests on one, and a drop of that one takes the key with it. And a partition's copy of a key keeps the name
// that it had before it was attached.
func keepForeignKeys(ctx context.Context, q database.Querier, steps []*wire.CopyStep) error {
	keys := map[string]*wire.CopyStep{}
	for _, step := range steps {
		if step.Kind == "FK CONSTRAINT" {
			keys[step.Name] = step
		}
	}
	var name, index, renames string
	rows, _ := q.Query(ctx, foreignKeyChoices)
	_, err := pgx.ForEachRow(rows, []any{&name, &index, &renames}, func() error {
		if step := keys[name]; step != nil {
			step.TakenIndex, step.Sql = index, step.Sql+renames
		}
		return nil
	})
	return err
}
