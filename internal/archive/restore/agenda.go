package restore

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
)

// agenda hands loads and chores to a node's connections. A table's chores are due once it has as many rows as it had at the
// sync point. Those of a table that never gets there are not done, and the last stage finds out what is wrong with it.
type agenda struct {
	mu      sync.Mutex
	changed *sync.Cond
	stopped error

	loads   []load
	room    int  // for loads
	sifting bool // more loads may come
	running int  // tasks that are handed out

	tables  map[change.TableID]*tableState
	due     []chore
	loading map[int]int64 // for each connection, the first table of its last task if that was a load
	files   map[int64]filer
}

// filer is the connection that is storing so many loads of one file.
type filer struct{ connection, loads int }

type tableState struct {
	missing int64   // rows that are not stored yet
	chores  []chore // that are not due yet
}

// chore is work on a table that has all its rows: an index to build, or pages to hash.
type chore struct {
	table     change.TableID
	exclusive bool // it locks the table's other chores out
	do        func(context.Context, *pgx.Conn) error
}

// task is a load, a chore, or neither.
type task struct {
	load  *load
	chore *chore
}

// newAgenda takes the rows that each table is to get. No call waits beyond the end of ctx.
func newAgenda(ctx context.Context, rows map[change.TableID]int64, room int) *agenda {
	a := &agenda{room: room, sifting: true, tables: map[change.TableID]*tableState{}, loading: map[int]int64{}, files: map[int64]filer{}}
	a.changed = sync.NewCond(&a.mu)
	for id, count := range rows {
		a.tables[id] = &tableState{missing: count}
	}
	context.AfterFunc(ctx, func() { a.update(func() { a.stopped = context.Cause(ctx) }) })
	return a
}

func (a *agenda) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	a.changed.Broadcast()
}

// addLoad waits for room.
func (a *agenda) addLoad(l load) (err error) {
	a.update(func() {
		for len(a.loads) >= a.room && a.stopped == nil {
			a.changed.Wait()
		}
		if err = a.stopped; err == nil {
			a.loads = append(a.loads, l)
		}
	})
	return err
}

// skipLoad is for one that an earlier run has stored.
func (a *agenda) skipLoad(l load) { a.update(func() { a.count(l) }) }

func (a *agenda) endLoads() { a.update(func() { a.sifting = false }) }

// setChores is called once, before any task is taken.
func (a *agenda) setChores(chores []chore) {
	a.update(func() {
		for _, c := range chores {
			if t := a.tables[c.table]; t != nil {
				t.chores = append(t.chores, c)
			}
		}
		for _, t := range a.tables {
			a.release(t)
		}
	})
}

// share lets a running chore pass parts of its work to other connections.
func (a *agenda) share(part chore) { a.update(func() { a.due = append(a.due, part) }) }

func (a *agenda) count(l load) {
	for i, id := range l.tables {
		t := a.tables[change.TableID(id)]
		t.missing -= l.rows[i]
		a.release(t)
	}
}

// release makes a full table's next chores due: one that is exclusive, or else all.
func (a *agenda) release(t *tableState) {
	if t.missing != 0 {
		return
	}
	if i := slices.IndexFunc(t.chores, func(c chore) bool { return c.exclusive }); i >= 0 {
		a.due = append(a.due, t.chores[i])
		t.chores = slices.Delete(t.chores, i, i+1)
	} else {
		a.due, t.chores = append(a.due, t.chores...), nil
	}
}

// take gives a connection its next task, or none if the work is over. One that is busy gets only a load that is not long, and never waits.
// Chores come first, because an index cannot be divided, and because their tables are still in the cache.
func (a *agenda) take(connection int, busy bool) (t task, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for ; a.stopped == nil; a.changed.Wait() {
		hasLoad := slices.ContainsFunc(a.loads, func(l load) bool { return a.mayStore(connection, l) })
		switch {
		case busy && (len(a.due) > 0 || !hasLoad || slices.ContainsFunc(a.loads, func(l load) bool { return l.long != nil })):
			return task{}, nil
		case len(a.due) > 0:
			t.chore, a.due = &a.due[0], a.due[1:]
			delete(a.loading, connection)
		case hasLoad:
			t.load = a.nextLoad(connection)
			a.changed.Broadcast()
		case !a.sifting && a.running == 0:
			return task{}, nil
		default:
			continue
		}
		a.running++
		return t, nil
	}
	return task{}, a.stopped
}

func (a *agenda) mayStore(connection int, l load) bool {
	f := a.files[l.file]
	return f.loads == 0 || f.connection == connection
}

// nextLoad prefers a table that no other connection is loading. Only one at a time can add a page to a table, and rows that
// stay in their order are quicker to index.
func (a *agenda) nextLoad(connection int) *load {
	delete(a.loading, connection)
	taken := slices.Collect(maps.Values(a.loading))
	i := slices.IndexFunc(a.loads, func(l load) bool {
		return a.mayStore(connection, l) && (l.file != 0 || !slices.Contains(taken, l.tables[0]))
	})
	if i < 0 {
		i = slices.IndexFunc(a.loads, func(l load) bool { return a.mayStore(connection, l) })
	}
	l := a.loads[i]
	if l.file != 0 {
		a.files[l.file] = filer{connection, a.files[l.file].loads + 1}
	}
	a.loads = slices.Delete(a.loads, i, i+1)
	a.loading[connection] = l.tables[0]
	return &l
}

// finish notes that a task has been committed.
func (a *agenda) finish(t task) {
	a.update(func() {
		if a.running--; t.load != nil {
			a.count(*t.load)
			if f := a.files[t.load.file]; t.load.file != 0 {
				a.files[t.load.file] = filer{f.connection, f.loads - 1}
			}
		} else if t.chore.exclusive {
			a.release(a.tables[t.chore.table])
		}
	})
}

// exact reports, once the work is over, whether a table got just the rows that it was to get. If so, none came after its chores
// began. A damaged archive can give more.
func (a *agenda) exact(table change.TableID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tables[table].missing == 0
}
