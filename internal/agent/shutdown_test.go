package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASmartShutdownWaitsForApplicationsAndNotForTidemark(t *testing.T) {
	s := pgtest.Start(t)
	ctx := t.Context()
	server := config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}
	renewer, err := database.Connect(ctx, server, "lease")
	pgtest.Must(t, err)
	defer database.Close(renewer)
	page, err := database.Connect(ctx, server, "health")
	pgtest.Must(t, err)
	defer database.Close(page)
	application := s.Connect(pgserver.Superuser)
	_, err = page.Exec(ctx, endOwnSessions)
	pgtest.Must(t, err)

	pgtest.Must(t, s.Install.Run("pg_ctl", "stop", "-D", s.Dir, "--mode=smart", "--no-wait"))
	pgtest.Eventually(t, "the server is stopping", func() bool {
		var stopping bool
		pgtest.Must(t, application.QueryRow(ctx, `SELECT pg_read_file('postmaster.pid') LIKE '%stopping%'`).Scan(&stopping))
		return stopping
	})
	_, err = page.Exec(ctx, endOwnSessions)
	pgtest.Must(t, err)
	pgtest.Must(t, renewer.Ping(ctx))

	pgtest.Must(t, application.Close(ctx))
	pgtest.Eventually(t, "the server has stopped", func() bool {
		_, _ = page.Exec(ctx, endOwnSessions)
		_, err := os.Stat(filepath.Join(s.Dir, "postmaster.pid"))
		return os.IsNotExist(err)
	})
}
