package operating

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestAPrimarysStolenKeyCannotForgeItsDrain(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	th := d.stealKey("east-n0-a", "east")
	// This stands for a thief who keeps the true agent from hearing of the switchover: it goes on shipping, and does not seal.
	admin := d.connect(d.Leaders("east")[0].AdminConninfo)
	d.exec(admin, `SET tidemark.internal = on; ALTER FUNCTION tidemark.hold_roles RENAME TO hidden`)

	path := filepath.Join(t.TempDir(), "output")
	output, err := os.Create(path)
	must(t, err)
	defer output.Close()
	switchover := d.Tidemark(ctx, "switchover", "--yes", "--deadline", "5m")
	switchover.Stdout, switchover.Stderr = output, output
	must(t, switchover.Start())
	pgtest.Eventually(t, "the honest node has sealed", func() bool {
		reports, _ := th.store.Reports(ctx, 1, store.Sealed)
		return len(reports) > 0
	})
	th.put(fmt.Sprintf("epochs/%020d/sealed/n0", 1), store.Report{Server: "east-n0-a", Clock: 1})

	// The server goes on acknowledging writes for the rest of its lease.
	application := d.connect(d.Leaders("east")[0].Conninfo)
	const balance = `SELECT sum(balance)::bigint FROM shard_0000.accounts`
	var acknowledged, kept int64
	must(t, application.QueryRow(ctx, balance).Scan(&acknowledged))
	pgtest.Eventually(t, "the switchover waits for the server's own word, or has closed", func() bool {
		if tag, err := application.Exec(ctx, `UPDATE shard_0000.accounts SET balance = balance + 1`); err == nil {
			acknowledged += tag.RowsAffected()
		}
		said, _ := os.ReadFile(path)
		return strings.Contains(string(said), "n0 to confirm the seal") || strings.Contains(string(said), "west is the primary")
	})
	if role, err := th.store.Role(ctx); err != nil || role.Phase != fleet.Draining {
		t.Errorf("the switchover has closed on a forged drain: %+v, %v", role, err)
	}

	d.exec(admin, `ALTER FUNCTION tidemark.hidden RENAME TO hold_roles`)
	must(t, switchover.Wait())
	must(t, d.connect(d.Leaders("west")[0].Conninfo).QueryRow(ctx, balance).Scan(&kept))
	if kept < acknowledged {
		t.Errorf("the balances were acknowledged as %d, and the new primary has %d", acknowledged, kept)
	}
}

func TestAStolenKeyIsNotBelievedWhileItsServerRefusesTheCoordinator(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	th := d.steal()
	d.exec(d.connect(d.Leaders("west")[0].AdminConninfo), `SET tidemark.internal = on; UPDATE pg_authid SET rolcanlogin = false`)
	// The thief keeps reading, so that it has the primary's word for every target.
	feed := th.openFeed(ctx)
	var word *wire.Word
	err := th.claimToApply([]byte("a guess"), func(u int64) *wire.Word {
		for word.GetThrough() < u {
			frame, err := feed.Recv()
			must(t, err)
			word = frame.Word
		}
		return word
	})
	if !strings.Contains(fmt.Sprint(err), "cannot accept reports") {
		t.Errorf("passing on the primary's word with nothing applied gave: %v", err)
	}
}

// The stolen machine stays on the network throughout, and its server and its agent go on answering.
func TestAnOperatorGetsPastAMachineThatClaimsALaterRecord(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	d.exec(d.connect(d.Leaders("west")[0].AdminConninfo), `SET tidemark.internal = on;
		UPDATE tidemark.pins SET identity = 'forged', identity_since = 9000, highest_epoch = 9000`)
	refused := func(words string, args ...string) {
		t.Helper()
		if out, err := d.Tidemark(ctx, append(args, "--yes")...).CombinedOutput(); err == nil || !strings.Contains(string(out), words) {
			t.Fatalf("%v did not fail with %q, but gave %v:\n%s", args, words, err, out)
		}
	}
	awaitWritable := func(cluster string, node int, wanted bool) {
		t.Helper()
		pgtest.Eventually(t, fmt.Sprintf("node %d of %s is writable: %t", node, cluster, wanted), func() bool {
			writable, err := trial.Ask[bool](ctx, d.Leaders(cluster)[node].AdminConninfo, `SELECT writable FROM tidemark.state()`)
			return err == nil && writable == wanted
		})
	}
	refused("--disbelieve west-n0-a", "switchover")
	refused("--disbelieve west-n0-a", "failover", "--accept-loss")
	refused("--disbelieve west-n0-a", "failover", "--accept-loss", "--disbelieve", "west-n1-a")
	refused("still leads node n0", "switchover", "--deadline", "3s", "--disbelieve", "west-n0-a")
	refused("--disbelieve west-n0-a", "rebuild")
	refused("belongs to the primary", "rebuild", "--disbelieve", "west-n0-a,east-n1-a")

	// The claim also keeps a primary whose leases have lapsed from resuming.
	must(t, d.Kill(ctx, "agent:east", "coordinator:all"))
	awaitWritable("east", 0, false)
	awaitWritable("east", 1, false)
	refused("unfence --disbelieve west-n0-a", "unfence")
	must(t, d.Start(ctx, "agent:east", "coordinator:all"))
	d.tidemark("unfence", "--yes", "--disbelieve", "west-n0-a")
	awaitWritable("east", 0, true)

	d.tidemark("rebuild", "--yes", "--disbelieve", "west-n0-a")
	awaitWritable("east", 0, true)

	// The stolen node never opens, so the command does not see the end. The honest one does open.
	must(t, d.Kill(ctx, "agent:east", "server:east"))
	d.daemon(d.Tidemark(ctx, "failover", "--yes", "--accept-loss", "--deadline", "5s", "--disbelieve", "west-n0-a"))
	awaitWritable("west", 1, true)
}
