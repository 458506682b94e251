package subscribers

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOnlyAFailoverLeavesOutAPublicationForTheAgeOfItsList(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	conn := s.Connect("postgres")
	s.Exec(`INSERT INTO tidemark.twin_publications VALUES ('everything', 'postgres', 'FOR ALL TABLES', 1)`)
	role := fleet.Role{Base: fleet.Marker{U: fleet.Timestamp(time.Minute.Microseconds())}}.Upgrade()
	for _, role.Diverged = range []bool{false, true} {
		pgtest.Must(t, Open(t.Context(), conn, slog.New(slog.DiscardHandler), nil, role))
		var made bool
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_publication)`).Scan(&made))
		if made == role.Diverged {
			t.Errorf("with a failover: %v, the publication was made: %v", role.Diverged, made)
		}
	}
}
