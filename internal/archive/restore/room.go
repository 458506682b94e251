package restore

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
)

// A rehearsal never takes the last of a disk, because a server that cannot write its WAL crashes. It does not begin if an estimate
// says that it will not fit. No estimate knows the size of an index or of a compressed value, so it is also watched while it runs.

const (
	// reservedBytes of each disk are left alone. They cover what a rehearsal writes until its guard has noticed.
	reservedBytes = 128 << 20
	// rowOverhead is what PostgreSQL stores with each row.
	rowOverhead = 28
	// PostgreSQL compresses a row that is longer than uncompressedBytes, so the estimate counts no more of it.
	uncompressedBytes = 2 << 10
)

// weigh estimates the bytes that an itinerary's rows take in their tables.
func weigh(ctx context.Context, a *archive.Archive, it *archive.Itinerary, scratch string) (weight int64, err error) {
	weightOf := func(image change.Image) int64 {
		if image == nil {
			return 0
		}
		return int64(min(len(image), uncompressedBytes)) + rowOverhead
	}
	n := &node{Itinerary: it}
	err = fetch(ctx, a, sourcesOf(it, scratch), func(b block) error {
		for _, c := range b.changes {
			id := change.TableID(c.Table)
			if !it.Contents.Definitions[id].IsTable() {
				continue
			}
			if change.Delta(c.Delta).Each(func(p change.Pair) { weight += weightOf(p.New) - weightOf(p.Old) }) != nil {
				return n.inconsistent(id, "A delta cannot be parsed.")
			}
		}
		return nil
	})
	return weight, err
}

// rehearseWithinRoom is rehearse, for rows of the given weight, with both precautions. It may end the rehearsal's session.
func (n *node) rehearseWithinRoom(ctx context.Context, weight int64) error {
	var folder, catalog, transaction string
	var backend, size, free, reserve int64
	if err := n.conn.QueryRow(ctx, `
		SELECT current_setting('data_directory'), catalog, pg_current_xact_id()::text, pg_backend_pid(), pg_database_size(current_database()),
		       tidemark.free_bytes(catalog), greatest($1, 2 * pg_size_bytes(current_setting('wal_segment_size')))
		FROM pg_relation_filepath('pg_catalog.pg_class') catalog`, int64(reservedBytes)).
		Scan(&folder, &catalog, &transaction, &backend, &size, &free, &reserve); err != nil {
		return err
	}
	tables := filepath.Join(folder, filepath.Dir(catalog))
	// The rows are written once as tables, and once as WAL. The present size is the only guide to that of the indexes.
	if need := 2*max(size, weight) + reserve; free < need {
		return fmt.Errorf("the rehearsal may need %d MiB in %s, and that much is not free", need>>20+1, tables)
	}

	guard, err := database.Connect(ctx, n.server, "room guard")
	if err != nil {
		return err
	}
	defer database.Close(guard)
	guarded, stop := context.WithCancel(ctx)
	defer stop()
	verdict := make(chan error, 1)
	go func() {
		_, err := guard.Exec(ctx, `SELECT tidemark.guard_room($1::text::xid8, $2, $3, $4)`,
			transaction, backend, []string{tables, filepath.Join(folder, "pg_wal")}, reserve)
		if err != nil {
			stop() // the rehearsal does not go on without its guard
		}
		verdict <- err
	}()
	err = n.rehearse(guarded)
	n.rehearsal.Close(ctx) // which the guard waits for
	if stopped := <-verdict; stopped != nil && err != nil {
		return fmt.Errorf("the rehearsal was stopped: %w", stopped)
	}
	return err
}
