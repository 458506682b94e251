package restore_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// vandal changes the objects of a folder archive, and can put them back.
type vandal struct {
	*site
	archive *archive.Archive
	root    string
	saved   map[string][]byte
}

func (v *vandal) take(key string) []byte {
	content, err := os.ReadFile(filepath.Join(v.root, key))
	pgtest.Must(v.T, err)
	v.saved[key] = slices.Clone(content)
	pgtest.Must(v.T, os.Remove(filepath.Join(v.root, key)))
	return content
}

func (v *vandal) flipBit(key string, from int) {
	content := v.take(key)
	content[(from+len(content))%len(content)] ^= 4
	pgtest.Must(v.T, os.WriteFile(filepath.Join(v.root, key), content, 0o644))
}

// forge rewrites a segment with correct checksums, and signs it with the keys that the vandal's archive has.
func (v *vandal) forge(s archive.Segment, edit func(*wire.SegmentIndex, *wire.ArchivedChanges)) {
	r, err := v.archive.Read(v.Context(), s.Key())
	pgtest.Must(v.T, err)
	defer r.Close()
	index, changes := &wire.SegmentIndex{}, &wire.ArchivedChanges{}
	blocks := []proto.Message{index, &wire.SegmentBooks{}}
	for _, block := range blocks {
		_, err := r.Next(block)
		pgtest.Must(v.T, err)
	}
	for more := true; more; {
		var block wire.ArchivedChanges
		more, err = r.Next(&block)
		pgtest.Must(v.T, err)
		changes.Changes = append(changes.Changes, block.Changes...)
	}
	edit(index, changes)
	v.take(s.Key())
	w, err := v.archive.Create(s.Key(), v.TempDir())
	pgtest.Must(v.T, err)
	defer w.Close()
	for _, block := range append(blocks, changes) {
		pgtest.Must(v.T, w.Block(block))
	}
	pgtest.Must(v.T, w.Store(v.Context()))
}

func (v *vandal) mend() {
	for key, content := range v.saved {
		pgtest.Must(v.T, os.WriteFile(filepath.Join(v.root, key), content, 0o644))
	}
	clear(v.saved)
}

func TestDamageInTheArchiveIsAClearErrorAndNeverAWrongRestore(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	before := s.note("before")
	s.archived()
	noted := s.note("pay 100")
	var m moment
	for range 3 {
		s.archived()
		m = s.note("after")
	}
	s.archived()
	pgtest.Must(t, s.load.Abort())
	pgtest.Must(t, s.Kill(t.Context(), "agent:west")) // or they would write what is missing again

	cfg, err := config.Load(s.ConfigPath())
	pgtest.Must(t, err)
	v := &vandal{site: s, root: filepath.Join(s.Dir, "archive", cfg.Deployment), saved: map[string][]byte{}}
	v.archive, err = archive.Open(cfg)
	pgtest.Must(t, err)
	ownKeys, err := identity.Open(cfg.TLS.Dir, "west-n0-a")
	pgtest.Must(t, err)
	otherKeys, err := identity.Open(cfg.TLS.Dir, "west-n1-a")
	pgtest.Must(t, err)
	v.archive.Keys = ownKeys
	_, it, err := restore.Reach(t.Context(), cfg, "n0", m.Marker)
	pgtest.Must(t, err)
	// The segment with the payment is neither the first nor the last.
	var paid archive.Segment
	for _, segment := range it.Segments {
		v.forge(segment, func(_ *wire.SegmentIndex, changes *wire.ArchivedChanges) {
			if slices.ContainsFunc(changes.Changes, isPayment) {
				paid = segment
			}
		})
	}
	v.mend()
	last, part := it.Segments[len(it.Segments)-1], it.Base.PartKey(it.Manifest.Parts[len(it.Manifest.Parts)-1].Name)
	onPayment := func(edit func(change.Delta) change.Delta) func() {
		return func() {
			v.forge(paid, func(_ *wire.SegmentIndex, changes *wire.ArchivedChanges) {
				c := changes.Changes[slices.IndexFunc(changes.Changes, isPayment)]
				c.Delta = edit(c.Delta)
			})
		}
	}
	onMarkers := func(s archive.Segment, edit func([]*wire.Marker) []*wire.Marker) func() {
		return func() {
			v.forge(s, func(index *wire.SegmentIndex, _ *wire.ArchivedChanges) { index.Markers = edit(index.Markers) })
		}
	}
	editLast := func(markers []*wire.Marker) []*wire.Marker {
		markers[len(markers)-1].TimeUs++
		return markers
	}

	// The agents were killed before they had archived the newest sync points.
	check := fmt.Sprint("archive check --wait 0s --through ", m.Number)
	for _, c := range []struct {
		name   string
		harm   func()
		code   int
		saying string
		object string // that "archive check" must name, if it can see the damage
	}{
		{"a bit of a segment's rows", func() { v.flipBit(paid.Key(), -80) }, damaged, paid.Key(), paid.Key()},
		{"a bit of a segment's markers", func() { v.flipBit(last.Key(), 40) }, damaged, last.Key(), last.Key()},
		{"a bit of a base's rows", func() { v.flipBit(part, 500) }, damaged, part, part},
		{"a bit of a manifest", func() { v.flipBit(it.Base.Key(), 100) }, damaged, it.Base.Key(), it.Base.Key()},
		{"a part removed", func() { v.take(part) }, damaged, part, part},
		{"a segment removed", func() { v.take(paid.Key()) }, noSuchPoint, `lacks node "n0"`, "No segments lead"},
		{"a marker removed", onMarkers(paid, func(m []*wire.Marker) []*wire.Marker { return slices.Delete(m, 1, 2) }), damaged, paid.Key(), paid.Key()},
		{"a marker edited", onMarkers(paid, editLast), damaged, "was altered", paid.Key()},
		{"a segment written by another node", func() {
			v.archive.Keys = otherKeys
			v.forge(paid, func(*wire.SegmentIndex, *wire.ArchivedChanges) {})
			v.archive.Keys = ownKeys
		}, damaged, "not an agent of its node", paid.Key()},
		{"a row forged", onPayment(func(d change.Delta) change.Delta { return bytes.Replace(d, []byte("pay 100"), []byte("pay 900"), 1) }),
			damaged, "shard_0000.notes", ""},
		{"a row dropped", onPayment(func(change.Delta) change.Delta { return nil }), damaged, "shard_0000.notes", ""},
		{"a row doubled", onPayment(func(d change.Delta) change.Delta { return slices.Concat(d, d) }), damaged, "shard_0000.notes", ""},
	} {
		t.Log(c.name)
		c.harm()
		s.fails(c.code, c.saying, "restore --point", m.Number, s.into(), "--wait 0s")
		if ask[bool](s, s.target(), `SELECT to_regclass('shard_0000.notes') IS NOT NULL`) && ask[bool](s, s.target(), `SELECT writable FROM tidemark.state()`) {
			t.Fatal("the target has been opened")
		}
		if c.object != "" {
			s.fails(damaged, c.object, check)
		}
		v.mend()
	}

	t.Log("damage reaches no further than it must")
	v.flipBit(paid.Key(), -80)
	var audit archive.Audit
	if s.try(&audit, check); len(audit.Findings) != 1 || audit.Findings[0].First <= before.Number || audit.Findings[0].First > noted.Number {
		t.Errorf("it found %+v", audit.Findings)
	}
	s.expect(before)
	v.mend()
	s.run(nil, check)
	s.expect(m)
}

