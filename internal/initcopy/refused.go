package initcopy

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// RowRefused is the code for a row on the primary that no standby could store. It is older than Tidemark's checks, or than a
// change to a function. The copy goes on once it has been mended or deleted.
const RowRefused problem.Code = "row_refused"

// SQLSTATEs.
const (
	featureNotSupported  = "0A000"
	serializationFailure = "40001"
)

// Classes of SQLSTATEs.
const (
	transactionRollback   = "40"
	insufficientResources = "53"
	operatorIntervention  = "57"
	systemError           = "58"
)

// refusedRow says from which page of a table on there is such a row.
type refusedRow struct {
	table change.Definition
	page  int64
	end   int64
	cause error
}

func (r *refusedRow) Error() string { return r.problem().Error() }

var rowContext = regexp.MustCompile(`(?m)^checking the row whose ctid is (\(\d+,\d+\))$`)

func (r *refusedRow) problem() error {
	e := database.ServerError(r.cause)
	match := rowContext.FindStringSubmatch(e.Where)
	if match == nil {
		return problem.New(RowRefused, "could not copy %v: %s", r.table, e.Detail).WithHint("%s", e.Hint)
	}
	return problem.New(RowRefused, "could not copy the row of %v whose ctid is '%s': %s", r.table, match[1], e.Detail).
		WithHint("Update or delete that row on the primary, and the copy goes on by itself. %s", e.Hint)
}

// check puts so many pages through the checks of new rows. It gives a *refusedRow if one fails.
func (r refusedRow) check(ctx context.Context, conn *pgx.Conn, pages int64) error {
	_, r.cause = conn.Exec(ctx, `SELECT tidemark.admit_pages($1, $2, $3)`, int64(r.table.ID), r.page, pages)
	if database.ServerError(r.cause).Code == featureNotSupported {
		return &r
	}
	return r.cause
}

// admit finds a bad row here, where its place is known, and before the standby has built an index that would fail on it.
func (s *snapshot) admit(ctx context.Context, conn *pgx.Conn, piece *wire.CopyPiece) error {
	place := refusedRow{table: s.tables[change.TableID(piece.Table)].Definition, page: piece.FirstPage, end: s.plan.Pages[piece.Table]}
	err := place.check(ctx, conn, piece.Pages)
	if database.ServerError(err).Code == serializationFailure {
		return problem.New(SnapshotLost, "could not copy %v: %w", place.table, err).
			WithHint("The copy goes on by itself. It ends sooner if migrations wait for it.")
	}
	return err
}

// recheck fails while the rest of the table that stopped the last copy has a bad row. Until then a new snapshot, and another
// copy of that table, would be wasted.
func (s *Service) recheck(ctx context.Context) error {
	last := s.refused.Load()
	if last == nil {
		return nil
	}
	conn, err := database.Connect(ctx, s.server, "copy reader")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// Any other error may mean that the table has gone. The copy itself finds out.
	for rest := *last; rest.page < rest.end && err == nil; rest.page += minPiecePages {
		err = rest.check(ctx, conn, minPiecePages)
	}
	row, found := err.(*refusedRow)
	s.refused.Store(row)
	if found {
		return row.problem()
	}
	return nil
}

// prepareRetry follows the failure of a step that comes after the rows, and gives the error to report.
//
// The cause may be mended on the primary, and only a new snapshot can show that. So the next attempt takes one, and starts from
// nothing if the schema has changed. If the step builds an index, a row may be at fault, so that table is copied again too.
func (c *copier) prepareRetry(ctx context.Context, cause error) error {
	refused, ok := errors.AsType[*schema.RefusedStep](cause)
	e := database.ServerError(cause)
	if !ok || hasClass(e.Code, transactionRollback, operatorIntervention) {
		return cause
	}
	statements := c.Term.Statements()
	statements.Queue(`UPDATE tidemark.copy_snapshots SET handle = rtrim(handle, ` + givenUp + `) || ` + givenUp)
	table := refused.IndexedTable()
	if table != "" && !hasClass(e.Code, insufficientResources, systemError) {
		statements.Queue(`UPDATE tidemark.copy_pieces SET sum = NULL WHERE table_id IN (SELECT id FROM tidemark.tables WHERE relid = to_regclass($1))`, table)
	}
	// Rows can differ for the primary and conflict here, if its entries were made under other settings or by another function. Apply
	// does not enforce an index that calls an application's function, so the next attempt creates it while the table is empty.
	early := schema.IsConflict(cause) && table != "" && refused.CallsFunction()
	if early {
		statements.Queue(`UPDATE tidemark.copy_steps SET before_rows = true WHERE number = $1`, refused.Number())
	}
	if err := c.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	_, _ = c.client.Release(ctx, &wire.SeedRelease{Twin: c.TwinID, Failed: true}) // it only puts off the next snapshot
	if !schema.IsConflict(cause) {
		return cause
	}
	// The detail quotes the rows. It follows the server's own error, so that package redact keeps it from viewers.
	conflict := problem.New(RowRefused, "could not copy %s.%s: two rows conflict in %q under its owner's settings: %v. %s",
		e.SchemaName, e.TableName, e.ConstraintName, e, e.Detail)
	if early {
		return conflict.WithHint("The table is copied again, and the index then takes both. Mend one of them on the primary before a migration rebuilds that index.")
	}
	return conflict.WithHint("On the primary, update or delete one of them. The copy goes on by itself.")
}

func hasClass(code string, classes ...string) bool {
	return slices.ContainsFunc(classes, func(class string) bool { return strings.HasPrefix(code, class) })
}
