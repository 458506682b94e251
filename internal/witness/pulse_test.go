package witness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestJudgeDisk(t *testing.T) {
	for story, c := range map[string]struct {
		own   uint64
		heard []uint64
		peers int
		late  bool
		want  verdict
	}{
		"a plain restart":                         {9, []uint64{8, 9}, 2, false, current},
		"one peer that knows better is enough":    {9, []uint64{10}, 2, false, outdated},
		"the other peer is waited for":            {9, []uint64{9}, 2, false, undecided},
		"but not for ever":                        {9, []uint64{9}, 2, true, current},
		"alone":                                   {9, nil, 2, true, undecided},
		"one of four is no quorum":                {9, []uint64{9}, 4, true, undecided},
		"an empty disk that has run before":       {0, []uint64{3}, 2, false, outdated},
		"two empty disks do not found a cluster":  {0, []uint64{0}, 2, true, undecided},
		"the first start":                         {0, []uint64{0, 0}, 2, false, current},
		"the only member has nobody to ask about": {0, nil, 0, false, current},
	} {
		if got := judgeDisk(c.own, c.heard, c.peers, c.late, false); got != c.want {
			t.Errorf("%s: verdict %d, not %d", story, got, c.want)
		}
	}
}

func FuzzLoadPulses(f *testing.F) {
	for _, seed := range []string{`{"own":7,"heard":{"west":3}}`, `{"own":7,"heard":null}`, `{"own":`, ``} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		dir := t.TempDir()
		pgtest.Must(t, os.WriteFile(filepath.Join(dir, "pulses.json"), text, 0o600))
		first, err := loadPulses(dir)
		pgtest.Must(t, err)
		heard := first.hear("west", 5)
		own, err := first.beat(0)
		pgtest.Must(t, err)
		again, err := loadPulses(dir)
		pgtest.Must(t, err)
		if again.read().Own != own || again.hear("west", 0) != heard {
			t.Fatalf("stored %+v, and read %+v", first.counts, again.counts)
		}
	})
}

func TestTheNextLifeFindsAnOrderThatWasBeingSavedAndNoLaterOne(t *testing.T) {
	dir := t.TempDir()
	disk, err := loadPulses(dir)
	pgtest.Must(t, err)
	seen := make(chan struct{})
	saved := make(chan error, 1)
	go func() {
		saved <- disk.change(func(c *counts) {
			c.Alone = true
			close(seen)
		})
	}()
	<-seen
	disk.close()
	next, err := loadPulses(dir)
	pgtest.Must(t, err)
	if !next.read().Alone {
		t.Error("the next life lacks the order")
	}
	pgtest.Must(t, <-saved)
	if _, err := disk.beat(0); err == nil {
		t.Error("a life that has ended wrote to the file")
	}
}
