package upgrade

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// T4650: a deployment may have an interval of ten seconds.
func TestSyncPointsMayBeFarApartButMustGoOn(t *testing.T) {
	for published, flows := range map[int]bool{pointsToSee: true, pointsToSee - 1: false} {
		synctest.Test(t, func(t *testing.T) {
			tips := make(chan store.Tip, pointsToSee)
			go func() {
				var tip store.Tip
				for range published {
					time.Sleep(10 * time.Second)
					tip.Number++
					tips <- tip
				}
			}()
			if err := awaitPoint(t.Context(), tips, pointsToSee); flows && err != nil || !flows && !problem.Has(err, problem.Refused) {
				t.Errorf("after %d sync points it gives %v", published, err)
			}
		})
	}
}
