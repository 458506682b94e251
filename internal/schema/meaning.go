package schema

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// The catalog names an expression's operators and functions by OID. Its text cannot always name the same ones:
//
//   - IS DISTINCT FROM, NULLIF, CASE x WHEN, JOIN USING and a comparison of rows have no place for an operator's schema. Read back
//     without that schema in the path, they fail, or take the operator of another type: citext is then compared as text.
//   - A call may have become ambiguous since it was written, or a newer function of that name may fit it better.
//   - The cast between two types may be another by now (casts.go), and a table may have more columns (grown.go).
//   - The fields of a whole row may have names that no text can give them (fields.go).
//
// So a dump notes what such a statement means (see keepMeanings), and this file makes it mean that. A longer search path would not
// do, since it also lets in every other function and operator of that schema. Instead the catalog is changed around the statement, in
// its transaction, where nobody else sees it.

// noteStart begins a note, which ends with its line and is about the statements before it. It is a comment, so a program that knows
// nothing of notes can still run the step.
const noteStart = "\n-- tidemark meaning: "

// meaning is a note.
type meaning struct {
	// Operators are moved to pg_catalog while the statements run.
	Operators []operator `json:"operators,omitempty"`
	// Rivals are functions that a call could be taken for.
	Rivals []rival `json:"rivals,omitempty"`
	// Casts take the place of the server's own.
	Casts []cast `json:"casts,omitempty"`
	// Implicit are casts through which a call could fit more functions than it did.
	Implicit []implicitCast `json:"implicit,omitempty"`
	// Rows are the relations whose later columns are hidden.
	Rows []earlierRow `json:"rows,omitempty"`
	// Valid are the checks that the statements add as NOT VALID, though they are valid.
	Valid []check `json:"valid,omitempty"`
	// Fields are written into the queries that the statements have stored.
	Fields []storedFields `json:"fields,omitempty"`
	// Inherited are the columns that the statements define, though the table has only inherited them.
	Inherited []column `json:"inherited,omitempty"`
	// Switched are the deferrable constraints whose triggers do not fire as usual.
	Switched []switchedTrigger `json:"switched,omitempty"`
}

// note gives the text that follows the statements.
func (m meaning) note() (string, error) {
	text, err := json.Marshal(m)
	return noteStart + string(text), err
}

// earlierRow is a relation, as SQL spells it, with only its first columns.
type earlierRow struct {
	Relation string `json:"relation"`
	Columns  int    `json:"columns"`
}

// operator has the names of its schema and types as SQL spells them.
type operator struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	Types  string `json:"types"`
}

type rival struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	Types  string `json:"types"`
	// Defaults is set if the statements do call the function, but never rest on its defaults. Then only those are hidden.
	Defaults int `json:"defaults,omitempty"`
}

// passage is statements with their note.
type passage struct {
	sql string
	meaning
}

// takeNotes moves the notes from the step's text to its passages.
func (s *step) takeNotes() error {
	if !strings.Contains(s.SQL, noteStart) {
		return nil
	}
	rest := s.SQL
	for s.SQL = ""; rest != ""; {
		p := passage{sql: rest}
		if at := clauseAt(rest, noteStart); at < 0 {
			rest = ""
		} else {
			note, after, _ := strings.Cut(rest[at+len(noteStart):], "\n")
			decoder := json.NewDecoder(strings.NewReader(note))
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&p.meaning); err != nil {
				return problem.New(DumpFailed, "cannot read the note on %s %s: %w", s.Kind, s.Name, err).
					WithHint("Use the release of Tidemark that made the dump, or a later one.")
			}
			p.sql, rest = rest[:at]+"\n", after
		}
		s.SQL += p.sql
		s.passages = append(s.passages, p)
	}
	return nil
}

// Objects are found by the text of their names, which is no error for one that a later step creates.
const (
	moveOperator = `
		UPDATE pg_operator SET oprnamespace = to_regnamespace($4)
		WHERE oprnamespace = to_regnamespace($3) AND oprname = $1 AND ` + operandTypes + ` = $2`
	operandTypes = `concat(oprleft::regtype, ', ', oprright::regtype)`
	isFunction   = ` pronamespace = to_regnamespace($1) AND proname = $2 AND oidvectortypes(proargtypes) = $3`
	// usesOfRivals counts what depends on the functions in a JSON array.
	usesOfRivals = `(
		SELECT count(*)::text FROM jsonb_to_recordset(current_setting('tidemark_copy.rivals')::jsonb) r (schema text, name name, types text, defaults int)
		JOIN pg_proc p ON pronamespace = to_regnamespace(schema) AND proname = name AND oidvectortypes(proargtypes) = types AND defaults IS NULL
		JOIN pg_depend ON (refclassid, refobjid) = (p.tableoid, p.oid))`
)

