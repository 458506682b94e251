package operating

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestACloneIsFencedUntilItIsReleased(t *testing.T) {
	d := start(t)
	origin := d.Leaders("east")[0]
	const update = "UPDATE shard_0000.accounts SET balance = balance WHERE id = 0"
	clone := pgtest.New(t)
	must(t, clone.Install.MakeDir(clone.Dir))
	must(t, clone.Install.Run("pg_basebackup", "-D", clone.Dir, "-d", origin.AdminConninfo, "--checkpoint=fast", "--no-sync"))
	clone.Boot()

	_, err := clone.Connect("app").Exec(t.Context(), update)
	if refusal := database.ServerError(err); refusal.Code != fenced || !strings.Contains(refusal.Hint, "tidemark release-clone") {
		t.Fatalf("a write to the clone gave %v, with the hint %q", err, refusal.Hint)
	}
	d.exits(4, "release-clone", "--yes", strings.Replace(d.Leaders("west")[0].AdminConninfo, "127.0.0.1", "localhost", 1))
	d.exits(4, "release-clone", "--yes", origin.AdminConninfo)
	d.tidemark("release-clone", "--yes", clone.Conninfo("postgres"))
	d.exec(clone.Connect("app"), update)
	clone.Crash()
	clone.Boot()
	d.exec(clone.Connect("app"), update)

	d.exec(d.connect(origin.Conninfo), update)
	d.refuses(d.Leaders("west")[0].Conninfo, []string{fenced}, update)
	d.awaitPoint()
}

// A standby's sequences are set only when it is promoted.
func TestACloneOfTheStandbyIsNotReleased(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), `CREATE TABLE public.payments (id serial); INSERT INTO public.payments DEFAULT VALUES`)
	d.awaitPoint()
	clone := pgtest.New(t)
	must(t, clone.Install.MakeDir(clone.Dir))
	must(t, clone.Install.Run("pg_basebackup", "-D", clone.Dir, "-d", d.Leaders("west")[0].AdminConninfo, "--checkpoint=fast", "--no-sync"))
	clone.Boot()

	if _, err := d.Output(t.Context(), "release-clone", "--yes", clone.Conninfo("postgres")); err == nil || !strings.Contains(err.Error(), `"tidemark restore"`) {
		t.Errorf("release-clone gave %v", err)
	}
	_, err := clone.Connect("app").Exec(t.Context(), `INSERT INTO public.payments DEFAULT VALUES`)
	if refusal := database.ServerError(err); refusal.Code != fenced || !strings.Contains(refusal.Hint, `"tidemark restore"`) || strings.Contains(refusal.Hint, "release-clone") {
		t.Errorf("a write to the clone gave %v, with the hint %q", err, refusal.Hint)
	}
}
