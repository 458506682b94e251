// Package aged makes the archive of a deployment that has run for weeks, in minutes, and times the commands that must not mind.
//
// Its nodes have no rows. It has as many objects as a real one with the default settings, and is merged by the agents' own code. It ends
// at the worst moment, when the next base snapshot is about due and nearly the most objects are waiting to be merged. Since the newest base
// it has every segment. An older merged object has two long segments in place of its 1,024, which only a reader of that object could notice.
package aged

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	day = 24 * time.Hour
	// perObject is the segments in a merged object of the top level.
	perObject = archive.MergeFan * archive.MergeFan
	// The segments that are still plain have a real one's sync points, since a plan reads those. The others have one each.
	pointsPerSegment = 250
)

// Shape describes an archive.
type Shape struct {
	URL         string
	Nodes, Days int
	// Every is archive.every.
	Every time.Duration
	// KeysDir, if set, gets an authority and the agents' keys, and the objects are signed and encrypted.
	KeysDir string
}

// Config is what a reader of the archive needs.
func (s Shape) Config() *config.Config {
	return &config.Config{
		Deployment: fmt.Sprintf("aged-%d-nodes-%d-days", s.Nodes, s.Days), Archive: config.Archive{URL: s.URL},
		TLS: config.TLS{Dir: s.KeysDir, Disabled: s.KeysDir == ""}, UnencryptedArchive: s.KeysDir == "",
	}
}

func (s Shape) nodes() (names []fleet.NodeName) {
	for i := range s.Nodes {
		names = append(names, fleet.NodeName(fmt.Sprint("n", i)))
	}
	return names
}

// past is what all nodes have in common. Each segment is given by its markers.
type past struct {
	bases         []fleet.Marker
	older, recent [][]fleet.Marker
}

func (s Shape) invent(now time.Time) (p past) {
	var parts []checksum.Part
	for _, node := range s.nodes() {
		parts = append(parts, checksum.Part{Name: string(node), Digest: history.NewContents().Digest()})
	}
	sum := checksum.RollUp(checksum.Fleet, parts)
	var last fleet.Marker
	publish := func(at time.Time) fleet.Marker {
		last = last.Next(1, fleet.TimestampAt(at), s.Nodes, sum, at)
		return last
	}
	segment := func(length time.Duration, points int) []fleet.Marker {
		markers := []fleet.Marker{last}
		for range points {
			markers = append(markers, publish(last.U.Time().Add(length/time.Duration(points))))
		}
		return markers
	}
	start := publish(now.Add(-time.Duration(s.Days) * day))
	for p.bases = append(p.bases, start); len(p.bases) < s.Days; {
		p.older = append(p.older, segment(perObject/2*s.Every, 1), segment(perObject/2*s.Every, 1))
		if last.U.Sub(start.U) >= time.Duration(len(p.bases))*day {
			p.bases = append(p.bases, last)
		}
	}
	for left := int(day / s.Every); left > archive.MergeFan; left-- {
		p.recent = append(p.recent, segment(s.Every, 1))
	}
	for range archive.MergeFan {
		p.recent = append(p.recent, segment(s.Every, pointsPerSegment))
	}
	return p
}

// Make stores the archive. Each node is first written and merged in a temporary folder, which is far quicker in memory.
func (s Shape) Make(ctx context.Context, made func(fleet.NodeName)) error {
	store, err := bucket.Open(s.URL)
	if err != nil {
		return err
	}
	if err := s.issueKeys(); err != nil {
		return err
	}
	p := s.invent(time.Now())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range s.nodes() {
		group.Go(func() error {
			dir, err := os.MkdirTemp("", "tidemark-aged-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			w, err := s.newWriter(node, dir)
			if err != nil {
				return err
			}
			if err := w.write(ctx, p); err != nil {
				return err
			}
			defer made(node)
			return upload(ctx, dir, store)
		})
	}
	return group.Wait()
}

func (s Shape) issueKeys() error {
	if s.KeysDir == "" {
		return nil
	}
	authority, err := identity.OpenAuthority(s.KeysDir, s.Config().Deployment)
	for _, node := range s.nodes() {
		if err == nil {
			err = authority.Issue(identity.Applicant{Role: identity.Agent, Name: string(node), Cluster: "west", Node: node}, identity.DefaultLifetime)
		}
	}
	return err
}

// writer stands in for one node's archiver.
type writer struct {
	*archive.Archive
	node fleet.NodeName
}

func (s Shape) newWriter(node fleet.NodeName, dir string) (w writer, err error) {
	s.URL, w.node = "file://"+dir, node
	if w.Archive, err = archive.Open(s.Config()); err == nil && s.KeysDir != "" {
		w.Keys, err = identity.Open(s.KeysDir, string(node))
	}
	return w, err
}

func (w writer) write(ctx context.Context, p past) error {
	for _, m := range p.bases {
		manifest := &wire.BaseManifest{Marker: wire.NewMarker(m), Batch: emptyBatch(m), Schema: &wire.CopySchema{}}
		if err := w.store(ctx, archive.Base{Node: w.node, At: archive.PointOf(m)}.Key(), manifest); err != nil {
			return err
		}
	}
	// A run that is broken off is merged however short it is. So the older segments come in two rounds, each with every other pair.
	rounds := [3][][]fleet.Marker{p.recent}
	for i, markers := range p.older {
		rounds[1+i/2%2] = append(rounds[1+i/2%2], markers)
	}
	for _, segments := range rounds {
		for _, markers := range segments {
			if err := w.storeSegment(ctx, markers); err != nil {
				return err
			}
		}
		if err := w.merge(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w writer) merge(ctx context.Context) (err error) {
	merger := archive.Merger{Archive: w.Archive, Node: w.node, Log: slog.Default()}
	for more := true; more && err == nil; {
		more, err = merger.Step(ctx)
	}
	return err
}

func emptyBatch(m fleet.Marker) *wire.ArchivedBatch {
	return archive.NewBatch(m.U, history.NewContents())
}

func (w writer) storeSegment(ctx context.Context, markers []fleet.Marker) error {
	index, books := &wire.SegmentIndex{}, &wire.SegmentBooks{}
	for _, m := range markers {
		index.Markers = append(index.Markers, wire.NewMarker(m))
		books.Batches = append(books.Batches, emptyBatch(m))
	}
	return w.store(ctx, archive.Segment{Node: w.node, From: archive.PointOf(markers[0]), To: archive.PointOf(markers[len(markers)-1])}.Key(), index, books)
}

func (w writer) store(ctx context.Context, key string, blocks ...proto.Message) error {
	object, err := w.Create(key, "")
	if err != nil {
		return err
	}
	defer object.Close()
	for _, block := range blocks {
		if err := object.Block(block); err != nil {
			return err
		}
	}
	return object.Store(ctx)
}

func upload(ctx context.Context, dir string, to bucket.Bucket) error {
	folder := os.DirFS(dir)
	return fs.WalkDir(folder, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		file, err := folder.Open(key)
		if err != nil {
			return err
		}
		return errors.Join(to.Put(ctx, key, file, info.Size()), file.Close())
	})
}
