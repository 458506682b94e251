package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Finding is damage, and the sync points that cannot be restored because of it.
type Finding struct {
	Node   fleet.NodeName `json:"node,omitempty"` // empty if it is not one node's
	Object string         `json:"object,omitempty"`
	Detail string         `json:"detail"`
	First  uint64         `json:"first"`
	Last   uint64         `json:"last"`
}

// Audit is the outcome of Check.
type Audit struct {
	// OK says that nothing was found, and that the archive reaches a sync point that was expected of it.
	OK      bool  `json:"ok"`
	Span    Run   `json:"span"`
	Objects int   `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Confirmed is the newest archived sync point that the running deployment's ledger vouches for, or 0.
	Confirmed uint64    `json:"confirmed_point"`
	Findings  []Finding `json:"findings"`
}

// Published gives the deployment's own marker of a number. It is false if that cannot be had.
type Published func(ctx context.Context, number uint64) (fleet.Marker, bool)

type checker struct {
	*View
	mu    sync.Mutex
	audit Audit
}

// Check reads every object, follows each node's chain of markers, and compares the chains with each other and with the
// published one. It also looks for what is expected and missing. An error means that it could not tell.
func (v *View) Check(ctx context.Context, expected Expected, published Published) (Audit, error) {
	k := &checker{View: v, audit: Audit{Span: v.Span(), Findings: []Finding{}}}
	// The ends come first, while etcd still has them.
	for _, c := range v.Catalogs {
		k.checkCoverage(ctx, c)
		if err := k.checkEnds(ctx, c, published); err != nil {
			return k.audit, err
		}
	}
	if err := k.checkComplete(ctx, expected); err != nil {
		return k.audit, err
	}
	chains, err := v.chainsFrom(ctx, 0)
	if err != nil {
		return k.audit, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, c := range chains {
		for _, object := range c.Segments {
			group.Go(func() error { return k.checkChainObject(groupCtx, object) })
		}
	}
	for _, c := range v.Catalogs {
		group.Go(func() error { return k.checkStandbyDumps(groupCtx, c) })
		for i := range c.Segments {
			group.Go(func() error { return k.checkSegments(groupCtx, c, i) })
		}
		for _, b := range c.Bases {
			group.Go(func() error { return k.checkBase(groupCtx, c, b) })
		}
	}
	for number, nodes := range v.forks {
		for _, node := range nodes {
			group.Go(func() error { return k.checkFork(groupCtx, node, number) })
		}
	}
	err = group.Wait()
	slices.SortFunc(k.audit.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Object, b.Object))
	})
	k.audit.OK = err == nil && len(k.audit.Findings) == 0 && expected.Through != 0
	return k.audit, err
}

func (k *checker) add(f Finding) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.audit.Findings = append(k.audit.Findings, f)
}

// note turns damage into a finding, which reaches from a sync point to the next base after the object.
func (k *checker) note(ctx context.Context, c *Catalog, key string, first uint64, end Point, err error) error {
	if !problem.Has(err, Damaged) {
		return err
	}
	last := c.RunAround(end).To
	if i := slices.IndexFunc(c.Bases, func(b Base) bool { return b.At.Number > first || b.At.Number == first && first != end.Number }); i >= 0 &&
		c.Bases[i].At.Number <= last.Number {
		last = c.Bases[i].At
		last.Number--
	}
	// It may have expired since the listing.
	if horizons, err := k.horizons(ctx, c.Node); err != nil {
		return err
	} else if len(horizons) > 0 && slices.Max(horizons) >= last.U && k.isGone(ctx, c.Node, key) {
		return nil
	}
	k.add(Finding{c.Node, key, problem.From(err).Detail, first, max(first, last.Number)})
	return nil
}

// isGone reports whether a new listing no longer leads to an object.
func (k *checker) isGone(ctx context.Context, node fleet.NodeName, key string) bool {
	c, err := k.Catalog(ctx, node)
	return err == nil && !slices.ContainsFunc(c.Segments, func(s Segment) bool { return s.Key() == key }) &&
		!slices.ContainsFunc(c.Bases, func(b Base) bool { return b.owns(key) })
}

// checkCoverage finds sync points within retention that no route leads to.
func (k *checker) checkCoverage(ctx context.Context, c *Catalog) {
	span := c.Span()
	reached := Point{span.From.Number - 1, span.From.U}
	for _, r := range append(c.Restorable(), Run{From: Point{span.To.Number + 1, span.To.U}}) {
		if r.From.Number > reached.Number+1 && r.From.U > c.Horizon && len(c.Segments) > 0 && !k.onlyForks(ctx, reached.Number+1, r.From.Number) {
			k.add(Finding{Node: c.Node, Detail: "No segments lead to these sync points from a base snapshot.", First: reached.Number + 1, Last: r.From.Number - 1})
		}
		reached = r.To
	}
}

// onlyForks reports whether the ledger has nothing but records of forks from one number up to another, which is not included. Such
// a record stands for the rows of the point that it names, so a node that was copied again after it lacks nothing.
func (k *checker) onlyForks(ctx context.Context, from, until uint64) bool {
	for from < until {
		markers, err := k.Markers(ctx, from, 1)
		if err != nil || len(markers) == 0 || !markers[0].IsFirstFrom(from) {
			return false
		}
		if markers[0].Number < until && markers[0].BackTo == 0 {
			return false
		}
		from = markers[0].Number + 1
	}
	return true
}

// checkEnds compares the last marker of each run, which vouches for all before it, with every other copy.
func (k *checker) checkEnds(ctx context.Context, c *Catalog, published Published) error {
	for _, run := range c.Runs() {
		own, err := k.markersOf(ctx, c, run.To.Number)
		if problem.Has(err, Damaged) {
			continue // its object is reported
		} else if err != nil {
			return err
		}
		differs := func(from string) {
			k.add(Finding{Node: c.Node, Detail: fmt.Sprintf("Its sync point %d is not the one that %s has.", run.To.Number, from),
				First: run.From.Number, Last: run.To.Number})
		}
		if m, known := published(ctx, run.To.Number); known && m.Hash() != own[0].Hash() {
			differs("the deployment's ledger")
			continue
		} else if known {
			k.audit.Confirmed = max(k.audit.Confirmed, m.Number)
		}
		for _, other := range k.Catalogs {
			theirs, err := k.markersOf(ctx, other, run.To.Number)
			if err != nil && !problem.Has(err, Damaged) {
				return err
			} else if err == nil && len(theirs) > 0 && theirs[0].Number == run.To.Number && theirs[0].Hash() != own[0].Hash() {
				differs(fmt.Sprintf("node %q", other.Node))
				break
			}
		}
	}
	return nil
}

func (k *checker) checkFork(ctx context.Context, node fleet.NodeName, number uint64) error {
	err := k.readAll(ctx, forkKey(node, number))
	if err == nil {
		_, err = k.fork(ctx, node, number)
	}
	if !problem.Has(err, Damaged) {
		return err
	}
	k.add(Finding{Node: node, Object: forkKey(node, number), Detail: problem.From(err).Detail, First: number, Last: number})
	return nil
}

// checkSegments checks each plain segment of a listed object.
func (k *checker) checkSegments(ctx context.Context, c *Catalog, i int) error {
	object := c.Segments[i]
	k.count(object.Size)
	members, err := k.Members(ctx, object)
	if err != nil {
		return k.note(ctx, c, object.Key(), object.From.Number+1, object.To, err)
	}
	for _, s := range members {
		var later []Segment // within a merged object, its contents tie each segment to the next
		if s.To == object.To {
			later = c.Segments[i+1:]
		}
		if err := k.note(ctx, c, object.Key(), s.From.Number+1, s.To, k.checkSegment(ctx, c, s, later)); err != nil {
			return err
		}
	}
	return nil
}

func (k *checker) checkSegment(ctx context.Context, c *Catalog, s Segment, later []Segment) error {
	if _, err := readToEnd(k.ReadSegment(ctx, s)); err != nil {
		return err
	}
	index, err := k.Index(ctx, s)
	if err != nil {
		return err
	}
	if _, err := k.ContentsAt(ctx, s, s.To.U); err != nil {
		return err
	}
	if err := k.checkCommits(ctx, c, index); err != nil {
		return err
	}
	// Trust flows back from the ends, so a segment is judged by the one after it.
	if j := slices.IndexFunc(later, func(next Segment) bool { return next.From.Number <= s.To.Number }); j >= 0 {
		next, err := k.indexAt(ctx, later[j], s.To.Number)
		if err == nil && next.Marker(s.To.Number).Hash() != index.Marker(s.To.Number).Hash() {
			return damaged(s.Key(), "Its sync point %d is not the one that the next segment starts from.", s.To.Number)
		} else if !problem.Has(err, Damaged) {
			return err
		}
	}
	return nil
}

func (k *checker) checkBase(ctx context.Context, c *Catalog, b Base) error {
	note := func(key string, err error) error { return k.note(ctx, c, key, b.At.Number, b.At, err) }
	if err := k.readAll(ctx, b.Key()); err != nil {
		return note(b.Key(), err)
	}
	manifest, err := k.Manifest(ctx, b)
	if err != nil {
		return note(b.Key(), err)
	}
	if chain, err := k.markersOf(ctx, c, b.At.Number); err == nil && chain[0].Hash() != manifest.Marker.Value().Hash() {
		return note(b.Key(), damaged(b.Key(), "Its sync point %d is not the one in the segments.", b.At.Number))
	}
	for _, part := range manifest.Parts {
		if err := note(b.PartKey(part.Name), k.readAll(ctx, b.PartKey(part.Name))); err != nil {
			return err
		}
	}
	return nil
}

func (k *checker) readAll(ctx context.Context, key string) error {
	bytes, err := readToEnd(k.Read(ctx, key))
	if bytes > 0 {
		k.count(bytes)
	}
	return err
}

func (k *checker) count(bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.audit.Objects, k.audit.Bytes = k.audit.Objects+1, k.audit.Bytes+bytes
}

// readToEnd checks every block of an object that has just been opened, and closes it.
func readToEnd(r *Reader, err error) (bytes int64, _ error) {
	if err != nil {
		return 0, err
	}
	defer r.Close()
	for more := true; more && err == nil; {
		more, err = r.Next(nil)
	}
	return r.Offset(), err
}
