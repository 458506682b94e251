package operating

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAPrimarysStolenKeyCannotForgeItsDrain(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	th := d.stealKey("east-n0-a", "east")
	// This stands for a thief who keeps the true agent from hearing of the switchover: it goes on shipping, and does not seal.
	// A function of that name must remain, or the switchover would be refused before it began.
	admin := d.connect(d.Leaders("east")[0].AdminConninfo)
	d.exec(admin, `SET tidemark.internal = on; ALTER FUNCTION tidemark.hold_roles RENAME TO hidden;
		CREATE FUNCTION tidemark.hold_roles() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE undefined_function; END'`)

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

	d.exec(admin, `DROP FUNCTION tidemark.hold_roles; ALTER FUNCTION tidemark.hidden RENAME TO hold_roles`)
	must(t, switchover.Wait())
	must(t, d.connect(d.Leaders("west")[0].Conninfo).QueryRow(ctx, balance).Scan(&kept))
	if kept < acknowledged {
		t.Errorf("the balances were acknowledged as %d, and the new primary has %d", acknowledged, kept)
	}
}

// Otherwise it would outlast the key's revocation, and have a sound disk refused at the server's next start.
func TestTheNextRenewalCorrectsAForgedRecordOfTheLeasedLife(t *testing.T) {
	d, ctx := start(t), t.Context()
	d.awaitPoint()
	th := d.stealKey("east-n0-a", "east")
	role, err := th.store.Role(ctx)
	must(t, err)
	th.put(fmt.Sprintf("epochs/%020d/leased/east/n0", role.Reign), store.Leader{Server: "east-n0-a", Incarnation: "1"})
	pgtest.Eventually(t, "the record names the life that leads", func() bool {
		incumbent, err := th.store.Incumbent(ctx, role, "east", "n0")
		return err == nil && incumbent.Is(incumbent.Leased)
	})
}
