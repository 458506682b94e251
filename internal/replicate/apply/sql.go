package apply

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/try"
)

// setBased is the SQL that applies a delta to one table: a DELETE, an UPDATE and an INSERT over arrays. Each counts the
// rows whose images were right, so it proves what the extension's apply proves.
type setBased struct {
	definition             change.Definition
	delete, update, insert string
}

func newSetBased(d change.Definition) *setBased {
	var arrays, aliases, names, values, match, set []string
	for i, c := range d.Columns {
		name, value := pgx.Identifier{c.Name}.Sanitize(), fmt.Sprintf("u.c%d::%s", i, c.Type)
		arrays, aliases = append(arrays, fmt.Sprintf("$%d::text[]", i+3)), append(aliases, fmt.Sprint("c", i))
		names, values = append(names, name), append(values, value)
		if slices.Contains(d.Key, c.ID) {
			match = append(match, "t."+name+" = "+value)
		} else {
			set = append(set, name+" = "+value)
		}
	}
	list := func(items []string) string { return strings.Join(items, ", ") }
	table := pgx.Identifier{d.Schema, d.Name}.Sanitize()
	rows := fmt.Sprintf("unnest($1::bytea[], $2::bytea[], %s) u (old, new, %s)", list(arrays), list(aliases))
	where := strings.Join(match, " AND ") + " AND tidemark.image(t) = u.old"
	const count = "WITH done AS (%s) SELECT count(*) FROM done WHERE ok"
	return &setBased{
		definition: d,
		delete:     fmt.Sprintf(count, fmt.Sprintf("DELETE FROM ONLY %s t USING %s WHERE %s RETURNING true AS ok", table, rows, where)),
		update: fmt.Sprintf(count, fmt.Sprintf("UPDATE ONLY %s t SET %s FROM %s WHERE %s RETURNING tidemark.image(t) = u.new AS ok",
			table, list(set), rows, where)),
		insert: fmt.Sprintf(`WITH done AS (INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s RETURNING tidemark.image(t) AS image)
			SELECT CASE WHEN array_agg(image) = $2 THEN count(*) ELSE 0 END FROM done`, table, list(names), list(values), rows),
	}
}

// columns is a statement's arguments.
type columns struct {
	old, new [][]byte
	values   [][][]byte
}

func (s *setBased) add(c *columns, p change.Pair, from change.Image) {
	if c.values == nil {
		c.values = make([][][]byte, len(s.definition.Columns))
	}
	c.old, c.new = append(c.old, p.Old), append(c.new, p.New)
	for i := range c.values {
		c.values[i] = append(c.values[i], nil)
	}
	for id, value := range from.Columns() {
		i := slices.IndexFunc(s.definition.Columns, func(c change.Column) bool { return c.ID == id })
		c.values[i][len(c.old)-1] = value
	}
}

func (s *setBased) sameKey(p change.Pair) bool {
	var keys [2][]byte
	for i, im := range []change.Image{p.Old, p.New} {
		for id, value := range im.Columns() {
			if slices.Contains(s.definition.Key, id) {
				keys[i] = append(append(keys[i], value...), 0)
			}
		}
	}
	return bytes.Equal(keys[0], keys[1])
}

func (s *setBased) queue(statements *pgx.Batch, delta change.Delta) {
	var deletes, updates, inserts columns
	_ = delta.Each(func(p change.Pair) {
		if p.Old != nil && p.New != nil && s.sameKey(p) {
			s.add(&updates, p, p.New)
			return
		}
		if p.Old != nil {
			s.add(&deletes, p, p.Old)
		}
		if p.New != nil {
			s.add(&inserts, p, p.New)
		}
	})
	for i, c := range []columns{deletes, updates, inserts} {
		if len(c.old) == 0 {
			continue
		}
		args := []any{c.old, c.new}
		for _, values := range c.values {
			args = append(args, values)
		}
		statements.Queue([]string{s.delete, s.update, s.insert}[i], args...).QueryRow(func(row pgx.Row) error {
			var right int
			if err := row.Scan(&right); err != nil || right == len(c.old) {
				return err
			}
			return problem.New(problem.Diverged, "cannot apply: %w", &Divergence{s.definition.Schema, s.definition.Name}).
				WithHint(`Run "tidemark verify --deep", then "tidemark repair".`)
		})
	}
}

// queue adds a share's statements. Tables with no key, or with a second unique index, are left to the extension.
func (b *batch) queue(statements *pgx.Batch, s share) {
	if !try.On("sql") {
		s.queue(statements, b.term, b.end.U, b.step)
		return
	}
	var inSQL, inExtension share
	for i, table := range s.tables {
		part := &inExtension
		if d := b.state.Definitions[change.TableID(table)]; d.Splittable && len(d.Key) < len(d.Columns) && !b.inTransaction {
			if known := b.statements[d.ID]; known == nil || !bytes.Equal(known.definition.JSON, d.JSON) {
				b.statements[d.ID] = newSetBased(d)
			}
			if len(inSQL.tables) == 0 {
				statements.Queue(`SELECT tidemark.hold_term($1)`, int64(b.term))
			}
			b.statements[d.ID].queue(statements, s.deltas[i])
			part = &inSQL
		}
		part.tables, part.deltas = append(part.tables, table), append(part.deltas, s.deltas[i])
	}
	statements.Queue(`INSERT INTO tidemark.history (u, step, table_id, delta) SELECT $1, $2, unnest($3::bigint[]), unnest($4::bytea[])`,
		int64(b.end.U), b.step, inSQL.tables, inSQL.deltas)
	if len(inExtension.tables) > 0 {
		inExtension.queue(statements, b.term, b.end.U, b.step)
	}
}
