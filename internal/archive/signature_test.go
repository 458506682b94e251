package archive

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// signedShelf is an archive in memory whose deployment has TLS.
type signedShelf struct {
	*shelf
	t         *testing.T
	dir       string
	authority *identity.Authority
}

func newSignedShelf(t *testing.T) *signedShelf {
	s := &signedShelf{t: t, dir: t.TempDir()}
	s.shelf, _ = newShelf()
	var err error
	s.authority, err = identity.OpenAuthority(s.dir, "d")
	must(t, err)
	return s
}

// open gives the archive as a process has it that signs with these keys.
func (s *signedShelf) open(keys *identity.Keyring) *Archive {
	a, err := Open(&config.Config{Deployment: "d", Archive: config.Archive{URL: "file:///unused"}, TLS: config.TLS{Dir: s.dir}})
	must(s.t, err)
	a.bucket = s.shelf
	a.Keys = keys
	return a
}

func (s *signedShelf) issue(to identity.Applicant) *identity.Keyring {
	must(s.t, s.authority.Issue(to, time.Hour))
	keys, err := identity.Open(s.dir, to.Name)
	must(s.t, err)
	return keys
}

var agentOfN1 = identity.Applicant{Role: identity.Agent, Name: "west-n1", Cluster: "west", Node: "n1"}

func TestOnlyANodesOwnAgentsCanWriteItsObjects(t *testing.T) {
	t.Parallel()
	s := newSignedShelf(t)
	key := Base{Node: "n1", At: point(1)}.Key()
	for _, c := range []struct {
		writer   string
		keys     *identity.Keyring
		believed bool
	}{
		{"the node's agent", s.issue(agentOfN1), true},
		{"its twin's", s.issue(identity.Applicant{Role: identity.Agent, Name: "east-n1", Cluster: "east", Node: "n1"}), true},
		{"somebody with no key", nil, false},
		{"another node's agent", s.issue(identity.Applicant{Role: identity.Agent, Name: "west-n", Cluster: "west", Node: "n"}), false},
		{"a viewer", s.issue(identity.Applicant{Role: identity.Viewer, Name: "eve"}), false},
		{"an agent under another authority", newSignedShelf(t).issue(agentOfN1), false},
	} {
		clear(s.objects)
		writeSample(t, s.open(c.keys), key)
		deltas, err := readSample(s.open(nil), key)
		if c.believed && (err != nil || !slices.Equal(deltas, sampleDeltas)) || !c.believed && (!problem.Has(err, Damaged) || len(deltas) > 0) {
			t.Errorf("what %s wrote reads as %q: %v", c.writer, deltas, err)
		}
		if err := s.open(nil).RequireSigned(t.Context(), Base{Node: "n1", At: point(1)}); (err != nil) != (c.keys == nil) {
			t.Errorf("going on from what %s wrote gives %v", c.writer, err)
		}
	}
}

// blocksOf takes an object apart, and objectOf gives blocks the hashes of a key, as anybody can.
func blocksOf(object []byte) (blocks [][]byte) {
	for rest := object[len(header):]; len(rest) > 0; {
		end := 4 + int(binary.BigEndian.Uint32(rest))
		blocks = append(blocks, bytes.Clone(rest[4:end]))
		rest = rest[end+len(chain{}):]
	}
	return blocks
}

func objectOf(key string, blocks [][]byte) []byte {
	object := []byte(header)
	hash := startChain(key)
	for _, block := range blocks {
		framed := append(binary.BigEndian.AppendUint32(make([]byte, len(hash)), uint32(len(block))), block...)
		hash.seal(framed)
		object = slices.Concat(object, framed[len(hash):], hash[:])
	}
	return object
}

