package upgrade_test

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// installOnly goes as far as the runbook's first step.
func (s *site) installOnly() {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	lab, err := rig.Open(s.lab.Dir)
	pgtest.Must(s, err)
	if lab.Upgrade(ctx, rig.Options{BinDir: s.present, Progress: func(string) { stop() }}) == nil {
		s.Fatal("the upgrade went on")
	}
}

func (s *site) awaitWrites(cluster string) {
	pgtest.Eventually(s, cluster+" takes writes", func() bool { return s.as(cluster, `UPDATE shard_0000.accounts SET holder = holder`) == nil })
}

// interfere runs a command, and acts once it has printed some words. It gives what the command said on stderr.
func (s *site) interfere(cmd *exec.Cmd, at string, act func()) string {
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	pgtest.Must(s, err)
	pgtest.Must(s, cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.Contains(lines.Text(), at) {
			act()
		}
	}
	_ = cmd.Wait()
	return complaint.String()
}

func TestAnUpgradeThatCannotDrainLeavesTheFormerReleaseAtWork(t *testing.T) {
	t.Parallel()
	s := startFormer(t)
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "lacks version 3.0 of the extension")
	s.installOnly()
	admin := s.lab.Leaders("east")[0].AdminConninfo
	pgtest.Must(t, trial.Exec(t.Context(), admin, `ALTER SYSTEM SET fsync = off`, `SELECT pg_reload_conf()`))
	pgtest.Eventually(t, "it refuses a primary that would take no writes", func() bool {
		out, _ := s.tidemark(s.present, "upgrade", "--dry-run").CombinedOutput()
		return strings.Contains(string(out), "fsync is off")
	})
	pgtest.Must(t, trial.Exec(t.Context(), admin, `ALTER SYSTEM RESET fsync`, `SELECT pg_reload_conf()`))

	// This release's programs, started too early.
	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:east-n0-a", "coordinator:east-c0"))
	folder := filepath.Join(s.lab.Dir, "state", "east-n0-a")
	before := s.fingerprint(folder)
	for _, args := range [][]string{{"agent", "--server", "east-n0-a"}, {"coordinator", "--name", "east-c0"}, {"failover", "--to", "west", "--yes"}} {
		s.refuses(s.tidemark(s.present, args...), `Run "tidemark upgrade"`)
	}
	if after := s.fingerprint(folder); after != before {
		t.Errorf("the state folder was\n%s\nand is\n%s", before, after)
	}
	s.must(s.labTool(s.former, "fault", "start", "agent:east-n0-a", "coordinator:east-c0"))

	pgtest.Must(t, s.lab.Pause(t.Context(), "agent:west-n1-a"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes", "--deadline", "2s"), "Nothing was changed")
	pgtest.Must(t, s.lab.Resume(t.Context(), "agent:west-n1-a"))

	complaint := s.interfere(s.tidemark(s.present, "upgrade", "--yes", "--deadline", "20s"), "stopping writes", func() {
		pgtest.Must(t, s.lab.Pause(t.Context(), "agent:west-n1-a"))
	})
	if !strings.Contains(complaint, "It goes on under the former release, in epoch 2") {
		t.Fatalf("with the standby stuck after the seal, it said: %s", complaint)
	}
	s.awaitWrites("east")
	pgtest.Must(t, s.lab.Resume(t.Context(), "agent:west-n1-a"))

	pgtest.Eventually(t, "sync points flow", func() bool { return s.head(s.former).Epoch == 2 })
	s.must(s.tidemark(s.former, "failover", "--to", "west", "--yes", "--accept-loss"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "east has not rejoined")
	s.must(s.tidemark(s.former, "rejoin", "--yes", "--lost-writes", filepath.Join(t.TempDir(), "lost")))
	pgtest.Eventually(t, "east follows", func() bool { return s.head(s.former).Epoch == 3 })
	s.must(s.labTool(s.present, "upgrade"))
	s.awaitWrites("west")
	s.must(s.tidemark(s.present, "verify", "--deep"))
}

// The primary's region is lost while everything is being restarted. It comes back with the former release's catalog.
func TestTheStandbyIsPromotedBetweenTheHalves(t *testing.T) {
	t.Parallel()
	s := startFormer(t)
	s.must(s.labTool(s.former, "load", "--rate", "100", "--for", "1s"))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	if s.lab.Upgrade(ctx, rig.Options{BinDir: s.present, Progress: func(step string) {
		if step == "finishing the upgrade" {
			stop()
		}
	}}) == nil {
		t.Fatal("the upgrade went on")
	}
	pgtest.Must(t, s.lab.Kill(t.Context(), "east"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `could not connect to server "east-n0-a"`)
	pgtest.Must(t, s.lab.Start(t.Context(), "west"))
	s.must(s.tidemark(s.present, "failover", "--to", "west", "--yes"))
	s.awaitWrites("west")

	pgtest.Must(t, s.lab.Start(t.Context(), "server:east"))
	s.refuses(s.tidemark(s.present, "agent", "--server", "east-n0-a"), "Its extension has version 1.0")
	if s.as("east", `UPDATE shard_0000.accounts SET holder = holder`) == nil {
		t.Fatal("both sides take writes")
	}
	s.must(s.tidemark(s.present, "upgrade", "--yes"))
	pgtest.Must(t, s.lab.Mend(t.Context()))
	s.must(s.tidemark(s.present, "rejoin", "--yes", "--lost-writes", filepath.Join(t.TempDir(), "lost")))
	s.must(s.tidemark(s.present, "verify", "--deep"))
}

func TestAnAgentStopsAtWhatALaterReleaseHasStored(t *testing.T) {
	t.Parallel()
	s := &site{T: t, lab: labtest.Start(t, rig.Options{Nodes: 1, Replicas: 1}), present: pgtest.BinDir()}
	pgtest.Must(t, s.lab.Kill(t.Context(), "agent:west-n0"))
	agent := func() *exec.Cmd { return s.tidemark(s.present, "agent", "--server", "west-n0-a") }

	folder := filepath.Join(s.lab.Dir, "state", "west-n0-a")
	stamp := filepath.Join(folder, "format")
	if text, _ := os.ReadFile(stamp); string(text) != "tidemark state 2\n" {
		t.Fatalf("the state folder's stamp is %q", text)
	}
	pgtest.Must(t, os.WriteFile(stamp, []byte("tidemark state 4\n"), 0o600))
	before := s.fingerprint(folder)
	s.refuses(agent(), "It has format 4")
	if after := s.fingerprint(folder); after != before {
		t.Errorf("the state folder was\n%s\nand is\n%s", before, after)
	}
	pgtest.Must(t, os.Remove(stamp))

	pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders("west")[0].AdminConninfo, `SET tidemark.internal = on`,
		`UPDATE pg_extension SET extversion = '4.0' WHERE extname = 'tidemark'`))
	s.refuses(agent(), "Its extension has version 4.0")
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "Its extension has version 4.0")
	pgtest.Eventually(t, "the replica has that version", func() bool {
		version, _ := trial.Ask[string](t.Context(), s.lab.ConninfoFrom("", "west-n0-b"), `SELECT extversion FROM pg_extension WHERE extname = 'tidemark'`)
		return version == "4.0"
	})
	s.refuses(s.tidemark(s.present, "agent", "--server", "west-n0-b"), "Its extension has version 4.0")
}
