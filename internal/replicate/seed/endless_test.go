package seed_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The tests in this file are of copies that used to go on for ever.

func TestACopyEndsTheReadersInItsWay(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t AS SELECT 1 n`)
	w.finish()
	// A new copy empties the history, and then drops the table. The third session is in the way of neither.
	for _, sql := range []string{`BEGIN; SELECT FROM tidemark.history`, `BEGIN; SELECT FROM t`} {
		_, err := w.standby.Connect(pgserver.Superuser).Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	bystander := w.standby.Connect(pgserver.Superuser)
	_, err := bystander.Exec(t.Context(), `BEGIN; SELECT FROM pg_class`)
	pgtest.Must(t, err)

	pgtest.Must(t, seed.Request(t.Context(), w.admin, 1))
	copied := make(chan error, 1)
	go func() { copied <- w.run(1 << 30) }()
	pgtest.Eventually(t, "the copy ends", func() bool { return len(copied) > 0 })
	pgtest.Must(t, <-copied)
	pgtest.Must(t, bystander.Ping(t.Context()))
	w.mustBeEqual()
}
