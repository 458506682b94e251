// Package indexes builds, in the background, the indexes that replayed statements have declared on large tables.
//
// All that there is to know is in the server's catalogs, and every step of a build is one statement (see
// extension/src/indexes/build.c). So a build goes on after a crash, a leader move or a promotion, and needs no apply term.
package indexes

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// lookEvery is how soon a new index is noticed.
	lookEvery = 250 * time.Millisecond
	// yieldEvery is about how long another session waits for the builder's lock.
	yieldEvery = 20 * time.Millisecond
	// An index whose own build fails is left alone for restFactor times as long as the try took, and at least for leastRest.
	restFactor = 10
	leastRest  = time.Second
)

// Build is an index that is declared, and not built yet.
type Build struct {
	OID          uint32
	Index, Table string
	Error        string // of the last try, if the index itself was at fault
}

// List gives a server's unbuilt indexes, the most urgent first. Those are the ones that apply may need to find rows by, and then
// the ones without which a table would be closed after a failover.
func List(ctx context.Context, q database.Querier) ([]Build, error) {
	rows, _ := q.Query(ctx, `
		SELECT index::oid, index::text, "table"::text, coalesce(error, '') FROM tidemark.index_builds
		ORDER BY EXISTS (SELECT FROM pg_index WHERE indrelid = "table" AND indisvalid AND indisunique), enforces DESC, since`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Build])
}

// errGaveWay ends a build whose lock another session was waiting for.
var errGaveWay = errors.New("another session needs the table")

type builder struct {
	server config.Server
	log    *slog.Logger
	conn   *pgx.Conn // for all but the builds themselves
	resume map[uint32]time.Time
}

// Run builds the server's unbuilt indexes one at a time, until ctx ends or the server is lost. It does the same on either side,
// so a handoff need not interrupt it.
func Run(ctx context.Context, server config.Server, log *slog.Logger) error {
	conn, err := database.ConnectUnsynced(ctx, server, "builds")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	b := &builder{server: server, log: log, conn: conn, resume: map[uint32]time.Time{}}
	for {
		builds, err := b.unbuilt(ctx)
		if err != nil {
			return err
		}
		built, err := b.buildNext(ctx, builds)
		if err == nil && !built {
			err = supervise.Pause(ctx, lookEvery)
		}
		if err != nil {
			return err
		}
	}
}

// unbuilt is List, once the rows of indexes that were dropped or rebuilt meanwhile have been removed. A replica has none to build.
func (b *builder) unbuilt(ctx context.Context) ([]Build, error) {
	var noted bool
	err := b.conn.QueryRow(ctx, `SELECT NOT pg_is_in_recovery() AND EXISTS (SELECT FROM tidemark.unbuilt_indexes)`).Scan(&noted)
	if err != nil || !noted {
		return nil, err
	}
	// A batch that holds one of these rows must not be waited for, since it may be about to wait for another. Going by ctid
	// spares a row that a batch has renewed since this statement began.
	if _, err := b.conn.Exec(ctx, `
		DELETE FROM tidemark.unbuilt_indexes WHERE ctid = ANY (ARRAY(
			SELECT ctid FROM tidemark.unbuilt_indexes WHERE index NOT IN (SELECT index FROM tidemark.index_builds) FOR UPDATE SKIP LOCKED))`); err != nil {
		return nil, err
	}
	return List(ctx, b.conn)
}

// buildNext tries the most urgent index that is not resting, if there is one.
func (b *builder) buildNext(ctx context.Context, builds []Build) (built bool, err error) {
	if len(builds) == 0 {
		clear(b.resume)
	}
	began := time.Now()
	due := slices.IndexFunc(builds, func(build Build) bool { return began.After(b.resume[build.OID]) })
	if due < 0 {
		return false, nil
	}
	next := builds[due]
	failure := b.build(ctx, next.OID)
	e := database.ServerError(failure)
	switch {
	case failure == nil:
		b.log.Info("built an index", "index", next.Index, "took", time.Since(began).Round(time.Millisecond))
		return true, nil
	case errors.Is(failure, errGaveWay) || slices.Contains([]string{"40P01", "57014", "57P01"}, e.Code): // a deadlock, a cancel, or ended by the applier
		b.log.Info("an index build gave way, and will go on", "index", next.Index)
		b.resume[next.OID] = time.Now().Add(leastRest) // the others come first, in case its table stays busy
		return false, nil
	case e.SeverityUnlocalized != "ERROR":
		return false, failure
	}
	if e.Message != next.Error {
		b.log.Warn("could not build an index", "index", next.Index, "error", failure)
	}
	b.resume[next.OID] = time.Now().Add(max(leastRest, restFactor*time.Since(began)))
	_, err = b.conn.Exec(ctx, `UPDATE tidemark.unbuilt_indexes SET error = $2 WHERE index = $1`, next.OID, e.Message)
	return false, err
}

// build takes the steps that are left, on a connection of their own.
func (b *builder) build(ctx context.Context, index uint32) error {
	conn, err := database.Connect(ctx, b.server, "index build")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// A step must not outlive the agent that watches it.
	if _, err := conn.Exec(ctx, `SET client_connection_check_interval = '100ms'`); err != nil {
		return err
	}
	backend, ended := conn.PgConn().PID(), make(chan struct{})
	group, steps := errgroup.WithContext(ctx)
	group.Go(func() error { return b.giveWay(ctx, backend, ended) })
	group.Go(func() error {
		defer close(ended)
		for done := false; !done; {
			if err := conn.QueryRow(steps, `SELECT tidemark.build_index_step($1)`, index).Scan(&done); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// giveWay ends the building backend as soon as another session waits for it. On the standby that is a batch, and every sync point
// waits behind it. On a promoted server it is a migration, and the application's queries do. Autovacuum can wait.
func (b *builder) giveWay(ctx context.Context, backend uint32, ended <-chan struct{}) error {
	for tick := time.Tick(yieldEvery); ; {
		select {
		case <-ended:
			return nil
		case <-tick:
		}
		tag, err := b.conn.Exec(ctx, `
			SELECT pg_terminate_backend($1) FROM pg_stat_get_activity(NULL)
			WHERE CASE WHEN wait_event = 'relation' AND backend_type <> 'autovacuum worker' THEN $1 = ANY (pg_blocking_pids(pid)) END LIMIT 1`, backend)
		if err != nil {
			return err
		}
		if tag.RowsAffected() > 0 {
			return errGaveWay
		}
	}
}
