package archiver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// requireSameArchive tells the archive from the empty folder that a lost mount leaves behind. What was written there would count
// as archived, and be pruned. A node's first agent to use an archive puts a signpost in it. That there is one at this address is
// noted twice: in etcd, for an agent that is new to the node, and on each agent's disk, for when etcd is away or has been rebuilt.
func (s *shift) requireSameArchive(ctx context.Context) error {
	note := s.addressFile()
	address := s.address()
	noted, err := os.ReadFile(note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(noted) != address {
		if err := s.beginToUse(ctx, address); err != nil {
			return err
		}
		return durable.WriteFile(note, []byte(address), 0o600)
	}
	return s.archive.RequireSignpost(ctx, s.server.Node)
}

// Claim places the node's signpost before the node has anything to archive. Its twin's slot can then overflow.
func (a *Archiver) Claim(ctx context.Context, role fleet.Role) error {
	if !a.Enabled() {
		return nil
	}
	s, err := a.newShift(role)
	if err != nil {
		return err
	}
	return s.requireSameArchive(ctx)
}

func (s *shift) addressFile() string {
	return filepath.Join(s.config.StateDir, string(s.server.Name), "archive-address")
}

func (s *shift) hasUsedArchive() bool {
	noted, _ := os.ReadFile(s.addressFile()) // requireSameArchive reports a failure
	return string(noted) == s.address()
}

func (s *shift) address() string { return s.config.Archive.URL + " " + s.config.Deployment }

// beginToUse is for an agent that has never used the address. It places the node's signpost, unless the archive must be elsewhere.
func (s *shift) beginToUse(ctx context.Context, address string) error {
	// Before the archive is read, since a signpost is placed before it is noted.
	users, err := s.ledger.ArchiveUsers(ctx, s.server.Cluster, address)
	if err != nil {
		return err
	}
	if slices.Contains(users, s.server.Node) || len(users) > 0 && s.isEmptyFolder(ctx) {
		if err := s.archive.RequireSignpost(ctx, s.server.Node); err != nil {
			return err
		}
	}
	if err := s.archive.PlaceSignpost(ctx, s.server.Node); err != nil {
		return err
	}
	return s.ledger.NoteArchive(ctx, s.server.Cluster, s.server.Node, address)
}

// isEmptyFolder is false for a folder that this agent may not list, since a lost mount leaves no such thing.
func (s *shift) isEmptyFolder(ctx context.Context) bool {
	if !strings.HasPrefix(s.config.Archive.URL, "file:") {
		return false
	}
	nodes, err := s.archive.Nodes(ctx)
	return len(nodes) == 0 && !errors.Is(err, fs.ErrPermission)
}

// renewNote writes the note in etcd again, since a rebuild does not restore it. It fails quietly, to be tried at the next listing.
func (s *shift) renewNote(ctx context.Context) {
	if s.notedUnder.Load() == s.role.Identity.ID {
		return
	}
	if s.ledger.NoteArchive(ctx, s.server.Cluster, s.server.Node, s.address()) == nil {
		s.notedUnder.Store(s.role.Identity.ID)
	}
}
