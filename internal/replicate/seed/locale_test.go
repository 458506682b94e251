package seed_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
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
