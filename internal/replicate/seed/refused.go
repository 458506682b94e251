package seed

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// RowRefused is the code for a row on the primary that no standby could store. It is older than Tidemark's checks, or than a
// change to a function. The copy goes on once it has been mended or deleted.
const RowRefused problem.Code = "row_refused"

// SQLSTATEs.
const (
	featureNotSupported = "0A000"
	uniqueViolation     = "23505"
	exclusionViolation  = "23P01"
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
	return place.check(ctx, conn, piece.Pages)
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

// IsConflict reports whether an error says that two rows conflict in an index.
func IsConflict(err error) bool {
	code := database.ServerError(err).Code
	return code == uniqueViolation || code == exclusionViolation
}

// RowsMayConflict reports whether a schema has a unique index or an exclusion constraint that calls an application's function.
func RowsMayConflict(schema *wire.CopySchema) bool {
	return slices.ContainsFunc(schema.Steps, func(s *wire.CopyStep) bool {
		enforces := s.Kind == "INDEX" && strings.HasPrefix(s.Sql, "CREATE UNIQUE ") || s.Kind == "CONSTRAINT" && strings.Contains(s.Sql, " EXCLUDE USING ")
		return enforces && qualifiedCall.MatchString(s.Sql)
	})
}

// forgetIfConflicting has the next attempt copy a table again if two of its rows conflict in an index. They differed for the
// primary, whose entries were made under other settings or by another function. Only a new snapshot can show the operator's mend.
func (c *copier) forgetIfConflicting(ctx context.Context, cause error) error {
	if !IsConflict(cause) {
		return cause
	}
	e := database.ServerError(cause)
	statements := c.Term.Statements()
	statements.Queue(`
		UPDATE tidemark.copy_pieces SET sum = NULL WHERE table_id IN (
			SELECT id FROM tidemark.tables WHERE relid = to_regclass(format('%I.%I', $1::text, $2::text)))`, e.SchemaName, e.TableName)
	if err := c.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	_, _ = c.client.Release(ctx, &wire.SeedRelease{Twin: c.TwinID, Failed: true}) // it only puts off the next snapshot
	return problem.New(RowRefused, "could not copy %s.%s: two rows conflict in %q under its owner's settings. %s", e.SchemaName, e.TableName, e.ConstraintName, e.Detail).
		WithHint("On the primary, update or delete one of them, or give the index's function a SET clause for the settings that it needs. The copy goes on by itself.")
}
