package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAChangeByHandIsNotedWhateverItsSessionIsCalled(t *testing.T) {
	w := startSchemaTwins(t)
	const notes = `SELECT count(*) FROM tidemark.hand_changes`
	for _, s := range []*pgtest.Server{w.primary, w.standby} {
		own, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo(pgserver.Superuser)}, "repair")
		pgtest.Must(t, err)
		defer database.Close(own)
		w.exec(own, `DELETE FROM tidemark.hand_changes`, `CREATE FUNCTION public.fee() RETURNS int RETURN 1`)
		w.expect(own, notes, "0")
		w.exec(s.Connect(pgserver.Superuser), `SET application_name = 'tidemark repair'`, `SET tidemark.internal = on`,
			`CREATE OR REPLACE FUNCTION public.fee() RETURNS int RETURN 2`)
		w.expect(own, notes, "1")
	}
}
