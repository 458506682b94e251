package lease

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/store"
)

func TestAnotherSystemLeadsOnlyIfPgUpgradeMadeItFromTheLastLifesDisk(t *testing.T) {
	incumbent := store.Incumbent{Leader: store.Leader{Server: "a", System: "old", Timeline: 3, Incarnation: "2"}, Ceiling: 100}
	for name, c := range map[string]struct {
		system, quietLife, quietSystem string
		admitted                       bool
	}{
		"the last life's disk":    {"new", "2", "old", true},
		"an earlier life's disk":  {"new", "1", "old", false},
		"a disk without the note": {"new", "", "", false},
		"another system's disk":   {"new", "2", "other", false},
		"an earlier timeline":     {"old", "2", "old", false},
	} {
		candidate := Observation{Leader: store.Leader{Server: "a", System: c.system, Timeline: 1}, Vouched: 100, QuietLife: c.quietLife, QuietSystem: c.quietSystem}
		if err := judge(candidate, acrossPgUpgrade(candidate, incumbent), true); (err == nil) != c.admitted {
			t.Errorf("%s: %v", name, err)
		}
	}
}
