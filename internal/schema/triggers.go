package schema

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// renamedTriggers finds each constraint trigger whose constraint has another name than itself, on its table or on a partition. It gives the
// words that begin its statement, and the statements that turn a trigger named tidemark_trigger into it.
const renamedTriggers = `
	WITH RECURSIVE family (root, oid) AS (
		SELECT oid, oid FROM pg_trigger WHERE tgparentid = 0 AND tgconstraint <> 0 AND NOT tgisinternal
		UNION ALL SELECT root, t.oid FROM family f JOIN pg_trigger t ON t.tgparentid = f.oid)
	SELECT r.oid, format('CREATE CONSTRAINT TRIGGER %I ', r.tgname),
	       string_agg(format('ALTER TABLE ONLY %s RENAME CONSTRAINT tidemark_trigger TO %I;', conrelid::regclass, conname), ' ' ORDER BY t.oid)
	           || format(' ALTER TRIGGER tidemark_trigger ON %s RENAME TO %I;', r.tgrelid::regclass, r.tgname)
	FROM family JOIN pg_trigger t USING (oid) JOIN pg_constraint k ON k.oid = t.tgconstraint JOIN pg_trigger r ON r.oid = root
	GROUP BY r.oid, r.tgname, r.tgrelid HAVING bool_or(conname <> r.tgname)`

// keepTriggerNames mends a flaw of pg_dump. A constraint trigger and its constraint are renamed each by itself, and a dump has only the
// trigger's name. SET CONSTRAINTS goes by the other. Either name may be taken among the other kind, so both begin under a third.
func keepTriggerNames(ctx context.Context, q database.Querier, dump *script) error {
	trigger := address{class: pgTrigger}
	var head, renames string
	rows, _ := q.Query(ctx, renamedTriggers)
	_, err := pgx.ForEachRow(rows, []any{&trigger.oid, &head, &renames}, func() error {
		step := dump.of[trigger]
		if rest, found := strings.CutPrefix(step.GetSql(), head); found {
			end := clauseAt(rest, ";") + 1
			step.Sql = "CREATE CONSTRAINT TRIGGER tidemark_trigger " + rest[:end] + "\n" + renames + rest[end:]
		}
		return nil
	})
	return err
}

// switchedTrigger is the trigger of a constraint, with its pg_trigger.tgenabled.
type switchedTrigger struct {
	check
	Enabled string `json:"enabled"`
}

// switchTrigger also changes the table's row, so that its triggers are read again.
const switchTrigger = `
	WITH switched AS (
		UPDATE pg_trigger SET tgenabled = $3::text::"char" FROM pg_constraint k
		WHERE tgconstraint = k.oid AND conrelid = to_regclass($1) AND conname = $2 RETURNING tgrelid)
	UPDATE pg_class SET relname = relname WHERE oid IN (TABLE switched)`

// keepSwitchedTriggers mends another. A deferrable unique or exclusion constraint is checked by a trigger, which DISABLE TRIGGER ALL
// turns off. No dump says so, and no statement could, since the trigger's name holds an OID. keepForeignKeys does the same for those.
// It does nothing before format 5, since a loader of 0.4.0 refuses the note.
func keepSwitchedTriggers(ctx context.Context, q database.Querier, dump *script) error {
	if updated, err := database.Updated(ctx, q); err != nil || !updated {
		return err
	}
	constraint := address{class: pgConstraint}
	var t switchedTrigger
	rows, _ := q.Query(ctx, `
		SELECT k.oid, conrelid::regclass::text, conname, concat(tgenabled) FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint
		WHERE contype IN ('p', 'u', 'x') AND tgenabled <> 'O'`)
	_, err := pgx.ForEachRow(rows, []any{&constraint.oid, &t.Of, &t.Name, &t.Enabled}, func() error {
		note, err := meaning{Switched: []switchedTrigger{t}}.note()
		if step := dump.of[constraint]; step != nil {
			step.Sql += "\n" + note
		}
		return err
	})
	return err
}
