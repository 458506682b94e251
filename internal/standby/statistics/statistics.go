// Package statistics gives the planner of a future primary the statistics that autovacuum does not make.
//
// Autovacuum analyzes a table when enough of its rows have changed. It never analyzes a partitioned table, nor a table just because it has
// gained an index on an expression or a statistics object. On the primary somebody runs ANALYZE for those, which is not replicated. So a
// standby's agent finds such tables by itself, and analyzes them while there is time. It likewise vacuums the tables that have autovacuum
// turned off, since the job that does so runs on the primary.
package statistics

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// The pause after a look is restPerLook times as long as the look took, and at least shortestRest.
	restPerLook  = 100
	shortestRest = 5 * time.Second
	// restPerAnalysis keeps ANALYZE to a fifth of one core.
	restPerAnalysis = 4
	// yieldWithin is how long ANALYZE may keep a schema change waiting, and so the sync points.
	yieldWithin = 20 * time.Millisecond
)

// SQLSTATEs.
const queryCanceled, lockNotAvailable, deadlockDetected = "57014", "55P03", "40P01"

// wantedSQL lists the tables that hold rows and lack statistics, each with a text that says what it lacks.
//
// A parent's statistics are also wanted anew when its rows have grown or shrunk by a quarter, and daily if its children have changed. A
// parent of a foreign table is left out: ANALYZE would wait for another server, where it cannot be cancelled.
const wantedSQL = `
	WITH RECURSIVE tree (root, member) AS (
		SELECT oid, oid FROM pg_class WHERE relhassubclass AND relkind IN ('r', 'p') AND NOT relispartition
		UNION
		SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = member
	), parents AS (
		SELECT root, sum(greatest(reltuples, 0)::float8) FILTER (WHERE relkind = 'r' AND member <> root) AS total,
		       max(pg_stat_get_last_autoanalyze_time(member)) AS changed
		FROM tree JOIN pg_class ON oid = member GROUP BY root HAVING NOT bool_or(relkind = 'f')
	), lacking (relid, what) AS (
		SELECT indrelid, concat(indexrelid, '.', position)
		FROM pg_index JOIN pg_class c ON c.oid = indrelid AND relkind = 'r' AND reltuples > 0, unnest(indkey) WITH ORDINALITY k (number, position)
		WHERE indrelid >= 16384 AND indisvalid AND NOT EXISTS (
			SELECT FROM pg_statistic WHERE starelid = CASE WHEN number = 0 THEN indexrelid ELSE indrelid END
			                           AND staattnum = CASE WHEN number = 0 THEN position ELSE number END)
		UNION ALL
		SELECT stxrelid, x.oid::text FROM pg_statistic_ext x JOIN pg_class c ON c.oid = stxrelid AND reltuples > 0
		WHERE NOT EXISTS (SELECT FROM pg_statistic_ext_data WHERE stxoid = x.oid)
		  AND (NOT relhassubclass OR c.oid IN (SELECT member FROM tree JOIN parents USING (root)))
		UNION ALL
		SELECT root, concat(current_date, ' ', round(ln(total) / ln(1.25))) FROM parents JOIN pg_class c ON c.oid = root
		WHERE total > 0 AND (NOT EXISTS (SELECT FROM pg_statistic WHERE starelid = root AND stainherit)
		                     OR relkind = 'p' AND total NOT BETWEEN reltuples / 1.25 AND reltuples * 1.25
		                     OR changed > coalesce(pg_stat_get_last_analyze_time(root), '-infinity') + interval '1 day')
	)
	SELECT relid, relid::regclass::text, relfilenode::text || ' ' || string_agg(what, ' ' ORDER BY what)
	FROM lacking JOIN pg_class c ON c.oid = relid
	WHERE relpersistence = 'p' AND relnamespace <> 'tidemark'::regnamespace
	  AND relid NOT IN (SELECT root FROM tree EXCEPT SELECT root FROM parents)
	  AND relnamespace::regnamespace::name <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[])
	GROUP BY relid, relfilenode ORDER BY 1`

// neglectedSQL lists a standby's tables that autovacuum would vacuum or analyze, by the server's thresholds, if it were not turned off for
// them or for their out-of-line values. The text changes with each vacuum, and each hour, so one that fails is tried again.
const neglectedSQL = `
	SELECT c.oid, c.oid::regclass::text, concat('vacuum ', pg_stat_get_vacuum_count(c.oid), ' ', date_trunc('hour', now()))
	FROM pg_class c, tidemark.node
	WHERE side = 'standby' AND relkind = 'r' AND relpersistence = 'p' AND relnamespace <> 'tidemark'::regnamespace
	  AND relnamespace::regnamespace::name <> ALL (excluded_schemas::name[])
	  AND coalesce(pg_stat_get_last_vacuum_time(c.oid), '-infinity') < now() - current_setting('autovacuum_naptime')::interval AND EXISTS (
		SELECT FROM pg_class part, pg_options_to_table(part.reloptions)
		WHERE part.oid IN (c.oid, c.reltoastrelid) AND CASE option_name WHEN 'autovacuum_enabled' THEN NOT option_value::boolean END
		  AND greatest(pg_stat_get_dead_tuples(part.oid), pg_stat_get_ins_since_vacuum(part.oid)) >
		      current_setting('autovacuum_vacuum_threshold')::int + current_setting('autovacuum_vacuum_scale_factor')::float8 * greatest(part.reltuples, 0))
	ORDER BY 1`

