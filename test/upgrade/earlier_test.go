package upgrade_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// These tests follow the changelog's path for deployments of formats 1 to 3, which leads through each later release.

const throughTheFormerRelease = "Upgrade it to release 0.4.0 (commit " + format4Commit + ") first"

// expectRefusal starts this release's programs too early. They must name the path, and change nothing.
func (s *site) expectRefusal() {
	pgtest.Must(s, s.lab.Kill(s.Context(), "agent:east-n0-a", "coordinator:east-c0"))
	folder := filepath.Join(s.lab.Dir, "state", "east-n0-a")
	// Each release notes in the same way how far etcd has come, whenever it gets an answer.
	fingerprint := func() string {
		return regexp.MustCompile(`etcd-receipt \w+`).ReplaceAllString(s.fingerprint(folder), "etcd-receipt")
	}
	before := fingerprint()
	for _, args := range [][]string{{"upgrade", "--yes"}, {"agent", "--server", "east-n0-a"}, {"coordinator", "--name", "east-c0"},
		{"failover", "--to", "west", "--yes"}, {"rebuild", "--yes"}, {"init", "--primary", "east"}} {
		s.refuses(s.tidemark(s.present, args...), throughTheFormerRelease)
	}
	s.refuses(s.labTool(s.present, "upgrade"), throughTheFormerRelease)
	if after := fingerprint(); after != before {
		s.Errorf("the state folder was\n%s\nand is\n%s", before, after)
	}
	s.must(s.labTool(s.former, "fault", "start", "agent:east-n0-a", "coordinator:east-c0"))
	s.awaitWrites("east")
}

// Release 0.4.0 drops tidemark.hand_dumps, and until it has, it archives a dump of the standby after each change by hand.
// Sync points that need either must still restore.
func TestADeploymentOfFormat3ReachesThisFormat(t *testing.T) {
	t.Parallel()
	s := startRelease(t, format3Commit, "--nodes", "1")
	east, between := s.lab.Leaders("east")[0].AdminConninfo, formerPrograms(t, format4Commit)
	pgtest.Must(t, trial.Exec(t.Context(), east, `CREATE SCHEMA ops; CREATE VIEW ops.waiting AS SELECT count(u) FROM tidemark.hand_dumps`))
	l := s.use("east", "west")
	s.reconcile("east")
	s.expectRefusal()

	s.upgradeWithUntil(between, "finishing the upgrade")
	for _, cluster := range []string{"west", "east"} {
		pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`, `CREATE FUNCTION public.fee() RETURNS int RETURN 5`))
	}
	pgtest.Must(t, s.as("east", `ALTER TABLE shard_0000.notes ADD cents int DEFAULT public.fee()`, `INSERT INTO shard_0000.notes (note) VALUES ('fee')`))
	s.awaitNote("west", "fee")
	point := s.head(between).Number + 2
	pgtest.Eventually(t, "a sync point has the fee", func() bool { return s.head(between).Number >= point })
	pgtest.Must(t, trial.Exec(t.Context(), east, `DROP VIEW ops.waiting; INSERT INTO shard_0000.notes (note) VALUES ('without')`))
	s.awaitNote("west", "without")

	s.upgradeWith(between)
	s.upgradeWith(s.present)
	s.expectExtension("5.0")
	into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", "audit")))
	s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(point), "--into", into))
	target, err := restore.LoadTarget(into)
	pgtest.Must(t, err)
	got, err := trial.Ask[string](t.Context(), target.Nodes[0].Servers[0].Conninfo, `
		SELECT concat_ws(' ', note, cents, (TABLE ops.waiting)) FROM shard_0000.notes ORDER BY id DESC LIMIT 1`)
	if err != nil || got != "fee 5 0" {
		t.Fatalf("the restore should have the row, its default and the view, and gives %q (%v)", got, err)
	}
	s.checkUpgraded(l)
}

func TestADeploymentOfFormat2ReachesThisFormat(t *testing.T) {
	t.Parallel()
	s := startRelease(t, format2Commit, "--nodes", "1")
	l := s.use("east", "west")
	s.reconcile("east")
	s.expectRefusal()

	t.Log("a server that loads this release's library too early does no work, and can go back")
	s.restartWithLibrary(s.present, "west-n0-a")
	s.refuses(s.tidemark(s.present, "doctor"), throughTheFormerRelease)
	if err := trial.Exec(t.Context(), s.lab.Leaders("west")[0].AdminConninfo, `SELECT tidemark.take_term()`); !strings.Contains(fmt.Sprint(err), "this database has 2.0") {
		t.Errorf("the library's function gave %v", err)
	}
	if s.as("west", `INSERT INTO shard_0000.notes (note) VALUES ('both')`) == nil {
		t.Fatal("both sides take writes")
	}
	s.restartWithLibrary(s.former, "west-n0-a")
	s.must(s.labTool(s.former, "fault", "restart", "agent:west-n0-a")) // it has stopped at the library

	// That release takes no base snapshot after a change by hand, so its last one leads to no later sync point. The upgrade must start a new one.
	for _, cluster := range []string{"west", "east"} {
		pgtest.Eventually(t, cluster+" is changed by hand", func() bool {
			return trial.Exec(t.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`, `CREATE FUNCTION public.fee() RETURNS int RETURN 5`) == nil
		})
	}
	pgtest.Must(t, s.as("east", `ALTER TABLE shard_0000.notes ADD cents int DEFAULT public.fee()`, `INSERT INTO shard_0000.notes (note) VALUES ('fee')`))
	s.awaitNote("west", "fee")

	s.upgradeWith(formerPrograms(t, format3Commit))
	pgtest.Eventually(t, "a base snapshot has a new dump", func() bool {
		done, _ := trial.Ask[bool](t.Context(), s.lab.Leaders("west")[0].AdminConninfo, `SELECT NOT EXISTS (TABLE tidemark.dump_owed)`)
		return done
	})
	s.upgradeWith(formerPrograms(t, format4Commit))
	s.upgradeWith(s.present)
	s.expectExtension("5.0")
	s.checkUpgraded(l)
}

