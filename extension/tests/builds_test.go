package extension_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Debian's PostgreSQL skips nothing here. These are for one that was built from source, as one with assertions is.

func skipUnlessBuiltWith(t *testing.T, library string) {
	options, err := pgtest.Programs(t).Command("pg_config", "--configure").Output()
	pgtest.Must(t, err)
	if !strings.Contains(string(options), "--with-"+library) {
		t.Skipf("this PostgreSQL was built without %s", library)
	}
}
