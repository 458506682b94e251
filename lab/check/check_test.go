package check_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/tidemark-db/tidemark/lab/check"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestShortFormOfEveryScenario(t *testing.T) {
	t.Parallel()
	for _, scenario := range check.Scenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			labtest.TakeTurn(t)
			// Not t.TempDir: the servers' user must be able to reach it, and it outlives a failure.
			dir, err := os.MkdirTemp("", "tidemark-check-")
			pgtest.Must(t, err)
			pgtest.Must(t, os.Chmod(dir, 0o755))
			seed := rand.Uint64N(1 << 32)
			report, err := check.Play(t.Context(), scenario, check.Options{
				Dir: dir, BinDir: pgtest.BinDir(), Seed: seed, Extent: scenario.Short, Log: t.Output(),
			})
			t.Log(report)
			if err != nil || report.Violations > 0 || report.PointsChecked == 0 {
				t.Fatalf("%d violations, error %v. The record and the logs are in %s. To replay:\n  bin/tidemark-lab check --scenario %s --short --seed %d",
					report.Violations, err, dir, scenario.Name, seed)
			}
			pgtest.Must(t, os.RemoveAll(dir))
		})
	}
}
