package restore

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Advance takes one node from a sync point to an instant before the next.
//
// Nobody has recorded the tables' digests at that instant. But checksums add up. So a table's rows are right if their checksum gives the
// earlier sync point's digest without the commits up to the instant, and the later one's with the remaining commits.
type Advance struct {
	From     *archive.Itinerary
	Interval *archive.Interval
	// Contents are those at the instant. A table that has changed gets its digest only when its rows have been hashed.
	Contents history.Contents
	// The chain leads from FirstLink to Link through so many Commits.
	FirstLink fleet.Digest
	// FirstIDs is the checksum.TableIDs that the earlier marker covers. It is zero before format 4, and where the chain starts again.
	FirstIDs fleet.Digest
	checksum.ChainEnd

	at            fleet.Timestamp
	chain         *archive.CommitChain
	ends          *[2]checksum.ChainEnd // at the instant, once the chain has passed it
	tail          tail
	schemaChanges [][]byte // up to the instant
	seenChanges   int      // of the interval's
	// earlier is what the commits up to the instant did to the tables, and later what the others did.
	earlier, later effects
}

type effects struct {
	sums checksum.Tables
	// turned has the tables whose checksums also changed in a way that no row explains. See history.Turn.
	turned map[change.TableID]bool
}

func readAdvance(ctx context.Context, a *archive.Archive, from *archive.Itinerary, in *archive.Interval, at fleet.Timestamp) (*Advance, error) {
	c := from.Contents
	n := &Advance{
		From: from, Interval: in, at: at, chain: archive.NewCommitChain(in.FirstLink),
		Contents: history.Contents{Definitions: maps.Clone(c.Definitions), Tables: maps.Clone(c.Tables), Sequences: maps.Clone(c.Sequences)},
		earlier:  effects{checksum.Tables{}, map[change.TableID]bool{}}, later: effects{checksum.Tables{}, map[change.TableID]bool{}},
	}
	if err := a.EachKept(ctx, in, n.add); err != nil {
		return nil, err
	}
	n.passInstant()
	if n.seenChanges != len(in.SchemaChanges) {
		return nil, n.otherSchemaChanges()
	}
	for id, sum := range n.earlier.sums {
		n.Contents.Tables[id] = history.Table{Rows: c.Tables[id].Rows + sum.Rows()}
	}
	maps.DeleteFunc(n.Contents.Tables, func(id change.TableID, t history.Table) bool {
		return t.Rows == 0 || !n.Contents.Definitions[id].IsTable()
	})
	return n, nil
}

// add takes the records in the order of the log. Commits that depend on each other have their timestamps in that order too.
func (n *Advance) add(k *change.Kept) error {
	if k.Kind == change.KindSample && k.At >= n.at {
		n.passInstant()
	}
	n.chain.Add(k)
	switch counts := k.At <= n.at; {
	case k.Kind == change.KindRow && counts:
		n.earlier.sums.Of(k.Table, n.Contents.Definitions[k.Table].Binding).Change(k.Row)
		return n.tail.add(k.Table, k.Row)
	case k.Kind == change.KindRow && n.Contents.Definitions[k.Table].IsTable() && !n.later.turned[k.Table]:
		n.later.sums.Of(k.Table, n.Contents.Definitions[k.Table].Binding).Change(k.Row)
	case k.Kind == change.KindSchema:
		return n.changeSchema(k.Text, counts)
	case k.Kind == change.KindSample && k.At < n.at:
		var sample wire.Cut
		if err := proto.Unmarshal(k.Text, &sample); err != nil {
			return archive.Forged("a sample of sequences in %s cannot be parsed", n.Interval.Key())
		}
		n.Contents.SeeSample(&sample, n.at)
	}
	return nil
}

func (n *Advance) passInstant() {
	if n.ends == nil {
		n.ends = new(n.chain.At(n.at))
	}
}

