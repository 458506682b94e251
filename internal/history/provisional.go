package history

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// DROP COLUMN changes every image of a large table, and logs none. The table takes a new id, whose Sum starts with the right
// count and with lanes of zero. Until a scan has found what the lanes should have started with, the opening sum, the table is
// provisional: its Sum holds only the changes since the statement, and its digest says so.

// Provisional reports whether a table's opening sum is still unknown.
func (c Contents) Provisional(id change.TableID) bool { return c.Tables[id].Origin != fleet.Digest{} }

// ProvisionalTables lists them all, by id.
func (c Contents) ProvisionalTables() (ids []change.TableID) {
	for id := range c.Tables {
		if c.Provisional(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// SetOrigin records a table's Sum, and makes the table provisional or, with a zero origin, ends that.
func (c Contents) SetOrigin(id change.TableID, sum *checksum.Sum, origin fleet.Digest) {
	c.Tables[id] = Table{Origin: origin}
	c.SetTable(id, sum)
}

// Records reports whether a Sum is the one that was recorded for a table.
func (c Contents) Records(id change.TableID, sum *checksum.Sum) bool {
	return digestOf(sum, c.Tables[id].Origin) == c.RowsDigest(id)
}

// Holds reports whether the Sum of all of a table's rows agrees with what was recorded. Of a provisional table only the count is.
func (c Contents) Holds(id change.TableID, rows *checksum.Sum) bool {
	if c.Provisional(id) {
		return rows.Rows == c.Tables[id].Rows
	}
	return c.Records(id, rows)
}

func digestOf(sum *checksum.Sum, origin fleet.Digest) fleet.Digest {
	if origin == (fleet.Digest{}) {
		return sum.Digest()
	}
	return sum.ProvisionalDigest(origin)
}

// A batch's adjustments are what it added to tables' Sums other than by deltas: the count that a new generation starts with, and
// an opening sum. They are stored with the batch, and so are undone with it.

const adjustmentSize = 8 + checksum.SumSize

func encodeAdjustments(sums checksum.Sums) (b []byte) {
	for _, id := range slices.Sorted(maps.Keys(sums)) {
		b = sums[id].AppendTo(binary.BigEndian.AppendUint64(b, uint64(id)))
	}
	return b
}

// addAdjustments adds encoded adjustments to sums.
func addAdjustments(sums checksum.Sums, encoded []byte) error {
	if len(encoded)%adjustmentSize != 0 {
		return problem.New(problem.Corrupt, "cannot parse a batch's adjustments of %d bytes", len(encoded)).WithHint(copyAgain)
	}
	for one := range slices.Chunk(encoded, adjustmentSize) {
		sum, err := checksum.ParseSum(one[8:])
		if err != nil {
			return err
		}
		sums.Of(change.TableID(binary.BigEndian.Uint64(one))).Add(sum)
	}
	return nil
}

// Adjustments adds up those of the batches above one U, through another.
func Adjustments(ctx context.Context, q database.Querier, above, through fleet.Timestamp) (checksum.Sums, error) {
	sums := checksum.Sums{}
	var encoded []byte
	rows, _ := q.Query(ctx, `SELECT adjustments FROM tidemark.batches WHERE u > $1 AND u <= $2 AND adjustments IS NOT NULL`, int64(above), int64(through))
	_, err := pgx.ForEachRow(rows, []any{&encoded}, func() error { return addAdjustments(sums, encoded) })
	return sums, err
}

// SumsAt works out the recorded Sums of some tables at a sealed batch, which may lie on either side of the checkpoint. q must
// keep one snapshot. The caller checks them with Records.
func SumsAt(ctx context.Context, q database.Querier, tables []int64, u fleet.Timestamp) (checksum.Sums, error) {
	checkpoint, sums, err := ReadCheckpoint(ctx, q)
	if err != nil {
		return nil, err
	}
	between, err := Adjustments(ctx, q, min(u, checkpoint), max(u, checkpoint))
	if err != nil {
		return nil, err
	}
	var id change.TableID
	rows, _ := q.Query(ctx, `SELECT table_id, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND u <= $2 AND table_id = ANY ($3)`,
		int64(min(u, checkpoint)), int64(max(u, checkpoint)), tables)
	if err := database.EachDelta(rows, []any{(*int64)(&id)}, func(delta change.Flow) error { return between.Of(id).ApplyFlow(delta) }); err != nil {
		return nil, err
	}
	wanted := checksum.Sums{}
	for _, table := range tables {
		id := change.TableID(table)
		wanted[id] = sums.Of(id)
		if u > checkpoint {
			wanted[id].Add(between.Of(id))
		} else {
			wanted[id].Subtract(between.Of(id))
		}
	}
	return wanted, nil
}

// Openings passes opening sums from the scans that find them to the applier that records them. An opening sum is right for as
// long as its table is provisional, so it stays here until its batch is published, and outlives a session. It is not stored: an
// agent that restarts scans again. The zero value is ready, and safe for concurrent use.
type Openings struct {
	mu     sync.Mutex
	wanted []string
	found  checksum.Sums
}

// Want is how the applier says which tables are provisional, whenever that or their names may have changed.
func (o *Openings) Want(contents Contents) {
	var names []string
	for _, id := range contents.ProvisionalTables() {
		names = append(names, contents.Definitions[id].String())
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wanted = names
}

// Wanted names the tables that were provisional at the last call of Want. The caller must not change the list.
func (o *Openings) Wanted() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.wanted
}

// Offer takes an opening sum, which must not change afterwards.
func (o *Openings) Offer(id change.TableID, opening *checksum.Sum) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.found == nil {
		o.found = checksum.Sums{}
	}
	o.found[id] = opening
}

// Of gives a table's opening sum, or nil.
func (o *Openings) Of(id change.TableID) *checksum.Sum {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.found[id]
}

// KeepOnly forgets those of all other tables.
func (o *Openings) KeepOnly(ids []change.TableID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.found, func(id change.TableID, _ *checksum.Sum) bool { return !slices.Contains(ids, id) })
}
