package archive

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// desk is a machine with a folder of keys, and the bucket that all machines share.
type desk struct {
	*testing.T
	config config.Config
	shelf  *shelf
}

func newDesk(t *testing.T) *desk {
	t.Parallel()
	d := &desk{T: t, config: config.Config{Deployment: "d", Archive: config.Archive{URL: "file:///unused"}, TLS: config.TLS{Dir: t.TempDir()}}}
	d.shelf, _ = newShelf()
	d.config.Etcd = []config.EtcdMember{{Name: "member"}}
	d.config.Clusters = []config.Cluster{{Name: "east", Coordinators: []config.Coordinator{{Name: "coordinator"}}}, {Name: "west"}}
	d.addNode("n0")
	d.addNode("n1")
	must(t, d.authority().Issue(identity.Applicant{Role: identity.Viewer, Name: "auditor", Audits: true}, identity.DefaultLifetime))
	return d
}

func (d *desk) addNode(node fleet.NodeName) {
	for i, c := range d.config.Clusters {
		server := config.Server{Name: fleet.ServerName(string(c.Name) + "-" + string(node)), Node: node}
		d.config.Clusters[i].Nodes = append(c.Nodes, config.Node{Name: node, Servers: []config.Server{server}})
	}
	d.provide(false)
}

func (d *desk) authority() *identity.Authority {
	a, err := identity.OpenAuthority(d.config.TLS.Dir, "d")
	must(d, err)
	return a
}

func (d *desk) provide(renew bool) {
	_, err := identity.Provide(&d.config, identity.DefaultLifetime, renew)
	must(d, err)
}

// handOut gives another machine, which has copies of some files.
func (d *desk) handOut(files ...string) *desk {
	other := *d
	other.config.TLS.Dir = d.TempDir()
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(d.config.TLS.Dir, file))
		must(d, err)
		must(d, os.WriteFile(filepath.Join(other.config.TLS.Dir, file), content, 0o600))
	}
	return &other
}

func (d *desk) open(process string) *Archive {
	cfg := d.config
	cfg.Process = process
	a, err := Open(&cfg)
	must(d, err)
	a.bucket, a.trustDir = d.shelf, ""
	return a
}

// write stores a block of each kind, with a word that does not compress.
func (d *desk) write(agent string) (key string, word []byte) {
	key, word = "nodes/"+agent[len("west-"):]+"/"+rand.Text(), make([]byte, 32)
	rand.Read(word)
	w, err := d.open(agent).Create(key, d.TempDir())
	must(d, err)
	defer w.Close()
	changes := []*wire.ArchivedChange{{Delta: word}}
	must(d, w.Block(&wire.SegmentIndex{SchemaChanges: changes}))
	must(d, w.Block(&wire.SegmentBooks{Batches: []*wire.ArchivedBatch{{Summary: word}}}))
	must(d, w.Block(&wire.ArchivedChanges{Changes: changes}))
	must(d, w.Store(d.Context()))
	return key, word
}

// opens counts the blocks of an object that the machine can read, which are always the first ones.
func (d *desk) opens(key string) int {
	d.Helper()
	r, err := d.open("").Read(d.Context(), key)
	must(d, err)
	defer r.Close()
	blocks := []proto.Message{&wire.SegmentIndex{}, &wire.SegmentBooks{}, &wire.ArchivedChanges{}}
	return len(slices.DeleteFunc(blocks, func(block proto.Message) bool {
		_, err := r.Next(block)
		if !problem.Has(err, sealing.KeyMissing) {
			must(d, err)
		}
		return err != nil || proto.Size(block) == 0
	}))
}

const allBlocks = 3

