package overflow

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

var server = config.Server{Name: "east-n0", Cluster: "east", Node: "n0"}

func newArchive(t testing.TB) (cfg *config.Config, store *archive.Archive, folder string) {
	dir := t.TempDir()
	cfg = &config.Config{Deployment: "d"}
	cfg.Archive.URL = "file://" + dir
	store, err := archive.Open(cfg)
	pgtest.Must(t, err)
	pgtest.Must(t, store.PlaceSignpost(t.Context(), server.Node))
	return cfg, store, filepath.Join(dir, "d/nodes/n0/overflow")
}

// entry is a commit of one row, or a mark if it has none.
type entry struct {
	lsn fleet.LSN
	at  fleet.Timestamp
	row []byte
}

// fakeLog sends each mark with the commits before it, and ends a message after a long row, as the plugin does.
type fakeLog []entry

func (l *fakeLog) Next() ([]byte, *change.LongRow, error) {
	var message []byte
	for len(*l) > 0 && len(message) < change.Long {
		e := (*l)[0]
		if *l = (*l)[1:]; e.row == nil {
			return change.Record{Kind: change.KindMark, Mark: fleet.Mark{Resolved: e.at, LSN: e.lsn}}.AppendTo(message), nil, nil
		}
		message = change.Record{Kind: change.KindBegin, Commit: change.Commit{Timestamp: e.at, LSN: e.lsn}}.AppendTo(message)
		message = change.Record{Kind: change.KindRow, Table: 1, Row: change.Pair{New: e.row}}.AppendTo(message)
	}
	if len(message) < change.Long {
		return nil, nil, io.ErrUnexpectedEOF
	}
	return change.SplitMessage(message[:change.Long], int64(len(message)), bytes.NewReader(message[change.Long:]))
}

func noise(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

// list describes each row and mark that a source gives, until it fails.
func list(from source) (seen []string, err error) {
	for {
		records, long, err := from.Next()
		if err == nil {
			err = change.EachRecord(records, func(r *change.Record) error {
				if r.Kind == change.KindMark {
					seen = append(seen, fmt.Sprint(r.Mark))
				} else if r.Kind == change.KindRow {
					seen = append(seen, fmt.Sprint(r.Commit, crc32.ChecksumIEEE(change.Delta{}.Append(r.Row))))
				}
				return nil
			})
		}
		if err == nil && long != nil {
			var delta []byte
			if delta, err = io.ReadAll(long.Delta.Reader()); err == nil {
				seen = append(seen, fmt.Sprint(long.Commit, crc32.ChecksumIEEE(delta)))
			}
		}
		if err != nil {
			return seen, err
		}
	}
}

// sample has commits out of the order of their timestamps, and rows that fill more than a part.
func sample() fakeLog {
	return fakeLog{
		{10, 5, noise(9)}, {11, 12, noise(9)}, {12, 10, nil},
		{13, 14, noise(change.Long + 100)}, {14, 13, noise(partBytes)}, {15, 25, noise(9)}, {16, 19, noise(9)}, {17, 20, nil},
		{18, 30, nil},
	}
}

func TestASpanEndsBeforeTheFirstCommitAboveItsMarkAndGivesBackAnyRange(t *testing.T) {
	cfg, store, _ := newArchive(t)
	log := sample()
	whole, _ := list(new(slices.Clone(log)))
	for until, want := range map[fleet.LSN]database.Span{11: {To: 11, Through: 10}, 12: {To: 15, Through: 20}, 16: {To: 18, Through: 30}} {
		span, err := write(t.Context(), store, server, new(slices.Clone(log)), until)
		pgtest.Must(t, err)
		if span.To != want.To || span.Through != want.Through {
			t.Fatalf("a span up to %d ends at %d, through %d", until, span.To, span.Through)
		}
		for from := fleet.LSN(10); from <= span.To; from++ {
			for _, to := range []fleet.LSN{from, (from + span.To) / 2, span.To} {
				in := ReadSpan(t.Context(), cfg, server, span, from, to)
				got, err := list(in)
				if in.Close(); err != io.EOF || !slices.Equal(got, whole[from-10:to-10]) {
					t.Errorf("from %d to %d it gives %v, %v", from, to, got, err)
				}
			}
		}
	}
}

func TestASpanThatIsNotAsItWasWrittenIsNeverTakenForWhole(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(part, signpost string) error
		want problem.Code
	}{
		"missing":   {func(part, _ string) error { return os.Remove(part) }, archive.Damaged},
		"cut short": {func(part, _ string) error { return os.Truncate(part, 100_000) }, archive.Damaged},
		"altered": {func(part, _ string) error {
			content, _ := os.ReadFile(part)
			content[len(content)/2]++
			return os.WriteFile(part, content, 0o600)
		}, archive.Damaged},
		"not mounted": {func(part, signpost string) error { _ = os.Remove(part); return os.Remove(signpost) }, archive.Unavailable},
	} {
		for part := range 2 {
			cfg, store, folder := newArchive(t)
			log := sample()
			whole, _ := list(new(slices.Clone(log)))
			span, err := write(t.Context(), store, server, &log, 18)
			pgtest.Must(t, err)
			pgtest.Must(t, c.harm(filepath.Join(folder, partName(span.Name, part)), filepath.Join(folder, "..", archive.Signpost)))
			in := ReadSpan(t.Context(), cfg, server, span, 10, 18)
			got, err := list(in)
			if in.Close(); !problem.Has(err, c.want) || !slices.Equal(got, whole[:len(got)]) {
				t.Errorf("with part %d %s, it gives %v, %v", part, name, got, err)
			}
		}
	}
}

