package apply

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
)

// A schema change that alters stored rows logs every one of them. Where a chunk thus replaces all that a table holds, the
// table gets new files and its indexes are built last. History is the same either way, and the extension goes row by row
// if it finds other rows than we expect.

const (
	// rewriteRows is the least number of rows that is worth new files, each of which is synced.
	rewriteRows = 1000
	// rewriteTables bounds the tables that get them in one batch. It keeps a lock on each of their indexes, which the primary
	// may not have needed.
	rewriteTables = 16
)

func (b *batch) expectRows(tables []change.TableID) {
	for _, id := range tables {
		b.rewritten[id] = true
	}
}

// losingColumns gives the tables from which a change drops a column. Their rows are logged as updated before it.
func losingColumns(before map[change.TableID]change.Definition, s change.SchemaChange) (tables []change.TableID) {
	for _, after := range s.Defined {
		if slices.ContainsFunc(before[after.ID].Columns, func(was change.Column) bool {
			return !after.HasColumn(was.ID) && !s.UnloggedDrops[after.ID][was.ID]
		}) {
			tables = append(tables, after.ID)
		}
	}
	return tables
}

// takeWholeTables takes out of the chunk the rewritten tables of which it leaves no row as it was.
func (b *batch) takeWholeTables() (whole share, _ error) {
	for id := range b.rewritten {
		f := b.chunk.tables[id]
		if f == nil {
			continue
		}
		delete(b.rewritten, id)
		if err := b.join(); err != nil {
			return whole, err
		}
		b.countTag(id, f.foldAll())
		sealed := b.state.Sums.Rows(id)
		if f.replaced() != b.soFar(id).Rows() || max(sealed, int64(len(f.rows))) < rewriteRows {
			continue
		}
		if !b.renewed[id] && len(b.renewed) == rewriteTables {
			continue
		}
		b.renewed[id] = true
		delete(b.chunk.tables, id)
		b.changes[b.state.Definitions[id].Schema] += f.changes
		b.chunk.bytes -= f.bytes
		whole.add(id, f.delta())
	}
	return whole, nil
}

// replace applies what takeWholeTables gave, in the batch's transaction and as a step of its own.
func (b *batch) replace(ctx context.Context, whole share) error {
	if len(whole.tables) == 0 {
		return nil
	}
	b.step++
	var statements pgx.Batch
	statements.Queue(`SELECT tidemark.replace_rows($1, $2, $3, $4, $5)`, int64(b.term), int64(b.end.U), b.step, whole.tables, whole.deltas)
	results := b.conn.SendBatch(ctx, &statements)
	b.count(whole.hash(b.blankEffects(whole.tables...))) // while the server works
	return results.Close()
}