func TestEachKeyOpensOnlyWhatItsHolderNeeds(t *testing.T) {
	d := newDesk(t)
	key, word := d.write("west-n0")
	if bytes.Contains(d.shelf.objects["d/"+key], word) {
		t.Error("the object shows its content")
	}
	for holder, want := range map[string]int{"member": 0, "viewer": 1, "west-n1": 1, "coordinator": 2, "east-n0": 3, "auditor": 3, "operator": 3} {
		machine := d.handOut(holder + ".pem")
		if got := machine.opens(key); got != want {
			t.Errorf("%s opens %d blocks, not %d", holder, got, want)
		}
		if has := len(identity.FindNodeKeys(machine.config.TLS.Dir, "n0")) > 0; has != (holder == "east-n0") {
			t.Errorf("%s has the key to the secrets: %t", holder, has)
		}
	}

	d.config.UnencryptedArchive = true
	if key, word = d.write("west-n0"); !bytes.Contains(d.shelf.objects["d/"+key], word) || d.handOut().opens(key) != allBlocks {
		t.Error("an unencrypted archive should need no key")
	}
}

func TestAnAgentWithoutAKeyWritesNothing(t *testing.T) {
	d := newDesk(t)
	file := identity.File(d.config.TLS.Dir, "west-n0")
	text, err := os.ReadFile(file)
	must(t, err)
	text, _, _ = bytes.Cut(text, []byte("-----BEGIN TIDEMARK"))
	must(t, os.WriteFile(file, text, 0o600))
	cfg := d.config
	cfg.Process = "west-n0"
	for _, a := range []*Archive{d.open("west-n0"), NewOutbox(t.TempDir(), &cfg).Archive} {
		w, err := a.Create("nodes/n0/x", t.TempDir())
		must(t, err)
		defer w.Close()
		if err := w.Block(&wire.ArchivedChanges{}); !problem.Has(err, sealing.KeyMissing) {
			t.Errorf("it gives %v", err)
		}
	}
}

func TestNoChangeOfKeysLeavesAnObjectThatNobodyOpens(t *testing.T) {
	d := newDesk(t)
	safe := d.handOut(identity.AuthorityFile, identity.TrustFile)
	var objects []string
	expectAllOpen := func(after string, from *desk) {
		t.Helper()
		key, _ := from.write("west-n0")
		objects = append(objects, key)
		for _, holder := range []string{"east-n0.pem", "operator.pem"} {
			for i, object := range objects {
				if from.handOut(holder).opens(object) != allBlocks {
					t.Fatalf("after %s, %s does not open object %d", after, holder, i)
				}
			}
		}
	}
	expectAllOpen("the start", d)

	thief := d.handOut("west-n0.pem", "auditor.pem")
	must(t, d.authority().AddMaster())
	expectAllOpen("a rotation that was interrupted", d)
	d.addNode("n2")
	expectAllOpen("a rotation", d)
	newest := objects[len(objects)-1]
	if thief.opens(newest) != 0 || d.handOut("auditor.pem").opens(newest) != allBlocks {
		t.Error("only the new files should open what the new keys wrote")
	}
	if safe.opens(newest) != allBlocks {
		t.Error("a copy of ca.key from before the rotation does not open it")
	}

	t.Log("only that copy is left")
	id := keyOf(d.open("").Read(t.Context(), newest))[0]
	if len(identity.FindNodeKeys(safe.config.TLS.Dir, "n0", id)) != 2 {
		t.Error("it lacks the new key to the secrets")
	}
	if err := safe.authority().RecoverMaster("0123456789abcdef"); !problem.Has(err, sealing.KeyMissing) {
		t.Errorf("a key that was never made gives %v", err)
	}
	must(t, safe.authority().RecoverMaster(id))
	safe.provide(false)
	expectAllOpen("the loss of all other files", safe)

	// The recovery was a rotation too, so now the first ca.key is the older copy, and gets a newer file beside it.
	newer, err := os.ReadFile(identity.File(safe.config.TLS.Dir, "operator"))
	must(t, err)
	must(t, os.WriteFile(identity.File(d.config.TLS.Dir, "operator"), newer, 0o600))

	must(t, d.authority().Revoke("auditor"))
	must(t, d.authority().Replace())
	d.provide(true)
	must(t, d.authority().Retire())
	expectAllOpen("a change of authority", d)
	if d.handOut("auditor.pem").opens(objects[len(objects)-1]) != 0 {
		t.Error("a revoked auditor was given the new key")
	}

	anew := d.handOut("operator.pem", identity.TrustFile, identity.RevokedFile)
	must(t, identity.ReplaceLost(anew.config.TLS.Dir, anew.config.Deployment))
	anew.provide(true)
	expectAllOpen("the loss of ca.key and of every agent's file", anew)
}

