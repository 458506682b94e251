package operating

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// metrics scrapes one process.
func (d *deployment) metrics(id string) string {
	for _, p := range d.Processes() {
		if p.ID == id {
			return get(p.MetricsURL)
		}
	}
	d.t.Fatalf("there is no process %s", id)
	return ""
}

func (d *deployment) awaitVerdictOf(id string, verdict status.Verdict) {
	d.t.Helper()
	pgtest.Eventually(d.t, id+" reports "+string(verdict), func() bool { return strings.Contains(d.metrics(id), `verdict="`+string(verdict)+`"`) })
}

// Alerts go by the coordinators' verdict, so there must be a right one in each of these states.
func TestSomeCoordinatorReportsAnEmptiedEtcdAndAMissingStandby(t *testing.T) {
	d := start(t)
	d.awaitPoint()
	pgtest.Eventually(t, "the primary's coordinator leaves the verdict to the standby's", func() bool {
		scraped := d.metrics("coordinator:east-c0")
		return scraped != "" && !strings.Contains(scraped, "tidemark_verdict")
	})

	must(t, d.LoseEtcd(t.Context()))
	d.awaitVerdictOf("coordinator:west-c0", status.StaleEtcd)
	d.tidemark("rebuild", "--yes")
	d.awaitPoint()

	must(t, d.Kill(t.Context(), "east"))
	d.await("the primary is lost", func(r *status.Report) bool { return r.Verdict == status.Lost })
	d.tidemark("failover", "--to", "west", "--yes")
	d.awaitVerdictOf("coordinator:west-c0", status.NoStandby)
}
