package schema

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// PerTransaction bounds the objects that one transaction creates or binds, and so the locks that it holds.
const PerTransaction = 50

// PostgreSQL's error codes.
const (
	insufficientPrivilege = "42501"
	invalidParameterValue = "22023"
	ambiguousFunction     = "42725"
)

// useDumpedPath sets the search path that pg_dump's statements were written for.
const useDumpedPath = `SET search_path = pg_catalog, pg_temp`

// undefinedName has the codes for a function, a table and any other object that is not found.
var undefinedName = []string{"42883", "42P01", "42704"}

// Loader builds a dump's schema on a server, and drops what was there.
type Loader struct {
	Server config.Server
	Conn   *pgx.Conn // the connection that took Term
	Term   history.Term
	// Workers come from ConnectWorker.
	Workers []*pgx.Conn
	Log     *slog.Logger
	// Started, if set, is told how many steps a stage has, and Ran how many more are done. Ran is called by several goroutines.
	Started func(stage string, steps int)
	Ran     func(steps int)
	// Judge, if set, is told how the result compares with the dump's fingerprint, and may fail the load. Otherwise the
	// differences are recorded as findings on the standby, and the load goes on.
	Judge func(context.Context, Proof) error
	// LeaveOut, if set, is asked about each step that fails. If it agrees, the load goes on without that step, and the comparison with the
	// fingerprint names its object. Until that comparison has passed, each new run tries the step again. It is called by several goroutines.
	LeaveOut func(kind, name string, cause error) bool
}

// lacking has the codes for a schema, an extension and a file that are not there.
var lacking = []string{"3F000", "0A000", "58P01"}

// IsLacking reports whether a step has failed because it needs something which the server does not have.
func IsLacking(failure error) bool {
	code := database.ServerError(failure).Code
	return slices.Contains(undefinedName, code) || slices.Contains(lacking, code)
}

func (l *Loader) leavesOut(s step, failure error) bool {
	return failure != nil && l.LeaveOut != nil && l.LeaveOut(s.Kind, s.Name, failure)
}

func (l *Loader) ran(steps int) {
	if l.Ran != nil {
		l.Ran(steps)
	}
}

// step is an entry of pg_dump's script that has yet to run.
type step struct {
	Number                         int
	Kind, Schema, Name, Owner, SQL string
	KeyChoices                     string
	// passages are SQL again, with the notes that it was stored with. They are nil if it had none.
	passages []passage
}

// way is how a step is run. The zero value runs it as the superuser, with the search path that pg_dump wrote it for.
type way struct {
	asOwner bool
	// ownersPath appends the owner's search path.
	ownersPath bool
	// lendSchema lets the owner create in the step's schema, and use the others that the step names, for the one transaction.
	// A dump grants that only after its last table.
	lendSchema bool
	// passOverCode spares the step an application's code that would find the tables empty. See tidemark.pass_over_code.
	passOverCode bool
	// hideRivals leaves a call only the function that it has on the primary. See meaning.
	hideRivals bool
	// weakenCasts lets the implicit casts that make a call ambiguous serve only in assignments.
	weakenCasts bool
}

// try runs a step in the first way that works. attempt must change nothing if it fails.
//
// A step that would evaluate an application's code is refused to the superuser, and is then run as the object's owner. PostgreSQL
// also inlines or folds the functions in a generated column, a check, an exclusion constraint or a partition key, and their bodies may
// name others without a schema. Only a step that fails for that gets the owner's path, since its own names are meant for none.
//
// Rivals and implicit casts are hidden last, since the body of a function that the step runs may need one.
func (s step) try(attempt func(way) error) error {
	var w way
	err := s.tryFrom(w, attempt)
	if MayComeFromCode(err) && slices.ContainsFunc(s.passages, func(p passage) bool { return len(p.Rivals) > 0 }) {
		w.hideRivals = true
		err = s.tryFrom(w, attempt)
	}
	if database.ServerError(err).Code == ambiguousFunction && slices.ContainsFunc(s.passages, func(p passage) bool { return len(p.Implicit) > 0 }) {
		w.weakenCasts = true
		err = s.tryFrom(w, attempt)
	}
	return err
}

