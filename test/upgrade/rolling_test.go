package upgrade_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// upgradeUntil follows the runbook, and stops before the step that has this name.
func (s *site) upgradeUntil(last string) {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	err := s.lab.Upgrade(ctx, rig.Options{BinDir: s.present, Progress: func(step string) {
		if step == last {
			stop()
		}
	}})
	if ctx.Err() == nil || err == nil {
		s.Fatalf("the upgrade did not stop before %s: %v", last, err)
	}
}

// killUpgradeAt runs a release's "tidemark-lab upgrade", and kills it as it announces the first step that stop names. It gives that
// step, or nothing if the upgrade has ended.
func (s *site) killUpgradeAt(programs string, stop func(step string) bool) string {
	cmd := s.labTool(programs, "upgrade")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	progress, err := cmd.StderrPipe()
	pgtest.Must(s, err)
	pgtest.Must(s, cmd.Start())
	var said []string
	done := false
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		said = append(said, lines.Text())
		_, step, isStep := strings.Cut(lines.Text(), "s  ")
		if done = step == "upgraded"; isStep && !done && stop(step) {
			pgtest.Must(s, syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL))
			_ = cmd.Wait() // it tells of the signal
			return step
		}
	}
	if err := cmd.Wait(); err != nil || !done {
		s.Fatalf("the upgrade: %v\n%s", err, strings.Join(said, "\n"))
	}
	return ""
}

// upgradeWithUntil is upgradeUntil for another release's programs.
func (s *site) upgradeWithUntil(programs, last string) {
	if s.killUpgradeAt(programs, func(step string) bool { return step == last }) == "" {
		s.Fatalf("the upgrade did not stop before %s", last)
	}
}

func (s *site) expectExtension(version string) {
	s.Helper()
	for _, server := range append(s.lab.Leaders("east"), s.lab.Leaders("west")...) {
		if has, err := trial.Ask[string](s.Context(), server.AdminConninfo, `SELECT extversion FROM pg_extension WHERE extname = 'tidemark'`); has != version {
			s.Errorf("%s has version %q of the extension, not %s (%v)", server.Name, has, version, err)
		}
	}
}

// In every mixture of the two releases that the runbook passes, the primary takes a migration and rows, and the standby gets them.
func TestWritesGoOnThroughARollingUpgrade(t *testing.T) {
	for _, replicas := range []string{"0", "1"} {
		t.Run(replicas+"_replicas", func(t *testing.T) {
			t.Parallel()
			s := startFormer(t, "--replicas", replicas)
			l := s.use("east", "west")
			primary, standby, steps := "east", "west", 0
			pgtest.Must(t, s.lab.Upgrade(t.Context(), rig.Options{BinDir: s.present, Progress: func(step string) {
				steps++
				t.Log(time.Now().Format(time.TimeOnly), step)
				s.awaitWrites(primary)
				pgtest.Must(t, s.as(primary, fmt.Sprintf(`ALTER TABLE shard_0000.notes ADD c%d int DEFAULT 1`, steps),
					fmt.Sprintf(`INSERT INTO shard_0000.notes (note) VALUES ('%d')`, steps)))
				s.awaitNote(standby, fmt.Sprint(steps))
				s.keepLoad(step, "east")
				if strings.HasPrefix(step, "switching over") {
					primary, standby = standby, primary
				}
			}}))
			if steps < 20 {
				t.Errorf("the upgrade had only %d steps", steps)
			}
			s.expectExtension("5.0")
			if out := s.must(s.tidemark(s.present, "upgrade", "--yes", "--json")); strings.TrimSpace(out) != `{"format":5}` {
				t.Errorf("a repeat says %s", out)
			}
			s.checkUpgraded(l)
		})
	}
}

// Each run is killed as soon as it announces a step that no earlier one has reached, and the next run begins again.
func TestAnUpgradeIsKilledAtEachStep(t *testing.T) {
	t.Parallel()
	s := startFormer(t)
	s.must(s.tidemark(s.former, "switchover", "--to", "west", "--yes"))
	l := s.use("west", "east")
	reached := map[string]bool{}
	for done := false; !done; {
		last := s.killUpgradeAt(s.present, func(step string) bool { return !reached[step] })
		if done = last == ""; !done {
			reached[last] = true
			s.keepLoad(last, "west")
		}
	}
	if len(reached) < 25 {
		t.Errorf("it was killed at only these steps: %v", reached)
	}
	s.checkUpgraded(l)
}

