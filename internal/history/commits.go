package history

import (
	"cmp"
	"context"
	"io"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Commits are the pages of some batches, oldest first. The connection is busy until Close.
type Commits struct{ rows pgx.Rows }

// ReadCommits starts to read those of the batches above one U, through another.
func ReadCommits(ctx context.Context, q database.Querier, above, through fleet.Timestamp) Commits {
	rows, _ := q.Query(ctx, `SELECT u, tidemark.pieces(records) FROM tidemark.commits WHERE u > $1 AND u <= $2 ORDER BY u, page`, int64(above), int64(through))
	return Commits{rows}
}

// Next gives a page, or a piece of a long one, which is good until the next call. It gives io.EOF at the end.
func (c Commits) Next() (u fleet.Timestamp, page []byte, err error) {
	if !c.rows.Next() {
		return 0, nil, cmp.Or(c.rows.Err(), io.EOF)
	}
	err = c.rows.Scan((*int64)(&u), (*pgtype.DriverBytes)(&page))
	return u, page, err
}

// Close may come before the end.
func (c Commits) Close() { c.rows.Close() }
