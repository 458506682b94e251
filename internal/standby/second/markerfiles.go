package second

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// markersPerFile is a fifth of what etcd keeps. A marker is copied within twice as many sync points.
	markersPerFile = 400
	// mostMarkersRead bounds one answer.
	mostMarkersRead = 2000
)

// markerFiles is a folder of runs of markers. Each file is written once, is named after its last marker, and is an unbroken chain that
// led to the ledger's head when it was written.
//
// Markers reads the folder itself, and may be called at any time. The other methods belong to one goroutine.
type markerFiles struct {
	dir   string
	limit int64 // in bytes

	loaded bool
	files  []markerFile // oldest first
	bytes  int64
}

type markerFile struct {
	first, last fleet.Marker
	bytes       int64
}

// span is the timestamps from one to another.
type span struct{ from, through fleet.Timestamp }

func fileName(last uint64) string { return fmt.Sprintf("%020d", last) }

// names leaves out a file that is still being written.
func (f *markerFiles) names() (names []string, err error) {
	entries, err := os.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.Trim(entry.Name(), "0123456789") == "" {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// read gives no markers for a file that is gone or damaged. Damage breaks the chain, unless it is in the last marker: fill finds that.
func (f *markerFiles) read(name string) (markers []fleet.Marker, size int64, err error) {
	content, err := os.ReadFile(filepath.Join(f.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	var run wire.MarkerRun
	if err != nil || proto.Unmarshal(content, &run) != nil || run.Format != release.FileFormat {
		return nil, 0, err
	}
	markers = markersOf(&run)
	if n := len(markers); n == 0 || fileName(markers[n-1].Number) != name || len(leadingTo(markers[n-1], markers)) != n-1 {
		return nil, 0, nil
	}
	return markers, int64(len(content)), nil
}

// leadingTo gives those of some markers that form the chain just before another.
func leadingTo(next fleet.Marker, markers []fleet.Marker) []fleet.Marker {
	end := slices.IndexFunc(markers, func(m fleet.Marker) bool { return m.Number == next.Predecessor() }) + 1
	start := end
	for ; start > 0 && next.Follows(markers[start-1]); start-- {
		next = markers[start-1]
	}
	return markers[start:end]
}

// Markers implements ledger.Source.
func (f *markerFiles) Markers(_ context.Context, from uint64, limit int) (found []fleet.Marker, err error) {
	names, err := f.names()
	for i, _ := slices.BinarySearch(names, fileName(from)); err == nil && i < len(names) && len(found) < limit; i++ {
		var markers []fleet.Marker
		markers, _, err = f.read(names[i])
		if len(found) > 0 && (len(markers) == 0 || !markers[0].Follows(found[len(found)-1])) {
			break
		}
		found = append(found, slices.DeleteFunc(markers, func(m fleet.Marker) bool { return m.Number < from })...)
	}
	return found[:min(len(found), limit)], err
}

// load reads what the process before has left, and clears away whatever is not a sound file.
func (f *markerFiles) load() error {
	entries, err := os.ReadDir(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.files, f.bytes = nil, 0
	for _, entry := range entries {
		markers, size, err := f.read(entry.Name())
		if len(markers) > 0 {
			f.files = append(f.files, markerFile{markers[0], markers[len(markers)-1], size})
			f.bytes += size
		} else if err == nil {
			err = os.Remove(filepath.Join(f.dir, entry.Name()))
		}
		if err != nil {
			return err
		}
	}
	f.loaded = true
	return nil
}

// keepOnly removes the files that have no marker in any of the spans. It must be called before the first fill.
func (f *markerFiles) keepOnly(spans []span) error {
	if !f.loaded {
		if err := f.load(); err != nil {
			return err
		}
	}
	for i := len(f.files) - 1; i >= 0; i-- {
		file := f.files[i]
		if !slices.ContainsFunc(spans, func(s span) bool { return s.from <= file.last.U && file.first.U <= s.through }) {
			if err := f.remove(i); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *markerFiles) remove(i int) error {
	if err := os.Remove(filepath.Join(f.dir, fileName(f.files[i].last.Number))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.bytes -= f.files[i].bytes
	f.files = slices.Delete(f.files, i, i+1)
	return nil
}

// fill copies the markers that the folder lacks between a timestamp and the ledger's head. It goes backwards, so that each is vouched for by
// the one after it, and the source need not be trusted. It stops where the source has no more.
func (f *markerFiles) fill(ctx context.Context, head fleet.Marker, above fleet.Timestamp, source ledger.Source) error {
	i := len(f.files) - 1
	if i >= 0 && f.files[i].last.Number >= head.Number {
		return nil // etcd has gone back, and these may be the only record of what it has lost
	}
	for next := head; next.U > above && next.Predecessor() > 0; {
		if i >= 0 && f.files[i].last.Number >= next.Predecessor() {
			if next.Follows(f.files[i].last) {
				next = f.files[i].first
			} else if err := f.remove(i); err != nil { // it is damaged, or a rebuild of etcd has passed over its last markers
				return err
			}
			i--
			continue
		}
		from := next.Predecessor() + 1 - min(next.Predecessor(), markersPerFile)
		if i >= 0 {
			from = max(from, f.files[i].last.Number+1)
		}
		markers, err := source.Markers(ctx, from, int(next.Predecessor()+1-from))
		if markers = leadingTo(next, markers); len(markers) == 0 {
			return err
		}
		if err := f.write(i+1, markers); err != nil {
			return err
		}
		next = markers[0]
	}
	return nil
}

// write adds the i-th file.
func (f *markerFiles) write(i int, markers []fleet.Marker) error {
	run, last := newRun(markers), markers[len(markers)-1]
	run.Format = release.FileFormat
	content, err := proto.Marshal(run)
	if err != nil {
		return err
	}
	size := int64(len(content))
	if f.bytes+size > f.limit {
		return errors.New("they have reached agent.second_spool_mib")
	}
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(f.dir, fileName(last.Number)), content, 0o600); err != nil {
		return err
	}
	f.files = slices.Insert(f.files, i, markerFile{markers[0], last, size})
	f.bytes += size
	return durable.SyncFolder(filepath.Dir(f.dir))
}
