// Package archiver copies a node's published history into the archive, takes its base snapshots, merges its segments, and expires old objects.
//
// It runs beside replication, and tells it only how far history may be pruned, and how far it is archived. An archive that is
// slow or gone delays pruning, and sync points only once the second spools are full. It keeps no progress of its own: it compares the
// archive's names with the node's tables, and writes what is missing. A new leader or a deposed one does just the same.
//
// It runs on primaries too. A node that a handoff has promoted is the only one with the last reign's history.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
)

const (
	// pollEvery is how soon the archiver sees that sync points have stopped, and writes what is left.
	pollEvery = 500 * time.Millisecond
	// flushPatience is how long a new copy of the node waits for its history to be archived.
	flushPatience = 10 * time.Second
	// holdsPatience bounds the check of what the archive holds.
	holdsPatience = 2 * time.Minute
	// answerPatience is how long a salvage gives the archive before it says that it waits for it.
	answerPatience = 10 * time.Second
	// slowAfter is how far beyond archive.every the archive may fall behind before that is worth a warning.
	slowAfter = time.Minute
)

// Behind is the code for an archive that keeps history from being pruned.
const Behind problem.Code = "archive_behind"

// Ledger is the markers that etcd still has, the role record that says whom new ones cover, and the notes on which archive is in use
// and on the base snapshots that it lacks.
type Ledger interface {
	Role(ctx context.Context) (fleet.Role, error)
	Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error)
	NoteArchive(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName, address string) error
	ArchiveUsers(ctx context.Context, cluster fleet.ClusterName, address string) ([]fleet.NodeName, error)
	NoteBase(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName, news store.BaseNote) error
}

// Archiver looks after one server. It lasts as long as its agent.
type Archiver struct {
	// Keys sign the objects. They must be set before Run, unless the deployment has no TLS.
	Keys *identity.Keyring
	// Transport reaches the twin. It must be set before Run.
	Transport *transport.Transport
	// Suspect is told of each table that a base snapshot could not read, or that did not give its checksum. It must not wait.
	Suspect func(change.TableID)

	config *config.Config
	server config.Server
	ledger Ledger
	log    *slog.Logger

	runsUnder  atomic.Pointer[fleet.Role] // nil unless Run is archiving
	notedUnder atomic.Value               // the identity of the etcd that is known to have the note on the archive
	relist     atomic.Bool                // the archive may have got a base snapshot or segments that the shift does not know of

	mu        sync.Mutex
	progress  Progress
	prunable  fleet.Timestamp
	hurriedAt time.Time

	flushes []chan struct{} // at most one for each session that is waiting
}

// Progress is what an Archiver has done.
type Progress struct {
	// Through is the newest sync point that can be restored for this node, and Newest the newest that the node has.
	Through, Newest archive.Point
	// Base is the newest base snapshot.
	Base archive.Point
	// AwaitsBase says that the archive has been found to lack a base snapshot for some of the node's sync points.
	AwaitsBase bool
	// Err says why the archive is failing or behind.
	Err error

	segmentErr, choreErr error
	dumpErr              error           // see tendPrimary
	restorable           fleet.Timestamp // see Copies
	restore              time.Duration
	oldest               fleet.Timestamp // the U of the oldest sync point in live history
	cursor               fleet.Timestamp // the archive had all of the node's history up to this U when it was last seen
	gapFrom              uint64          // the first sync point that, by the last listing, no base snapshot leads to; or 0
	unlistedBase         uint64          // the sync point of a base snapshot that was stored after that listing; or 0
}

// New gives an Archiver that does nothing until Run.
func New(cfg *config.Config, server config.Server, ledger Ledger, log *slog.Logger) *Archiver {
	return &Archiver{Suspect: func(change.TableID) {}, config: cfg, server: server, ledger: ledger, log: log}
}

// Enabled reports whether there is an archive.
func (a *Archiver) Enabled() bool { return a.config.Archive.URL != "" }

