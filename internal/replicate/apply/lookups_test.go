package apply

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestFindingLookupTablesDoesNotGrowWithTheSquareOfTablesSetAside(t *testing.T) {
	t.Parallel()
	const tables = 300
	conn := pgtest.Start(t, "autovacuum = off").Connect(pgserver.Superuser)
	_, err := conn.Exec(t.Context(), `SET tidemark.internal = on; ANALYZE pg_depend`)
	pgtest.Must(t, err)
	pagesRead := func() int {
		var plans []struct {
			Plan struct {
				Pages int `json:"Shared Hit Blocks"`
			}
		}
		pgtest.Must(t, conn.QueryRow(t.Context(), "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) "+lookupTables).Scan(&plans))
		return plans[0].Plan.Pages
	}
	before := pagesRead()
	_, err = conn.Exec(t.Context(), fmt.Sprintf(`DO $$ BEGIN FOR i IN 1 .. %d LOOP
		EXECUTE format('CREATE TABLE tidemark.aside_%%s (); ALTER EXTENSION tidemark ADD TABLE tidemark.aside_%%1$s', i); END LOOP; END $$`, tables))
	pgtest.Must(t, err)
	if after := pagesRead(); after > before+tables {
		t.Fatalf("it read %d pages, and %d before there were %d more tables", after, before, tables)
	}
}
