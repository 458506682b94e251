package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// checkCommits follows the chain through a segment's commits. Its last link is vouched for by the segment that goes on from it. Where none
// does, it must add up to the marker with the other nodes' links.
func (k *checker) checkCommits(ctx context.Context, c *Catalog, index *Index) error {
	last := index.Markers[len(index.Markers)-1]
	if last.Commits == (fleet.Digest{}) {
		return nil
	}
	own, err := k.followCommits(ctx, index)
	if err != nil || own.last().LinkInDoubt {
		return err
	}
	if next, err := k.batchesTo(ctx, c, last, last.Number+1); err != nil || next != nil && fleet.DigestFrom(next.last().Link) == fleet.DigestFrom(own.last().Link) {
		return err
	}
	chain, err := k.chainAt(index.label(), c.Node, own)
	if err != nil {
		return err
	}
	links := []checksum.NodeChain{chain}
	for _, other := range k.Catalogs {
		theirs, err := k.batchesTo(ctx, other, last, last.Number)
		if err != nil {
			return err
		} else if theirs == nil || theirs.last().LinkInDoubt || other.Node == c.Node {
			continue
		}
		if chain, err := k.chainAt("", other.Node, theirs); err == nil { // else the check of that segment reports it
			links = append(links, chain)
		}
	}
	// If a node has not come that far, this check is made at its own end.
	if fit, _ := checksum.FitChains(links, last.Commits); len(links) == last.Nodes && !fit {
		return damaged(index.label(), "Its commits, or those of another node, are not the ones of sync point %d.", last.Number)
	}
	return nil
}

// batchRun is a segment's batches, from its first to some other.
type batchRun []*wire.ArchivedBatch

func (r batchRun) last() *wire.ArchivedBatch { return r[len(r)-1] }

func (k *checker) chainAt(label string, node fleet.NodeName, run batchRun) (checksum.NodeChain, error) {
	contents, err := k.addUp(label, run)
	return checksum.NodeChain{Node: node, Link: fleet.DigestFrom(run.last().Link), IDs: checksum.TableIDs(contents.Definitions)}, err
}

// followCommits gives the segment's batches.
func (k *checker) followCommits(ctx context.Context, index *Index) (batchRun, error) {
	batches, err := k.batches(ctx, index.Segment)
	if err != nil {
		return nil, err
	}
	p, err := k.readPages(ctx, index.Segment)
	if err != nil {
		return nil, err
	}
	defer p.r.Close()
	end := len(batches) - 1
	for start := end - 1; start >= 0; start-- {
		above, through := fleet.Timestamp(batches[start].U), fleet.Timestamp(batches[end].U)
		if _, published := index.find(above); !published {
			continue
		}
		want, run := fleet.DigestFrom(batches[end].Link), batches[start+1:end+1]
		if end = start; slices.ContainsFunc(run, func(b *wire.ArchivedBatch) bool { return !b.HasCommits }) {
			continue
		}
		chain := NewCommitChain(fleet.DigestFrom(batches[start].Link))
		if err := p.each(above, through, func(record *change.Kept) error {
			chain.Add(record)
			return nil
		}); err != nil {
			return nil, err
		}
		if ends := chain.At(through); ends[Continued].Link != want && !(index.beginsEpochAt(above) && ends[Restarted].Link == want) {
			return nil, damaged(index.label(), "Its commits from %v to %v are not those of their chain.", above, through)
		}
	}
	return batches, nil
}

func (i *Index) find(u fleet.Timestamp) (int, bool) {
	return slices.BinarySearchFunc(i.Markers, u, func(m fleet.Marker, u fleet.Timestamp) int { return cmp.Compare(m.U, u) })
}

// beginsEpochAt reports whether the marker at u is the last of its epoch. Only such a one can be the base of a reign.
func (i *Index) beginsEpochAt(u fleet.Timestamp) bool {
	at, found := i.find(u)
	return found && at+1 < len(i.Markers) && i.Markers[at].Epoch != i.Markers[at+1].Epoch
}

// batchesTo gives a node's batches up to a marker, according to its segment that leads into some sync point. It is nil if there is no such segment,
// or the chain may start again on the way. Damage there is for that segment's own check to report.
func (k *checker) batchesTo(ctx context.Context, c *Catalog, m fleet.Marker, into uint64) (_ batchRun, err error) {
	defer func() {
		if problem.Has(err, Damaged) {
			err = nil
		}
	}()
	s, found, err := k.segmentInto(ctx, c, into)
	if !found {
		return nil, err
	}
	if into > m.Number {
		if index, err := k.Index(ctx, s); err != nil || index.beginsEpochAt(m.U) {
			return nil, err
		}
	}
	batches, err := k.batches(ctx, s)
	for i, b := range batches {
		if b.U == int64(m.U) {
			return batches[:i+1], nil
		}
	}
	return nil, err
}