// changeSchema takes history's form of a change, which has its sealed secrets and is what the standby ran.
func (n *Advance) changeSchema(committed []byte, counts bool) error {
	if n.seenChanges++; n.seenChanges > len(n.Interval.SchemaChanges) {
		return n.otherSchemaChanges()
	}
	replayed := n.Interval.SchemaChanges[n.seenChanges-1]
	s, err := change.ParseSchemaChange(replayed)
	if err != nil {
		return err
	} else if !history.StandsFor(replayed, committed) {
		return n.otherSchemaChanges()
	}
	side := n.later
	if counts {
		side = n.earlier
	}
	for _, d := range s.Defined {
		if was, existed := n.Contents.Definitions[d.ID]; existed && s.Turns(was, d) {
			side.turned[d.ID] = true
		}
	}
	for _, id := range s.Dropped {
		side.turned[id] = true
	}
	if counts {
		n.Contents.Redefine(s)
		n.schemaChanges = append(n.schemaChanges, replayed)
	}
	return nil
}

func (n *Advance) otherSchemaChanges() error {
	return archive.Forged("the schema changes in %s are not those of its commits", n.Interval.Key())
}

// extend gives an itinerary to the sync point the schema and the contents of the instant. n may be nil.
func (n *Advance) extend(it *archive.Itinerary) *archive.Itinerary {
	if n == nil {
		return it
	}
	extended := *it
	extended.SchemaChanges, extended.Contents = slices.Concat(it.SchemaChanges, n.schemaChanges), n.Contents
	return &extended
}

// accept checks the checksum of a table's rows at the instant against both sync points, and notes its digest.
func (n *Advance) accept(id change.TableID, sum *checksum.Table) error {
	before, after := sum.Clone(), sum.Clone()
	if effect := n.earlier.sums[id]; effect != nil {
		before.Subtract(effect)
	}
	if effect := n.later.sums[id]; effect != nil {
		after.Add(effect)
	}
	if !n.earlier.turned[id] && !n.From.Contents.Matches(id, before) || !n.later.turned[id] && !n.Interval.Contents.Matches(id, after) {
		return problem.New(archive.Damaged, "cannot restore %v of node %q: its rows and commits do not add up to the sync points around %v",
			n.Contents.Definitions[id], n.Interval.Node, n.at).WithHint(whoseFault, n.From.Point)
	}
	n.Contents.SetTable(id, sum)
	return nil
}

// hashArchived works out the digests of some tables from the archive's rows. Across a turn there is no other way to tie a table to the
// earlier sync point: the same rows are hashed in both forms.
func (n *Advance) hashArchived(ctx context.Context, a *archive.Archive, wanted func(change.TableID) bool) error {
	sums, err := proveTables(ctx, a, n.From, "", wanted)
	if err != nil {
		return err
	}
	turned := map[change.TableID]int64{}
	for id, d := range n.Contents.Definitions {
		if wanted(id) && n.earlier.turned[id] {
			sums[id], turned[id] = checksum.NewTable(d.Binding), n.Contents.Tables[id].Rows
		} else if effect := n.earlier.sums[id]; wanted(id) && effect != nil {
			sums.Of(id, d.Binding).Add(effect)
		}
	}
	if err := (&node{Itinerary: n.extend(n.From), advance: n, archive: a}).hashSifted(ctx, turned, sums); err != nil {
		return err
	}
	for id, d := range n.Contents.Definitions {
		if err == nil && wanted(id) {
			err = n.accept(id, sums.Of(id, d.Binding))
		}
	}
	return err
}

// acceptStored finds the digests of the wanted tables, given the checksums of what a restore has stored.
func (n *Advance) acceptStored(ctx context.Context, a *archive.Archive, wanted map[change.TableID]bool, stored checksum.Tables) error {
	for id := range wanted {
		if !n.earlier.turned[id] {
			if err := n.accept(id, stored.Of(id, n.Contents.Definitions[id].Binding)); err != nil {
				return err
			}
		}
	}
	return n.hashArchived(ctx, a, func(id change.TableID) bool { return wanted[id] && n.earlier.turned[id] })
}