func TestTheFormatRisesOnlyOnceEverythingRunsThisRelease(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	stale := s.staleConfig()

	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `etcd member "witness" has not been restarted`)
	s.upgradeUntil("restarting agent:east-n0-a")
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `the agent of "east-n0-a" runs 0.4.0`)
	s.upgradeUntil("restarting PostgreSQL in east")
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `server "east-n0-a" has not loaded`)
	s.upgradeUntil("finishing the upgrade")
	pgtest.Must(t, s.lab.Kill(t.Context(), "coordinator:west-c1"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `coordinator "west-c1" does not answer`)
	pgtest.Must(t, s.lab.Start(t.Context(), "coordinator:west-c1"))
	pgtest.Eventually(t, "a dry run passes", func() bool { return s.tidemark(s.present, "upgrade", "--dry-run").Run() == nil })
	s.expectExtension("4.0")
	s.must(s.tidemark(s.former, "points", "--last", "1"))

	s.must(s.labTool(s.present, "upgrade"))
	s.expectExtension("5.0")
	for _, args := range [][]string{{"switchover", "--to", "west", "--yes"}, {"failover", "--to", "west", "--yes"}, {"rebuild", "--yes"}} {
		s.refuses(s.command(s.former, "tidemark", append([]string{"-c", stale}, args...)...), "It has format 5")
	}
	s.refuses(s.tidemark(s.former, "witness", "--name", "witness"), "It has format 5")
	s.awaitWrites("east")

	t.Log("a rebuild of etcd keeps the format")
	for _, leader := range append(s.lab.Leaders("east"), s.lab.Leaders("west")...) {
		pgtest.Eventually(t, leader.Name+" has pinned the raised record", func() bool {
			pinned, _ := trial.Ask[bool](t.Context(), leader.AdminConninfo, `SELECT pins::text ~ 'format"+: ?5' FROM tidemark.pins`)
			return pinned
		})
	}
	s.must(s.labTool(s.present, "fault", "lose-etcd"))
	s.must(s.tidemark(s.present, "rebuild", "--yes"))
	s.refuses(s.command(s.former, "tidemark", "-c", stale, "switchover", "--to", "west", "--yes"), "It has format 5")
}

// The primary is lost before each of these steps. It rejoins with whatever it ran then.
func TestAFailoverInTheMiddleOfARollingUpgrade(t *testing.T) {
	for _, step := range []string{"restarting agent:west-n1-a", "restarting agent:east-n0-a", "installing the extension", "switching over to west", "finishing the upgrade"} {
		t.Run(strings.NewReplacer(" ", "_", ":", "_").Replace(step), func(t *testing.T) { failOverBefore(t, step) })
	}
}

func failOverBefore(t *testing.T, step string) {
	t.Parallel()
	s := startFormer(t)
	s.use("east", "west")
	s.upgradeUntil(step)
	s.stopLoads()
	pgtest.Must(t, s.lab.Pause(t.Context(), "east"))
	s.must(s.tidemark(s.present, "failover", "--to", "west", "--yes"))
	s.awaitWrites("west")
	pgtest.Must(t, s.as("west", `INSERT INTO shard_0000.notes (note) VALUES ('promoted')`))
	pgtest.Must(t, s.lab.Resume(t.Context(), "east"))
	if s.as("east", `INSERT INTO shard_0000.notes (note) VALUES ('both')`) == nil {
		t.Fatal("both sides take writes")
	}
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "east has not rejoined")
	s.must(s.tidemark(s.present, "rejoin", "--yes", "--lost-writes", filepath.Join(t.TempDir(), "lost")))
	s.awaitNote("east", "promoted")
	s.must(s.labTool(s.present, "upgrade"))
	s.expectExtension("5.0")
	s.must(s.tidemark(s.present, "verify", "--deep"))
}

// Until the last step, this release stores nothing that the former one cannot read.
func TestTheWayBackIsOpenUntilTheFormatRises(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	s.use("east", "west")
	s.reconcile("east")
	s.upgradeUntil("finishing the upgrade")
	pgtest.Must(t, os.Remove(filepath.Join(s.lab.Dir, "run", "upgrade.rolling")))
	s.must(s.labTool(s.present, "load", "--rate", "100", "--for", "1s"))
	pgtest.Must(t, s.as("east", `ALTER TABLE shard_0000.notes ADD later int DEFAULT 1`, `INSERT INTO shard_0000.notes (note) VALUES ('between')`))
	s.awaitNote("west", "between")
	between := s.head(s.present).Number

	pgtest.Must(t, s.lab.InstallExtension(s.former))
	pgtest.Must(t, s.lab.Restart(t.Context(), "server:west"))
	pgtest.Eventually(t, "a switchover is taken", func() bool { return s.tidemark(s.present, "switchover", "--to", "west", "--dry-run").Run() == nil })
	s.must(s.tidemark(s.present, "switchover", "--to", "west", "--yes"))
	pgtest.Must(t, s.lab.Restart(t.Context(), "server:east"))
	s.upgradeWith(s.former) // which restarts each process with its own programs

	s.expectExtension("4.0")
	pgtest.Must(t, s.as("west", `INSERT INTO shard_0000.notes (note) VALUES ('back')`))
	s.awaitNote("east", "between")
	s.awaitNote("east", "back")
	s.must(s.tidemark(s.former, "verify", "--deep"))
	s.must(s.tidemark(s.former, "archive", "check"))
	s.must(s.tidemark(s.former, "restore", "--point", fmt.Sprint(between), "--into", strings.TrimSpace(s.must(s.labTool(s.former, "spare", "between")))))
}

// A handoff amid step 1 leaves a primary with this release's agents, whose twins have the former's (T4652).
func TestASwitchoverGoesToTheFormerReleasesAgents(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	s.upgradeUntil("restarting agent:east-n0-a")
	for _, cluster := range []string{"west", "east"} {
		pgtest.Eventually(t, "a switchover is taken", func() bool { return s.tidemark(s.present, "switchover", "--to", cluster, "--dry-run").Run() == nil })
		s.must(s.tidemark(s.present, "switchover", "--to", cluster, "--yes"))
		s.awaitWrites(cluster)
	}
}
