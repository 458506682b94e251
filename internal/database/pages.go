package database

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A row is hashed when it is applied, and again only when a scan comes by. In between, only PostgreSQL's page checksums keep a byte that
// has changed on disk from being read at a sync point, or promoted. Either cluster may be the standby, so both need them.

// pagesCheckedSQL is false too if the server is told to read on past a page that fails its checksum.
const pagesCheckedSQL = `(current_setting('data_checksums') = 'on' AND NOT current_setting('ignore_checksum_failure')::boolean
    AND NOT current_setting('zero_damaged_pages')::boolean)`

var uncheckedPages = Shortfall{Waiver: config.PageChecksums,
	Fact: "page checksums are off or ignored, so a byte that changes on disk would be read as data",
	Fix: `Stop the server, run "pg_checksums --enable" on its data directory, and start it. Do a node's replicas first, one at a time, and then move its leader. ` +
		`Make a new server with "initdb --data-checksums". Leave ignore_checksum_failure and zero_damaged_pages off.`}

// RequirePageChecksums refuses a server without them, unless the configuration waives them. act is what cannot be done, as in "fill".
func RequirePageChecksums(ctx context.Context, q Querier, cfg *config.Config, server config.Server, act string) error {
	if cfg.Waives(config.PageChecksums) {
		return nil
	}
	var checked bool
	if err := q.QueryRow(ctx, `SELECT `+pagesCheckedSQL).Scan(&checked); checked || err != nil {
		return err
	}
	return problem.New(problem.Refused, "cannot %s server %q: %s", act, server.Name, uncheckedPages.Fact).WithDetail("Nothing was changed.").
		WithHint("%s If its file system checks every block itself, add %s to the list \"waive\" in %s.", uncheckedPages.Fix, config.PageChecksums, cfg.Path)
}
