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
	if err != nil || own.LinkInDoubt {
		return err
	}
	link := fleet.DigestFrom(own.Link)
	if next, err := k.batchAt(ctx, c, last, last.Number+1); err != nil || next != nil && fleet.DigestFrom(next.Link) == link {
		return err
	}
	links := []checksum.Part{{Name: string(c.Node), Digest: link}}
	for _, other := range k.Catalogs {
		if theirs, err := k.batchAt(ctx, other, last, last.Number); err != nil {
			return err
		} else if theirs != nil && !theirs.LinkInDoubt && other.Node != c.Node {
			links = append(links, checksum.Part{Name: string(other.Node), Digest: fleet.DigestFrom(theirs.Link)})
		}
	}
	// If a node has not come that far, this check is made at its own end.
	if len(links) == last.Nodes && checksum.RollUp(checksum.Chain, links) != last.Commits {
		return damaged(index.label(), "Its commits, or those of another node, are not the ones of sync point %d.", last.Number)
	}
	return nil
}

// followCommits gives the segment's last batch.
func (k *checker) followCommits(ctx context.Context, index *Index) (*wire.ArchivedBatch, error) {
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
	return batches[len(batches)-1], nil
}

func (i *Index) find(u fleet.Timestamp) (int, bool) {
	return slices.BinarySearchFunc(i.Markers, u, func(m fleet.Marker, u fleet.Timestamp) int { return cmp.Compare(m.U, u) })
}

// beginsEpochAt reports whether the marker at u is the last of its epoch. Only such a one can be the base of a reign.
func (i *Index) beginsEpochAt(u fleet.Timestamp) bool {
	at, found := i.find(u)
	return found && at+1 < len(i.Markers) && i.Markers[at].Epoch != i.Markers[at+1].Epoch
}

// batchAt gives a node's batch at a marker, according to its segment that leads into some sync point. It is nil if there is no such segment,
// or the chain may start again on the way. Damage there is for that segment's own check to report.
func (k *checker) batchAt(ctx context.Context, c *Catalog, m fleet.Marker, into uint64) (_ *wire.ArchivedBatch, err error) {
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
	for _, b := range batches {
		if b.U == int64(m.U) {
			return b, nil
		}
	}
	return nil, err
}