// Retention says what the node may prune.
func (a *Archiver) Retention() history.Retention {
	r := history.Retention{Retention: a.config.Retention}
	if a.Enabled() {
		r.Archived = func() fleet.Timestamp {
			a.mu.Lock()
			defer a.mu.Unlock()
			return a.prunable
		}
	} else if fresh, err := a.config.Reload(); err == nil && fresh.Archive.URL != "" {
		// The file has named an archive since this agent started. Its next life will need the history.
		r.Archived = func() fleet.Timestamp { return 0 }
	}
	return r
}

// Flush waits, but not for long, until the archive has every sync point that the node has now.
func (a *Archiver) Flush(ctx context.Context) {
	if !a.Enabled() || a.Progress().segmentErr != nil {
		return
	}
	done := make(chan struct{})
	a.update(func(*Progress) { a.flushes = append(a.flushes, done) })
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(flushPatience):
		a.log.Warn("the archive has not caught up with the node's history in time")
	}
}

// Holds gives nil if the archive can restore the node to the sync point at u or a later one, and else says why not. The node's
// tables may be given up on this word, so it lists the archive anew, reads the indexes on the way to that point, and restores
// that point once, as a refill would.
func (a *Archiver) Holds(ctx context.Context, term history.Term, u fleet.Timestamp) error {
	if !a.Enabled() {
		return errors.New("there is no archive")
	}
	store, err := archive.Open(a.config)
	if err != nil {
		return err
	}
	itinerary, err := a.newestItinerary(ctx, store, u, math.MaxUint64)
	if err != nil {
		return err
	}
	return restore.Rehearse(ctx, a.config, store, itinerary, a.server, term)
}

// Last gives the node's newest restorable sync point through a number, or zero, and where the later commits begin in the log of the
// primary that made it.
func (a *Archiver) Last(ctx context.Context, through uint64) (fleet.Marker, fleet.LSN, error) {
	if !a.Enabled() {
		return fleet.Marker{}, 0, nil
	}
	store, err := archive.Open(a.config)
	if err != nil {
		return fleet.Marker{}, 0, err
	}
	// The folder that a lost mount leaves behind would look like an archive with nothing to salvage from.
	answering, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	if err := (&shift{Archiver: a, archive: store}).requireSameArchive(answering); err != nil {
		// One that cannot be written to will do, if it has a base snapshot.
		if catalog, unlisted := store.CatalogFrom(answering, a.server.Node, archive.Newest); unlisted != nil || len(catalog.Bases) == 0 {
			return fleet.Marker{}, 0, AwaitedBySalvage(a.server.Node, err)
		}
	}
	itinerary, err := a.newestItinerary(ctx, store, 0, through)
	if errors.Is(err, errNoBase) {
		return fleet.Marker{}, 0, nil
	} else if err != nil {
		return fleet.Marker{}, 0, err
	}
	a.relist.Store(true)
	resume, err := store.ResumeAt(ctx, itinerary)
	return itinerary.Marker, resume, err
}

// AwaitedBySalvage is the error of a node that has lost its disk, and cannot tell yet what the archive lacks.
func AwaitedBySalvage(node fleet.NodeName, cause error) error {
	return problem.New(Awaited, "cannot salvage the sync points that the archive lacks yet: %v", cause).
		WithHint(`The node goes on once the archive answers. To give those sync points up and copy it now, run "tidemark recopy --node %s --accept-unarchived".`, node)
}

// Restore is restore.Salvage for this node.
func (a *Archiver) Restore(ctx context.Context, conn *pgx.Conn, term history.Term, point fleet.Marker, at fleet.Position) error {
	return restore.Salvage(ctx, a.config, a.server, conn, term, point, at, a.log)
}

var errNoBase = errors.New("the archive has no base backup of the node yet")

// newestItinerary fails if the node's newest restorable sync point through a number lies below u.
func (a *Archiver) newestItinerary(ctx context.Context, store *archive.Archive, u fleet.Timestamp, through uint64) (*archive.Itinerary, error) {
	ctx, cancel := context.WithTimeout(ctx, holdsPatience)
	defer cancel()
	catalog, err := store.CatalogFrom(ctx, a.server.Node, through)
	if err != nil {
		return nil, err
	}
	runs := slices.DeleteFunc(catalog.Restorable(), func(r archive.Run) bool { return r.From.Number > through })
	if len(runs) == 0 {
		return nil, errNoBase
	}
	newest := runs[len(runs)-1].To
	if newest.U < u {
		return nil, fmt.Errorf("the archive ends at sync point %d", newest.Number)
	}
	route, err := catalog.RouteTo(min(newest.Number, through))
	if err != nil {
		return nil, err
	}
	return store.Follow(ctx, route)
}

