package probe

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// keptPoints is well above the number that can be published and not yet stored by any node.
	keptPoints = 128
	// archivePatience is what an archive that hangs may cost the first start of a coordinator.
	archivePatience = 3 * time.Second
	// diskPatience is what a disk that hangs may cost the sync points, once. It is long because the files are then given up.
	diskPatience = 10 * time.Second
	// A file has keptPoints slots, which are used in turn. Each is one sector, so that a torn write spoils no other. It holds the
	// CRC-32 of the rest of the slot, a serial number of 8 bytes, a length of 2, and a wire.Marker.
	slotBytes  = 512
	slotHeader = 4 + 8 + 2
)

// recentPoints remembers the last markers that etcd has shown to a coordinator, or that the coordinator has sent to it.
//
// When etcd dies, its last few may have reached those who follow the ledger, while the coordinator that published them never
// got its answer, and so told no node. A rebuild takes them from here. They are kept in a file too, since whatever ends etcd
// may end the coordinator with it.
type recentPoints struct {
	mu     sync.Mutex
	points []*wire.Marker

	// patient says that nothing waits for the writes, so they may take as long as the disk does.
	patient bool

	hung atomic.Bool // a write has outlasted diskPatience, and no more are made
	// onDisk says that the next process may find the files. It is shared by the two lists, and nil if they are not stored.
	onDisk *atomic.Bool

	writing sync.Mutex // guards the rest
	dir     string
	file    *os.File // nil if there is none
	serial  uint64   // of the last slot that was written
	log     *slog.Logger
	// written has the markers that this process has put into the slots.
	written [keptPoints]*wire.Marker
}

// StorePoints has the service keep its recent markers in a folder, and takes up those that an earlier process left there. It must be
// called before the service is used. If the folder cannot be written, sync points go on without it.
func (s *Service) StorePoints(dir string, log *slog.Logger) {
	onDisk := new(atomic.Bool)
	onDisk.Store(true)
	s.recent.onDisk = onDisk
	s.proposed.onDisk = onDisk
	for name, points := range map[string]*recentPoints{"overheard": &s.recent, "proposed": &s.proposed} {
		points.dir = dir
		points.log = log
		if err := points.open(filepath.Join(dir, name)); err != nil {
			points.giveUpFile(err)
			return
		}
	}
}

// StoreOverheard is StorePoints for an agent, which proposes nothing.
func (s *Service) StoreOverheard(dir string, log *slog.Logger) {
	r := &s.recent
	r.dir = dir
	r.log = log
	r.onDisk = new(atomic.Bool)
	r.patient = true
	if err := r.open(filepath.Join(dir, "overheard")); err != nil {
		r.giveUpFile(err)
	}
}

// RecallArchive gives a coordinator with a new disk the archive's newest sync point to remember, so that it too can tell an etcd that
// has gone back. It does without one if the archive is slow, since sync points must not wait for that.
func (s *Service) RecallArchive(ctx context.Context, cfg *config.Config) {
	if cfg.Archive.URL == "" || len(s.recent.list()) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	found := make(chan []fleet.Marker, 1)
	go func() { found <- newestArchived(ctx, cfg) }() // a folder can hang whatever ctx says
	select {
	case <-ctx.Done():
	case markers := <-found:
		for _, m := range markers {
			s.recent.add(m, true)
			s.recent.add(fleet.Marker{}, true) // two markers in a row would tell a rebuild that this disk saw the second published
		}
	}
}

// newestArchived gives one marker, or none.
func newestArchived(ctx context.Context, cfg *config.Config) []fleet.Marker {
	a, err := archive.Open(cfg)
	if err != nil {
		return nil
	}
	view, err := a.Recent(ctx)
	if err != nil {
		return nil
	}
	markers, _ := view.Markers(ctx, view.Span().To.Number, 1)
	return markers
}

// KeepRecentPoints follows the ledger until ctx ends.
func (s *Service) KeepRecentPoints(ctx context.Context, from *store.Store) error {
	for markers := from.WatchMarkers(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-markers:
			if m.Number != 0 {
				s.recent.add(m, false)
			}
		}
	}
}

// NoteProposal must be told of a marker before etcd is, so that nobody can learn of a sync point that this process does not know.
// It returns once the marker is durable, or the disk has been given up. It also erases earlier proposals that were never sent.
//
// It fails if the disk has taken neither the marker nor the removal of the files. The next process may then find a list that looks
// complete and is not. A rebuild would go by that list, and take a rival of the marker for the sync point that was published.
func (s *Service) NoteProposal(m fleet.Marker, retracted ...fleet.Marker) error {
	r := &s.proposed
	if r.add(m, true, retracted...) || r.onDisk == nil || !r.onDisk.Load() {
		return nil
	}
	return problem.New(problem.Unreachable, "could not store the proposal of sync point %d in %s, nor remove the files there", m.Number, r.dir).
		WithHint("Another coordinator takes over if there is one. Otherwise mend that disk, or start this coordinator with another state_dir.")
}

