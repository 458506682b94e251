package resolver

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The extension's parser and ours agree, and no identifier harms the server.
func FuzzIdentifier(f *testing.F) {
	for _, gid := range []string{
		"tidemark:n0:a", "tidemark:n0:", "tidemark::a", "tidemark:n0", "tidemark:", "", "Tidemark:n0:a", "tidemark:n0::", "tidemark:é\n:'\\",
		"tidemark:n0:a@1", "tidemark:n0:a@", "tidemark:n0:a@-1", "tidemark:n0:a@1@2", "@1", "tidemark:n0:a@" + strings.Repeat("9", 18),
		"tidemark:n0:a@" + strings.Repeat("9", 19), "tidemark:n0:" + strings.Repeat("a", 187), "tidemark:n0:" + strings.Repeat("a", 188),
		"tidemark:" + strings.Repeat("n", 5000) + ":a@1",
	} {
		f.Add(gid)
	}
	conn := pgtest.Start(f).Connect("postgres") // it is not enrolled, so it is the home of every name
	f.Fuzz(func(t *testing.T, gid string) {
		_, ours := homeOf(gid)
		if !utf8.ValidString(gid) || strings.Contains(gid, "\x00") {
			return
		}
		_, err := conn.Exec(t.Context(), `SELECT tidemark.require_home($1)`, gid)
		if ours != (err == nil) || err != nil && database.ServerError(err).Code != "22023" {
			t.Fatalf("we accept %q: %v; the extension says: %v", gid, ours, err)
		}
		_, err = conn.Exec(t.Context(), `COMMIT PREPARED $1`, pgx.QueryExecModeSimpleProtocol, gid)
		const noSuchTransaction, tooFarAhead = "42704", "22008"
		if code := database.ServerError(err).Code; code != noSuchTransaction && code != tooFarAhead {
			t.Fatalf("COMMIT PREPARED %q: %v", gid, err)
		}
	})
}
