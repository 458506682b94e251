package session

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/second"
)

// What a holdback keeps without need has these bounds.
const (
	heldSegments = 3 // times archive.every
	longestHeld  = time.Minute
	mostHeld     = 256 << 20 // bytes of WAL
	// copiedMargin keeps the slot a little before the archive's last point. A rejoin can then tell from the first record that the
	// slot shows that it has passed no commit above that point.
	copiedMargin = 2 * time.Second
)

// These divide max_slot_wal_keep_size. They are large because a slot frees its WAL in two steps, each of which waits for a confirmation,
// and because an open transaction may be using over half of the limit.
const (
	shareHeld  = 64 // is kept without need
	shareHurry = 64 // makes the next segment due at once
	shareStop  = 16 // makes sync points wait
)

// maxPositions bounds a holdback's memory.
const maxPositions = 8192

// holdback delays the word that lets the primary forget its log. The rule: the slot passes no published commit that is on only one
// other machine. The second may be the archive, a partner's second spool, or the node's synchronous replica.
//
// A node may lose its disk together with that second machine. It then salvages from the log what the archive lacks. So the log is kept
// for a short while until the archive has it, whoever else does.
type holdback struct {
	holdRules
	partners func() second.Standing
	// twinsKeep is the max_slot_wal_keep_size that the twin has last named, or 0.
	twinsKeep int64
	held      []fleet.Position // final, by rising U
	free      fleet.LSN        // the twin may forget the commits before this
}

// holdRules say how long a position is held. The zero value holds none.
type holdRules struct {
	copies    func() archiver.Copies // nil if there is no archive
	onReplica func() fleet.Timestamp // the newest batch that a replica has flushed; nil if there is none
	span      time.Duration
	keep      int64 // max_slot_wal_keep_size, which is negative if there is no limit
}

// readHoldRules takes this server's max_slot_wal_keep_size for its twin's, until that has named its own.
func (s *session) readHoldRules(ctx context.Context, q database.Querier) (rules holdRules, err error) {
	if s.Archive.Enabled() {
		rules.copies, rules.span = s.Archive.Copies, min(heldSegments*s.Config.Archive.Every, longestHeld)
	}
	var replicated bool
	err = q.QueryRow(ctx, `SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')), current_setting('synchronous_standby_names') <> ''`).
		Scan(&rules.keep, &replicated)
	// Where the node has no other server, the setting names a subscriber or an archiver, from which the node cannot be brought back.
	if replicated && len(s.Config.Cluster(s.Server.Cluster).Node(s.Server.Node).Servers) > 1 {
		rules.onReplica = s.replica.through
	}
	return rules, err
}

// exceeds reports whether some WAL is more than a share of what the slot may keep.
func (h *holdback) exceeds(bytes, share int64) bool {
	keep := cmp.Or(h.twinsKeep, h.keep)
	return keep >= 0 && bytes > keep/share
}

// add takes a position that has become final.
func (h *holdback) add(at fleet.Position) {
	if len(h.held) == maxPositions {
		// Every other one is dropped, so the slot will move in larger steps.
		for i := range maxPositions / 2 {
			h.held[i] = h.held[2*i]
		}
		h.held = h.held[:maxPositions/2]
	}
	h.held = append(h.held, at)
	h.confirmable()
}

// confirmable is the LSN before which the primary may forget its commits.
func (h *holdback) confirmable() fleet.LSN {
	if h.copies == nil {
		for ; len(h.held) > 0 && !h.keepsForReplica(); h.held = h.held[1:] {
			h.free = h.held[0].Resume
		}
		return h.free
	}
	partners := h.partners()
	for copied := h.copies().Through; len(h.held) > 0; h.held = h.held[1:] {
		oldest, newest := h.held[0], h.held[len(h.held)-1]
		bytes := int64(newest.Resume - oldest.Resume)
		needed := oldest.U > copied && (h.onReplica == nil || oldest.U > h.onReplica()) && !partners.HasDurably(oldest.U)
		useful := copied.Sub(oldest.U) < copiedMargin && newest.U.Sub(oldest.U) < h.span && bytes < mostHeld && !h.exceeds(bytes, shareHeld)
		if needed || useful || h.keepsForReplica() {
			break
		}
		h.free = oldest.Resume
	}
	return h.free
}

// keepsForReplica reports whether the replica lacks the oldest position, and the log since then is little enough to keep without need.
func (h *holdback) keepsForReplica() bool {
	bytes := int64(h.held[len(h.held)-1].Resume - h.held[0].Resume)
	return h.onReplica != nil && h.held[0].U > h.onReplica() && bytes < mostHeld && !h.exceeds(bytes, shareHeld)
}

// letGo frees all that is held. It is for commits that no sync point has.
func (h *holdback) letGo() {
	if len(h.held) > 0 {
		h.free, h.held = h.held[len(h.held)-1].Resume, nil
	}
}

// strain is for a node whose partners take no frames. It says whether the next segment is urgent, and why the node must not have a part in
// another sync point for now. A second spool fills only in a long outage of the archive, through which no log could be kept.
func (h *holdback) strain(partners second.Standing) (urgent bool, why error) {
	if h.copies == nil || h.onReplica != nil && (len(h.held) == 0 || h.held[len(h.held)-1].U <= h.onReplica()) {
		return false, nil
	}
	copies := h.copies()
	var bytes int64
	h.confirmable()
	owes := len(h.held) > 0 && h.held[len(h.held)-1].U > copies.Through
	if owes {
		from := cmp.Or(h.free, h.held[0].Resume)
		for i := 0; h.held[i].U <= copies.Through; i++ {
			from = h.held[i].Resume
		}
		bytes = int64(h.held[len(h.held)-1].Resume - from)
	}
	switch {
	case partners.Full && owes:
		return true, copies.AwaitedBySyncPoints(partners.Trouble)
	case h.exceeds(bytes, shareStop):
		return true, copies.AwaitedBySyncPoints(fmt.Errorf("the twin keeps over a sixteenth of max_slot_wal_keep_size for it, and %w", partners.Trouble))
	}
	return partners.Full || h.exceeds(bytes, shareHurry), nil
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
