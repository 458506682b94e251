package apply

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/standby/spares"
)

// A rewrite that keeps the text of every value, as from int to bigint, sends no rows, and leaves the table's checksum as it was. If a
// shadow has that checksum, the statement is replayed on empty files, and the table takes the shadow's. For the others, see earlyrewrite.go.

// readsAlike reports whether equal images stand for equal rows under two definitions. A shadow is hashed under the earlier.
func readsAlike(was, next change.Definition) bool {
	return slices.Equal(was.Binding, next.Binding) &&
		slices.EqualFunc(was.Columns, next.Columns, func(a, b change.Column) bool { return a.ID == b.ID && a.Birth == b.Birth })
}

// awaitShadows gives those of the tables whose rows a change keeps. It comes before the change takes any lock that their builders need.
func (b *batch) awaitShadows(ctx context.Context, s change.SchemaChange) (map[change.TableID]*spares.Shadow, error) {
	if len(s.Builds) == 0 {
		return nil, nil
	}
	shadows := map[change.TableID]*spares.Shadow{}
	for _, next := range s.Defined {
		was, existed := b.state.Definitions[next.ID]
		if shadow := b.Shadow(s.Builds, next.ID); shadow != nil && existed && readsAlike(was, next) && !slices.Contains(s.Emptied, next.ID) {
			if err := shadow.Wait(ctx); err != nil {
				return nil, err
			}
			shadows[next.ID] = shadow
		}
	}
	return shadows, nil
}

// replayOntoShadows changes nothing unless it is done. All earlier rows must have been applied and counted.
func (b *batch) replayOntoShadows(ctx context.Context, shadows map[change.TableID]*spares.Shadow, committed fleet.Timestamp, text []byte) (done bool, err error) {
	proved := map[change.TableID]uint32{}
	for id, shadow := range shadows {
		if relation, holds := shadow.Holding(b.soFar(id)); holds {
			proved[id] = relation
		}
	}
	if len(proved) == 0 {
		return false, nil
	}
	attempt := func() error {
		for _, id := range slices.Sorted(maps.Keys(proved)) {
			if _, err := b.conn.Exec(ctx, `SELECT tidemark.vacate_for_shadow($1, $2)`, int64(b.term), int64(id)); err != nil {
				return err
			}
		}
		if err := b.sealAndRun(ctx, history.ChangeID(committed, text), text); err != nil {
			return err
		}
		for id, relation := range proved {
			if err := b.adoptShadow(ctx, id, relation, 0); err != nil {
				return err
			}
		}
		return nil
	}
	if _, err := b.conn.Exec(ctx, `SAVEPOINT shadows`); err != nil {
		return false, err
	}
	if err = attempt(); err == nil {
		_, err = b.conn.Exec(ctx, `RELEASE shadows`)
		return true, err
	}
	if database.ServerError(err).SeverityUnlocalized == "ERROR" {
		_, err = b.conn.Exec(ctx, `ROLLBACK TO shadows; RELEASE shadows`)
	}
	return false, err
}

func (b *batch) adoptShadow(ctx context.Context, table change.TableID, relation uint32, newRows int64) error {
	_, err := b.conn.Exec(ctx, `SELECT tidemark.adopt_shadow($1, $2, $3, $4)`, int64(b.term), int64(table), relation, newRows)
	return err
}
