package seed

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Irreconcilable is the code for a schema that Reshape could not make like the twin's. The node then needs a whole copy.
const Irreconcilable problem.Code = "irreconcilable"

// reshapeRounds bounds how often objects are dropped. Dropping one can change another, as a sequence does its table's default.
const reshapeRounds = 4

// Reshape makes a node's schema and roles its twin's, and keeps the rows of every table that need not be made anew. The node must
// have been Reset. It can be interrupted and repeated.
//
// It compares the two dumps object by object, drops what is surplus or differs, and creates what is then missing. Nothing rests on
// its knowing every kind of object: it fails unless the dumps agree in the end.
func Reshape(ctx context.Context, env Env, schema *wire.CopySchema) error {
	env.Progress = nil
	c := &copier{Env: env}
	defer c.closeWorkers()
	if err := c.connectWorkers(ctx); err != nil {
		return err
	}
	err := c.reshape(ctx, schema)
	if e := database.ServerError(err); e.SeverityUnlocalized == "ERROR" && e.Code != database.StaleTerm {
		return problem.New(Irreconcilable, "could not make the schema like the twin's: %w", err)
	}
	return err
}

func (c *copier) reshape(ctx context.Context, schema *wire.CopySchema) error {
	state, err := readState(ctx, c.Conn)
	if err != nil {
		return err
	}
	if err := c.mayCopy(ctx, state); err != nil {
		return err
	}
	// From here on tables may lack their identities. The stage tells a later attempt, or a whole copy, that they are ours all the same.
	statements := c.Term.Statements()
	statements.Queue(`UPDATE tidemark.copy SET stage = $1`, stageSchema)
	statements.Queue(`SELECT tidemark.forget_discarded_tables()`)
	if err := c.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	if err := c.dropSurplusColumns(ctx, schema.Definitions); err != nil {
		return err
	}
	want := statementsOf(schema.Steps)
	for round, dropped := 0, true; dropped && round < reshapeRounds; round++ {
		dump, err := DescribeAs(ctx, c.Server, "copy dump")
		if err != nil {
			return err
		}
		own := statementsOf(dump.Steps)
		unwanted := slices.DeleteFunc(dump.Steps, func(s *wire.CopyStep) bool { return own[objectOf(s)] == want[objectOf(s)] })
		if dropped, err = c.dropAll(ctx, unwanted); err != nil {
			return err
		}
	}
	// Copying the roles takes away their privileges on PostgreSQL's own objects, such as the schema public, for the dump to grant
	// again. So what is missing is known only afterwards.
	if err := holding(ctx, c.Conn, c.Term, func(tx pgx.Tx) error { return c.copyRoles(ctx, tx, schema.Roles) }); err != nil {
		return err
	}
	dump, err := DescribeAs(ctx, c.Server, "copy dump")
	if err != nil {
		return err
	}
	own := statementsOf(dump.Steps)
	missing := slices.DeleteFunc(slices.Clone(schema.Steps), func(s *wire.CopyStep) bool { return own[objectOf(s)] == want[objectOf(s)] })
	if err := holding(ctx, c.Conn, c.Term, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `DELETE FROM tidemark.copy_steps; DELETE FROM tidemark.tables; DELETE FROM tidemark.regroupings`); err != nil {
			return err
		}
		return storeSteps(ctx, tx, missing)
	}); err != nil {
		return err
	}
	for _, s := range missing {
		c.Log.Info("making an object anew", "kind", s.Kind, "name", s.Name)
	}
	for _, beforeRows := range []bool{true, false} {
		if err := c.runSteps(ctx, "schema", beforeRows); err != nil {
			return err
		}
	}
	if err := c.bindAll(ctx, schema.Definitions); err != nil {
		return err
	}
	if err := holding(ctx, c.Conn, c.Term, func(tx pgx.Tx) error { return copySettingsAgain(ctx, tx, schema.Roles) }); err != nil {
		return err
	}
	dump, err = DescribeAs(ctx, c.Server, "copy dump")
	if err != nil {
		return err
	}
	own = statementsOf(dump.Steps)
	for _, s := range slices.Concat(schema.Steps, dump.Steps) {
		if own[objectOf(s)] != want[objectOf(s)] {
			return problem.New(Irreconcilable, "could not make %s %s like the twin's", strings.ToLower(s.Kind), s.Name)
		}
	}
	return nil
}

