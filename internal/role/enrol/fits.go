package enrol

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// copyRate is in bytes of a node's tables and indexes a second. It was measured on three cores, so a forecast errs on the long side.
	copyRate = 35 << 20
	// walSample is how long the primary's WAL is watched. A copy that is shorter than that is not judged.
	walSample = 2 * time.Second
)

// RequireCopyFits refuses a copy of some nodes during which a slot of the primary would be lost.
//
// No sync point moves any slot during a copy. With an archive the log overflows into that, so there is nothing to check.
func RequireCopyFits(ctx context.Context, cfg *config.Config, role fleet.Role, copied []fleet.NodeName) error {
	if cfg.Archive.URL != "" {
		return nil
	}
	primary := cfg.Cluster(role.Primary)
	var lasts time.Duration
	for _, node := range copied {
		conn, _, err := database.ConnectLeader(ctx, primary.Node(node), "copy forecast")
		if err != nil {
			return err
		}
		var bytes int64
		// By the catalog's counts, since a table's true size needs its lock.
		err = conn.QueryRow(ctx, `
			SELECT coalesce(sum(relpages), 0) * current_setting('block_size')::int FROM pg_class
			WHERE relpersistence = 'p' AND oid >= 16384 AND relnamespace::regnamespace::text <> ALL ($1)`,
			append([]string{"tidemark"}, cfg.ExcludeSchemas...)).Scan(&bytes)
		if database.Close(conn); err != nil {
			return err
		}
		lasts = max(lasts, time.Duration(bytes/copyRate)*time.Second)
	}
	if lasts < walSample {
		return nil
	}
	return each(role.Nodes, func(_ int, node fleet.NodeName) error { return requireSlotLasts(ctx, primary.Node(node), lasts) })
}

func requireSlotLasts(ctx context.Context, node config.Node, lasts time.Duration) error {
	conn, server, err := database.ConnectLeader(ctx, node, "copy forecast")
	if problem.Has(err, problem.Unreachable) {
		return nil // Sync points wait for that node in any case, and the copy can use the time.
	} else if err != nil {
		return err
	}
	defer database.Close(conn)
	var before, after, limit int64
	const position = `SELECT (pg_current_wal_lsn() - '0/0')::bigint, pg_size_bytes(current_setting('max_slot_wal_keep_size'))`
	began := time.Now()
	if err := conn.QueryRow(ctx, position).Scan(&before, &limit); err != nil || limit < 0 {
		return err
	}
	if err := supervise.Pause(ctx, walSample); err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, position).Scan(&after, &limit); err != nil {
		return err
	}
	rate := float64(after-before) / time.Since(began).Seconds()
	if needed := rate * lasts.Seconds(); limit >= 0 && needed > float64(limit) {
		return problem.New(problem.Refused, "cannot begin the copy: server %q would lose its slot before it ends", server.Name).
			WithDetail("The copy may take %v. That server writes %s of WAL a second, so its slot would need %s, and may keep %s. Nothing was changed.",
				lasts, humanize.IBytes(uint64(rate)), humanize.IBytes(uint64(needed)), humanize.IBytes(uint64(limit))).
			WithHint("Raise max_slot_wal_keep_size there, or copy at a quieter time. With an archive and format 4, the log goes there instead.")
	}
	return nil
}