type wanted struct {
	Relid      uint32
	Name, Lack string
	command    string
}

func listWanted(ctx context.Context, conn *pgx.Conn) (tables []wanted, err error) {
	for _, kind := range []struct{ query, command string }{{neglectedSQL, "VACUUM ANALYZE"}, {wantedSQL, "ANALYZE"}} {
		table := wanted{command: kind.command}
		rows, _ := conn.Query(ctx, kind.query)
		if _, err := pgx.ForEachRow(rows, []any{&table.Relid, &table.Name, &table.Lack}, func() error {
			if !slices.ContainsFunc(tables, func(listed wanted) bool { return listed.Relid == table.Relid }) {
				tables = append(tables, table)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// Keeper looks after one server. The zero Keeper is ready. It is for one goroutine at a time.
type Keeper struct {
	// tried has what each table lacked when it was last analyzed. ANALYZE can fail, or leave something out, such as a partial index with no
	// rows. It is not run again for the same lack.
	tried map[uint32]string
}

// Keep analyzes what lacks statistics, until it fails or ctx ends.
func (k *Keeper) Keep(ctx context.Context, server config.Server, log *slog.Logger) error {
	for {
		looked, _, err := k.round(ctx, server, log)
		if err != nil {
			return err
		}
		if err := supervise.Pause(ctx, max(restPerLook*looked, shortestRest)); err != nil {
			return err
		}
	}
}

// Complete analyzes what still lacks statistics, and returns. It is for a new primary, whose last schema changes Keep may have missed.
func (k *Keeper) Complete(ctx context.Context, server config.Server, log *slog.Logger) error {
	for {
		_, complete, err := k.round(ctx, server, log)
		if err != nil || complete {
			return err
		}
		if err := supervise.Pause(ctx, shortestRest); err != nil {
			return err
		}
	}
}

// round is complete unless some ANALYZE has given way to another session.
func (k *Keeper) round(ctx context.Context, server config.Server, log *slog.Logger) (looked time.Duration, complete bool, err error) {
	conn, err := database.Connect(ctx, server, "statistics")
	if err != nil {
		return 0, false, err
	}
	defer database.Close(conn)
	began := time.Now()
	tables, err := listWanted(ctx, conn)
	if err != nil {
		return 0, false, err
	}
	looked, complete = time.Since(began), true
	tried := map[uint32]string{}
	for _, table := range tables {
		if k.tried[table.Relid] == table.Lack {
			tried[table.Relid] = table.Lack
		}
	}
	k.tried = tried
	for _, table := range tables {
		if tried[table.Relid] != "" {
			continue
		}
		began := time.Now()
		err := analyze(ctx, server, conn, table)
		switch e := database.ServerError(err); {
		case e.Code == queryCanceled || e.Code == lockNotAvailable || e.Code == deadlockDetected:
			complete = false
		case e.SeverityUnlocalized == "ERROR":
			log.Warn("could not analyze a table, so queries may be planned badly once this server is the primary", "table", table.Name,
				"command", table.command, "error", err)
			fallthrough
		case err == nil:
			tried[table.Relid] = table.Lack
		default:
			return looked, false, err
		}
		if err := supervise.Pause(ctx, restPerAnalysis*time.Since(began)); err != nil {
			return looked, false, err
		}
	}
	return looked, complete, nil
}

// analyze gives way as autovacuum does, and sooner: watcher cancels it once any session waits for one of its locks.
func analyze(ctx context.Context, server config.Server, watcher *pgx.Conn, table wanted) error {
	conn, err := database.Connect(ctx, server, "statistics")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// It must not outlive the agent's wish for it, least of all into a promotion.
	if _, err := conn.Exec(ctx, `SET client_connection_check_interval = 100; SET lock_timeout = 100`); err != nil {
		return err
	}
	if table.command != "ANALYZE" { // a vacuum reads the whole table, and so keeps to autovacuum's pace
		if _, err := conn.Exec(ctx, `
			SELECT set_config(replace(name, 'autovacuum_', ''), setting, false) FROM pg_settings
			WHERE name IN ('autovacuum_vacuum_cost_delay', 'autovacuum_vacuum_cost_limit') AND setting <> '-1'`); err != nil {
			return err
		}
	}
	analyzing, stop := context.WithCancel(ctx)
	defer stop()
	pid, done := conn.PgConn().PID(), make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		defer stop() // an ANALYZE that nobody watches must not go on
		for {
			select {
			case <-done:
				return
			case <-time.After(yieldWithin):
			}
			if _, err := watcher.Exec(ctx, `
				SELECT pg_cancel_backend($1) FROM pg_stat_get_activity(NULL)
				WHERE CASE WHEN wait_event_type = 'Lock' THEN $1 = ANY (pg_blocking_pids(pid)) END LIMIT 1`, int32(pid)); err != nil {
				return
			}
		}
	})
	_, err = conn.Exec(analyzing, table.command+" "+table.Name)
	close(done)
	watching.Wait()
	return err
}