// PostgreSQL reads a relation's columns from the positive numbers, so a hidden one has a number below those of the system's columns. From
// 18 on, it also looks up the column of each NOT NULL constraint.
const (
	hideColumns = `
		WITH later AS (SELECT attrelid AS relid, attnum AS first FROM pg_attribute
		               WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped ORDER BY attnum OFFSET $2 LIMIT 1),
		columns AS (UPDATE pg_attribute SET attnum = -100 - attnum FROM later WHERE attrelid = relid AND attnum >= first),
		not_nulls AS (UPDATE pg_constraint SET contype = 'N' FROM later WHERE conrelid = relid AND contype = 'n' AND conkey[1] >= first)
		UPDATE pg_class SET relnatts = first - 1 FROM later WHERE oid = relid`
	showColumns = `
		WITH columns AS (UPDATE pg_attribute SET attnum = -100 - attnum WHERE attrelid = to_regclass($1) AND attnum < -100 RETURNING attnum),
		not_nulls AS (UPDATE pg_constraint SET contype = 'n' WHERE conrelid = to_regclass($1) AND contype = 'N')
		UPDATE pg_class SET relnatts = relnatts + (SELECT count(*) FROM columns) WHERE oid = to_regclass($1)`
)

// queue has run queue the statements, between the changes to the catalog and their undoing.
func (p passage) queue(statements *pgx.Batch, w way, run func(sql string)) {
	for _, c := range p.Valid {
		defer statements.Queue(markValid, c.Name, c.Of)
	}
	for _, c := range p.Inherited {
		defer statements.Queue(markInherited, c.Table, c.Name)
	}
	for _, t := range p.Switched {
		defer statements.Queue(switchTrigger, t.Of, t.Name, t.Enabled)
	}
	for _, f := range p.Fields {
		defer f.queue(statements)
	}
	for _, o := range p.Operators {
		statements.Queue(moveOperator, o.Name, o.Types, o.Schema, "pg_catalog")
		defer statements.Queue(moveOperator, o.Name, o.Types, "pg_catalog", o.Schema)
	}
	if len(p.Rivals) > 0 {
		// A call that finds a rival raises no error of itself.
		statements.Queue(`SELECT set_config('tidemark_copy.rivals', $1::jsonb::text, true)`, p.Rivals)
		statements.Queue(`SELECT set_config('tidemark_copy.uses', ` + usesOfRivals + `, true)`)
		defer statements.Queue(`DO $$ BEGIN
			IF current_setting('tidemark_copy.uses') <> ` + usesOfRivals + ` THEN
				RAISE ambiguous_function USING MESSAGE = 'a call would find another function of its name than on the primary';
			END IF; END $$`)
	}
	for i, r := range p.Rivals {
		if change := `UPDATE pg_proc SET pronargdefaults = $4 WHERE` + isFunction; w.hideRivals && r.Defaults > 0 {
			statements.Queue(change, r.Schema, r.Name, r.Types, 0)
			defer statements.Queue(change, r.Schema, r.Name, r.Types, r.Defaults)
		} else if rename := `UPDATE pg_proc SET proname = $4 WHERE` + isFunction; w.hideRivals {
			hidden := "tidemark_hidden_" + strconv.Itoa(i)
			statements.Queue(rename, r.Schema, r.Name, r.Types, hidden)
			defer statements.Queue(rename, r.Schema, hidden, r.Types, r.Name)
		}
	}
	for i, c := range p.Casts {
		c.queueLoan(statements, uint32(i+1))
		defer c.queueReturn(statements, uint32(i+1))
	}
	if w.weakenCasts {
		for _, c := range p.Implicit {
			statements.Queue(setCastContext, c.Source, c.Target, "a")
			defer statements.Queue(setCastContext, c.Source, c.Target, "i")
		}
	}
	for _, r := range p.Rows {
		statements.Queue(hideColumns, r.Relation, r.Columns)
		defer statements.Queue(showColumns, r.Relation)
	}
	run(p.withOperatorsMoved())
}

// withOperatorsMoved gives the statements with pg_catalog for the schema, wherever they do spell out one of the operators.
func (p passage) withOperatorsMoved() string {
	return rewrite(p.sql, true, func(terms []term) []term {
		for i := range terms {
			if !startsWith(terms[i:], "OPERATOR", "(") {
				continue
			}
			var name strings.Builder
			printTerms(&name, terms[i+1].inner, true)
			if slices.ContainsFunc(p.Operators, func(o operator) bool { return o.Schema+"."+o.Name == name.String() }) {
				name := name.String()
				terms[i+1].inner = []term{{text: "pg_catalog" + name[strings.LastIndex(name, "."):]}}
			}
		}
		return terms
	})
}
