package upgrade_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// An etcd from before the upgrade names an epoch that has been drained, and a primary that has been deposed since.
func TestEtcdIsRestoredFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	saved := t.TempDir()
	eachMember := func(script string) {
		pgtest.Must(t, s.lab.Kill(t.Context(), "etcd:all"))
		for _, member := range []string{"east", "west", "witness"} {
			s.must(s.command("/bin", "sh", "-ec", script, "sh", filepath.Join(s.lab.Dir, "state", member), filepath.Join(saved, member)))
		}
	}
	eachMember(`cp -a "$1" "$2"`)
	s.must(s.labTool(s.former, "fault", "start", "etcd:all"))
	s.awaitWrites("east")
	s.must(s.labTool(s.present, "upgrade"))
	pgtest.Eventually(t, "a switchover is taken", func() bool { return s.tidemark(s.present, "switchover", "--to", "west", "--dry-run").Run() == nil })
	s.must(s.tidemark(s.present, "switchover", "--to", "west", "--yes"))
	pgtest.Must(t, s.as("west", `CREATE TABLE shard_0000.notes (note text)`, `INSERT INTO shard_0000.notes VALUES ('later')`))
	s.awaitNote("east", "later")

	// Without the receipts nobody tells the members that their disks are old, as with an etcd of one's own.
	var err error
	s.lab, err = rig.Open(s.lab.Dir)
	pgtest.Must(t, err)
	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:all", "coordinator:all"))
	receipts, _ := filepath.Glob(filepath.Join(s.lab.Dir, "state", "*", "etcd-receipt"))
	for _, receipt := range receipts {
		pgtest.Must(t, os.Remove(receipt))
	}
	eachMember(`rm -r "$1"; cp -a "$2" "$1"`)
	pgtest.Must(t, s.lab.Start(t.Context(), "etcd:all"))
	s.refuses(s.tidemark(s.present, "agent", "--server", "east-n0-a"), `Run "tidemark upgrade"`)
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `Run "tidemark rebuild"`)
	pgtest.Must(t, s.lab.Mend(t.Context()))
	s.must(s.tidemark(s.present, "rebuild", "--yes"))
	s.awaitWrites("west")
	if s.as("east", `INSERT INTO shard_0000.notes VALUES ('both')`) == nil {
		t.Fatal("both sides take writes")
	}
	s.awaitNote("west", "later")
}

func TestTheDatabasesOfARemovedDeploymentAreUpdated(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	s.must(s.tidemark(s.former, "remove", "--yes"))
	s.installOnly()
	// This release could not tell whether its home has committed.
	east := s.lab.Leaders("east")[0].AdminConninfo
	pgtest.Must(t, trial.Exec(t.Context(), east, `SET tidemark.internal = on`, `BEGIN`, `CREATE TABLE shard_0000.half ()`, `PREPARE TRANSACTION 'tidemark:n1:half'`))
	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:all", "coordinator:all", "etcd:all"))
	pgtest.Must(t, s.lab.Restart(t.Context(), "server:all"))
	s.refuses(s.tidemark(s.present, "doctor"), "Its extension has version 1.0")
	pgtest.Must(t, s.lab.Start(t.Context(), "etcd:all"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `"tidemark:n1:half" is still prepared`)
	pgtest.Must(t, trial.Exec(t.Context(), east, `ROLLBACK PREPARED 'tidemark:n1:half'`))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `etcd member "witness" has not been restarted`)
	for _, server := range s.lab.Servers() {
		if version, err := trial.Ask[string](t.Context(), server.AdminConninfo, `SELECT extversion FROM pg_extension WHERE extname = 'tidemark'`); version != "3.0" {
			t.Errorf("%s has version %q (%v)", server.Name, version, err)
		}
	}
	s.awaitWrites("east")
}