func TestASignatureFitsOnlyItsOwnBlock(t *testing.T) {
	t.Parallel()
	s := newSignedShelf(t)
	key := Base{Node: "n1", At: point(1)}.Key()
	other := Base{Node: "n1", At: point(2)}.Key()
	writer := s.open(s.issue(agentOfN1))
	writeSample(t, writer, key)
	writeSample(t, writer, other)
	b := blocksOf(s.objects[path.Join("d", key)])
	if !bytes.Equal(objectOf(key, b), s.objects[path.Join("d", key)]) {
		t.Fatal("the test does not make hashes as the archive does")
	}
	_, _, second := splitSignature(b[1])
	_, _, third := splitSignature(b[2])
	for what, blocks := range map[string][][]byte{
		"the blocks of another object":    blocksOf(s.objects[path.Join("d", other)]),
		"a block left out":                {b[0], b[2], nil},
		"a later block with no signature": {b[0], third, nil},
		"other data under a signature":    {b[0], slices.Concat(bytes.TrimSuffix(b[1], second), third), nil},
		"more data under a signature":     {b[0], slices.Concat(b[1], third), nil},
	} {
		s.objects[path.Join("d", key)] = objectOf(key, blocks)
		if deltas, err := readSample(s.open(nil), key); !problem.Has(err, Damaged) || len(deltas) > 1 {
			t.Errorf("with %s, the object reads as %q: %v", what, deltas, err)
		}
	}
}

func TestObjectsOutliveTheCertificateAndTheAuthorityThatSignedThem(t *testing.T) {
	t.Parallel()
	s := newSignedShelf(t)
	key := Base{Node: "n1", At: point(1)}.Key()
	first := s.issue(agentOfN1).Certificate()
	writeSample(t, s.open(s.issue(agentOfN1)), key)
	var newest *identity.Keyring
	for range 2 {
		must(t, s.authority.Replace())
		s.issue(agentOfN1)
		must(t, s.authority.Retire())
		newest = s.issue(agentOfN1)
	}
	if _, _, err := newest.Signer(first.Leaf.Raw); err == nil {
		t.Error("a retired authority is still trusted outside the archive")
	}
	s.revoke(agentOfN1)
	_, err := readSample(s.open(nil), key)
	must(t, err)
}

// revoke does what "tidemark certs revoke" does.
func (s *signedShelf) revoke(agent identity.Applicant) {
	must(s.t, s.authority.Revoke(agent.Name))
	must(s.t, s.open(nil).PlaceSignpost(s.t.Context(), agent.Node))
	voucher := Voucher{Archive: s.open(nil), Node: agent.Node, Keys: func(*x509.Certificate) bool { return true }}
	_, err := voucher.Vouch(s.t.Context())
	must(s.t, err)
}

func TestARevokedKeyIsBelievedOnlyForWhatItHadSigned(t *testing.T) {
	t.Parallel()
	s := newSignedShelf(t)
	kept := Base{Node: "n1", At: point(1)}
	rewritten := Base{Node: "n1", At: point(2)}
	planted := Base{Node: "n1", At: point(3)}
	keys := s.issue(agentOfN1)
	for _, key := range []string{kept.Key(), kept.PartKey("0"), rewritten.Key()} {
		writeSample(t, s.open(keys), key)
	}
	// The thief has a folder of credentials that no revocation reaches.
	stolen := t.TempDir()
	must(t, os.CopyFS(stolen, os.DirFS(s.dir)))
	thief, err := identity.Open(stolen, agentOfN1.Name)
	must(t, err)
	reader := s.open(nil)
	_, err = readSample(reader, kept.Key())
	must(t, err)

	s.revoke(agentOfN1)
	delete(s.objects, path.Join("d", rewritten.Key()))
	for _, b := range []Base{rewritten, planted} {
		writeSample(t, s.open(thief), b.Key())
		if deltas, err := readSample(reader, b.Key()); !problem.Has(err, Damaged) || len(deltas) > 0 {
			t.Errorf("what a revoked key wrote at point %d reads as %q: %v", b.At.Number, deltas, err)
		}
		if reader.RequireSigned(t.Context(), b) == nil {
			t.Errorf("an archiver would go on from what a revoked key wrote at point %d", b.At.Number)
		}
	}
	later := Base{Node: "n1", At: point(4)}
	writeSample(t, s.open(s.issue(agentOfN1)), later.Key())
	for _, key := range []string{kept.Key(), kept.PartKey("0"), later.Key()} {
		if deltas, err := readSample(reader, key); err != nil || !slices.Equal(deltas, sampleDeltas) {
			t.Errorf("the honest %s reads as %q: %v", key, deltas, err)
		}
	}

	must(t, os.Remove(path.Join(s.dir, identity.RevokedFile)))
	if _, err := readSample(reader, planted.Key()); !problem.Has(err, problem.BadConfig) {
		t.Errorf("a reader that was given only one of the two files gets %v", err)
	}
}