type object struct{ kind, name string }

func objectOf(s *wire.CopyStep) object { return object{s.Kind, s.Name} }

// statementsOf gives a text for each object, which is equal on two servers if the object is.
func statementsOf(steps []*wire.CopyStep) map[object]string {
	texts := map[object]string{}
	for _, s := range steps {
		texts[objectOf(s)] += s.Owner + "\n" + s.KeyChoices + "\n" + Canonical(s.Sql) + "\n"
	}
	return texts
}

// dropSurplusColumns spares a table from being made anew for the commonest difference of all.
func (c *copier) dropSurplusColumns(ctx context.Context, definitions [][]byte) error {
	var schemas, tables, columns []string
	for _, text := range definitions {
		d, err := change.ParseDefinition(text)
		if err != nil {
			return err
		}
		for _, column := range d.Columns {
			schemas, tables, columns = append(schemas, d.Schema), append(tables, d.Name), append(columns, column.Name)
		}
	}
	rows, _ := c.workers[0].Query(ctx, `
		WITH theirs AS (
			SELECT to_regclass(format('%I.%I', s, t)) AS relid, array_agg(c) AS columns FROM unnest($1::text[], $2::text[], $3::text[]) d (s, t, c) GROUP BY s, t)
		SELECT DISTINCT format('ALTER TABLE %s DROP COLUMN %I CASCADE', coalesce(pg_partition_root(relid), relid), attname)
		FROM theirs JOIN pg_attribute ON attrelid = relid WHERE attnum > 0 AND NOT attisdropped AND attname <> ALL (columns)`, schemas, tables, columns)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err == nil {
		_, err = c.try(ctx, statements)
	}
	return err
}

// droppers gives the statement that drops each object, by the kind and the name that pg_dump's headings have.
const droppers = `
	WITH relation AS (
		SELECT c.oid, relkind, nspname || '.' || relname AS name, c.oid::regclass AS quoted
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE ` + replicatedSchema + `)
	SELECT kind, name, format('DROP %s %s CASCADE', kind, quoted) FROM relation JOIN (VALUES
		('r', 'TABLE'), ('p', 'TABLE'), ('f', 'FOREIGN TABLE'), ('v', 'VIEW'), ('m', 'MATERIALIZED VIEW'), ('S', 'SEQUENCE'), ('i', 'INDEX'), ('I', 'INDEX')
	) k (letter, kind) ON letter = relkind::text
	UNION ALL
	SELECT 'SEQUENCE OWNED BY', name, format('ALTER SEQUENCE %s OWNED BY NONE', quoted) FROM relation WHERE relkind = 'S'
	UNION ALL
	SELECT 'TABLE ATTACH', name, format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, quoted)
	FROM relation JOIN pg_inherits ON inhrelid = oid WHERE relkind IN ('r', 'p', 'f')
	UNION ALL
	SELECT 'ROW SECURITY', name, format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', quoted) FROM relation WHERE relkind IN ('r', 'p')
	UNION ALL
	SELECT CASE contype WHEN 'f' THEN 'FK CONSTRAINT' WHEN 'c' THEN 'CHECK CONSTRAINT' ELSE 'CONSTRAINT' END, name || ' ' || conname,
	       format('ALTER TABLE %s DROP CONSTRAINT %I CASCADE', quoted, conname) FROM relation r JOIN pg_constraint ON conrelid = r.oid
	UNION ALL
	SELECT 'DEFAULT', name || ' ' || attname, format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT', quoted, attname)
	FROM relation r JOIN pg_attribute ON attrelid = r.oid WHERE atthasdef
	UNION ALL
	SELECT kind, name || ' ' || part, format('DROP %s %I ON %s CASCADE', kind, part, quoted) FROM relation r JOIN (
		SELECT 'TRIGGER', tgname, tgrelid FROM pg_trigger WHERE NOT tgisinternal
		UNION ALL SELECT 'POLICY', polname, polrelid FROM pg_policy
		UNION ALL SELECT 'RULE', rulename, ev_class FROM pg_rewrite
	) parts (kind, part, relid) ON relid = r.oid
	UNION ALL
	SELECT kind, nspname || '.' || name, format('DROP %s %s CASCADE', kind, quoted) FROM pg_namespace n JOIN (
		SELECT CASE prokind WHEN 'p' THEN 'PROCEDURE' WHEN 'a' THEN 'AGGREGATE' ELSE 'FUNCTION' END,
		       format('%s(%s)', proname, oidvectortypes(proargtypes)), oid::regprocedure::text, pronamespace FROM pg_proc
		UNION ALL SELECT CASE typtype WHEN 'd' THEN 'DOMAIN' ELSE 'TYPE' END, typname, oid::regtype::text, typnamespace FROM pg_type
		UNION ALL SELECT 'STATISTICS', stxname, format('%s.%I', stxnamespace::regnamespace, stxname), stxnamespace FROM pg_statistic_ext
	) members (kind, name, quoted, namespace) ON namespace = n.oid WHERE ` + replicatedSchema + `
	UNION ALL
	SELECT 'SCHEMA', nspname, format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace n WHERE nspname <> 'public' AND ` + replicatedSchema + `
	UNION ALL
	SELECT 'EXTENSION', extname, format('DROP EXTENSION %I CASCADE', extname) FROM pg_extension`

