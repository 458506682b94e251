package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/feed"
)

// target is a table of the warehouse.
type target struct {
	name    string // quoted
	columns []string
}

const ofShard = ` WHERE node = $1 AND shard = $2`

func wantOneRow(what string) func(pgconn.CommandTag) error {
	return func(tag pgconn.CommandTag) error {
		if tag.RowsAffected() != 1 {
			return fmt.Errorf("the warehouse has %d rows, and not one, for %s", tag.RowsAffected(), what)
		}
		return nil
	}
}

func (w *warehouse) apply(ctx context.Context, commit *feed.Commit) error {
	for c, err := range commit.Changes() {
		if err == nil {
			err = w.change(c)
		}
		if err == nil && w.batch.Len() >= batchSize {
			err = w.send(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *warehouse) change(c feed.Change) error {
	if c.Op == feed.Schema {
		for _, table := range c.Tables {
			if err := w.redefine(c.Node, table); err != nil {
				return err
			}
		}
		return nil
	}
	t, kept := w.tables[c.Table]
	if !kept {
		return fmt.Errorf("this example keeps no partitions, such as %s.%s", c.Schema, c.Table)
	}
	args := []any{c.Node, c.Schema}
	argument := func(v feed.Value) string {
		if args = append(args, nil); v.Text != nil {
			args[len(args)-1] = string(v.Text)
		}
		return fmt.Sprintf("$%d", len(args))
	}
	columns, values, where := []string{"node", "shard"}, []string{"$1", "$2"}, ofShard
	for v := range c.After.Values() {
		if slices.Contains(t.columns, v.Column) && !v.Unchanged {
			columns, values = append(columns, pgx.Identifier{v.Column}.Sanitize()), append(values, argument(v))
		}
	}
	for v := range c.Before.Values() {
		if v.Key {
			where += " AND " + pgx.Identifier{v.Column}.Sanitize() + " = " + argument(v)
		}
	}
	names, row := "("+strings.Join(columns, ", ")+")", "("+strings.Join(values, ", ")+")"
	check := wantOneRow("a change to " + c.Schema + "." + c.Table)
	switch c.Op {
	case feed.Insert:
		w.queue("INSERT INTO "+t.name+" "+names+" VALUES "+row, args...)
	case feed.Update:
		w.queue("UPDATE "+t.name+" SET "+names+" = "+row+where, args...).Exec(check)
	case feed.Delete:
		w.queue("DELETE FROM "+t.name+where, args...).Exec(check)
	case feed.Truncate:
		w.queue("DELETE FROM "+t.name+ofShard, args...)
	}
	return nil
}

// redefine follows what a schema change did to a table's rows. A shard's move is two renames of a schema.
func (w *warehouse) redefine(node string, table feed.Table) error {
	t := w.tables[cmp.Or(table.FormerName, table.Name)]
	if t.name == "" || table.FormerName != "" && table.FormerName != table.Name {
		return fmt.Errorf("%s.%s is a partition, or has been renamed: change the warehouse, and load it again", table.Schema, table.Name)
	}
	if table.FormerSchema != "" {
		w.queue("UPDATE "+t.name+" SET shard = $3"+ofShard, node, table.FormerSchema, table.Schema)
	}
	for _, c := range table.Columns {
		if slices.Contains(t.columns, c.FormerName) {
			return fmt.Errorf("the column %s of %s.%s has been renamed: change the warehouse, and load it again", c.FormerName, table.Schema, table.Name)
		} else if c.Filled != nil && slices.Contains(t.columns, c.Name) {
			w.queue("UPDATE "+t.name+" SET "+pgx.Identifier{c.Name}.Sanitize()+" = $3"+ofShard, node, table.Schema, *c.Filled)
		}
	}
	return nil
}