func TestACheckMissesNothingThatIsGone(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	s.note("first")
	s.archived()
	held := s.note("held")
	s.archived()
	s.run(nil, "hold evidence --point", held.Number)
	last := s.note("last")
	s.archived()
	s.run(nil, "archive check")
	pgtest.Must(t, s.load.Abort())
	pgtest.Must(t, s.Kill(t.Context(), "agent:west")) // or they would write what is missing again

	cfg, err := config.Load(s.ConfigPath())
	pgtest.Must(t, err)
	v := &vandal{site: s, root: filepath.Join(s.Dir, "archive", cfg.Deployment), saved: map[string][]byte{}}
	v.archive, err = archive.Open(cfg)
	pgtest.Must(t, err)
	view, err := v.archive.View(t.Context())
	pgtest.Must(t, err)
	remove := func(from []*archive.Catalog, gone func(archive.Point) bool) {
		for _, c := range from {
			for _, segment := range c.Segments {
				if gone(segment.To) {
					v.take(segment.Key())
				}
			}
			for _, base := range c.Bases {
				if gone(base.At) {
					v.take(base.Key())
				}
			}
		}
	}
	all := func(archive.Point) bool { return true }
	newest := func(p archive.Point) bool { return p.Number >= last.Number }
	through := fmt.Sprint("archive check --wait 0s --through ", last.Number)
	s.run(nil, through)
	holdKey := fmt.Sprintf("holds/%020d-evidence", held.Number)
	for _, c := range []struct {
		harm   func()
		saying string
	}{
		{func() { remove(view.Catalogs, newest) }, "the archive ends before them"},
		{func() { remove(view.Catalogs[1:], newest) }, "the archive ends before them"},
		{func() { remove(view.Catalogs[1:], all) }, "nothing of this node"},
		{func() { remove(view.Catalogs, all) }, "is empty"},
		{func() { remove(view.Catalogs, func(p archive.Point) bool { return p.Number < last.Number }) }, "is held as"},
		{func() { v.take(holdKey) }, "was deleted, and not released"},
	} {
		c.harm()
		s.fails(damaged, c.saying, "archive check --wait 0s")
		s.fails(damaged, c.saying, through)
		v.mend()
	}

	t.Log("a deleted hold can be put back, and one that has lost its copy too is known by its name")
	v.take(holdKey)
	s.run(nil, "hold evidence --point", held.Number)
	s.run(nil, through, "--hold evidence")
	v.take(holdKey)
	v.take(fmt.Sprintf("hold-copies/%020d-evidence", held.Number))
	s.fails(damaged, "There is no hold", through, "--hold evidence")
	v.mend()
	s.run(nil, "hold evidence --release")

	t.Log("without etcd, somebody must say how far the archive should reach")
	pgtest.Must(t, s.Kill(t.Context(), "etcd:all"))
	s.fails(3, "--through", "archive check")
	s.run(nil, through)
}

func isPayment(c *wire.ArchivedChange) bool { return bytes.Contains(c.Delta, []byte("pay 100")) }
