package pgtest

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// Programs is the installation that the extension was built for, without the extension.
func Programs(t testing.TB) *pgserver.Install {
	t.Helper()
	install, err := pgserver.Find(filepath.Join(BinDir(), "extension"))
	Must(t, err)
	return install
}

// Major is the servers' version, as 15.
func Major(t testing.TB) int {
	t.Helper()
	return Programs(t).Major
}

// Since skips a test of something that came with a later version than the servers'.
func Since(t testing.TB, major int) {
	t.Helper()
	if Major(t) < major {
		t.Skipf("this needs PostgreSQL %d or later", major)
	}
}

// Needs skips a test if the installation lacks one of these extensions or libraries. "make test" installs them all for
// the default installation, so there the test fails instead.
func Needs(t testing.TB, extensions ...string) {
	t.Helper()
	install := Programs(t)
	for _, name := range extensions {
		switch {
		case install.Has(name):
		case install.BinDir == filepath.Dir(pgserver.DefaultConfig):
			t.Fatalf(`%s is not installed: run "make deps-test"`, name)
		default:
			t.Skipf("the PostgreSQL in %s has no %s", install.BinDir, name)
		}
	}
}

// OnlyOnDefault skips a test that makes its own servers from Debian's PostgreSQL 15, unless the build is for that.
func OnlyOnDefault(t testing.TB) {
	t.Helper()
	if Programs(t).BinDir != filepath.Dir(pgserver.DefaultConfig) {
		t.Skip("this needs Debian's PostgreSQL 15")
	}
}
