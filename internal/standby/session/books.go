package session

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	tidyEvery = time.Second
	// A checkpoint bounds the history that the next session hashes again. It takes 2 KiB or more for each table that has changed, so
	// it waits for checkpointRows, or else for checkpointAfter. No history is pruned beyond it, so a short retention shortens that.
	checkpointRows  = 10_000
	checkpointAfter = 5 * time.Second
	markersPage     = 1000
)

// books does what may be done only once a batch is final, which means that no later session will undo it: freeing its frames,
// confirming it to the primary, and checkpointing it. It also keeps the node's tables of markers and history.
type books struct {
	*session
	seat      *seat
	frames    *attachment
	published chan struct{} // holds a token after each marker

	mu         sync.Mutex
	sealed     []fleet.Position // not yet final; the barrier bounds how many
	finalU     fleet.Timestamp
	checkpoint *history.Checkpoint // taken, and not yet saved
	takenAt    time.Time
	rowsSince  int64
}

func newBooks(s *session, seat *seat, frames *attachment) *books {
	return &books{session: s, seat: seat, frames: frames, published: make(chan struct{}, 1)}
}

// note records a seal. It runs on the applier's goroutine.
func (b *books) note(sealed apply.Sealed, applier *apply.Applier) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sealed = append(b.sealed, sealed.Position)
	b.rowsSince += int64(rowsOf(sealed))
	if b.checkpoint == nil && (b.rowsSince >= checkpointRows || time.Since(b.takenAt) >= min(checkpointAfter, b.Config.Retention.History/8)) {
		checkpoint := applier.Checkpoint()
		b.checkpoint, b.takenAt, b.rowsSince = &checkpoint, time.Now(), 0
	}
}

// final says that every batch through u is final. With confirm, the primary may forget the commits in them.
func (b *books) final(u fleet.Timestamp, confirm bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finalU = max(b.finalU, u)
	for ; len(b.sealed) > 0 && b.sealed[0].U <= u; b.sealed = b.sealed[1:] {
		b.frames.release(b.sealed[0], confirm)
	}
}

func (b *books) waitPublished(ctx context.Context, u fleet.Timestamp) error {
	for {
		b.mu.Lock()
		done := b.finalU >= u
		b.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-b.published:
		}
	}
}

func (b *books) ledger() ledger.Recent {
	return ledger.TwinFirst(b.Store, b.Config, b.role, b.Server.Node)
}

// storeMarkers copies the ledger into the node's table: first what it missed, then each marker as it is announced.
func (b *books) storeMarkers(ctx context.Context) error {
	conn, err := database.ConnectUnsynced(ctx, b.Server, "markers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	noted := false
	var newest uint64 // that this connection has stored
	var gapsSeenAt time.Time
	save := func(markers ...fleet.Marker) error {
		last := markers[len(markers)-1]
		if !noted {
			if err := initcopy.NoteFirstPoint(ctx, conn, markers[0].Number); err != nil {
				return err
			}
			noted = true
			defer func() {
				go supervise.Retry(ctx, b.Log, "filling in older markers", func(ctx context.Context) error {
					if err := b.backfill(ctx); err != nil {
						return err
					}
					<-ctx.Done()
					return nil
				})
			}()
		}
		store := history.AppendMarkers
		if markers[0].Predecessor() != newest || time.Since(gapsSeenAt) > tidyEvery {
			store, gapsSeenAt = history.SaveMarkers, time.Now()
		}
		if err := store(ctx, conn, markers); err != nil {
			return fmt.Errorf("could not store marker %d: %w", last.Number, err)
		}
		newest = last.Number
		b.seat.amend(func(r *wire.Report) { r.StoredMarker = b.replica.storedMarker(last.Number) })
		b.Monitor.update(func(m *Progress) { m.Point = last })
		return nil
	}
	stored, err := history.LastMarker(ctx, conn)
	source, limit := ledger.Source(b.Store), markersPage
	if stored < b.role.Base.Number {
		// Announcements must not wait for a whole reign's markers. So etcd only says where its own start, and the twin sends those.
		limit = 1
	}
	for ; err == nil && stored < b.head.Number; source, limit = b.ledger(), markersPage {
		var missed []fleet.Marker
		if missed, err = source.Markers(ctx, stored+1, limit); len(missed) == 0 {
			break
		}
		stored = missed[len(missed)-1].Number
		err = save(missed...)
	}
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-b.seat.markers:
			markers := []fleet.Marker{m}
			for len(b.seat.markers) > 0 {
				markers = append(markers, <-b.seat.markers)
			}
			b.final(markers[len(markers)-1].U, true)
			select {
			case b.published <- struct{}{}:
			default:
			}
			err = save(markers...)
		}
	}
	return err
}

