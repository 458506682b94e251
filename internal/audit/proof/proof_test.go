package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func testKey(seed byte) (ed25519.PrivateKey, ed25519.PublicKey) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return key, key.Public().(ed25519.PublicKey)
}

func testStatement() Statement {
	contents := history.NewContents()
	for id, schema := range []string{"empty", "shard_1", "shard_1", "shard_2"} {
		id := change.TableID(id)
		contents.Definitions[id] = change.Definition{ID: id, Kind: "table", Schema: schema, Name: fmt.Sprint("t", id),
			Columns: []change.Column{{ID: 1, Name: "debit"}, {ID: 2, Name: "credit"}}}
		var sum checksum.Table
		for n := range byte(id) {
			sum.Change(change.Pair{New: change.Image{1, 1, n}})
		}
		contents.SetTable(id, &sum)
	}
	node := NewNode("<n0>", contents)
	sum := checksum.RollUp(checksum.Fleet, []checksum.Part{{Name: node.Name, Digest: node.Digest}})
	marker := fleet.Marker{}.Next(1, 1000, 1, sum, time.UnixMicro(2000))
	return Statement{Format: "tidemark proof 1", Marker: marker, Chain: []fleet.Marker{marker.Next(1, 3000, 1, sum, time.UnixMicro(4000))}, Nodes: []Node{node}}
}

func TestAnyChangeToTheStatementBreaksTheSignature(t *testing.T) {
	t.Parallel()
	key, public := testKey(1)
	bundle, err := Sign(testStatement(), key)
	if err != nil {
		t.Fatal(err)
	}
	if s, err := Open(bundle, public); err != nil || s.Rows() != 6 {
		t.Fatalf("%d rows, %v", s.Rows(), err)
	}
	if _, other := testKey(2); !problem.Has(second(Open(bundle, other)), Invalid) {
		t.Error("it passes under another key")
	}
	for i := bytes.IndexByte(bundle, '\n'); i < len(bundle); i++ {
		bundle[i] ^= 1
		if !problem.Has(second(Open(bundle, public)), Invalid) {
			t.Fatalf("it passes with byte %d changed", i)
		}
		bundle[i] ^= 1
	}
}

func second[T any](_ T, err error) error { return err }

func TestTheSignerCannotVouchForOtherContents(t *testing.T) {
	t.Parallel()
	key, public := testKey(1)
	for name, forge := range map[string]func(*Statement){
		"a table's digest":   func(s *Statement) { s.Nodes[0].Shards[1].Tables[0].Digest[0]++ },
		"a table's name":     func(s *Statement) { s.Nodes[0].Shards[1].Tables[0].Name = "other" },
		"a table as empty":   func(s *Statement) { s.Nodes[0].Shards[1].Tables[0].Rows = 0 },
		"an empty one's row": func(s *Statement) { s.Nodes[0].Shards[0].Tables[0].Rows = 1 },
		"a shard left out":   func(s *Statement) { s.Nodes[0].Shards = s.Nodes[0].Shards[:2] },
		"a node twice":       func(s *Statement) { s.Nodes = append(s.Nodes, s.Nodes[0]) },
		"an empty table as a full one's double": func(s *Statement) {
			double := s.Nodes[0].Shards[0].Tables[0]
			double.Name = s.Nodes[0].Shards[1].Tables[0].Name
			s.Nodes[0].Shards[1].Tables = append(s.Nodes[0].Shards[1].Tables, double)
		},
		"another count of rows": func(s *Statement) { s.Nodes[0].Shards[1].Tables[0].Rows++ },
		"another parent":        func(s *Statement) { s.Nodes[0].Shards[1].Tables[0].Parents = []string{"shard_1.t2"} },
		"two columns with each other's names": func(s *Statement) {
			s.Nodes[0].Shards[1].Tables[0].Columns = []change.Column{{ID: 1, Name: "credit"}, {ID: 2, Name: "debit"}}
		},
		"another time": func(s *Statement) { s.Marker.U++ },
	} {
		s := testStatement()
		forge(&s)
		statement, _ := json.Marshal(s)
		bundle := wrap(Fingerprint(public), ed25519.Sign(key, statement), statement)
		if p := problem.From(second(Open(bundle, public))); p == nil || strings.Contains(p.Detail, "changed since it was signed") {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

func TestABundleHasOnlyOneReading(t *testing.T) {
	t.Parallel()
	key, public := testKey(1)
	bundle, err := Sign(testStatement(), key)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(string(bundle), "\n")
	genuine := lines[1]
	fake := strings.Replace(genuine, `"number":1`, `"number":7`, 1)
	for name, forged := range map[string]string{
		"a second statement, and the real one in another case": lines[0] + "\n" + genuine + "\n" + `, "statement": ` + fake + `, "Statement": ` + genuine + "}\n",
		"a statement before the real one":                      `{"statement": ` + fake + ", " + string(bundle[1:]),
		"a fake on the second line":                            lines[0] + "\n" + fake + "\n" + `, "statement": ` + genuine + "}\n",
	} {
		if !problem.Has(second(Open([]byte(forged), public)), Invalid) {
			t.Errorf("without the key, %s passes", name)
		}
	}
	for name, statement := range map[string]string{
		"a key twice":           strings.Replace(genuine, `"number":1`, `"number":7,"number":1`, 1),
		"a key in another case": strings.Replace(genuine, `"number":1`, `"number":7,"Number":1`, 1),
		"a key that is folded":  strings.Replace(genuine, `"nodes":1`, `"nodes":7,"nodeſ":1`, 1),
		"a key that is unknown": strings.Replace(genuine, `"number":1`, `"note":"audited","number":1`, 1),
	} {
		signature, _ := json.Marshal(ed25519.Sign(key, []byte(statement)))
		signed := fmt.Appendf(nil, "{\"key\": %q, \"signature\": %s, \"statement\":\n%s\n}\n", Fingerprint(public), signature, statement)
		if !problem.Has(second(Open(signed, public)), Invalid) {
			t.Errorf("from the signer, %s passes", name)
		}
	}
}

func FuzzOpen(f *testing.F) {
	key, public := testKey(1)
	statement, _ := json.Marshal(testStatement())
	f.Add(statement)
	f.Fuzz(func(_ *testing.T, statement []byte) {
		_, _ = Open(statement, public)
		_, _ = Open(wrap(Fingerprint(public), ed25519.Sign(key, statement), statement), public)
	})
}

// In format 0 a table's digest is its entry. So true entries, given as digests, add up to a true marker with any counts and columns.
func TestANewSyncPointCannotBePassedOffAsOneOfFormat0(t *testing.T) {
	t.Parallel()
	key, public := testKey(1)
	s := testStatement()
	s.Marker.Commits[0], s.Chain = 1, nil
	for _, shard := range s.Nodes[0].Shards[1:] {
		for i, table := range shard.Tables {
			shard.Tables[i].Digest, shard.Tables[i].Rows = s.heading(table).Entry(table.Rows, table.Digest), 1000
		}
	}
	statement, _ := json.Marshal(s)
	bundle := wrap(Fingerprint(public), ed25519.Sign(key, statement), statement)
	for _, format0 := range []bool{false, true} {
		if p := problem.From(second(OpenAs(bundle, public, format0))); p == nil || strings.Contains(p.Hint, "--format") {
			t.Errorf("with format0 %v it gives %+v", format0, p)
		}
	}
}
