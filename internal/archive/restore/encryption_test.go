package restore_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// deskWith gives the flag for a machine that has only these files of keys, as they are now.
func (s *site) deskWith(files ...string) string {
	dir := s.TempDir()
	for _, name := range append(files, identity.TrustFile) {
		content, err := os.ReadFile(filepath.Join(s.TLSDir(), name))
		pgtest.Must(s.T, err)
		if name == "operator.pem" { // as it was before there were keys
			content, _, _ = bytes.Cut(content, []byte("-----BEGIN TIDEMARK"))
		}
		pgtest.Must(s.T, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	settings, err := os.ReadFile(s.ConfigPath())
	pgtest.Must(s.T, err)
	path := filepath.Join(dir, "tidemark.yaml")
	pgtest.Must(s.T, os.WriteFile(path, bytes.ReplaceAll(settings, []byte(s.TLSDir()), []byte(dir)), 0o600))
	return "-c " + path
}

func TestTheArchiveShowsNothingWithoutAKey(t *testing.T) {
	s := startSite(t, rig.Options{}, `CREATE TABLE shard_0000.cards AS SELECT '4929173650284716' AS card_number`)
	pgtest.Must(t, s.load.Abort())
	safe := s.deskWith(identity.AuthorityFile)
	s.archived()
	s.run(nil, "certs new-key")
	s.run(nil, "certs issue carol --role auditor")
	s.write(`ALTER TABLE shard_0000.cards ADD cardholder text`, `INSERT INTO shard_0000.cards VALUES ('5381046297531864')`)
	s.asSuperuser(0, `CREATE ROLE pay LOGIN PASSWORD 'hush'`)
	point := s.archived()

	pgtest.Must(t, filepath.WalkDir(filepath.Join(s.Dir, "archive"), func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // folders, and files that are being written
		for _, word := range []string{"4929173650284716", "5381046297531864", "card_number", "cardholder", "shard_0000"} {
			if strings.Contains(path+string(content), word) {
				t.Errorf("%s shows %s", path, word)
			}
		}
		return nil
	}))
	s.fails(1, "lacks key", s.deskWith(), "restore --point", point.Number, s.into())
	s.fails(1, "lacks key", s.deskWith("west-n1-a.pem"), "restore --point", point.Number, s.into())
	const found = `SELECT concat_ws(' ', count(*), (SELECT rolpassword IS NOT NULL FROM pg_authid WHERE rolname = 'pay')) FROM shard_0000.cards`
	// The auditor comes first, since the target keeps its roles' passwords from one restore to the next.
	for _, c := range []struct{ desk, want string }{{s.deskWith("carol.pem"), "2 f"}, {safe, "2 t"}} {
		s.restore(point, c.desk)
		if got := ask[string](s, s.target(), found); got != c.want {
			t.Errorf("the cards, and whether there is a password, are %s and not %s", got, c.want)
		}
	}

	t.Log("a failover that needs the archive names the key that the desk lacks")
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n0"))
	failover := []any{"failover --to west --accept-loss --point", point.Number, "--deadline", trial.Patience}
	keyless := s.deskWith("operator.pem")
	pgtest.Eventually(t, "the failover is refused", func() bool { // not while the empty server is slow to answer
		code, said := s.try(nil, append(failover, "--dry-run", keyless)...)
		return code == refused && strings.Contains(said, "lacks key")
	})
	s.run(nil, append(failover, "--yes")...)
}

func TestARecopyWaitsForTheKeyWithWhichToArchiveItsHistory(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	s.takeKeysFrom("west-n0-a")
	agentSays := func(words string) {
		pgtest.Eventually(t, "the agent says "+words, func() bool { return strings.Contains(s.LogTail("agent:west-n0-a", 1<<20), words) })
	}
	agentSays("cannot encrypt the archive")
	noted := s.note("only in the history")
	s.fresh()
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.try(nil, "recopy --yes --node n0")
	}()
	agentSays("could not keep the sync points")
	s.run(nil, "certs")
	<-done
	s.archived()
	s.expect(noted)
}
