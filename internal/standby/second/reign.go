package second

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/release"
)

// An etcd that is restored from before a failover calls the promoted cluster the standby again. Its servers refuse that record, but spools
// are filled without a server. No failover could apply what they received then, so none of it may be reported as secured.

// reignMemory is the newest reign that a process has heard of. It outlives a restart.
type reignMemory struct {
	path string

	mu     sync.Mutex
	newest storedReign
}

type storedReign struct {
	Format   int         `json:"format"`
	Identity string      `json:"identity"` // of the etcd that counted it, since a new deployment counts from 1 again
	Reign    fleet.Epoch `json:"reign"`
	// Former are the identities that this one has followed. A rebuild draws a new one, and the etcd from before it may come back.
	Former []string `json:"former,omitempty"`
}

func (s storedReign) knows(identity fleet.Identity) bool {
	return identity.ID == s.Identity || slices.Contains(s.Former, identity.ID)
}

func recallReign(path string) *reignMemory {
	m := &reignMemory{path: path}
	var stored storedReign
	text, _ := os.ReadFile(path) // a new disk has no spool to continue either
	if json.Unmarshal(text, &stored) == nil && stored.Format == release.FileFormat {
		m.newest = stored
	}
	return m
}

// note takes effect in this process even if the file cannot be written.
func (m *reignMemory) note(role fleet.Role) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if role.Reign == 0 || slices.Contains(m.newest.Former, role.Identity.ID) || role.Identity.ID == m.newest.Identity && role.Reign <= m.newest.Reign {
		return nil
	}
	former := m.newest.Former
	if last := m.newest.Identity; last != "" && last != role.Identity.ID {
		former = append(former, last)
	}
	m.newest = storedReign{Format: release.FileFormat, Identity: role.Identity.ID, Reign: role.Reign, Former: former}
	text, err := json.Marshal(m.newest)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(m.path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(m.path, text, 0o600)
}

func (m *reignMemory) isOver(role fleet.Role) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.newest.knows(role.Identity) && role.Reign < m.newest.Reign
}

// SawEndOf reports whether this process has heard of a later reign than the record's, so that etcd must have gone back.
func (k *Keeper) SawEndOf(role fleet.Role) bool { return k.reigns.isOver(role) }
