package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestARefillRestoresLongRowsWithinItsMemory(t *testing.T) {
	const budgetMiB = 512
	// One long row of the base stays, one is deleted and one is changed. A segment brings the longest.
	s := startSite(t, rig.Options{}, createFees, `CREATE TABLE public.scans (id int PRIMARY KEY, body text)`,
		`INSERT INTO public.scans SELECT g, repeat(g::text, 5000000) FROM generate_series(1, 3) g`)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	s.write(`DELETE FROM public.scans WHERE id = 2`, `UPDATE public.scans SET body = body || 'x' WHERE id = 3`,
		`INSERT INTO public.scans VALUES (4, 'short'), (5, repeat('5', 150000000)), (6, 'short')`)
	const describe = `SELECT string_agg(id || md5(body), ' ' ORDER BY id) FROM public.scans`
	want := ask[string](s, s.Leaders("east")[0], describe)
	point := s.pointThatNeedsARefill()

	peak := trial.WatchAgentMemory(s.Lab)
	defer peak()
	s.failoverRefills(point)
	t.Logf("the agents peaked at %v MiB", peak())
	if peak() > budgetMiB {
		t.Error("that is over their budget")
	}
	if got := ask[string](s, s.Leaders("west")[0], describe); got != want {
		t.Errorf("the rows are %s, and should be %s", got, want)
	}
}
