package apply

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// SchemaChangeFailed is the code for a statement that ran on the primary and fails on the standby.
const SchemaChangeFailed problem.Code = "schema_change_failed"

// RowFailed is the code for a row that the primary stored and the standby cannot, though it holds what the primary held.
const RowFailed problem.Code = "row_failed"

// Stops reports whether a failure with this code will come again at every try, until a person has acted.
func Stops(code problem.Code) bool {
	return code == problem.Diverged || code == SchemaChangeFailed || code == RowFailed
}

// raisedByFunction reports whether an error came from inside an application's function, which can raise any SQLSTATE, ours included.
func raisedByFunction(err error) bool {
	where := database.ServerError(err).Where
	return strings.Contains(where, "applying a delta") && (strings.HasPrefix(where, "PL/") || strings.HasPrefix(where, "SQL "))
}

// quotedRunes bounds how much of a statement goes into an error. "tidemark replace" shows all of it.
const quotedRunes = 200

// FailedStatement is in the chain of a problem.Error with the code SchemaChangeFailed. With RowFailed it has no ID and no SQL.
type FailedStatement struct {
	ID, SQL      string
	Shard, Table string // empty if the statement concerns no table
	Cause        error
	// Committed is the timestamp of the statement's transaction. A row has none, since rows are folded.
	Committed fleet.Timestamp
}

func (f *FailedStatement) Error() string {
	if f.ID == "" {
		return fmt.Sprintf("table %s.%s: %s", f.Shard, f.Table, f.reason())
	}
	sql := strings.Join(strings.Fields(f.SQL), " ")
	if runes := []rune(sql); len(runes) > quotedRunes {
		sql = string(runes[:quotedRunes]) + "..."
	}
	text := fmt.Sprintf("statement %s [%s]", f.ID, sql)
	if f.Table != "" {
		text += fmt.Sprintf(" on table %s.%s", f.Shard, f.Table)
	}
	return text + ": " + f.reason()
}

func (f *FailedStatement) Unwrap() error { return f.Cause }

// reason is the server's own error. Its detail often has the true cause, but that of a broken constraint quotes a row, which
// whoever may run "tidemark status" need not be allowed to see.
func (f *FailedStatement) reason() string {
	e := database.ServerError(f.Cause)
	reason := fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code)
	if e.Detail != "" && !strings.HasPrefix(e.Code, "23") {
		reason += ". " + e.Detail
	}
	return reason
}

// replay runs a logged schema change in the batch's transaction, or what an operator has put in its place.
func (b *batch) replay(ctx context.Context, committed fleet.Timestamp, s change.SchemaChange, text []byte) (err error) {
	id := history.ChangeID(committed, text)
	err = b.sealAndRun(ctx, id, text)
	if e := database.ServerError(err); e.SeverityUnlocalized != "ERROR" || e.Code == database.StaleTerm {
		return err // none, or not the statement's fault
	}

	failure := b.describeFailure(id, s, err)
	failure.Committed = committed
	_, noteErr := b.conn.Exec(ctx, `ROLLBACK`)
	if noteErr == nil {
		_, noteErr = b.conn.Exec(ctx, `SELECT tidemark.note_failed_change($1, $2, $3, $4, $5)`,
			id, int64(committed), text, b.replacements[id], failure.reason())
	}
	what := "the primary's"
	if b.replacements[id] != nil {
		what = "the replacement of"
	}
	return problem.New(SchemaChangeFailed, "could not replay %s %w", what, failure).WithDetail("%v", errors.Join(err, noteErr)).
		WithHint(`Give the standby what it lacks, and the next try succeeds. Or run "tidemark replace --node %s" to replace or skip the statement.`, b.server.Node)
}

// sealAndRun hands the extension a change together with its sealed secrets, which are all that history keeps of those.
func (b *batch) sealAndRun(ctx context.Context, id string, text []byte) (err error) {
	// A failure ends the Applier, so the next one sees any replacement that is given for it.
	if b.replacements == nil {
		if b.replacements, err = history.Replacements(ctx, b.conn); err != nil {
			return err
		}
	}
	if b.replacements[id] != nil {
		if err := b.conn.QueryRow(ctx, `SELECT tidemark.replacement_of($1, $2)`, text, id).Scan(&text); err != nil {
			return err
		}
	}
	if text, err = history.SealChange(text, b.nodeKeys); err != nil {
		return err
	}
	if b.replacements[id] == nil {
		_, err = b.conn.Exec(ctx, `SELECT tidemark.apply_schema_change($1, $2, $3, $4)`, int64(b.term), int64(b.end.U), b.step, text)
	} else {
		_, err = b.conn.Exec(ctx, `SELECT tidemark.apply_replacement($1, $2, $3, $4, $5)`, int64(b.term), int64(b.end.U), b.step, text, id)
	}
	return err
}

// describeFailure finds the statement that failed, since a change can hold several, and the table that it concerns.
func (b *batch) describeFailure(id string, s change.SchemaChange, cause error) *FailedStatement {
	e := database.ServerError(cause)
	f := &FailedStatement{ID: id, SQL: s.SQL, Shard: e.SchemaName, Table: e.TableName, Cause: cause}
	if _, sql, found := strings.Cut(e.Where, "replaying the primary's statement: "); found {
		f.SQL, _, _ = strings.Cut(sql, "\nSQL statement \"SELECT tidemark.apply_schema_change(")
	}
	if schema, table := b.tableOf(s); f.Table == "" && table != "" {
		f.Shard, f.Table = schema, table
	}
	return f
}

var deltaContext = regexp.MustCompile(`(?m)^applying a delta to table .*, whose id is (\d+)$`)

// nameTable adds the table to an error that one of its rows caused. A lack of resources or a cancel is no row's fault.
func (b *batch) nameTable(err error) error {
	e := database.ServerError(err)
	match := deltaContext.FindStringSubmatch(e.Where)
	var id change.TableID
	if match == nil || id.UnmarshalText([]byte(match[1])) != nil || slices.Contains([]string{"40", "53", "57", "58"}, e.Code[:2]) {
		return err
	}
	table := b.state.Definitions[id]
	return problem.New(RowFailed, "could not store a row of %w", &FailedStatement{Shard: table.Schema, Table: table.Name, Cause: err}).
		WithDetail("%s", e.Where).
		WithHint("A function in one of the table's indexes or types fails only on the standby. Give it what it lacks there, and the next try succeeds.")
}
