package apply

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Only the changes to one table have an order: apply runs no trigger, and checks no foreign key. So a chunk is cut into tasks by table.
// A task folds its tables, waits for their tasks of the chunk before, and takes whichever lane is free. No lane waits for a slower one.
//
// Some chunks are applied alone, after all before them and before all that follow: those whose tables others may read, or which may read
// others (see addRow), a long row, and all that go into the transaction of a schema change.

// maxFlights bounds the chunks that are being applied at once.
const maxFlights = 2

// crew is the work of a batch that runs beside its reading.
type crew struct {
	// ctx ends with the batch, or with the first failure of a task. No statement is sent after that.
	ctx     context.Context
	fail    context.CancelCauseFunc
	flights []flight // oldest first
}

// flight is a chunk that is being applied.
type flight struct {
	tasks   []*task
	byTable map[change.TableID]*task
	alone   bool
}

// task is what others know of a job.
type task struct {
	done chan struct{}
	sums []checksum.Effects // may be read once it is done
}

// job is the part of a chunk that one task applies.
type job struct {
	u             fleet.Timestamp
	step          int32
	inTransaction bool
	tables        map[change.TableID]*run
	blank         checksum.Effects // for each of the tables
	pages         pages
	after         []*task
	// A table that outweighs a lane's share of the chunk is a job of its own, and is spread over this many lanes if it may be.
	parts      int
	guarded    []change.ColumnID
	definition change.Definition
}

// flush starts applying the chunk.
func (b *batch) flush(ctx context.Context) error {
	c, err := b.take(ctx)
	if err != nil {
		return err
	}
	jobs, err := b.divide(ctx, c)
	if err == nil {
		err = b.land(maxFlights - 1)
	}
	if err != nil {
		return err
	}
	f := flight{byTable: make(map[change.TableID]*task, len(c.tables)), alone: b.inTransaction || c.isOfReader || c.hasLookups}
	for i, pages := range b.log.deal(len(jobs)) {
		j, t := jobs[i], &task{done: make(chan struct{})}
		j.u, j.step, j.inTransaction, j.pages, j.blank = b.end.U, b.step, b.inTransaction, pages, checksum.Effects{}
		for id := range j.tables {
			f.byTable[id] = t
			j.blank[id] = &checksum.Effect{Table: b.state.Sum(id).Blank()}
		}
		for _, earlier := range b.crew.flights {
			j.after = append(j.after, earlier.before(j, f.alone)...)
		}
		f.tasks = append(f.tasks, t)
		go func() {
			defer close(t.done)
			t.sums = b.run(j)
		}()
	}
	b.crew.flights = append(b.crew.flights, f)
	return nil
}

