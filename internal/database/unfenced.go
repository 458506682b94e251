package database

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Unfenced says why a server takes writes to replicated tables without any lease, or is empty if it does not. To let the leases of
// such a server run out stops nothing.
//
// A server with no such table does not count. That is a node which has lost its disk, and a failover is the way past it.
func Unfenced(ctx context.Context, q Querier, excludedSchemas []string) (why string, err error) {
	var exposed, loaded, installed bool
	// pg_settings lists a setting only once the library has defined it, whatever the configuration's files say.
	err = q.QueryRow(ctx, `
		SELECT NOT pg_is_in_recovery() AND EXISTS (
		           SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		           WHERE c.relkind IN ('r', 'p') AND n.nspname !~ '^pg_' AND n.nspname <> ALL ($1)),
		       EXISTS (SELECT FROM pg_settings WHERE name = 'tidemark.database' AND setting = current_database()),
		       EXISTS (SELECT FROM pg_extension WHERE extname = 'tidemark')`,
		append([]string{"information_schema", "tidemark"}, excludedSchemas...)).Scan(&exposed, &loaded, &installed)
	if err != nil || !exposed {
		return "", err
	}
	if !loaded {
		return "It has not loaded Tidemark's library for this database.", nil
	}
	fence := `SELECT current_setting('tidemark.require_enrolment')::boolean`
	if installed {
		fence += ` OR EXISTS (SELECT FROM tidemark.node WHERE armed OR side = 'standby')`
	}
	var fenced bool
	if err := q.QueryRow(ctx, fence).Scan(&fenced); err != nil || fenced {
		return "", err
	}
	return "It is not enrolled, or its disk has never had a lease, and tidemark.require_enrolment is off.", nil
}

// RefuseUnfenced is the error of a command that must not go on beside such a server. action is what it cannot do, and why is from Unfenced.
func RefuseUnfenced(action string, server config.Server, why string) error {
	return problem.New(problem.Refused, "cannot %s: server %q takes writes without a lease, so both clusters could come to take them", action, server.Name).
		WithDetail("%s Nothing was changed.", why).
		WithHint(`If Tidemark was taken out, %s is the only primary: see docs/runbooks/remove.md. Otherwise stop that server, `+
			`or cut it off from applications and from this machine, or give it the library and tidemark.require_enrolment. Then run this again.`, server.Cluster)
}
