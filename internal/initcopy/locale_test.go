package initcopy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestNothingIsCopiedIntoAnotherEncodingOrLocale(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t AS SELECT 1 n`)
	pretend := func(columns string) {
		_, err := w.admin.Exec(t.Context(), `UPDATE pg_database SET `+columns+` WHERE datname = current_database()`)
		pgtest.Must(t, err)
	}
	for _, other := range []string{"encoding = pg_char_to_encoding('SQL_ASCII')", "datcollate = 'C.utf8'"} {
		pretend(other)
		if err := w.run(1 << 30); !problem.Has(err, problem.Refused) || !strings.Contains(fmt.Sprint(err), "encoding or locale") {
			t.Fatalf("with %s the copy gave %v", other, err)
		}
		pretend("encoding = pg_char_to_encoding('UTF8'), datcollate = 'POSIX'") // another name for C
	}
	w.finish()
}

func TestASchemaIsPrintedAlikeWhateverTheServersSettings(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE parent (token bytea DEFAULT 'a', day date); CREATE TABLE child (own int) INHERITS (parent);
		ALTER TABLE parent ADD since date DEFAULT '2030-02-01'`)
	server := w.server("east", w.primary)
	dump := func() string {
		conn := w.connect(server)
		var export string
		_, err := conn.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ")
		pgtest.Must(t, err)
		pgtest.Must(t, conn.QueryRow(t.Context(), "SELECT pg_export_snapshot()").Scan(&export))
		steps, _, err := schema.Dump(t.Context(), server, conn, export, "test")
		pgtest.Must(t, err)
		return fmt.Sprint(steps)
	}
	plain := dump()
	w.primary.Exec(`ALTER DATABASE postgres SET bytea_output = escape; ALTER DATABASE postgres SET quote_all_identifiers = on;
		ALTER DATABASE postgres SET DateStyle = 'SQL, DMY'`)
	if odd := dump(); odd != plain {
		t.Fatalf("the dump was\n%s\nand is now\n%s", plain, odd)
	}
}
