package cli

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestRevokingAnAgentKeepsItsArchive(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "archive")
	pgtest.Must(t, os.Mkdir(folder, 0o700))
	path := filepath.Join(dir, "tidemark.yaml")
	text, err := os.ReadFile(example)
	pgtest.Must(t, err)
	here := strings.NewReplacer("/mnt/tidemark-archive", folder, "/etc/tidemark/tls", filepath.Join(dir, "tls"))
	pgtest.Must(t, os.WriteFile(path, []byte(here.Replace(string(text))), 0o600))
	cfg, err := config.Load(path)
	pgtest.Must(t, err)
	certs := func(args ...string) (said string, ok bool) {
		var out bytes.Buffer
		code := run(t.Context(), append([]string{"-c", path, "certs"}, args...), &out, &out)
		return out.String(), code == 0
	}
	mustRun := func(args ...string) string {
		t.Helper()
		said, ok := certs(args...)
		if !ok {
			t.Fatalf("certs %v: %s", args, said)
		}
		return said
	}
	// The writer has a copy of the agent's present credentials, which no revocation reaches.
	writer := func() func(name string) {
		store, err := archive.Open(cfg)
		pgtest.Must(t, err)
		copied := t.TempDir()
		pgtest.Must(t, os.CopyFS(copied, os.DirFS(cfg.TLS.Dir)))
		store.Keys, err = identity.Open(copied, "west-n0-a")
		pgtest.Must(t, err)
		pgtest.Must(t, store.PlaceSignpost(t.Context(), "n0"))
		return func(name string) {
			w, err := store.Create("nodes/n0/bases/"+name, dir)
			pgtest.Must(t, err)
			defer w.Close()
			for range 3 {
				pgtest.Must(t, w.Block(&wire.BaseManifest{ShardPattern: rand.Text() + rand.Text()}))
			}
			pgtest.Must(t, w.Store(t.Context()))
		}
	}
	expect := func(name string, believed bool) {
		t.Helper()
		store, err := archive.Open(cfg)
		pgtest.Must(t, err)
		r, err := store.Read(t.Context(), "nodes/n0/bases/"+name)
		pgtest.Must(t, err)
		defer r.Close()
		for more := true; more; {
			more, err = r.Next(nil)
		}
		if (err == nil) != believed {
			t.Fatalf("reading %q gives %v", name, err)
		}
	}

	mustRun()
	first := writer()
	first("honest")
	// The folder is made again from a copy, so it has no record of that key. A certificate's dates are in whole seconds.
	pgtest.Must(t, os.RemoveAll(filepath.Join(cfg.TLS.Dir, "issued")))
	time.Sleep(time.Second)
	mustRun("issue", "west-n0-a")
	mustRun("revoke", "west-n0-a")
	first("planted")
	expect("honest", true)
	expect("planted", false)

	// The revocation of a second key does not let in what the first has signed meanwhile.
	mustRun("issue", "west-n0-a")
	second := writer()
	second("later")
	mustRun("revoke", "west-n0-a")
	expect("later", true)
	expect("planted", false)

	// With the archive away a key is revoked all the same, and its objects are vouched for afterwards.
	pgtest.Must(t, os.Remove(filepath.Join(folder, "payments/nodes/n0/bases/planted")))
	mustRun("issue", "west-n0-a")
	writer()("last")
	pgtest.Must(t, os.Rename(folder, folder+"-away"))
	if said, ok := certs("revoke", "west-n0-a"); ok || !strings.Contains(said, "certs vouch west-n0-a") {
		t.Fatalf("without the archive it said: %s", said)
	}
	pgtest.Must(t, os.Mkdir(folder, 0o700))
	mustRun("issue", "west-n0-a")
	if said, ok := certs("revoke", "west-n0-a"); ok || !strings.Contains(said, "certs vouch west-n0-a") {
		t.Fatalf("with an empty mount point it said: %s", said)
	}
	pgtest.Must(t, os.Remove(folder))
	pgtest.Must(t, os.Rename(folder+"-away", folder))
	expect("last", false)
	if said, ok := certs("revoke", "west-n0-a"); ok || !strings.Contains(said, "certs vouch west-n0-a") {
		t.Fatalf("the repeat of a revocation that did not end said: %s", said)
	}
	expect("last", false)
	if said := mustRun("vouch", "west-n0-a"); !strings.Contains(said, "bases/last") || strings.Contains(said, "bases/honest") {
		t.Fatalf("vouch said: %s", said)
	}
	mustRun("revoke", "west-n0-a")
	expect("last", true)
	expect("honest", true)

	// ca.key is lost. No new authority is made that would disown the archive, or forget the revocations.
	first("planted")
	aside := t.TempDir()
	pgtest.Must(t, os.Remove(filepath.Join(cfg.TLS.Dir, identity.AuthorityFile)))
	for _, file := range []string{identity.TrustFile, identity.RevokedFile, identity.VouchedFile} {
		pgtest.Must(t, os.Rename(filepath.Join(cfg.TLS.Dir, file), filepath.Join(aside, file)))
	}
	for _, file := range []string{identity.TrustFile, identity.RevokedFile} {
		for _, args := range [][]string{{"renew"}, {"new-authority"}, {"new-authority", "--lost-key"}} {
			if said, ok := certs(args...); ok || !strings.Contains(said, "--lost-key") {
				t.Fatalf("without %s, %v said: %s", file, args, said)
			}
		}
		pgtest.Must(t, os.Rename(filepath.Join(aside, file), filepath.Join(cfg.TLS.Dir, file)))
	}
	pgtest.Must(t, os.Rename(filepath.Join(aside, identity.VouchedFile), filepath.Join(cfg.TLS.Dir, identity.VouchedFile)))
	mustRun("new-authority", "--lost-key")
	mustRun("renew")
	mustRun("retire-authority")
	expect("honest", true)
	expect("planted", false)
}