// Progress is cheap.
func (a *Archiver) Progress() Progress {
	a.mu.Lock()
	p, prunable := a.progress, a.prunable
	a.mu.Unlock()

	p.AwaitsBase = p.gapFrom > p.unlistedBase
	if p.Err = p.segmentErr; p.Err == nil {
		p.Err = cmp.Or(p.choreErr, p.dumpErr)
	}
	needed := max(prunable, p.oldest)
	lag := p.Newest.U.Sub(needed)
	switch waits := p.Newest.Number > 0 && lag > a.config.Retention.History && (p.Err != nil || lag > 2*a.config.Archive.Every); {
	case waits && p.Err != nil:
		p.Err = problem.New(Behind, "pruning of history waits for the archive: %w", p.Err).WithHint("%s", hintOf(p.Err))
	case waits:
		p.Err = problem.New(Behind, "pruning of history waits for the archive, which still needs the last %v", lag.Round(time.Second)).
			WithHint("This passes when a base snapshot is complete. If none is under way, the archive's storage is too slow.")
	case p.Err == nil && p.Through.Number > 0 && p.Newest.U.Sub(p.Through.U) > a.config.Archive.Every+slowAfter:
		p.Err = problem.New(Behind, "the archive is %v behind", p.Newest.U.Sub(p.Through.U).Round(time.Second)).
			WithHint("Sync points go on, and history is kept until it is archived. Check the archive's storage.")
	}
	return p
}

func hintOf(err error) string {
	if p := problem.From(err); p != nil && p.Hint != "" {
		return p.Hint
	}
	return "History grows on the standby's disks meanwhile. Sync points go on while the second spools have room."
}

func (a *Archiver) update(change func(*Progress)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.progress)
}

// Run works on a node's leader for one revision of the role record. It returns only when ctx ends.
func (a *Archiver) Run(ctx context.Context, role fleet.Role) error {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	// Apart from the archiving, which may hang on the store.
	keeping.Go(func() {
		_ = supervise.Retry(ctx, a.log, "keeping the history", func(ctx context.Context) error { return a.keepBooks(ctx, role) })
	})
	keeping.Go(func() {
		_ = supervise.Retry(ctx, a.log, "keeping what the archive needs of the primary", func(ctx context.Context) error { return a.tendPrimary(ctx, role) })
	})
	if !a.Enabled() {
		keeping.Wait()
		return context.Cause(ctx)
	}
	a.runsUnder.Store(&role)
	defer a.runsUnder.Store(nil)
	keeping.Go(func() { a.collectArrears(ctx, role) })
	defer a.update(func(p *Progress) {
		p.segmentErr = nil
		p.choreErr = nil
		p.gapFrom = 0
	})
	return supervise.Retry(ctx, a.log, "archiving", func(ctx context.Context) error {
		err := a.archive(ctx, role)
		a.update(func(p *Progress) { p.segmentErr = err })
		return err
	})
}

// newShift gives one that has no connection yet.
func (a *Archiver) newShift(role fleet.Role) (s *shift, err error) {
	s = &shift{Archiver: a, role: role, scratch: filepath.Join(a.config.StateDir, string(a.server.Name), "archive")}
	if s.archive, err = archive.Open(a.config); err != nil {
		return nil, err
	}
	s.archive.Scratch = s.scratch
	s.archive.Keys = a.Keys
	return s, os.MkdirAll(s.scratch, 0o700)
}

func (a *Archiver) archive(ctx context.Context, role fleet.Role) error {
	s, err := a.newShift(role)
	if err != nil {
		return err
	}
	if s.conn, err = database.Connect(ctx, a.server, "archive"); err != nil {
		return err
	}
	defer database.Close(s.conn)
	return s.run(ctx)
}
