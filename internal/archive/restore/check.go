package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
)

// check builds the indexes that are still off, and hashes every table that has not been hashed as it is now. It gives each
// table's sum if all are the sync point's.
func (n *node) check(ctx context.Context, scanner *scanner) (checksum.Tables, error) {
	off, err := n.indexesOff(ctx)
	if err == nil {
		err = work(ctx, n, off, n.reindex)
	}
	if err != nil {
		return nil, err
	}
	found, err := n.definitions(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := n.conn.Query(ctx, selectExtents)
	extents, err := pgx.CollectRows(rows, pgx.RowToStructByPos[extent])
	if err != nil {
		return nil, err
	}
	var spans []span
	for _, e := range extents {
		spans = append(spans, scanner.begin(e)...)
	}
	for _, s := range spans {
		n.report(func(p *Progress) { p.Total += s.pages })
	}
	if err := work(ctx, n, spans, func(ctx context.Context, conn *pgx.Conn, s span) error {
		defer n.report(func(p *Progress) { p.Done += s.pages })
		return scanner.read(ctx, conn, s)
	}); err != nil {
		return nil, err
	}
	scanner.stop()

	sums := checksum.Tables{}
	for _, e := range extents {
		if s := scanner.scans[e.Table]; s.err != nil {
			return nil, s.err
		} else if s.bytes > 0 {
			sums[e.Table] = s.sum
			found.SetTable(e.Table, s.sum)
			n.result.Rows, n.result.Bytes = n.result.Rows+s.sum.Rows(), n.result.Bytes+s.bytes
		}
	}
	if n.advance != nil {
		if err := n.advance.acceptStored(ctx, n.archive, n.wanted, sums); err != nil {
			return nil, err
		}
	}
	return sums, n.compare(found)
}

// definitions gives the names and columns that the node's tables really have.
func (n *node) definitions(ctx context.Context) (history.Contents, error) {
	found := history.NewContents()
	var text []byte
	rows, _ := n.conn.Query(ctx, `SELECT tidemark.definitions()`)
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		d, err := change.ParseDefinition(text)
		found.Definitions[d.ID] = d
		return err
	})
	return found, err
}

// compare checks what was found against the contents, which are known to add up to the marker's checksum.
func (n *node) compare(found history.Contents) error {
	for id := range n.wanted {
		want, got := n.Contents.Definitions[id], found.Definitions[id]
		if want.String() != got.String() || !slices.Equal(want.Columns, got.Columns) {
			return n.inconsistent(id, "The restored table does not have the name and columns that it had then.")
		}
		if want, got := n.Contents.Tables[id], found.Tables[id]; want != got {
			err := n.inconsistent(id, fmt.Sprintf("It had %d rows with the digest %s. The target stores %d with %s.",
				want.Rows, want.Digest.Short(), got.Rows, got.Digest.Short()))
			if want.Rows == got.Rows {
				return err.WithHint(whoseFault, n.Point)
			}
			return err
		}
	}
	for id := range found.Tables {
		if !n.wanted[id] {
			n.Contents.Definitions[id] = found.Definitions[id]
			return n.inconsistent(id, "The target stores rows of a table that it should not have.")
		}
	}
	n.result.Tables = len(n.wanted)
	return nil
}