func (s step) tryFrom(w way, attempt func(way) error) error {
	for {
		err := attempt(w)
		switch code := database.ServerError(err).Code; {
		case code == insufficientPrivilege && !w.asOwner && s.Owner != "":
			w.asOwner = true
		case code == insufficientPrivilege && w.asOwner && !w.lendSchema && s.Kind == "TABLE":
			w.lendSchema = true
		case slices.Contains(undefinedName, code) && !w.ownersPath && s.Owner != "" && s.Schema != "":
			w.ownersPath = true
		case MayComeFromCode(err) && !w.passOverCode:
			// With no code to run, it may not need its owner, who may lack the right to create it.
			w = way{passOverCode: true, hideRivals: w.hideRivals, weakenCasts: w.weakenCasts}
		default:
			return err
		}
	}
}

// MayComeFromCode is false for no error, for a duplicate key, and for the classes of error that are about the server or Tidemark.
// An application's function may raise any other.
func MayComeFromCode(err error) bool {
	code := database.ServerError(err).Code
	return code != "" && code != "23505" && !slices.Contains([]string{"40", "53", "54", "55", "57", "58", "TM", "XX"}, code[:2])
}

// ConnectWorker opens a connection with the settings that pg_dump's statements were written for. Its commits return before
// they are durable.
func ConnectWorker(ctx context.Context, server config.Server, purpose string) (*pgx.Conn, error) {
	return connectWithPath(ctx, server, purpose, "pg_catalog, pg_temp")
}

func connectWithPath(ctx context.Context, server config.Server, purpose, searchPath string) (*pgx.Conn, error) {
	settings, err := database.Settings(server, purpose)
	if err != nil {
		return nil, err
	}
	maps.Copy(settings.RuntimeParams, map[string]string{
		"search_path": searchPath, "standard_conforming_strings": "on", "check_function_bodies": "off", "xmloption": "content",
		"array_nulls": "on", "DateStyle": "ISO, MDY", "IntervalStyle": "postgres", "TimeZone": "UTC", "lc_monetary": "C",
		"default_table_access_method": "heap", "session_replication_role": "replica", "client_min_messages": "error",
		// The transaction that ends the copy waits for all of these to be durable.
		"synchronous_commit": "off",
	})
	conn, err := pgx.ConnectConfig(ctx, settings)
	if err != nil {
		return nil, database.Unreachable(server, err)
	}
	return conn, nil
}

// storeSteps keeps the script. What follows the last table can wait until the rows are in, and an index is built far
// faster than it is filled.
func storeSteps(ctx context.Context, tx pgx.Tx, steps []*wire.CopyStep) error {
	last := -1
	for i, s := range steps {
		if slices.Contains([]string{"EXTENSION", KindTraits, "TABLE", "TABLE ATTACH", "SEQUENCE"}, s.Kind) {
			last = i
		}
	}
	_, err := tx.CopyFrom(ctx, pgx.Identifier{"tidemark", "copy_steps"}, []string{"number", "before_rows", "kind", "schema", "name", "owner", "sql", "key_choices"},
		pgx.CopyFromSlice(len(steps), func(i int) ([]any, error) {
			return []any{i, i <= last, steps[i].Kind, steps[i].Schema, steps[i].Name, steps[i].Owner, steps[i].Sql, steps[i].KeyChoices}, nil
		}))
	return err
}

// pendingSteps gives those that come before the rows, or else all. An earlier one is still there after the rows only if it was left out.
func pendingSteps(ctx context.Context, q database.Querier, beforeRows bool) ([]step, error) {
	rows, _ := q.Query(ctx, `SELECT number, kind, schema, name, owner, sql, key_choices FROM tidemark.copy_steps WHERE before_rows OR NOT $1 ORDER BY number`, beforeRows)
	steps, err := pgx.CollectRows(rows, pgx.RowToStructByPos[step])
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i].takeNotes()
	}
	return steps, err
}