func (s *site) restartWithLibrary(programs, server string) {
	pgtest.Must(s, s.lab.InstallExtension(programs))
	s.must(s.labTool(s.former, "fault", "restart", "server:"+server))
}

func TestADeploymentOfFormat1ReachesThisFormat(t *testing.T) {
	t.Parallel()
	s := startRelease(t, format1Commit)
	stale := s.staleConfig()
	l := s.use("east", "west")
	s.reconcile("east")
	s.expectRefusal()
	point := s.holdAPointThatNamesFormerTables()

	s.upgradeWith(formerPrograms(t, format3Commit))
	l.fed = s.head(formerPrograms(t, format3Commit)).Number // format 1 kept no commits
	s.upgradeWith(formerPrograms(t, format4Commit))
	s.upgradeWith(s.present)
	s.expectExtension("5.0")
	s.expectFormat1ToStop(stale)
	pgtest.Must(t, s.lab.Mend(t.Context()))
	s.awaitWrites("east")

	into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", "audit")))
	s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(point), "--into", into))
	target, err := restore.LoadTarget(into)
	pgtest.Must(t, err)
	got, err := trial.Ask[string](t.Context(), target.Nodes[0].Servers[0].Conninfo, `
		SELECT concat_ws(' ', note, (SELECT count(*) FROM ops.kept), (SELECT count(parts) FROM tidemark.decisions),
		                 to_regclass('tidemark.former_options'), to_regproc('tidemark.open_options')) FROM shard_0000.notes ORDER BY id DESC LIMIT 1`)
	if err != nil || got != "held 0 0" {
		t.Fatalf("the restore should have the row, the view, and no stand-in that it does not need, and gives %q (%v)", got, err)
	}
	s.checkUpgraded(l)
}

// holdAPointThatNamesFormerTables gives a sync point with a view over tables that only version 1.0 of the extension has.
func (s *site) holdAPointThatNamesFormerTables() uint64 {
	admin := s.lab.Leaders("east")[0].AdminConninfo
	pgtest.Must(s, trial.Exec(s.Context(), admin, `
		CREATE SCHEMA ops;
		CREATE VIEW ops.passing AS SELECT tidemark.open_options(options) FROM tidemark.former_options;
		DROP VIEW ops.passing;
		CREATE VIEW ops.kept AS SELECT role, deciders FROM tidemark.dropped_passwords, tidemark.decisions;
		INSERT INTO shard_0000.notes (note) VALUES ('held')`))
	s.awaitNote("west", "held")
	point := s.head(s.former).Number + 2
	pgtest.Eventually(s, "the sync point is held", func() bool {
		return s.tidemark(s.former, "hold", "year-end", "--point", fmt.Sprint(point)).Run() == nil
	})
	pgtest.Must(s, trial.Exec(s.Context(), admin, `DROP VIEW ops.kept; INSERT INTO shard_0000.notes (note) VALUES ('later')`))
	s.awaitNote("west", "later")
	return point
}

// expectFormat1ToStop starts the programs of format 1, which look for no version, on the upgraded deployment. It leaves all processes stopped.
func (s *site) expectFormat1ToStop(stale string) {
	t := s.T
	epoch := s.head(s.present).Epoch

	// Even with a copy of the configuration from before.
	for _, args := range [][]string{{"failover", "--to", "west", "--yes"}, {"switchover", "--to", "west", "--yes"}, {"init", "--primary", "east"},
		{"rebuild", "--yes"}, {"remove", "--yes"}, {"rejoin", "--yes"}} {
		s.refuses(s.command(s.former, "tidemark", append([]string{"-c", stale}, args...)...), "cannot parse /tidemark/")
	}
	if now := s.head(s.present).Epoch; now != epoch || s.as("east", `CREATE TABLE shard_0000.still (a int)`) != nil {
		t.Fatalf("the deployment went from epoch %d to %d, or takes no writes", epoch, now)
	}

	// The other members would vouch for this one's disk.
	pgtest.Must(t, s.lab.Kill(t.Context(), "etcd:witness"))
	member := filepath.Join(s.lab.Dir, "state", "witness")
	untouched := s.fingerprint(member)
	s.refuses(s.command(s.former, "tidemark", "-c", stale, "witness", "--name", "witness"), "is a directory")
	if after := s.fingerprint(member); after != untouched {
		t.Errorf("the member's folder was\n%s\nand is\n%s", untouched, after)
	}

	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:all", "coordinator:all", "etcd:all"))
	state := filepath.Join(s.lab.Dir, "state")
	before := s.fingerprint(state)
	for _, args := range [][]string{{"agent", "--server", "west-n0-a"}, {"coordinator", "--name", "west-c0"}, {"witness", "--name", "witness"}, {"archive", "check"}} {
		s.refuses(s.tidemark(s.former, args...), "field format not found")
	}
	for _, server := range []string{"west-n0-a", "east-n0-a"} {
		s.refuses(s.command(s.former, "tidemark", "-c", stale, "agent", "--server", server), "is a directory")
	}
	if after := s.fingerprint(state); after != before {
		t.Errorf("the state folders were\n%s\nand are\n%s", before, after)
	}
}
