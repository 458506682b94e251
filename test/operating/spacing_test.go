package operating

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestAnIdleFleetHasFewSyncPointsAndStillHearsOfAWrite(t *testing.T) {
	d := startWithPayments(t, rig.Options{Nodes: 2})
	pgtest.Eventually(t, "the last 20 sync points span over 2.5 s", func() bool {
		wide, err := trial.Ask[bool](t.Context(), d.Leaders("west")[0].AdminConninfo,
			`SELECT max(u) - min(u) > 2500000 FROM (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 20) last`)
		return err == nil && wide
	})
	d.onEachLeader("east", insertPayment)
	d.awaitPoint()
	d.expectPayments("west", 2)
}