func TestASpanCannotBeReadOrReplacedWithoutItsRecord(t *testing.T) {
	cfg, store, folder := newArchive(t)
	secret := noise(100)
	own, err := write(t.Context(), store, server, &fakeLog{{10, 5, secret}, {11, 10, nil}}, 11)
	pgtest.Must(t, err)
	other, err := write(t.Context(), store, server, &fakeLog{{11, 10, nil}}, 11)
	pgtest.Must(t, err)
	object := filepath.Join(folder, partName(own.Name, 0))
	if content, err := os.ReadFile(object); err != nil || bytes.Contains(content, secret) {
		t.Fatalf("the object shows the row: %v", err)
	}
	pgtest.Must(t, os.Rename(filepath.Join(folder, partName(other.Name, 0)), object))
	if got, err := list(ReadSpan(t.Context(), cfg, server, own, 10, 11)); !problem.Has(err, archive.Damaged) || len(got) > 0 {
		t.Errorf("another span's object gives %v, %v", got, err)
	}
}

func TestASpanThatFailsLeavesNothingAndNoneGoesToAnEmptyMountPoint(t *testing.T) {
	_, store, folder := newArchive(t)
	if _, err := write(t.Context(), store, server, new(sample()), 99); err == nil {
		t.Fatal("a span ends beyond its log")
	}
	pgtest.Must(t, os.Remove(filepath.Join(folder, "..", archive.Signpost)))
	if _, err := write(t.Context(), store, server, new(sample()), 18); !problem.Has(err, archive.Unavailable) {
		t.Errorf("without the signpost it gives %v", err)
	}
	if left, err := os.ReadDir(folder); err != nil || len(left) > 0 {
		t.Errorf("left %v, %v", left, err)
	}
}

func TestOnlyTheClustersOwnNamesAreParsed(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	name := newName("east", now)
	if got, made, ok := parsePartName("east", partName(name, 12)); !ok || got != name || !made.Equal(now) {
		t.Errorf("got %q, %v, %t", got, made, ok)
	}
	for _, other := range []string{partName(newName("west", now), 0), partName(newName("east.2", now), 0), "east.", ".unfinished-X", name} {
		if _, _, ok := parsePartName("east", other); ok {
			t.Errorf("%q passes for one of east's", other)
		}
	}
}

func TestASweepRemovesOnlyTheClustersOldObjectsThatHaveNoRecord(t *testing.T) {
	cfg, store, _ := newArchive(t)
	old := time.Now().Add(-longestKept - time.Minute)
	orphan, recorded := newName("east", old), newName("east", old)
	kept := []string{partName(recorded, 0), partName(newName("east", old.Add(time.Hour)), 0), partName(newName("west", old), 0)}
	all := append([]string{partName(orphan, 0), partName(orphan, 1)}, kept...)
	for _, object := range all {
		pgtest.Must(t, store.PutOverflow(t.Context(), server.Node, object, []byte("x")))
	}
	sweepLeaves := func(failure error, want []string) {
		t.Helper()
		err := NewKeeper(cfg, server).sweep(t.Context(), func(context.Context) ([]string, error) { return []string{recorded}, failure })
		if !errors.Is(err, failure) {
			t.Fatalf("the sweep gave %v, and not %v", err, failure)
		}
		left, err := store.ListOverflow(t.Context(), server.Node)
		if pgtest.Must(t, err); !slices.Equal(slices.Sorted(slices.Values(left)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("the sweep left %v, and not %v", left, want)
		}
	}
	sweepLeaves(errors.New("the server is down"), all)
	sweepLeaves(nil, kept)
}
