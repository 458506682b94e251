package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// replay runs one of the itinerary's schema changes, and notes that it has.
//
// A statement that an operator ran by hand on the primary may need something that only that server has. It must not cost the rows, so it is
// left out if it fails. Any other statement has passed on the standby. If it fails here, it may rest on what an operator did there by hand,
// so those remedies are run and it is tried again. A restore that needs none gets none.
func (n *node) replay(ctx context.Context, conn *pgx.Conn, i int) error {
	s, err := change.ParseSchemaChange(n.SchemaChanges[i])
	if err != nil {
		return err
	}
	n.remedies = append(n.remedies, s.Remedies...)
	if s.ByHand || len(n.remedies) > 0 {
		failure, err := n.try(ctx, conn, n.SchemaChanges[i], s.ByHand, i+1)
		if err != nil || failure == nil {
			return err
		} else if s.ByHand {
			n.concede("left out a statement that was run by hand on the primary", "", "statement", s.SQL, "error", failure)
			return nil
		}
		if err := n.runRemedies(ctx, conn, i); err != nil {
			return err
		}
	}
	if err := conn.SendBatch(ctx, n.statementsFor(n.SchemaChanges[i], i+1)).Close(); err != nil {
		// A role that the target has already is taken over by the statement that creates it, but no role can be renamed to it.
		const duplicateObject = "42710"
		if e := database.ServerError(err); e.Code == duplicateObject && e.Routine == "RenameRole" {
			return problem.New(problem.Refused, "cannot replay %q on server %q: %w", s.SQL, n.server.Name, err).
				WithDetail("Roles outlive the database of an earlier restore.").
				WithHint(`Drop that role there, after "SET tidemark.internal = on". Then run the command again, and it goes on.`)
		}
		return fmt.Errorf("could not replay %q: %w", s.SQL, err)
	}
	return nil
}

// statementsFor runs a schema change, and notes that so many of the itinerary's are done.
func (n *node) statementsFor(text []byte, done int) *pgx.Batch {
	statements := &pgx.Batch{}
	statements.Queue(`SELECT tidemark.restore_schema_change($1, $2)`, int64(n.term), text)
	statements.Queue(`UPDATE tidemark.restore SET schema_changes = $1`, done)
	return statements
}

// recallRemedies is for a restore that goes on after so many schema changes.
func (n *node) recallRemedies(done int) {
	n.remedies = nil
	for _, text := range n.SchemaChanges[:done] {
		s, _ := change.ParseSchemaChange(text) // it has been replayed
		n.remedies = append(n.remedies, s.Remedies...)
	}
}

// runRemedies passes over those that fail, as when the primary's schema has their object already.
func (n *node) runRemedies(ctx context.Context, conn *pgx.Conn, done int) error {
	for _, text := range n.remedies {
		if failure, err := n.try(ctx, conn, text, true, done); err != nil {
			return err
		} else if s, _ := change.ParseSchemaChange(text); failure == nil {
			n.concede("ran a statement that was run by hand on the standby, since one of the primary's failed without it", "", "statement", s.SQL)
		}
	}
	n.remedies = nil
	return nil
}

// selectDefinitions leaves out what an index changes.
const selectDefinitions = `SELECT md5(coalesce(string_agg((d - 'key' - 'splittable')::text, '' ORDER BY d->>'id'), '')) FROM tidemark.definitions() d`

// try takes a schema change back if it fails by its own fault, and gives that failure. One that was run by hand also fails if it alters
// a replicated table, whose rows would no longer fit.
func (n *node) try(ctx context.Context, conn *pgx.Conn, text []byte, byHand bool, done int) (failure, err error) {
	begin, keep, undo := `BEGIN`, `COMMIT`, `ROLLBACK`
	if n.rehearsal != nil {
		begin, keep, undo = `SAVEPOINT attempt`, `RELEASE attempt`, `ROLLBACK TO attempt; RELEASE attempt`
	}
	var before, after string
	statements := &pgx.Batch{}
	statements.Queue(begin)
	if byHand {
		statements.Queue(selectDefinitions).QueryRow(func(row pgx.Row) error { return row.Scan(&before) })
	}
	statements.QueuedQueries = append(statements.QueuedQueries, n.statementsFor(text, done).QueuedQueries...)
	if byHand {
		statements.Queue(selectDefinitions).QueryRow(func(row pgx.Row) error { return row.Scan(&after) })
	}
	switch failure = conn.SendBatch(ctx, statements).Close(); {
	case failure == nil && before == after:
		_, err = conn.Exec(ctx, keep)
		return nil, err
	case failure == nil:
		failure = errors.New("it alters a replicated table")
	case !isStatementsFault(failure):
		return nil, failure
	}
	_, err = conn.Exec(ctx, undo)
	return failure, err
}

// isStatementsFault is false for a lost connection or term, a deadlock, a cancel, and a lack of resources.
func isStatementsFault(err error) bool {
	e := database.ServerError(err)
	const lockNotAvailable = "55P03"
	return e.SeverityUnlocalized == "ERROR" && e.Code != database.StaleTerm && e.Code != lockNotAvailable &&
		!slices.Contains([]string{"40", "53", "57", "58"}, e.Code[:2])
}
