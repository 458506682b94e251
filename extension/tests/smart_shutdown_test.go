package extension_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The session of Tidemark's is idle when the application leaves.
func TestASmartShutdownEndsWithoutAnAgent(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	ctx := t.Context()
	renewer, err := database.Connect(ctx, config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}, "lease")
	pgtest.Must(t, err)
	defer database.Close(renewer)
	application := s.Connect(pgserver.Superuser)
	_, err = application.Exec(ctx, `CREATE EXTENSION IF NOT EXISTS tidemark`)
	pgtest.Must(t, err)

	pgtest.Must(t, s.Install.Run("pg_ctl", "stop", "-D", s.Dir, "--mode=smart", "--no-wait"))
	pgtest.Eventually(t, "the server is stopping", func() bool {
		var stopping bool
		pgtest.Must(t, application.QueryRow(ctx, `SELECT pg_read_file('postmaster.pid') LIKE '%stopping%'`).Scan(&stopping))
		return stopping
	})
	// The worker looks once a second. If it is late, this shows less, and does not fail.
	_, err = application.Exec(ctx, `SELECT pg_sleep(1.5)`)
	pgtest.Must(t, err)
	pgtest.Must(t, renewer.Ping(ctx))

	pgtest.Must(t, application.Close(ctx))
	pgtest.Eventually(t, "the server has stopped", func() bool {
		_, err := os.Stat(filepath.Join(s.Dir, "postmaster.pid"))
		return os.IsNotExist(err)
	})
}