var (
	grant   = regexp.MustCompile(`(?m)^GRANT (.+ ON .+) TO (.+?)(?: WITH GRANT OPTION)?;$`)
	comment = regexp.MustCompile(`^(COMMENT ON .+?) IS E?'`)
)

// dropAll drops the objects of some steps, as far as it knows how, and reports whether it has dropped any.
func (c *copier) dropAll(ctx context.Context, steps []*wire.CopyStep) (bool, error) {
	known := map[object]string{}
	var o object
	var statement string
	rows, _ := c.workers[0].Query(ctx, droppers)
	if _, err := pgx.ForEachRow(rows, []any{&o.kind, &o.name, &statement}, func() error {
		known[o] = statement
		return nil
	}); err != nil {
		return false, err
	}
	var statements []string
	for _, s := range slices.Backward(steps) {
		switch match := comment.FindStringSubmatch(s.Sql); {
		case s.Kind == "COMMENT" && match != nil:
			statements = append(statements, match[1]+" IS NULL")
		case s.Kind == "ACL":
			for _, match := range grant.FindAllStringSubmatch(s.Sql, -1) {
				statements = append(statements, fmt.Sprintf("REVOKE %s FROM %s CASCADE", match[1], match[2]))
			}
		case known[objectOf(s)] != "":
			statements = append(statements, known[objectOf(s)])
		}
	}
	return c.try(ctx, statements)
}

// try runs each statement in a transaction of its own, and reports whether any succeeded. One may fail because an earlier one has
// done its work. The extended protocol takes only one statement at a time, whatever the names in it hold.
func (c *copier) try(ctx context.Context, statements []string) (succeeded bool, _ error) {
	for _, sql := range statements {
		batch := c.Term.Statements()
		batch.Queue(`SELECT tidemark.run_dumped($1, NULL)`, sql)
		err := c.workers[0].SendBatch(ctx, batch).Close()
		if e := database.ServerError(err); err != nil && (e.SeverityUnlocalized != "ERROR" || e.Code == database.StaleTerm) {
			return false, err
		}
		succeeded = succeeded || err == nil
	}
	return succeeded, nil
}
