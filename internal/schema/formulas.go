package schema

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// From PostgreSQL 17 on, SET EXPRESSION can give a generated column of an inheritance child another formula than its parent's. pg_dump
// prints no column that a table has only inherited, and has no other place for a formula, so the child would get the parent's.
//
// So the column is written into the child's statement, and afterwards marked as only inherited. A SET EXPRESSION would come too late
// for two parents whose formulas differ, since the child could not be created.

// column has the name of its table as SQL spells it.
type column struct {
	Table string `json:"table"`
	Name  string `json:"name"`
}

const departingFormulas = `
	SELECT c.oid, c.oid::regclass::text, a.attname,
	       concat(format('%I %s GENERATED ALWAYS AS (%s)', a.attname, format_type(a.atttypid, a.atttypmod), pg_get_expr(d.adbin, d.adrelid)),
	              CASE a.attgenerated WHEN 's' THEN ' STORED' END, ' COLLATE ' || nullif(a.attcollation, 0)::regcollation::text)
	FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (c.oid, a.attnum)
	WHERE NOT relispartition AND NOT a.attislocal AND a.attgenerated <> '' AND EXISTS (
		SELECT FROM pg_inherits JOIN pg_attribute p ON (p.attrelid, p.attname) = (inhparent, a.attname)
		JOIN pg_attrdef theirs ON (theirs.adrelid, theirs.adnum) = (inhparent, p.attnum)
		WHERE inhrelid = c.oid AND pg_get_expr(theirs.adbin, inhparent) <> pg_get_expr(d.adbin, d.adrelid))
	ORDER BY c.oid, a.attnum DESC`

const markInherited = `UPDATE pg_attribute SET attislocal = false WHERE attrelid = to_regclass($1) AND attname = $2`

// keepFormulas does nothing before format 5, since a loader of 0.4.0 refuses the note.
func keepFormulas(ctx context.Context, q database.Querier, dump *script) error {
	if updated, err := database.Updated(ctx, q); err != nil || !updated {
		return err
	}
	dump.inherited = map[*wire.CopyStep][]column{}
	table := address{class: pgClass}
	var c column
	var definition string
	rows, _ := q.Query(ctx, departingFormulas)
	_, err := pgx.ForEachRow(rows, []any{&table.oid, &c.Table, &c.Name, &definition}, func() error {
		const list = " (\n"
		step := dump.of[table]
		if at := clauseAt(step.GetSql(), list) + len(list); at >= len(list) {
			if !strings.HasPrefix(step.Sql[at:], ")") {
				definition += ","
			}
			step.Sql = step.Sql[:at] + "    " + definition + "\n" + step.Sql[at:]
			dump.inherited[step] = append(dump.inherited[step], c)
		}
		return nil
	})
	return err
}

func noteInheritedColumns(_ context.Context, _ database.Querier, dump *script) error {
	for step, columns := range dump.inherited {
		note, err := meaning{Inherited: columns}.note()
		if err != nil {
			return err
		}
		step.Sql += "\n" + note
	}
	return nil
}
