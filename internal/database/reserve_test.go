package database_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestSpareLanesAreTakenOnlyFromWhatIsReserved(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, "superuser_reserved_connections = 33").Connect("postgres")
	for agent, want := range map[config.Agent]int{{CopyWorkers: 4}: 2, {CopyWorkers: 8}: 0, {CopyWorkers: 1}: 4, {CopyWorkers: 1, ApplyWorkers: 2}: 0} {
		if spare, err := database.SpareLanes(t.Context(), conn, agent); spare != want || err != nil {
			t.Errorf("%+v gets %d spare lanes, not %d: %v", agent, spare, want, err)
		}
	}
}
