package operating

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// says repeats a command that changes nothing until it prints a sentence, since a busy server may not answer it in time.
func (d *deployment) says(sentence string, args ...string) {
	d.t.Helper()
	pgtest.Eventually(d.t, "a command says: "+sentence, func() bool {
		out, _ := d.Tidemark(d.t.Context(), args...).CombinedOutput()
		said := strings.Contains(string(out), sentence)
		if !said {
			d.t.Logf("tidemark %v:\n%s", args, out)
		}
		return said
	})
}

func TestADatabaseThatMayLoseNothing(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	d := &deployment{t: t, Lab: labtest.Start(t, rig.Options{Nodes: 2, Reserve: 1, Shards: 2, RTT: 20 * time.Millisecond})}
	east := d.Leaders("east")
	for _, server := range east {
		d.exec(d.connect(server.Conninfo), `CREATE TABLE public.payments (amount int)`)
		d.exec(d.connect(server.AdminConninfo), `DO $$BEGIN EXECUTE format('ALTER DATABASE %I SET tidemark.max_loss = 0', current_database()); END$$`)
	}
	const insert = `INSERT INTO public.payments VALUES (1)`

	// The home's reply waits until an agent has asked the home, and has committed the other part.
	pgtest.Eventually(t, "a commit across nodes is acknowledged", func() bool {
		gid, part := "tidemark:n0:"+rand.Text(), d.connect(east[1].Conninfo)
		defer part.Close(ctx)
		var ticket string
		if _, err := part.Exec(ctx, `BEGIN; `+insert+`; PREPARE TRANSACTION '`+gid+`'`); err != nil {
			return false
		}
		must(t, part.QueryRow(ctx, `SELECT tidemark.ticket()`, pgx.QueryExecModeExec).Scan(&ticket))
		return trial.Exec(ctx, east[0].Conninfo, insert+`; SELECT tidemark.decide('`+gid+`', '`+ticket+`')`) == nil
	})

	d.says("would be refused for good", "remove", "--dry-run")
	d.says("cannot copy a node again", "recopy", "--node", "n0", "--dry-run")
	d.says(maxloss.MayBeLost, "failover", "--accept-loss", "--dry-run")
	d.says(maxloss.MayBeLost, "unfence", "--dry-run")
	d.tidemark("max-loss", "suspend", "--yes", "--for", "1h", "--reason", "a copy")
	d.says(maxloss.MayBeLost, "recopy", "--node", "n0", "--dry-run")
	d.tidemark("max-loss", "enforce", "--yes")

	// The pause stops the lab's own init, which a server that is slow to answer would let through.
	pgtest.Eventually(t, "the standby is paused", func() bool { return d.Tidemark(ctx, "pause", "--yes").Run() == nil })
	if _, err := d.AddNode(ctx); err == nil {
		t.Fatal("a node was added")
	}
	d.tidemark("resume", "--yes")
	d.says("cannot add a node: that stops the secured watermark", "init", "--dry-run")
}
