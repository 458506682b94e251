package witness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// An agent could otherwise store tens of megabytes, and have etcd copy them for each of its watches.
func TestAnAgentStoresLittleInEtcd(t *testing.T) {
	t.Parallel()
	agent := startFleet(t)("west-n0")
	key, padded := fmt.Sprintf("/tidemark/d/epochs/%020d/quarantine/n0", 2), "[]"+strings.Repeat(" ", 64<<10)
	began := time.Now()
	for range 18 {
		_, err := agent.Put(t.Context(), key, padded)
		pgtest.Must(t, err)
	}
	if took := time.Since(began); took < 4*time.Second {
		t.Errorf("it stored 128 KiB beyond its first MiB in %v", took)
	}
}