// RunSteps runs the stored steps that come before the rows, or after. Adjacent indexes are built side by side.
func (l *Loader) RunSteps(ctx context.Context, stage string, beforeRows bool) error {
	steps, err := pendingSteps(ctx, l.Conn, beforeRows)
	if err != nil {
		return err
	}
	if l.Started != nil {
		l.Started(stage, len(steps))
	}
	for len(steps) > 0 && err == nil {
		n := 1
		for n < len(steps) && steps[n].manner() == steps[0].manner() {
			n++
		}
		switch steps[0].manner() {
		case "INDEX", "CONSTRAINT":
			err = database.InParallel(ctx, l.Workers, steps[:n], l.runStep)
		case "EXTENSION":
			err = database.InParallel(ctx, l.Workers[:1], steps[:n], l.runStep)
		case kindProof:
			err = l.prove(ctx, steps[0])
		case "TABLE":
			err = l.createTables(ctx, steps[:n])
		default:
			err = l.runInOrder(ctx, steps[:n])
		}
		steps = steps[n:]
	}
	if err == nil && !beforeRows {
		_, err = l.Conn.Exec(ctx, `SELECT tidemark.recheck_misplaced()`)
	}
	return err
}

// manner is the same for steps that may be run as one lot.
func (s step) manner() string {
	if s.passages != nil {
		return "" // it changes rows of the catalog that another step may change too, or need as they are
	}
	switch s.Kind {
	case "INDEX", "CONSTRAINT", "EXTENSION", kindProof:
		return s.Kind
	case "TABLE", "SEQUENCE", "SEQUENCE OWNED BY":
		return "TABLE"
	}
	return ""
}

// createTables works side by side, because most of a new table's time is a wait for the disk. The steps name everything in
// full, so one that comes before a table that it needs can only fail. Whatever fails is then run in the script's order.
func (l *Loader) createTables(ctx context.Context, steps []step) error {
	type lot struct {
		steps []step
		done  bool
	}
	var lots []*lot
	for some := range slices.Chunk(steps, min(PerTransaction, len(steps)/len(l.Workers)+1)) {
		lots = append(lots, &lot{steps: some})
	}
	err := database.InParallel(ctx, l.Workers, lots, func(ctx context.Context, conn *pgx.Conn, one *lot) error {
		err := l.runTogether(ctx, conn, one.steps)
		if one.done = err == nil; database.ServerError(err).SeverityUnlocalized == "ERROR" {
			return nil
		}
		return err
	})
	for _, one := range lots {
		if err == nil && !one.done {
			err = l.runInOrder(ctx, one.steps)
		}
	}
	return err
}

func (l *Loader) runInOrder(ctx context.Context, steps []step) error {
	for some := range slices.Chunk(steps, PerTransaction) {
		if len(some) > 1 && l.runTogether(ctx, l.Workers[0], some) == nil {
			continue
		}
		if err := database.InParallel(ctx, l.Workers[:1], some, l.runStep); err != nil {
			return err
		}
	}
	return nil
}

func (s step) queue(statements *pgx.Batch, w way) {
	switch s.Kind {
	case KindTraits:
		s.queueTraits(statements)
		return
	case KindMarks:
		s.queueMarks(statements)
		return
	}
	if s.passages == nil {
		s.queueText(statements, w, s.SQL)
	}
	for _, p := range s.passages {
		p.queue(statements, w, func(sql string) { s.queueText(statements, w, sql) })
	}
}

// lendSchemas notes the privileges that it changes, for takeBackSchemas. A REVOKE would also take what the role had before.
const (
	lendSchemas = `
		WITH lent AS (
			UPDATE pg_namespace n SET nspacl = coalesce(n.nspacl, acldefault('n', n.nspowner))
			       || ARRAY(SELECT makeaclitem(r.oid, n.nspowner, privilege, false) FROM unnest('{USAGE,CREATE}'::text[]) privilege
			                WHERE privilege = 'USAGE' OR n.nspname = $2)
			FROM pg_authid r, pg_namespace was WHERE rolname = $1 AND was.oid = n.oid AND (n.nspname = $2 OR quote_ident(n.nspname) = ANY ($3))
			RETURNING was.oid, was.nspacl)
		SELECT set_config('tidemark_copy.privileges', coalesce(jsonb_object_agg(oid, nspacl::text), '{}')::text, true) FROM lent`
	takeBackSchemas = `
		UPDATE pg_namespace SET nspacl = value::aclitem[] FROM jsonb_each_text(current_setting('tidemark_copy.privileges')::jsonb) WHERE oid = key::oid`
)