// add reports whether the marker has reached the file, and the retracted ones have left it.
func (r *recentPoints) add(m fleet.Marker, durably bool, retracted ...fleet.Marker) bool {
	message := wire.NewMarker(m)
	r.mu.Lock()
	for _, gone := range retracted {
		r.points = slices.DeleteFunc(slices.Clone(r.points), sameAs(gone))
	}
	r.points = append(r.points[max(0, len(r.points)-keptPoints+1):], message)
	r.mu.Unlock()

	if r.patient {
		return r.store(message, durably, retracted)
	}
	if r.hung.Load() {
		return false
	}
	result := make(chan bool, 1)
	go func() { result <- r.store(message, durably, retracted) }()
	select {
	case stored := <-result:
		return stored
	case <-time.After(diskPatience):
		// The coordinator keeps its term while it waits, so no other would publish in its place.
		r.hung.Store(true)
		go r.abandon()
		return false
	}
}

func sameAs(m fleet.Marker) func(*wire.Marker) bool {
	hash := m.Hash()
	return func(other *wire.Marker) bool { return other != nil && other.Value().Hash() == hash }
}

func (r *recentPoints) store(m *wire.Marker, durably bool, retracted []fleet.Marker) bool {
	r.writing.Lock()
	defer r.writing.Unlock()
	if r.file == nil {
		return false
	}
	err := errors.Join(r.erase(retracted), r.write(m, durably))
	if err != nil {
		r.giveUpFile(err)
	}
	return err == nil
}

// abandon gives up the file once the disk answers again, since markers have been left out of it meanwhile.
func (r *recentPoints) abandon() {
	r.writing.Lock()
	defer r.writing.Unlock()
	if r.file != nil {
		r.giveUpFile(errors.New("the disk did not answer in time"))
	}
}

// list may share its array with later calls, since points are never changed in place.
func (r *recentPoints) list() []*wire.Marker {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.points
}

// newest is nil if there is none. It goes by the time of publication. The numbers begin again in a new deployment, and the timestamps
// of an earlier one may have been far ahead.
func (r *recentPoints) newest() *wire.Marker {
	points := r.list()
	if len(points) == 0 {
		return nil
	}
	return slices.MaxFunc(points, func(a, b *wire.Marker) int {
		return cmp.Or(a.Value().Time.Compare(b.Value().Time), cmp.Compare(a.Number, b.Number))
	})
}

func (r *recentPoints) open(path string) (err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	text := make([]byte, keptPoints*slotBytes)
	if _, err := r.file.ReadAt(text, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	r.points, r.serial = parseSlots(text)
	// With all of its blocks in place, the file needs no more room later.
	if _, err := r.file.WriteAt(text, 0); err != nil {
		return err
	}
	return errors.Join(r.file.Sync(), durable.SyncFolder(filepath.Dir(path)))
}

// parseSlots gives the markers in the order in which they were written, and the last serial number. It passes over damaged slots.
func parseSlots(text []byte) (points []*wire.Marker, last uint64) {
	serials := map[*wire.Marker]uint64{}
	for slot := range slices.Chunk(text, slotBytes) {
		if len(slot) < slotBytes || binary.BigEndian.Uint32(slot) != crc32.ChecksumIEEE(slot[4:]) {
			continue
		}
		end, m := slotHeader+int(binary.BigEndian.Uint16(slot[12:])), new(wire.Marker)
		if end <= slotBytes && proto.Unmarshal(slot[slotHeader:end], m) == nil {
			serials[m] = binary.BigEndian.Uint64(slot[4:])
			points = append(points, m)
			last = max(last, serials[m])
		}
	}
	slices.SortFunc(points, func(a, b *wire.Marker) int { return cmp.Compare(serials[a], serials[b]) })
	return points, last
}

// erase empties the slots of some markers. That is durable with the next write.
func (r *recentPoints) erase(markers []fleet.Marker) error {
	for _, m := range markers {
		if i := slices.IndexFunc(r.written[:], sameAs(m)); i >= 0 {
			r.written[i] = nil
			if _, err := r.file.WriteAt(make([]byte, slotBytes), int64(i)*slotBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *recentPoints) write(m *wire.Marker, durably bool) error {
	text, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	r.serial++
	r.written[r.serial%keptPoints] = m
	slot := make([]byte, slotBytes)
	binary.BigEndian.PutUint64(slot[4:], r.serial)
	binary.BigEndian.PutUint16(slot[12:], uint16(copy(slot[slotHeader:], text)))
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
	if _, err := r.file.WriteAt(slot, int64(r.serial%keptPoints)*slotBytes); err != nil || !durably {
		return err
	}
	return unix.Fdatasync(int(r.file.Fd()))
}

// giveUpFile removes the folder's files. A rebuild takes a coordinator's proposals for all that it made since the first marker that it
// overheard, so the next process must not find either list if one has a hole.
func (r *recentPoints) giveUpFile(cause error) {
	r.log.Warn("could not store the last sync points, so a rebuild may lack them if this process is lost together with etcd", "error", cause)
	if r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
	removed := false
	for _, name := range []string{"overheard", "proposed"} {
		path := filepath.Join(r.dir, name)
		if os.Remove(path) == nil {
			removed = true
		} else if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) && !errors.Is(err, unix.ENOTDIR) {
			return
		}
	}
	if !removed || durable.SyncFolder(r.dir) == nil {
		r.onDisk.Store(false)
	}
}