// storeProposals stores each marker that the coordinator is about to publish, and tells it so. Only the first nodes are asked to.
func (b *books) storeProposals(ctx context.Context) error {
	var conn *pgx.Conn
	for {
		var proposals []fleet.Marker
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-b.seat.proposals:
			proposals = append(proposals, m)
		}
		for len(b.seat.proposals) > 0 {
			proposals = append(proposals, <-b.seat.proposals)
		}
		if conn == nil {
			var err error
			if conn, err = database.Connect(ctx, b.Server, "proposals"); err != nil {
				return err
			}
			defer database.Close(conn)
			if err := database.CommitLocally(ctx, conn); err != nil {
				return err
			}
		}
		last := proposals[len(proposals)-1]
		statements, err := history.ProposalStatements(b.term, proposals)
		if err != nil {
			return err
		}
		database.QueueCommit(statements)
		b.replica.queueWait(statements)
		if err := conn.SendBatch(ctx, statements).Close(); err != nil {
			return fmt.Errorf("could not store the proposal of sync point %d: %w", last.Number, err)
		}
		hash := last.Hash()
		b.seat.tell(func(r *wire.Report) { r.Noted = hash[:] })
	}
}

// skipRest is the inverse of the share of its time that tidy may spend on the slot, while a transaction is applied early.
const skipRest = 10

// Each advance of the slot reads the last second or two of the log again, and empties all of its backend's caches, so that every statement
// is planned anew. A slot that is no more than littleLog behind is therefore advanced only once in skipAtLeastEvery.
const (
	littleLog        = 16 << 20
	skipAtLeastEvery = 5 * time.Second
)

// tidy saves checkpoints, prunes history, and keeps the standby's own slot from holding WAL.
func (b *books) tidy(ctx context.Context, isApplyingEarly func() bool) error {
	conn, err := database.ConnectUnsynced(ctx, b.Server, "tidy")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var nextSkip, skippedAt time.Time
	return supervise.Every(ctx, tidyEvery, func(ctx context.Context) error {
		b.mu.Lock()
		checkpoint, finalU := b.checkpoint, b.finalU
		b.mu.Unlock()
		if checkpoint != nil && checkpoint.U <= finalU {
			if err := checkpoint.Save(ctx, conn, b.term); err != nil {
				return fmt.Errorf("could not save the checksums: %w", err)
			}
			b.mu.Lock()
			b.checkpoint = nil
			b.mu.Unlock()
		}
		if err := b.Archive.Retention().Enforce(ctx, conn, b.term, finalU); err != nil {
			return fmt.Errorf("could not prune history: %w", err)
		}
		rules, err := b.readHoldRules(ctx, conn) // the server's settings may have changed
		if err != nil {
			return err
		}
		b.Receiver.withHoldback(func(h *holdback) { h.holdRules = rules })
		// Each advance reads the log from the oldest open transaction on, which is far while a large one is applied early.
		began := time.Now()
		if began.Before(nextSkip) && isApplyingEarly() {
			return nil
		}
		if began.Sub(skippedAt) < skipAtLeastEvery {
			if near, err := database.SlotIsWithin(ctx, conn, littleLog); near || err != nil {
				return err
			}
		}
		skippedAt = began
		defer func() { nextSkip = began.Add(skipRest * time.Since(began)) }()
		if _, err := database.SkipSlot(ctx, conn); err != nil && ctx.Err() == nil {
			b.Log.Debug("could not advance the standby's slot", "error", err) // it can be busy; WAL waits a second longer
		}
		return nil
	})
}
