package schema

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestNamesFromAnotherVersionAreNotPairedByPlaceInAGroupedQuery(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t).Connect(pgserver.Superuser)
	var major int
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT current_setting('server_version_num')::int / 10000`).Scan(&major))
	for _, c := range []struct {
		major       int
		group, want string
	}{
		{major, "GROUP BY 1, 2, 3", "xyz"},
		{major - 1, "", "xyz"},
		{major - 1, "GROUP BY 1, 2, 3", "abz"},
	} {
		statements := &pgx.Batch{}
		statements.Queue(`CREATE OR REPLACE VIEW v AS SELECT (SELECT to_jsonb(r) FROM (SELECT 1 AS a) r) AS a,
			(SELECT to_jsonb(r) FROM (SELECT 1 AS b) r) AS b, (SELECT to_jsonb(q) FROM (SELECT 1 AS c) q) AS c ` + c.group)
		storedFields{Type: "rule", Names: []string{"public", "v", "_RETURN"}, Column: "ev_action", Major: c.major,
			Lists: []fieldList{{"r", []string{"x"}}, {"r", []string{"y"}}, {"q", []string{"z"}}}}.queue(statements)
		pgtest.Must(t, conn.SendBatch(t.Context(), statements).Close())
		var got string
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT jsonb_object_keys(a) || jsonb_object_keys(b) || jsonb_object_keys(c) FROM v`).Scan(&got))
		if got != c.want {
			t.Errorf("with names from version %d, a query with %q has the keys %s, and should have %s", c.major, c.group, got, c.want)
		}
	}
}