// before gives the tasks of a flight that must be done before a job of a later one is sent.
func (f flight) before(j job, alone bool) (tasks []*task) {
	if alone || f.alone {
		return f.tasks
	}
	for id := range j.tables {
		if t := f.byTable[id]; t != nil {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// divide gives at least one job, the largest first. Small tables are put together until they are worth a commit.
func (b *batch) divide(ctx context.Context, c chunk) (jobs []job, _ error) {
	lanes := min(b.limits.Lanes+b.limits.SpareLanes, c.bytes/laneBytes)
	if b.inTransaction || lanes < 2 {
		return []job{{tables: c.tables}}, nil
	}
	enough := min(c.bytes/lanes, taskBytes)
	bytes := enough
	for _, id := range slices.SortedFunc(maps.Keys(c.tables), func(x, y change.TableID) int { return cmp.Compare(c.tables[y].bytes, c.tables[x].bytes) }) {
		if bytes >= enough {
			jobs, bytes = append(jobs, job{tables: map[change.TableID]*run{}}), 0
		}
		j, r := &jobs[len(jobs)-1], c.tables[id]
		j.tables[id] = r
		bytes += r.bytes
		if r.bytes > c.bytes/lanes && r.changes > int64(lanes) {
			j.parts, j.definition = lanes, b.state.Definitions[id]
			// Of the standby's own indexes, which are the ones that the lanes will meet.
			if err := b.conn.QueryRow(ctx, `SELECT tidemark.guarded_columns($1)`, int64(id)).Scan(&j.guarded); err != nil {
				return nil, err
			}
		}
	}
	return jobs, nil
}

// fold gives at least one share, which may be empty. They can be applied at the same time. lacking has the tags of run.foldAll that are not zero.
func (j job) fold() (shares []share, lacking checksum.Effects) {
	shares, lacking = make([]share, max(j.parts, 1)), checksum.Effects{}
	for id, r := range j.tables {
		if tag := r.foldAll(); tag != (checksum.Tag{}) {
			lacking[id] = &checksum.Effect{Table: j.blank[id].Table.Blank(), Tag: tag}
		}
		var deltas []change.Delta
		switch spread := j.parts > 1 && len(r.rows) > j.parts && r.size() >= laneBytes; {
		case spread && r.independent(j.guarded):
			deltas = r.runs(j.parts)
		case spread && j.definition.Splittable:
			deltas = r.split(j.parts, j.definition.Key)
		default:
			deltas = []change.Delta{r.delta()}
		}
		for i, delta := range deltas {
			shares[i].add(id, delta)
		}
		*r = run{} // the deltas are copies, so the messages can be freed
	}
	return shares, lacking
}

// run applies a job, and gives what it does to the checksums. It uses nothing of the batch that changes.
func (b *batch) run(j job) []checksum.Effects {
	shares, lacking := j.fold()
	sums := []checksum.Effects{lacking}
	var work sync.WaitGroup
	for _, s := range shares {
		effects := make(checksum.Effects, len(s.tables))
		for _, id := range s.tables {
			effects[change.TableID(id)] = &checksum.Effect{Table: j.blank[change.TableID(id)].Table.Blank()}
		}
		sums = append(sums, effects)
		work.Go(func() { s.hash(effects) })
	}
	for _, t := range j.after {
		<-t.done
	}
	for i, pages := range j.pages.deal(len(shares)) {
		if s := shares[i]; len(s.tables)+len(pages) > 0 {
			work.Go(func() { b.onLane(j.inTransaction, func(conn *pgx.Conn) error { return b.store(conn, j, s, pages) }) })
		}
	}
	work.Wait()
	return sums
}

func (b *batch) store(conn *pgx.Conn, j job, s share, pages pages) error {
	if err := pages.store(b.crew.ctx, conn, b.term, j.u); err != nil || len(s.tables) == 0 {
		return err
	}
	var statements pgx.Batch
	s.queue(&statements, b.term, j.u, j.step)
	return conn.SendBatch(b.crew.ctx, &statements).Close()
}

// onLane calls work with the next free lane, or with the connection of the batch's transaction, unless a task has failed.
func (b *batch) onLane(inTransaction bool, work func(*pgx.Conn) error) {
	conn := b.conn
	if !inTransaction {
		lane, err := b.lanes.Acquire(b.crew.ctx)
		if err != nil {
			b.crew.fail(err)
			return
		}
		defer lane.Release()
		conn = lane.Value()
	}
	if b.crew.ctx.Err() != nil {
		return
	}
	if err := work(conn); err != nil {
		b.crew.fail(err)
	}
}

// land waits until at most a number of chunks are being applied.
func (b *batch) land(most int) error {
	for ; len(b.crew.flights) > most; b.crew.flights = b.crew.flights[1:] {
		for _, t := range b.crew.flights[0].tasks {
			<-t.done
			for _, sums := range t.sums {
				b.count(sums)
			}
		}
		b.crew.flights[0] = flight{}
	}
	return context.Cause(b.crew.ctx)
}

// join waits until all chunks that have been flushed are applied.
func (b *batch) join() error { return b.land(0) }
