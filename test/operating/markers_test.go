package operating

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// trimAfter waits for more sync points, and removes from etcd all but the last few, as the coordinator does after 2,000.
// It gives the first that is left.
func (d *deployment) trimAfter(points uint64) (kept uint64) {
	kept = d.awaitPoint().Point
	for end := kept + points; kept < end; { // each step has the whole patience, for a busy machine's sake
		r := d.await("more sync points are published", func(r *status.Report) bool { return r.Point >= min(kept+100, end) })
		if kept = r.Point; kept < end { // an idle fleet would have an eighth as many
			d.onEachLeader(string(r.Primary), `CREATE TABLE IF NOT EXISTS public.ticks (n int); INSERT INTO public.ticks VALUES (1)`)
		}
	}
	cfg, err := config.Load(d.ConfigPath())
	must(d.t, err)
	operator, err := transport.New(cfg, "operator")
	must(d.t, err)
	defer operator.Close()
	etcd, err := store.Open(cfg, "", operator)
	must(d.t, err)
	defer etcd.Close()
	pgtest.Eventually(d.t, "every node has stored them, and etcd is trimmed", func() bool {
		for _, node := range d.Leaders(string(d.awaitPoint().Standby)) {
			if stored, _ := trial.Ask[uint64](d.t.Context(), node.AdminConninfo, `SELECT max(number) FROM tidemark.markers`); stored < kept {
				return false
			}
		}
		return etcd.TrimMarkers(d.t.Context(), kept) == nil
	})
	return kept
}

// awaitListing waits for a condition on what a node lists, and fails at once if that ever has a gap.
func (d *deployment) awaitListing(node rig.Server, condition string) {
	d.t.Helper()
	pgtest.Eventually(d.t, node.Name+" lists sync points with "+condition, func() bool {
		seen, err := trial.Ask[[]bool](d.t.Context(), node.AdminConninfo,
			`SELECT ARRAY[max(number) - min(number) + 1 > count(*), `+condition+`] FROM tidemark.sync_points HAVING count(*) > 0`)
		if err == nil && seen[0] {
			d.t.Fatalf("%s lists sync points with a gap", node.Name)
		}
		return err == nil && seen[1]
	})
}

func TestANodeThatLostItsDiskGetsTheMarkersThatEtcdHasTrimmed(t *testing.T) {
	start(t).loseDiskAndAwaitMarkers()
}

func TestWithNoArchiveTheTrimmedMarkersComeFromTheOtherNodes(t *testing.T) {
	emptied := startTuned(t, func(c *config.Config) { c.Archive.URL = "" }).loseDiskAndAwaitMarkers()
	late, err := trial.Ask[bool](t.Context(), emptied.AdminConninfo, `
		SELECT EXISTS (SELECT FROM tidemark.markers WHERE age(xmin) > (SELECT age(xmin) FROM tidemark.markers WHERE number = 1))`)
	if must(t, err); !late {
		t.Error("the first marker was stored first, so it came from etcd")
	}
}

func (d *deployment) loseDiskAndAwaitMarkers() rig.Server {
	t, ctx := d.t, d.t.Context()
	kept := d.trimAfter(1050) // more than a page
	intact, emptied := d.Leaders("west")[0], d.Leaders("west")[1]
	must(t, d.EmptyDisk(ctx, "server:"+emptied.Name))
	must(t, d.Mend(ctx))

	markers := fmt.Sprintf(`SELECT md5(string_agg(m::text, ',' ORDER BY number)) FROM tidemark.sync_points m WHERE number <= %d HAVING count(*) = %[1]d`, kept)
	want, err := trial.Ask[string](ctx, intact.AdminConninfo, markers)
	must(t, err)
	d.awaitListing(emptied, `min(number) = 1`)
	pgtest.Eventually(t, "the node has every marker, and knows that it has", func() bool {
		got, _ := trial.Ask[string](ctx, emptied.AdminConninfo, markers+` AND (SELECT first_point FROM tidemark.copy) = 1`)
		return got == want
	})
	d.awaitPoint()
	d.tidemark("verify")
	return emptied
}

func TestAFormerPrimaryListsNoGapThoughItLeadsAgainBeforeItHasFilledIt(t *testing.T) {
	d := start(t)
	node := d.Leaders("west")[0]
	admin := d.connect(node.AdminConninfo)
	d.exec(admin, `SET tidemark.internal = on`)
	d.awaitPoint()
	d.tidemark("switchover", "--yes")
	kept := d.trimAfter(50)
	d.exec(admin, fmt.Sprintf(`ALTER TABLE tidemark.markers ADD CONSTRAINT held CHECK (number <> %d)`, kept-10))

	for range 2 {
		d.tidemark("switchover", "--yes")
		d.awaitListing(node, fmt.Sprintf(`max(number) > %d`, d.awaitPoint().Point))
		d.tidemark("switchover", "--yes")
		d.trimAfter(20)
	}
	d.tidemark("switchover", "--yes")
	d.exec(d.connect(node.AdminConninfo), `SET tidemark.internal = on; ALTER TABLE tidemark.markers DROP CONSTRAINT held`)
	d.awaitListing(node, fmt.Sprintf(`min(number) = 1 AND max(number) > %d`, d.awaitPoint().Point))
	d.tidemark("verify")
}
