package operating

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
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
