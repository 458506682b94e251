package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The nearest member still shows the old identity, so each life of a process hears that one first.
func TestAProcessStartsAfreshOnlyOnceForARebuild(t *testing.T) {
	const old, rebuilt = 0xa1, 0xb2
	live := func(inherited string) (replaced bool, bond string) {
		s := &Store{bound: binding{replaced: make(chan struct{})}}
		s.Inherit(inherited)
		replaced = s.bound.hear(old, fleet.Identity{Since: 1})
		replaced = s.bound.hear(rebuilt, fleet.Identity{Since: 11}) || replaced
		if s.bound.accepts(old) {
			t.Error("it takes answers from the old etcd")
		}
		return replaced, s.Bond()
	}
	replaced, bond := live("")
	if !replaced {
		t.Fatal("the first life did not notice the rebuild")
	}
	if replaced, _ := live(bond); replaced {
		t.Error("the second life starts afresh too")
	}
}
