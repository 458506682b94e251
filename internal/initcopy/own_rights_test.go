package initcopy_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The function and the column stand for those of a former release, which a base snapshot may name.
func TestADumpNeedsNoneOfOurObjectsThatOnlyItsServerHad(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE dba`)
	w.primary.Exec(`SET tidemark.internal = on;
		CREATE FUNCTION tidemark.former(int) RETURNS int RETURN 1; ALTER EXTENSION tidemark ADD FUNCTION tidemark.former;
		CREATE TABLE tidemark.former (n int); ALTER EXTENSION tidemark ADD TABLE tidemark.former;
		CREATE TABLE tidemark.set_aside_7 (n int); ALTER EXTENSION tidemark ADD TABLE tidemark.set_aside_7;
		ALTER TABLE tidemark.restore ADD former int; GRANT UPDATE (former, stage) ON tidemark.restore TO dba;
		GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA tidemark TO dba; GRANT SELECT ON ALL TABLES IN SCHEMA tidemark TO dba`)
	dump, err := schema.Describe(t.Context(), w.server("east", w.primary))
	pgtest.Must(t, err)
	for _, step := range dump.Steps {
		if strings.Contains(step.Sql, "set_aside_7") {
			t.Errorf("the twins' dumps would differ in %s", step.Sql)
		}
	}
	w.finish()
	w.mustAgree(`SELECT ARRAY[has_function_privilege('dba', 'tidemark.rows_at'::regproc, 'EXECUTE'),
		has_table_privilege('dba', 'tidemark.set_aside_tables', 'SELECT'), has_column_privilege('dba', 'tidemark.restore', 'stage', 'UPDATE')]`)
}
