package extension_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Debian's PostgreSQL skips nothing here. These are for one that was built from source, as one with assertions is.

func skipUnlessBuiltWith(t *testing.T, library string) {
	install, err := pgserver.Find()
	pgtest.Must(t, err)
	options, err := install.Command("pg_config", "--configure").Output()
	pgtest.Must(t, err)
	if !strings.Contains(string(options), "--with-"+library) {
		t.Skipf("this PostgreSQL was built without %s", library)
	}
}

// skipIfTheDecoderAsserts is for tests that roll schema changes back to a savepoint. They meet the flaw of PostgreSQL's that
// savepoints.c works round, and the decoder asserts against it before any plugin is called.
func skipIfTheDecoderAsserts(t *testing.T, conn *pgx.Conn) {
	if commitAsk(t, conn, `SELECT current_setting('debug_assertions')::bool AND current_setting('server_version_num')::int < 150020`) == "t" {
		t.Skip("before 15.20, a build with assertions fails one of its own here")
	}
}
