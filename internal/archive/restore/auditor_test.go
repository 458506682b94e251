package restore_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/audit/proof"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const verified = "That is sync point"

func (s *site) bundlePath() string { return filepath.Join(s.Dir, "instant.json") }

// verifierSays has the independent verifier check the schema "odd" of the last restore against the last proof.
func (s *site) verifierSays(words string, flags ...string) {
	s.Helper()
	s.programSays(words, append([]string{filepath.Join(auditorsFolder(), "verify_instant.py")}, flags...))
}

func auditorsFolder() string { return filepath.Join(filepath.Dir(pgtest.BinDir()), "contrib/auditor") }

// auditorsPythonSays is verifierSays for a script that changes what the verifier reads, as a forged copy of the archive would.
func (s *site) auditorsPythonSays(words, script string) {
	s.Helper()
	start := fmt.Sprintf("import sys\nsys.path.insert(0, %q)\nimport verify_instant as instant", auditorsFolder())
	s.programSays(words, []string{"python3", "-B", "-c", start + strings.ReplaceAll(script, "\t", "")})
}

func (s *site) programSays(words string, command []string) {
	s.Helper()
	out, err := exec.CommandContext(s.Context(), command[0],
		append(command[1:], "--jobs", "2", "--public-key", filepath.Join(s.Dir, "proof.key.pub"), "--key", identity.File(s.TLSDir(), "operator"),
			s.bundlePath(), "odd", s.target().AdminConninfo, filepath.Join(s.Dir, "archive"))...).CombinedOutput()
	if (err == nil) != strings.Contains(string(out), verified) || !regexp.MustCompile(words).Match(out) || err == nil && !strings.Contains(words, verified) {
		s.Fatalf("the verifier should say %q, and ended with %v:\n%s", words, err, out)
	}
}

func TestTheVerifierDoesNotTakeTheSignersWordForAnInstant(t *testing.T) {
	// The rows make several of the verifier's pieces.
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.MergeAfter = time.Second }}, createOdd, `CREATE TABLE public.decoy ()`,
		`INSERT INTO odd.t (n, doc) SELECT i, repeat(md5(i::text), 10) FROM generate_series(1, 20000) i`)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	var paid, undone instant
	var before, after proof.Statement
	signer := filepath.Join(s.Dir, "proof.key")
	var key ed25519.PrivateKey
	prove := func(i instant) proof.Statement {
		s.run(nil, "proof --at", i.at, "--out", s.bundlePath())
		bundle, err := os.ReadFile(s.bundlePath())
		pgtest.Must(t, err)
		key, _, err = proof.SigningKey(signer)
		pgtest.Must(t, err)
		statement, err := proof.Open(bundle, key.Public().(ed25519.PublicKey))
		pgtest.Must(t, err)
		return statement
	}
	pgtest.Eventually(t, "two commits lie between the same sync points", func() bool {
		pgtest.Must(t, s.Kill(t.Context(), "coordinator:west"))
		both := s.commit(s.connect(), `UPDATE odd.t SET spare = 'pay 100' WHERE id = 1`, `UPDATE odd.t SET spare = NULL WHERE id = 1`)
		pgtest.Must(t, s.Start(t.Context(), "coordinator:west"))
		s.archived()
		paid, undone = both[0], both[1]
		before, after = prove(paid), prove(undone)
		return before.Instant != nil && after.Instant != nil && before.Marker.Number == after.Marker.Number
	})
	pgtest.Eventually(t, "their segment is in a merged object", func() bool {
		loose, err := os.ReadDir(filepath.Join(s.Dir, "archive/lab/nodes/n0/segments"))
		return err == nil && len(loose) > 0 && loose[0].Name()[21:] > fmt.Sprintf("%020d", before.Marker.Number+1)
	})
	pgtest.Must(t, s.Kill(t.Context(), "agent:west")) // or they would go on merging
	s.expectAt(undone)

	t.Log("the ids of tables rest on no signer's word")
	s.verifierSays("not signed under the authority", "--authority", identity.File(s.TLSDir(), "operator"))
	s.auditorsPythonSays("tables' ids", `
		books_at = instant.books_at
		def renumbered(segment, u, digest):
		    books = books_at(segment, u, digest)
		    return books if u == segment.end else instant.Books(*({id + 999: x for id, x in part.items()} for part in books))
		instant.books_at = renumbered
		sys.exit(instant.main())`)

	t.Log("the signer hides a shard from the list of a node that is not the one being checked")
	hidden := after
	hidden.Nodes = slices.Clone(after.Nodes)
	hidden.Nodes[1].Shards = hidden.Nodes[1].Shards[:0]
	text, err := json.Marshal(hidden) // proof.Sign would refuse it
	pgtest.Must(t, err)
	signed := fmt.Appendf(nil, "{\"key\": \"%x\", \"signature\": %q, \"statement\":\n%s\n}\n",
		key.Public(), base64.StdEncoding.EncodeToString(ed25519.Sign(key, text)), text)
	pgtest.Must(t, os.WriteFile(s.bundlePath(), signed, 0o644))
	s.verifierSays("That is NOT")

	t.Log("the signer passes off the later rows as those of the earlier instant")
	forged := before
	forged.Nodes, forged.Instant.Checksum = after.Nodes, after.Instant.Checksum
	bundle, err := proof.Sign(forged, key)
	pgtest.Must(t, err)
	pgtest.Must(t, os.WriteFile(s.bundlePath(), bundle, 0o644))
	s.verifierSays("odd.t: the commits do not lead through its rows")

	t.Log("the signer also gives the table another id in the books of both sync points, so that no commit seems to touch it")
	const renumberBoth = `
		books_at = instant.books_at
		instant.books_at = lambda *where: instant.Books(*({id + 999: x for id, x in part.items()} for part in books_at(*where)))
		`
	s.auditorsPythonSays("which its books lack", renumberBoth+`sys.exit(instant.main())`)
	// Nothing else stops that forgery.
	s.auditorsPythonSays(verified, renumberBoth+`instant.check_ids = lambda *books: None; sys.exit(instant.main())`)

	t.Log("or swaps its id with another table's, which an agent's key could sign")
	s.auditorsPythonSays("other ids than the marker", `
		books_at = instant.books_at
		def swapped(*where):
		    books = books_at(*where)
		    a, b = (id for id, d in books.definitions.items() if (d["schema"], d["name"]) in (("odd", "t"), ("public", "decoy")))
		    return instant.Books(*({{a: b, b: a}.get(id, id): x for id, x in part.items()} for part in books))
		instant.books_at = swapped
		sys.exit(instant.main())`)

	t.Log("a key comes twice, far apart")
	pgtest.Must(t, trial.Exec(t.Context(), s.target().AdminConninfo, `ALTER TABLE odd.t DROP CONSTRAINT t_pkey`, `INSERT INTO odd.t (id) VALUES (2)`))
	s.verifierSays("two rows have one key")
}
