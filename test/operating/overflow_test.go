package operating

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// startWithTightSlot gives one node. Its slot overflows from 32 MiB on.
func startWithTightSlot(t *testing.T) *deployment {
	return startWithPayments(t, rig.Options{Nodes: 1, Shards: 1, Settings: []string{"max_slot_wal_keep_size = 128MB"}})
}

// overflow returns once east's slot has passed all that has been committed, although no sync point has.
func (d *deployment) overflow() {
	d.t.Helper()
	ctx, primary := d.t.Context(), d.Leaders("east")[0].AdminConninfo
	written, err := trial.Ask[string](ctx, primary, `SELECT pg_current_wal_lsn()::text`)
	must(d.t, err)
	for range 3 {
		must(d.t, trial.Exec(ctx, primary, `SELECT pg_logical_emit_message(false, 'filler', '')`, `SELECT pg_switch_wal()`))
	}
	pgtest.Eventually(d.t, "the slot has passed the commits", func() bool {
		passed, _ := trial.Ask[bool](ctx, primary, `SELECT confirmed_flush_lsn > $1::pg_lsn FROM pg_replication_slots WHERE slot_name = 'tidemark'`, written)
		return passed
	})
}

func (d *deployment) overflowFolder() string {
	return filepath.Join(d.Dir, "archive", "lab", "nodes", "n0", "overflow")
}

// takeOverflowAway moves the objects that the server has records of. The agent may be writing others.
func (d *deployment) takeOverflowAway() (putBack func()) {
	objects, err := trial.Ask[[]string](d.t.Context(), d.Leaders("east")[0].AdminConninfo,
		`SELECT array_agg(name || '.' || part) FROM tidemark.overflow, generate_series(0, parts - 1) part`)
	must(d.t, err)
	move := func(from, to string) {
		for _, name := range objects {
			must(d.t, os.Rename(filepath.Join(from, name), filepath.Join(to, name)))
		}
	}
	move(d.overflowFolder(), d.Dir)
	return func() { move(d.Dir, d.overflowFolder()) }
}

func (d *deployment) awaitNoOverflow() {
	d.t.Helper()
	pgtest.Eventually(d.t, "the overflow is removed", func() bool {
		objects, err := os.ReadDir(d.overflowFolder())
		return err == nil && len(objects) == 0
	})
}

func holdsBackFor(code string) func(*status.Report) bool {
	return func(r *status.Report) bool { return len(r.HoldingBack) > 0 && r.HoldingBack[0].Code == code }
}

func TestATwinWaitsForAnOverflowThatIsMissingAndThenCatchesUp(t *testing.T) {
	d := startWithTightSlot(t)
	must(t, d.Kill(t.Context(), "agent:west-n0", "coordinator:west")) // so that nobody stands in
	d.onEachLeader("east", insertPayment)
	d.overflow()
	putBack := d.takeOverflowAway()
	must(t, d.Mend(t.Context()))
	d.await("the status names the missing objects", holdsBackFor("archive_damaged"))
	putBack()
	d.awaitPoint()
	d.expectPayments("west", 2)
	d.awaitNoOverflow()
}

func TestANewCopyGetsPastAnOverflowThatIsLost(t *testing.T) {
	d := startWithTightSlot(t)
	must(t, d.Kill(t.Context(), "agent:west-n0", "coordinator:west"))
	d.onEachLeader("east", insertPayment)
	d.overflow()
	d.takeOverflowAway()
	must(t, d.Mend(t.Context()))
	d.await("the status names the missing objects", holdsBackFor("archive_damaged"))
	d.tidemark("recopy", "--node", "n0", "--yes", "--accept-unarchived")
	d.awaitPoint()
	d.expectPayments("west", 2)
}

func TestARejoinAsksBeforeItGoesOnWithoutTheOverflow(t *testing.T) {
	d := startWithTightSlot(t)
	point := d.pause()
	d.onEachLeader("east", `INSERT INTO public.payments VALUES ('in the archive')`)
	d.overflow()
	d.onEachLeader("east", `INSERT INTO public.payments VALUES ('in the slot')`)
	putBack := d.takeOverflowAway()
	d.tidemark("failover", "--yes", "--accept-loss", "--point", fmt.Sprint(point))
	report := filepath.Join(d.Dir, "lost.json")
	d.expectRefusal("unreported_writes", "rejoin", "--yes", "--lost-writes", report)
	putBack()
	d.tidemark("rejoin", "--yes", "--lost-writes", report)
	text, err := os.ReadFile(report)
	if must(t, err); strings.Count(string(text), "in the archive") != 1 || strings.Count(string(text), "in the slot") != 1 {
		t.Errorf("the report is %s", text)
	}
	d.awaitPoint()
	d.expectPayments("east", 1)
	d.awaitNoOverflow()
}

// The stream reads where a sequence stood only when it sends a cut, and the primary forgets that once the log has left the slot.
func TestASequencesFormerPositionIsKeptAsLongAsTheOverflow(t *testing.T) {
	d := startWithTightSlot(t)
	d.onEachLeader("east", `CREATE SEQUENCE public.ids; CREATE SEQUENCE public.other`)
	d.awaitPoint()
	must(t, d.Kill(t.Context(), "agent:west-n0", "coordinator:west"))
	d.onEachLeader("east", `SELECT nextval('public.ids') FROM generate_series(1, 77)`)
	d.onEachLeader("east", `ALTER SEQUENCE public.ids RESTART`)
	d.overflow()
	d.onEachLeader("east", `ALTER SEQUENCE public.other RESTART`) // which prunes
	kept, err := trial.Ask[bool](t.Context(), d.Leaders("east")[0].AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.former_positions WHERE value >= 77)`)
	if must(t, err); !kept {
		t.Error("the position is forgotten, although the commits that drew its values have yet to be sent")
	}
}

func TestWithoutAnArchiveACopyThatWouldCostASlotIsRefused(t *testing.T) {
	d := startWithPayments(t, rig.Options{Nodes: 2, Shards: 2, Tune: func(c *config.Config) { c.Archive.URL = "" }})
	primaries := d.Leaders("east")
	setPages := func(pages string) {
		must(t, trial.Exec(t.Context(), primaries[0].AdminConninfo, `UPDATE pg_class SET relpages = `+pages+` WHERE oid = 'public.payments'::regclass`))
	}
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for ctx.Err() == nil {
			_ = trial.Exec(ctx, primaries[1].AdminConninfo, `SELECT pg_logical_emit_message(true, 'filler', repeat('x', 100000)), pg_sleep(0.05)`)
		}
	})
	setPages("2e9") // 16 TB, which takes days
	d.expectRefusal("would lose its slot", "recopy", "--node", "n0", "--yes", "--dry-run")
	setPages("1")
	d.tidemark("recopy", "--node", "n0", "--yes", "--dry-run")

	// Another node that is down does not stand in the way of a copy that is long enough to be judged.
	stop()
	must(t, d.Kill(t.Context(), "east-n1"))
	setPages("20000")
	d.tidemark("recopy", "--node", "n0", "--yes", "--dry-run")
}