func TestAnOldCopyOfTheAuthorityDoesNotBringAnOldKeyBackIntoUse(t *testing.T) {
	d := newDesk(t)
	file := filepath.Join(d.config.TLS.Dir, identity.AuthorityFile)
	old, err := os.ReadFile(file)
	must(t, err)
	thief := d.handOut("west-n0.pem")
	must(t, d.authority().AddMaster())
	d.provide(false)
	must(t, os.WriteFile(file, old, 0o600))
	d.provide(true)
	if key, _ := d.write("west-n0"); thief.opens(key) != 0 {
		t.Error("the agent writes with the key that was replaced")
	}
}

func BenchmarkEncryption(b *testing.B) {
	cfg := &config.Config{Deployment: "d", TLS: config.TLS{Dir: b.TempDir()}}
	_, err := identity.Provide(cfg, identity.DefaultLifetime, false)
	must(b, err)
	a := NewOutbox(b.TempDir(), cfg).Archive
	w, err := a.Create("nodes/n0/x", b.TempDir())
	must(b, err)
	defer w.Close()
	r := &Reader{archive: a, key: w.key}
	for _, size := range []int{100, blockBytes} {
		data := make([]byte, size)
		b.Run(fmt.Sprint("there and back ", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				encrypted, err := w.encrypt(rows, data)
				must(b, err)
				_, err = r.decrypt(encrypted)
				must(b, err)
			}
			b.ReportMetric(float64(w.encrypted.Len()-size), "bytes-added")
		})
	}
}

func TestTheKeysInUseIncludeOneThatIsNewerThanEveryBase(t *testing.T) {
	d := newDesk(t)
	writeSample(t, d.open("west-n0"), Base{Node: "n0", At: Point{1, 10}}.Key())
	must(t, d.authority().AddMaster())
	d.provide(false)
	writeSample(t, d.open("west-n0"), Segment{Node: "n0", From: Point{1, 10}, To: Point{2, 20}}.Key())
	want := identity.FindNodeKeys(d.config.TLS.Dir, "n0").IDs()
	if got := d.handOut().open("").KeysInUse(t.Context(), "n0"); !slices.Equal(slices.Compact(got), want) {
		t.Errorf("a machine with no key finds %v, not %v", got, want)
	}
}

func TestAStolenKeyThatIsRecoveredSealsNothingMore(t *testing.T) {
	d := newDesk(t)
	safe := d.handOut(identity.AuthorityFile, identity.TrustFile)
	var objects []string
	var thieves []*desk
	for range 2 {
		must(t, d.authority().AddMaster())
		d.provide(false)
		object, _ := d.write("west-n0")
		objects, thieves = append(objects, object), append(thieves, d.handOut("auditor.pem"))
	}
	expectShutOut := func(after string, generation int) {
		t.Helper()
		safe.provide(false)
		if safe.handOut("operator.pem").opens(objects[generation]) != allBlocks {
			t.Errorf("after %s, the old object does not open", after)
		}
		if object, _ := safe.write("west-n0"); thieves[generation].opens(object) != 0 {
			t.Errorf("after %s, a stolen file opens a new object", after)
		}
	}
	must(t, safe.authority().RecoverMaster(keyOf(d.open("").Read(t.Context(), objects[0]))[0]))
	expectShutOut("a key was recovered", 0)

	found, err := os.ReadFile(identity.File(d.config.TLS.Dir, "auditor"))
	must(t, err)
	must(t, os.WriteFile(identity.File(safe.config.TLS.Dir, "auditor"), found, 0o600))
	expectShutOut("an old file has turned up", 1)
}
