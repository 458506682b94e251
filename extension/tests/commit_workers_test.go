package extension_test

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// pglogical gives each of its background workers a Port, as a client's backend has, but with no name of a database in it.
func TestAnotherExtensionsWorkerMayHaveAnEmptyPort(t *testing.T) {
	t.Parallel()
	pgtest.Needs(t, "pglogical")
	s := pgtest.Start(t)
	s.Crash()
	pgtest.Must(t, s.Configure("shared_preload_libraries = 'tidemark, pglogical'"))
	s.Boot()
	pgtest.Eventually(t, "a worker has connected to a database, and left", func() bool {
		log, err := os.ReadFile(s.LogPath())
		pgtest.Must(t, err)
		if strings.Contains(string(log), "Segmentation fault") {
			t.Fatal("a worker crashed")
		}
		return strings.Contains(string(log), "detaching cleanly")
	})
}
