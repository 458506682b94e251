package database

import "context"

// The major versions of PostgreSQL that Tidemark runs on.
const OldestMajor, NewestMajor = 15, 18

// Majors are the major versions of PostgreSQL that a server and its twin run. Twin is the server's own until an agent says otherwise.
type Majors struct{ Own, Twin int32 }

// Differ reports whether the server holds its statements to what both versions take.
func (m Majors) Differ() bool { return m.Own != m.Twin }

// ReadMajors asks a server.
func ReadMajors(ctx context.Context, q Querier) (m Majors, err error) {
	err = q.QueryRow(ctx, `
		SELECT major, coalesce(twin, major) FROM tidemark.versions, (SELECT current_setting('server_version_num')::int / 10000) s (major)`).Scan(&m.Own, &m.Twin)
	return m, err
}
