package database_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOurConnectionsSortPastTheLimitOnTemporaryFiles(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t, "temp_file_limit = 64kB", "work_mem = 64kB")
	conn, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo(pgserver.Superuser)}, "apply")
	pgtest.Must(t, err)
	defer database.Close(conn)
	_, err = conn.Exec(t.Context(), `SELECT count(*) FROM (SELECT md5(i::text) FROM generate_series(1, 50000) i ORDER BY 1) sorted`)
	pgtest.Must(t, err)
}

func TestAKeyWithACapitalIsNotDropped(t *testing.T) {
	for _, conninfo := range []string{"Host=db.example user=tidemark", "postgresql://db.example/payments?SSLMode=verify-full"} {
		if _, err := database.Settings(config.Server{Conninfo: conninfo}, "apply"); err == nil || !strings.Contains(err.Error(), "write its key") {
			t.Errorf("%s gives %v", conninfo, err)
		}
	}
	_, err := database.Settings(config.Server{Conninfo: "host=db.example TimeZone=UTC"}, "apply")
	pgtest.Must(t, err)
}
