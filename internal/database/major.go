package database

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// MajorSQL gives the major version of PostgreSQL, such as 15.
const MajorSQL = `current_setting('server_version_num')::int / 10000`

// RequireMajor refuses a server that is about to follow a twin of another major version. The standby repeats a schema change by its text,
// and the same text can leave other rights or constraints in another version.
func RequireMajor(ctx context.Context, q Querier, server fleet.ServerName, twin int32) error {
	var own int32
	if err := q.QueryRow(ctx, `SELECT `+MajorSQL).Scan(&own); err != nil || own == twin {
		return err
	}
	return problem.New(problem.Refused, "cannot fill server %q: it runs PostgreSQL %d, and its twin runs %d", server, own, twin).
		WithHint("Give both the same major version.")
}
