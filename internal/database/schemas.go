package database

import "context"

// Schemas lists the database's schemas, other than PostgreSQL's own and Tidemark's.
func Schemas(ctx context.Context, q Querier) (names []string, err error) {
	err = q.QueryRow(ctx, `SELECT ARRAY(SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'tidemark'))`).Scan(&names)
	return names, err
}