// qualifiers gives the names that stand before a dot in a statement, as they are spelled there.
func qualifiers(sql string) (names []string) {
	rewrite(sql, true, func(terms []term) []term {
		terms = joinQuoted(terms)
		for i := 1; i < len(terms); i++ {
			if terms[i].text == "." {
				names = append(names, terms[i-1].text)
			}
		}
		return terms
	})
	return names
}

func (s step) queueText(statements *pgx.Batch, w way, sql string) {
	var owner *string
	if w.asOwner {
		owner = &s.Owner
	}
	if w.lendSchema {
		statements.Queue(lendSchemas, s.Owner, s.Schema, qualifiers(sql))
		defer statements.Queue(takeBackSchemas)
	}
	if w.ownersPath {
		statements.Queue(`SELECT set_config('search_path', 'pg_catalog, ' || tidemark.owners_path($1, $2), true)`, s.Owner, s.Schema)
		defer statements.Queue(useDumpedPath)
	}
	if w.passOverCode {
		statements.Queue(`SELECT tidemark.pass_over_code(EXISTS (
			SELECT FROM tidemark.tables WHERE CASE WHEN kind = 'table' THEN pg_relation_size(relid) > 0 END))`)
		defer statements.Queue(`SELECT tidemark.heed_code()`)
	}
	if sql = verbatim(sql); s.KeyChoices == "" {
		statements.Queue(`SELECT tidemark.run_dumped($1, $2)`, sql, owner)
	} else {
		statements.Queue(`SELECT tidemark.run_dumped_key($1, $2, $3::text::jsonb)`, sql, owner, s.KeyChoices)
	}
}

// runTogether runs steps in one round trip. If any of them needs more care, it changes nothing, and they are run singly.
func (l *Loader) runTogether(ctx context.Context, conn *pgx.Conn, steps []step) error {
	statements := l.Term.Statements()
	for _, s := range steps {
		s.queue(statements, way{})
	}
	statements.Queue(`DELETE FROM tidemark.copy_steps WHERE number BETWEEN $1 AND $2`, steps[0].Number, steps[len(steps)-1].Number)
	err := conn.SendBatch(ctx, statements).Close()
	if err == nil {
		l.ran(len(steps))
	}
	return err
}

func (l *Loader) runStep(ctx context.Context, conn *pgx.Conn, s step) error {
	var err error
	if s.Kind == "EXTENSION" {
		err = l.createExtension(ctx, conn, s)
	} else {
		err = s.try(func(w way) error { return l.attempt(ctx, conn, s, w) })
	}
	if l.leavesOut(s, err) {
		err = nil
	}
	if e := database.ServerError(err); e.SeverityUnlocalized == "ERROR" && e.Code != database.StaleTerm {
		return &RefusedStep{s, problem.New(DumpFailed, "could not create %s %s: %w", s.Kind, s.Name, err).WithDetail("%s", e.Detail).
			WithHint("Server %q needs what the primary's schemas depend on: extensions, locales, and objects in excluded schemas.", l.Server.Name)}
	}
	if err == nil {
		l.ran(1)
	}
	return err
}

func (l *Loader) attempt(ctx context.Context, conn *pgx.Conn, s step, w way) error {
	statements := l.Term.Statements()
	s.queueOnce(statements, w)
	return conn.SendBatch(ctx, statements).Close()
}

// queueOnce runs the step and strikes it off the list, in one transaction.
func (s step) queueOnce(statements *pgx.Batch, w way) {
	s.queue(statements, w)
	statements.Queue(`DELETE FROM tidemark.copy_steps WHERE number = $1`, s.Number)
}

// Bind gives the new tables and sequences the primary's identities.
func (l *Loader) Bind(ctx context.Context, definitions [][]byte) error {
	for some := range slices.Chunk(definitions, PerTransaction) {
		statements := l.Term.Statements()
		for _, definition := range some {
			statements.Queue(`SELECT tidemark.bind($1::text::jsonb)`, string(definition))
		}
		if err := l.Conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	return nil
}
