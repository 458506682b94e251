package seed

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// keepForeignKeys adds what pg_dump leaves to chance, and later statements depend on. Of two equal unique indexes, a key
// rests on one, and a drop of that one takes the key with it. And a key has a row for each partition at either end, whose
// names depend on the order in which those came and went.
func keepForeignKeys(ctx context.Context, q database.Querier, steps []*wire.CopyStep) error {
	keys := map[string]*wire.CopyStep{}
	for _, step := range steps {
		if step.Kind == "FK CONSTRAINT" {
			keys[step.Name] = step
		}
	}
	var name, choices string
	rows, _ := q.Query(ctx, `
		SELECT translate(format('%s.%s %s', nspname, relname, conname), E'\r\n', '  '), coalesce(tidemark.key_choices(k.oid)::text, '')
		FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE contype = 'f' AND conparentid = 0`)
	_, err := pgx.ForEachRow(rows, []any{&name, &choices}, func() error {
		if step := keys[name]; step != nil {
			step.KeyChoices = choices
		}
		return nil
	})
	return err
}
