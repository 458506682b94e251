package upgrade_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// An etcd from before the upgrade names the former format, and a primary that has been deposed since.
func TestEtcdIsRestoredFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	saved, stale := t.TempDir(), s.staleConfig()
	eachMember := func(script string) {
		pgtest.Must(t, s.lab.Kill(t.Context(), "etcd:all"))
		for _, member := range []string{"east", "west", "witness"} {
			s.must(s.command("/bin", "sh", "-ec", script, "sh", filepath.Join(s.lab.Dir, "state", member), filepath.Join(saved, member)))
		}
	}
	eachMember(`cp -a "$1" "$2"`)
	s.must(s.labTool(s.former, "fault", "start", "etcd:all"))
	s.awaitWrites("east")
	s.upgradeWith(s.present)
	pgtest.Eventually(t, "a switchover is taken", func() bool { return s.tidemark(s.present, "switchover", "--to", "west", "--dry-run").Run() == nil })
	s.must(s.tidemark(s.present, "switchover", "--to", "west", "--yes"))
	pgtest.Must(t, s.as("west", `CREATE TABLE shard_0000.notes (note text)`, `INSERT INTO shard_0000.notes VALUES ('later')`))
	s.awaitNote("east", "later")

	// Without the receipts nobody tells the members that their disks are old, as with an etcd of one's own.
	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:all", "coordinator:all"))
	receipts, _ := filepath.Glob(filepath.Join(s.lab.Dir, "state", "*", "etcd-receipt"))
	for _, receipt := range receipts {
		pgtest.Must(t, os.Remove(receipt))
	}
	eachMember(`rm -r "$1"; cp -a "$2" "$1"`)
	pgtest.Must(t, s.lab.Start(t.Context(), "etcd:all"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `Run "tidemark rebuild"`)
	pgtest.Must(t, s.lab.Mend(t.Context()))
	s.must(s.tidemark(s.present, "rebuild", "--yes"))
	s.awaitWrites("west")
	if s.as("east", `INSERT INTO shard_0000.notes VALUES ('both')`) == nil {
		t.Fatal("both sides take writes")
	}
	s.awaitNote("west", "later")
	s.refuses(s.command(s.former, "tidemark", "-c", stale, "switchover", "--to", "east", "--yes"), "It has format 5")
}

func TestTheDatabasesOfARemovedDeploymentAreUpdated(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	s.must(s.tidemark(s.former, "remove", "--yes"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `server "east-n0-a" has not been restarted`)
	pgtest.Must(s, s.lab.InstallExtension(s.present))
	pgtest.Must(t, s.lab.Restart(t.Context(), "server:all"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `etcd member "witness" has not been restarted`)
	for _, server := range s.lab.Servers() {
		if version, err := trial.Ask[string](t.Context(), server.AdminConninfo, `SELECT extversion FROM pg_extension WHERE extname = 'tidemark'`); version != "5.0" {
			t.Errorf("%s has version %q (%v)", server.Name, version, err)
		}
	}
	s.awaitWrites("east")
}

func TestAServerReturnsWithADiskFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	pgtest.Must(t, s.as("east", `CREATE TABLE shard_0000.notes (note text)`))
	s.upgradeUntil("finishing the upgrade")
	disk, err := trial.Ask[string](t.Context(), s.lab.Leaders("west")[0].AdminConninfo, `SHOW data_directory`)
	pgtest.Must(t, err)
	withServerDown := func(script string) {
		pgtest.Must(t, s.lab.Kill(t.Context(), "server:west-n0-a"))
		s.must(s.command("/bin", "sh", "-ec", script, "sh", disk, disk+".saved"))
		pgtest.Must(t, s.lab.Start(t.Context(), "server:west-n0-a"))
	}
	withServerDown(`cp -a "$1" "$2"`)
	s.upgradeWith(s.present)
	pgtest.Must(t, s.as("east", `INSERT INTO shard_0000.notes VALUES ('upgraded')`))
	s.awaitNote("west", "upgraded")

	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:west-n0-a"))
	withServerDown(`rm -r "$1"; mv "$2" "$1"`)
	s.refuses(s.tidemark(s.present, "agent", "--server", "west-n0-a"), "Its extension has version 4.0")
	if out := s.must(s.tidemark(s.present, "upgrade", "--yes", "--json")); strings.TrimSpace(out) != `{"format":5,"updated":["west-n0-a"]}` {
		t.Errorf("the upgrade says %s", out)
	}
	pgtest.Must(t, s.lab.Start(t.Context(), "agent:west-n0-a"))
	pgtest.Must(t, s.as("east", `INSERT INTO shard_0000.notes VALUES ('returned')`))
	s.awaitNote("west", "returned")
	s.awaitNote("west", "upgraded")
	s.must(s.tidemark(s.present, "verify", "--deep"))
}
