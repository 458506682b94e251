package apply

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
)

// blankEffects gives an empty effect for each of the tables, in the form that its books have. A lane fills them in.
func (a *Applier) blankEffects(tables ...int64) checksum.Effects {
	effects := make(checksum.Effects, len(tables))
	for _, id := range tables {
		effects[change.TableID(id)] = &checksum.Effect{Table: a.state.Sum(change.TableID(id)).Blank()}
	}
	return effects
}

// count takes over the effects of changes that have been applied.
func (b *batch) count(effects checksum.Effects) {
	for id, effect := range effects {
		if earlier := b.changed[id]; earlier != nil {
			effect.Add(earlier)
		}
		b.changed[id] = effect
	}
}

// countTag counts a tag that belongs to no change of the rows.
func (b *batch) countTag(table change.TableID, tag checksum.Tag) {
	if tag != (checksum.Tag{}) {
		effects := b.blankEffects(int64(table))
		effects[table].Tag = tag
		b.count(effects)
	}
}

// soFar gives a table's checksum with all that has been counted in this batch.
func (b *batch) soFar(id change.TableID) *checksum.Table {
	sum := b.state.Sum(id).Clone()
	if effect := b.changed[id]; effect != nil {
		sum.Add(effect.Table)
	}
	return sum
}

// turnSums makes and stores the turns of a schema change. All earlier rows must have been applied, and the change itself not yet.
func (b *batch) turnSums(ctx context.Context, s change.SchemaChange) error {
	var statements pgx.Batch
	for _, next := range s.Defined {
		was, existed := b.state.Definitions[next.ID]
		dropped := s.UnloggedDrops[next.ID]
		if !existed || !s.Turns(was, next) {
			continue
		}
		before := b.soFar(next.ID)
		after, err := b.turned(ctx, before, next, dropped)
		if err != nil {
			return err
		}
		history.Turn{Table: next.ID, Before: before, After: after}.Queue(&statements, b.end.U, b.step)
		b.setSum(next.ID, after)
		if effect := b.changed[next.ID]; effect != nil {
			effect.Table = after.Blank()
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(s.Dropped))) {
		// Going back through history, this is how one learns the binding of a table that is gone, and the rows that went unlogged.
		before := checksum.NewTable(b.state.Definitions[id].Binding)
		if s.Discards(id) {
			before = b.discard(id)
		}
		if len(before.Binding()) > 0 || !before.IsEmpty() {
			history.Turn{Table: id, Before: before, After: checksum.NewTable(nil)}.Queue(&statements, b.end.U, b.step)
		}
	}
	if statements.Len() == 0 {
		return nil
	}
	return b.conn.SendBatch(ctx, &statements).Close()
}

// discard empties a table's checksum, and gives what it was. The batch's earlier changes to it are still compared with the primary's.
func (b *batch) discard(id change.TableID) *checksum.Table {
	last := b.soFar(id)
	b.setSum(id, last.Blank())
	if effect := b.changed[id]; effect != nil {
		effect.Table = last.Blank()
	}
	return last
}

// turned gives the checksum that a table's rows have under its next definition. It reads them only if the books cannot tell.
func (b *batch) turned(ctx context.Context, before *checksum.Table, next change.Definition, dropped map[change.ColumnID]bool) (*checksum.Table, error) {
	after := checksum.NewTableByColumn(next.Binding)
	switch {
	case before.IsEmpty():
	case before.ByColumn() && slices.Equal(before.Binding(), next.Binding):
		after.Add(before)
		after.DropColumns(dropped)
	default:
		// The old form is computed too, or damage to the standby's rows would become part of the checksum.
		stored, left := checksum.NewTable(before.Binding()), after.Ignoring(dropped)
		if err := history.HashRows(ctx, b.conn, next.ID, b.limits.Lanes, stored, left); err != nil {
			return nil, err
		}
		if stored.Digest() != before.Digest() {
			return nil, b.diverged(next.ID, "Its rows were read for a schema change, and do not have the recorded checksum.")
		}
		after.Add(left)
	}
	if !b.state.KeepsColumns(next, after.Rows()) {
		after.ForgetColumns()
	}
	return after, nil
}

// setSum puts a table's checksum into the books.
func (a *Applier) setSum(id change.TableID, sum *checksum.Table) {
	if !sum.ByColumn() && len(sum.Binding()) > 0 && a.state.Tables[id].Rows < history.ManyRows && sum.Rows() >= history.ManyRows {
		a.grown = append(a.grown, id)
	}
	a.state.Sums[id] = sum
	a.state.SetTable(id, sum)
	a.unsaved[id] = true
}

// hashGrownTables runs between batches. It finds the columns' shares of the tables that have just become too large to be read when
// one of their columns is dropped.
func (a *Applier) hashGrownTables(ctx context.Context) error {
	for ; len(a.grown) > 0; a.grown = a.grown[1:] {
		d, exists := a.state.Definitions[a.grown[0]]
		if !exists {
			continue
		}
		sum := checksum.NewTableByColumn(d.Binding)
		if err := history.HashRows(ctx, a.conn, d.ID, a.limits.Lanes, sum); err != nil {
			return err
		}
		if sum.Digest() == a.state.Sum(d.ID).Digest() { // else the table is damaged, which is for a verification to report
			a.setSum(d.ID, sum)
		}
	}
	return nil
}
