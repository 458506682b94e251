package spares

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Shadow is a table as the twin's rewrite should leave it. See extension/src/replay/shadows.c.
type Shadow struct {
	table change.TableID
	done  chan struct{}
	// These are set before done is closed, unless it has failed.
	relation uint32
	sum      *checksum.Table
}

func isRewrite(build *wire.Build) bool { return strings.HasPrefix(build.Definition, "/* rewrite */") }

// Shadow gives the one that has been begun for a table in one of these builds, or nil.
func (b *Builder) Shadow(builds []int64, table change.TableID) *Shadow {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, number := range builds {
		if w := b.workers[number]; w != nil && w.shadow != nil && w.shadow.table == table {
			return w.shadow
		}
	}
	return nil
}

// Wait returns once the shadow is complete or has failed. Its builder waits long for no lock, so that takes about as long as a rewrite.
func (s *Shadow) Wait(ctx context.Context) error {
	select {
	case <-s.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// HasFailed does not wait.
func (s *Shadow) HasFailed() bool {
	select {
	case <-s.done:
		return s.sum == nil
	default:
		return false
	}
}

// Holding gives the shadow's relation if its rows have this checksum. Wait must have succeeded.
func (s *Shadow) Holding(sum *checksum.Table) (relation uint32, holds bool) {
	return s.relation, s.sum != nil && s.sum.Digest() == sum.Digest()
}

// castShadow tries again only if a lock was in its way.
func (b *Builder) castShadow(ctx context.Context, build *wire.Build, w *worker) {
	defer close(w.shadow.done)
	for failures := 1; ; failures++ {
		err := b.fillShadow(ctx, build, w.shadow)
		if err == nil || ctx.Err() != nil {
			return
		}
		if code := database.ServerError(err).Code; code != lockNotAvailable || failures == maxFailures || w.rest(ctx) != nil {
			// The error's text may quote a row.
			b.log.Info("could not fill a shadow, so sync points will wait while the table is rewritten", "table_id", build.Table, "sqlstate", code)
			return
		}
	}
}

// fillShadow hashes the rows on a second connection, while the first builds the indexes.
func (b *Builder) fillShadow(ctx context.Context, build *wire.Build, s *Shadow) error {
	var conns [2]*pgx.Conn
	for i := range conns {
		conn, err := connect(ctx, b.server)
		if err != nil {
			return err
		}
		defer database.Close(conn)
		conns[i] = conn
	}
	var relation uint32
	var binding []change.ColumnID
	if err := conns[0].QueryRow(ctx, `SELECT tidemark.make_shadow($1, $2, $3), (SELECT binding FROM tidemark.tables WHERE id = $2)`,
		build.Number, build.Table, build.Definition).Scan(&relation, &binding); err != nil {
		return err
	}
	if _, err := conns[0].Exec(ctx, `SELECT tidemark.fill_shadow($1, $2)`, relation, build.Definition); err != nil {
		return err
	}
	sum := checksum.NewTable(binding)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return history.HashShadow(ctx, conns[1], s.table, relation, b.hashers, sum) })
	group.Go(func() error {
		_, err := conns[0].Exec(ctx, `SELECT tidemark.index_shadow($1, $2)`, relation, build.Definition)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	s.relation, s.sum = relation, sum
	return nil
}
