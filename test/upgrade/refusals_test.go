package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (s *site) awaitWrites(cluster string) {
	pgtest.Eventually(s, cluster+" takes writes", func() bool { return s.as(cluster, `UPDATE shard_0000.accounts SET holder = holder`) == nil })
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
	pgtest.Must(t, os.WriteFile(stamp, []byte("tidemark state 6\n"), 0o600))
	before := s.fingerprint(folder)
	s.refuses(agent(), "It has format 6")
	if after := s.fingerprint(folder); after != before {
		t.Errorf("the state folder was\n%s\nand is\n%s", before, after)
	}
	pgtest.Must(t, os.Remove(stamp))

	pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders("west")[0].AdminConninfo, `SET tidemark.internal = on`,
		`UPDATE pg_extension SET extversion = '6.0' WHERE extname = 'tidemark'`))
	s.refuses(agent(), "Its extension has version 6.0")
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "Its extension has version 6.0")
	pgtest.Eventually(t, "the replica has that version", func() bool {
		version, _ := trial.Ask[string](t.Context(), s.lab.ConninfoFrom("", "west-n0-b"), `SELECT extversion FROM pg_extension WHERE extname = 'tidemark'`)
		return version == "6.0"
	})
	s.refuses(s.tidemark(s.present, "agent", "--server", "west-n0-b"), "Its extension has version 6.0")
}
