package archiver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Small tables share a scan, and so its parts, up to these bounds.
	groupTables = 200
	groupRows   = 256 << 10
	// batchesPerRest is how much history is read before the rate is looked at.
	batchesPerRest = 200
)

// round is one try to store some tables of a base backup.
//
// Each group of tables is scanned, and corrected to the sync point that was the newest when its scan began. The inverse of the
// history between the base's sync point and that one comes last, in one pass for all groups. A restore must meet each removal
// before the row that it cancels, so the manifest lists the parts the other way round: history, corrections, pieces.
type round struct {
	*baseTaker
	number int

	mu      sync.Mutex
	named   int // parts so far
	parts   []*wire.BaseManifestPart
	sums    checksum.Sums
	at      map[change.TableID]fleet.Timestamp // of the tables whose scan has succeeded
	gone    map[change.TableID]bool
	failure error // the last that ended a scan
}

// run adds the tables that add up to the manifest, and gives the others.
func (r *round) run(ctx context.Context, tables []change.TableID) (left []change.TableID, err error) {
	r.sums, r.at, r.gone = checksum.Sums{}, map[change.TableID]fleet.Timestamp{}, map[change.TableID]bool{}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(r.config.Agent.CopyWorkers)
	for _, some := range r.divide(tables) {
		group.Go(func() error { return r.storeGroup(groupCtx, some) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := r.storeInverse(ctx); err != nil {
		return nil, err
	}

	found := history.NewContents()
	for _, id := range tables {
		found.SetTable(id, r.sums.Of(id))
		if r.at[id] != 0 && found.Tables[id] == r.contents.Tables[id] {
			continue
		}
		if r.gone[id] {
			return nil, problem.New(problem.Superseded, "could not finish a base snapshot: a statement has since done away with the rows that %v had", r.contents.Definitions[id]).
				WithHint("Another is taken by itself, at a later sync point.")
		}
		left = append(left, id)
	}
	for _, part := range r.parts {
		part.Tables = slices.DeleteFunc(part.Tables, func(id int64) bool {
			_, isLeft := slices.BinarySearch(left, change.TableID(id))
			return isLeft
		})
		if len(part.Tables) > 0 {
			r.manifest.Parts = append(r.manifest.Parts, part)
		}
	}
	return left, nil
}

// divide makes the groups. After the first round each table is on its own, so that one which fails costs no other.
func (r *round) divide(tables []change.TableID) (groups [][]change.TableID) {
	var room int64
	for _, id := range tables {
		rows := r.contents.Tables[id].Rows
		if len(groups) == 0 || rows > room || len(groups[len(groups)-1]) == groupTables || r.number > 0 {
			groups, room = append(groups, nil), groupRows
		}
		groups[len(groups)-1], room = append(groups[len(groups)-1], id), room-rows
	}
	return groups
}

// storeGroup scans some tables into parts. If the server cuts that short, they are left for the next round.
func (r *round) storeGroup(ctx context.Context, tables []change.TableID) error {
	conn, err := database.Connect(ctx, r.server, "archive base")
	if err != nil {
		return err
	}
	newest, err := lastStop(ctx, conn)
	database.Close(conn)
	if err != nil {
		return err
	}
	u := max(newest.U, r.base.At.U)

	w := r.newPartWriter(ctx)
	defer w.close()
	options := scan.OptionsFor(r.config, r.server)
	options.Tables, options.Sink, options.Rest = tables, w, w.rest
	options.ReadsSetAside = true // else a table that is truncated every hour would keep a large node from ever having a base
	s, err := scan.OnStandby(ctx, options, u)
	if err != nil {
		return err
	}
	defer s.Close()
	var pieces, corrections []*wire.BaseManifestPart
	if err = s.Read(ctx); err == nil {
		pieces, err = w.finish()
	}
	if err == nil {
		err = s.Correct(ctx, u)
	}
	if err == nil {
		corrections, err = w.finish()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		if r.failure = err; w.failure == nil && ctx.Err() == nil && !problem.Has(err, problem.Superseded) {
			return nil
		}
		return err
	}
	r.parts = slices.Concat(r.parts, corrections, pieces)
	for _, id := range tables {
		r.sums[id], r.at[id], r.gone[id] = w.sums.Of(id), u, s.Discarded(id)
	}
	return nil
}

// storeInverse stores the deltas that take each table from its scan's sync point back to the base's, oldest first.
func (r *round) storeInverse(ctx context.Context) error {
	tables, last := slices.Collect(maps.Keys(r.at)), r.base.At.U
	for _, u := range r.at {
		last = max(last, u)
	}
	w := r.newPartWriter(ctx)
	defer w.close()
	for done := r.base.At.U; done < last; {
		var next fleet.Timestamp
		bytes := 0
		err := r.conn.QueryRow(ctx, `SELECT coalesce(max(u), $2) FROM (SELECT u FROM tidemark.batches WHERE u > $1 AND u <= $2 ORDER BY u LIMIT $3) first`,
			int64(done), int64(last), batchesPerRest).Scan(&next)
		if err == nil {
			err = scan.History(ctx, r.conn, tables, done, next, func(table change.TableID, u fleet.Timestamp, _ uint64, delta change.Flow) error {
				if u > r.at[table] {
					return nil
				}
				size, err := w.add(table, delta, true)
				bytes += size
				return err
			})
		}
		if err == nil {
			err = w.rest(ctx, bytes)
		}
		if err != nil {
			return err
		}
		done = next
	}
	inverse, err := w.finish()
	r.parts = append(inverse, r.parts...)
	for id, sum := range w.sums {
		r.sums.Of(id).Add(sum)
	}
	return cmp.Or(err, scan.RequireHistory(ctx, r.conn, r.base.At.U))
}

func (r *round) nextPartName() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.named++
	return fmt.Sprintf("%03d-%06d", r.number, r.named)
}
