package restore

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func loadOf(number, table, rows int64) load {
	return load{number: number, tables: []int64{table}, rows: []int64{rows}}
}

func mustTake(t *testing.T, a *agenda, connection int) task {
	t.Helper()
	next, err := a.take(connection, false)
	pgtest.Must(t, err)
	return next
}

func TestChoresWaitForATablesLastRowToBeCommitted(t *testing.T) {
	t.Parallel()
	a := newAgenda(t.Context(), map[change.TableID]int64{1: 30, 2: 5}, 8)
	a.skipLoad(loadOf(0, 1, 10))
	a.setChores([]chore{{table: 1}, {table: 1, exclusive: true}, {table: 1}})
	for _, l := range []load{loadOf(1, 1, 10), loadOf(2, 1, 10), loadOf(3, 2, 5)} {
		pgtest.Must(t, a.addLoad(l))
	}
	a.endLoads()

	first, other, last := mustTake(t, a, 0), mustTake(t, a, 1), mustTake(t, a, 2)
	if first.load.number != 1 || other.load.number != 3 || last.load.number != 2 {
		t.Fatalf("the second connection should get the other table: %v, %v, %v", first.load, other.load, last.load)
	}
	a.finish(last)
	if a.finish(other); len(a.due) > 0 {
		t.Fatal("a chore is due while a load of its table is running")
	}
	a.finish(first)
	if next, _ := a.take(0, true); next != (task{}) {
		t.Fatal("a connection that is still loading was given a chore")
	}
	exclusive := mustTake(t, a, 0)
	if !exclusive.chore.exclusive || len(a.due) > 0 {
		t.Fatal("the exclusive chore should come first, and alone")
	}
	a.finish(exclusive)
	one, another := mustTake(t, a, 0), mustTake(t, a, 1)
	a.finish(one)
	a.finish(another)
	if mustTake(t, a, 0) != (task{}) || !a.exact(1) || !a.exact(2) {
		t.Error("the work should be over, and both tables full")
	}
}

// Such rows may fit into the table's last page, so its extent does not show them.
func TestAScanIsForgottenIfMoreRowsFollowIt(t *testing.T) {
	t.Parallel()
	a, s := newAgenda(t.Context(), map[change.TableID]int64{1: 10, 2: 10}, 8), startScanner(history.NewContents(), 1)
	defer s.stop()
	for _, l := range []load{loadOf(0, 1, 10), loadOf(1, 2, 10)} {
		a.skipLoad(l)
		s.begin(extent{change.TableID(l.tables[0]), 7, 1})
	}
	pgtest.Must(t, a.addLoad(loadOf(2, 1, 1)))
	a.finish(mustTake(t, a, 0))
	s.keepOnly(a.exact)
	if len(s.begin(extent{1, 7, 1})) != 1 || len(s.begin(extent{2, 7, 1})) != 0 {
		t.Error("only the table with a row too many should be scanned again")
	}
	if len(s.begin(extent{2, 8, 1})) != 1 || len(s.begin(extent{2, 8, scanPages + 1})) != 2 {
		t.Error("a table with a new file, or more pages, should be scanned again")
	}
}

func TestNobodyWaitsOnAnAgendaAfterAFailure(t *testing.T) {
	t.Parallel()
	ctx, fail := context.WithCancelCause(t.Context())
	full, empty, planted := newAgenda(ctx, nil, 0), newAgenda(ctx, nil, 1), errors.New("planted")
	go fail(planted)
	if _, err := empty.take(0, false); err != planted || full.addLoad(load{}) != planted {
		t.Errorf("it gave %v", err)
	}
}

func TestLanesCoverEachTableOnceAndTheSameWayEveryTime(t *testing.T) {
	t.Parallel()
	for _, rows := range []map[change.TableID]int64{{}, {1: 0}, {1: 5}, {1: 900, 2: 7, 3: 7, 4: 0}, {1: 4, 2: 4, 3: 4, 4: 4, 5: 4, 6: 4}} {
		for _, tableLanes := range []int{0, 1, 4} {
			p := plan{SieveRows: 1 << 20, Lanes: 3, TableLanes: tableLanes}
			lanes, memory := p.divide(rows), 0
			for _, l := range lanes {
				memory += l.limit
			}
			if memory > p.SieveRows || !reflect.DeepEqual(lanes, p.divide(rows)) {
				t.Errorf("%v with %+v takes room for %d rows, or is not repeatable", rows, p, memory)
			}
			for id := range rows {
				var next uint64
				whole := 0
				for _, l := range lanes {
					if l.tables[id] && l.later[0].low != next {
						t.Errorf("%v with %+v leaves a gap in table %d", rows, p, id)
					} else if l.tables[id] {
						if next = l.later[0].high + 1; next == 0 {
							whole++
						}
					}
				}
				if whole != 1 || next != 0 {
					t.Errorf("%v with %+v covers table %d %d times", rows, p, id, whole)
				}
			}
		}
	}
}
