package second

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestAReignThatHasEndedStaysOverAfterARestart(t *testing.T) {
	under := func(identity string, reign fleet.Epoch) fleet.Role {
		return fleet.Role{Identity: fleet.Identity{ID: identity}, Reign: reign}
	}
	path := filepath.Join(t.TempDir(), "process", "reign")
	before := recallReign(path)
	for _, role := range []fleet.Role{under("one", 1), under("one", 2), {}, under("one", 1)} { // etcd is emptied, and then restored
		if err := before.note(role); err != nil {
			t.Fatal(err)
		}
	}
	after := recallReign(path)
	if !after.isOver(under("one", 1)) {
		t.Error("the restored record counts as current")
	}
	if after.isOver(under("one", 2)) || after.isOver(under("one", 3)) {
		t.Error("the present reign, or the next, counts as over")
	}
	if after.isOver(under("another", 1)) {
		t.Error("a new deployment's first reign counts as over")
	}

	for _, role := range []fleet.Role{under("rebuilt", 4), under("one", 2)} { // a forced failover, and then the old etcd is back
		if err := recallReign(path).note(role); err != nil {
			t.Fatal(err)
		}
	}
	if after = recallReign(path); !after.isOver(under("one", 2)) || after.isOver(under("rebuilt", 4)) || after.isOver(under("another", 1)) {
		t.Error("only the reign from before the rebuild should count as over")
	}
}
