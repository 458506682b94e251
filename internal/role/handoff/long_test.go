package handoff_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// One long row was published and is undone by the fork, so the twin hands it over. The other is only in the old primary's log.
func TestARejoinListsAndUndoesLongRowsWithinItsMemory(t *testing.T) {
	const length, budgetMiB = 100_000_000, 512
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.run("east", 0, "CREATE TABLE public.scans (id int PRIMARY KEY, body text)")
	o.awaitPoint("east")
	point := o.head()
	insert := func(id int) {
		o.awaitWrite("east", 0, fmt.Sprintf("INSERT INTO public.scans VALUES (%d0, 'short'), (%[1]d, repeat('%[1]d', %d)) ON CONFLICT DO NOTHING", id, length))
	}
	insert(1)
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	insert(2)
	o.insist(fmt.Sprint("failover --yes --to west --accept-loss --point ", point.Number))
	pgtest.Must(t, o.Mend(ctx))

	peak := trial.WatchAgentMemory(o.Lab)
	defer peak()
	path := filepath.Join(t.TempDir(), "lost.jsonl")
	if out := o.must("rejoin --yes --json --lost-writes " + path); strings.Contains(out, "recopied") {
		t.Fatalf("the rejoin needed a copy: %s", out)
	}
	t.Logf("the agents peaked at %v MiB", peak())
	if peak() > budgetMiB {
		t.Error("that is over their budget")
	}
	report, err := os.ReadFile(path)
	pgtest.Must(t, err)
	for _, id := range []string{"1", "2"} {
		for _, row := range []string{`{"body":"short","id":"` + id + `0"}`, `{"body":"` + strings.Repeat(id, length) + `","id":"` + id + `"}`} {
			if !strings.Contains(string(report), row) {
				t.Errorf("the report lacks %.40s", row)
			}
		}
	}
	if left := o.ask("east", 0, "SELECT count(*) FROM public.scans"); left != 0 {
		t.Errorf("%d lost rows are still there", left)
	}
}
