package scan

import (
	"context"
	"io"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
)

// keysPerFetch bounds the rows that are fetched under one snapshot. Each has a large value, so they are few.
const keysPerFetch = 32

// fetchMoved reads again the rows with large values that were updated while the pieces were read. Such an update may take a
// value from a page that is still to be read to one that has been, or the other way, and its record leaves the value out.
//
// This trusts the primary key's index for those rows alone. If the index misses one, the table's sum comes out wrong.
func (s *Scan) fetchMoved(ctx context.Context, r *reading) error {
	afterPages := r.last
	if err := s.source.await(ctx, afterPages.through); err != nil || !s.notes.hasMoved(r.table) {
		return err
	}
	keys := [][]byte{}
	fetch := func(isLast bool) error {
		return s.piece(ctx, r, false, func(_, _ int64) error {
			rows, _ := s.conn.Query(ctx, `SELECT tidemark.pieces(tidemark.key_images($1, $2))`, int64(r.table), keys)
			keys = [][]byte{}
			if err := database.EachDelta(rows, nil, func(delta change.Flow) error {
				size, err := s.notes.add(note{table: r.table, reading: r.number, kind: fetched}, delta)
				s.owed += size
				return err
			}); err != nil || !isLast {
				return err
			}
			return s.source.noteUnpublished(ctx, r)
		})
	}
	for part := range partitionCount {
		texts := map[fingerprint]extent{}
		if err := s.notes.each(part, func(n *note) {
			if n.table == r.table && n.isKey && r.wasDuring(n, afterPages) {
				texts[n.fingerprint] = n.text
			}
		}); err != nil {
			return err
		}
		for _, text := range texts {
			key, err := io.ReadAll(s.notes.text(text))
			if keys = append(keys, key); err == nil && len(keys) == keysPerFetch {
				err = fetch(false)
			}
			if err != nil {
				return err
			}
		}
	}
	return fetch(true)
}
