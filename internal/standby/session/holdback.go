package session

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// An archive that is away must not fill the primary's disk or cost it its slot, so a holdback has these bounds.
const (
	heldSegments = 3 // times archive.every
	longestHeld  = time.Minute
	mostHeld     = 256 << 20 // bytes of WAL
	// shareHeld divides max_slot_wal_keep_size. It is large because a slot frees its WAL in steps, each of which waits for a
	// confirmation, and because an open transaction may be using half of the limit.
	shareHeld = 64
	// archivedMargin keeps the slot a little before the archive's last point. A rejoin can then tell from the first record that the
	// slot shows that it has passed no commit above that point.
	archivedMargin = 2 * time.Second
)

// holdback delays the word that lets the primary forget its log, until the archive has the commits too.
//
// A published commit that is not archived yet is only on the standby node's disks. If those are lost and then the primary's
// region, the failover goes back to the archive's last point. The old primary's log is then all that can list and undo the commits
// above that point, and a slot that had followed the sync points could no longer read them.
type holdback struct {
	holdRules
	held []fleet.Position // final, by rising U
	free fleet.LSN        // the twin may forget the commits before this
}

// holdRules say how long a position is held. The zero value holds none.
type holdRules struct {
	archived func() fleet.Timestamp // nil if there is no archive
	span     time.Duration
	bytes    fleet.LSN
}

// readHoldRules takes this server's max_slot_wal_keep_size for its twin's, since either of them may be the primary.
func (s *session) readHoldRules(ctx context.Context) (holdRules, error) {
	rules := holdRules{archived: s.Archive.Retention().Archived, span: min(heldSegments*s.Config.Archive.Every, longestHeld), bytes: mostHeld}
	var keep int64
	err := s.conn.QueryRow(ctx, `SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size'))`).Scan(&keep)
	if keep >= 0 {
		rules.bytes = min(rules.bytes, fleet.LSN(keep/shareHeld))
	}
	return rules, err
}

// add takes a position that has become final.
func (h *holdback) add(at fleet.Position) {
	h.held = append(h.held, at)
	h.confirmable()
}

// confirmable is the LSN before which the primary may forget its commits.
func (h *holdback) confirmable() fleet.LSN {
	for len(h.held) > 0 {
		oldest := h.held[0]
		newest := h.held[len(h.held)-1]
		withinBounds := newest.U.Sub(oldest.U) < h.span && newest.Resume < oldest.Resume+h.bytes
		if h.archived != nil && oldest.U+fleet.Timestamp(archivedMargin.Microseconds()) > h.archived() && withinBounds {
			break
		}
		h.free = oldest.Resume
		h.held = h.held[1:]
	}
	return h.free
}

// forget is for a node whose positions no longer count, as when it is copied again.
func (h *holdback) forget() {
	h.held = nil
	h.free = 0
}

// resume is for a new session, which has settled at u. What is held stays held, so that sessions which keep failing still
// let the slot move. It does not if the node has gone back, as with an old disk.
func (h *holdback) resume(u fleet.Timestamp) {
	h.free = 0
	if len(h.held) > 0 && h.held[len(h.held)-1].U > u {
		h.held = nil
	}
}
