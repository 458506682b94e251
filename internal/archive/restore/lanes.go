package restore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// laneBlocks is how far one lane may fall behind another.
const laneBlocks = 4

// lanesFor and tableLanesFor give enough lanes to keep a node's connections busy.
func lanesFor(jobs int) int      { return min((jobs+1)/2, 4) }
func tableLanesFor(jobs int) int { return min(jobs, 8) }

// lane makes the loads for some tables, and for one range of their images' hashes. Every lane is shown every delta, and they
// share nothing. So each one's loads are the same every time, however the lanes are scheduled.
type lane struct {
	*sieve
	tables map[change.TableID]bool
	loads  *packer
}

// divide gives the lanes their tables and their sieves. It depends only on the plan and on the tables' rows at the sync point.
//
// A table that has one lane is read once, keeps its order, and needs no hashes if it only grew. So only one that would hold the others up is shared.
func (p plan) divide(rows map[change.TableID]int64) (lanes []lane) {
	type group struct {
		tables map[change.TableID]bool
		weight int64
	}
	var total int64
	for _, count := range rows {
		total += count + 1
	}
	shared, own := &group{tables: map[change.TableID]bool{}}, []*group{}
	for _, id := range slices.SortedFunc(maps.Keys(rows), func(a, b change.TableID) int { return cmp.Or(cmp.Compare(rows[b], rows[a]), cmp.Compare(a, b)) }) {
		g := shared
		if p.TableLanes > 0 && (rows[id] <= total/2 || slices.Contains(p.Ordered, id)) {
			if len(own) < p.TableLanes {
				own = append(own, &group{tables: map[change.TableID]bool{}})
			}
			g = slices.MinFunc(own, func(a, b *group) int { return cmp.Compare(a.weight, b.weight) })
		}
		g.tables[id], g.weight = true, g.weight+rows[id]+1
	}
	groups := own
	if len(shared.tables) > 0 {
		groups = append([]*group{shared}, own...)
	}
	for _, g := range groups {
		// Most of the memory goes by the rows. The rest is for tables that were larger once.
		memory, parts := p.SieveRows, 1
		if len(groups) > 1 {
			memory = p.SieveRows/4/len(groups) + p.SieveRows/1024*int(768*g.weight/total)
		}
		if g == shared {
			parts = p.Lanes
		}
		for i := range parts {
			lanes = append(lanes, lane{sieve: newSieve(p.Salt, max(memory/parts, 1)).part(i, parts), tables: g.tables})
		}
	}
	return lanes
}

// sift cuts the rows that are left at the sync point into loads, the same way every time. emit is called from each lane.
func (n *node) sift(ctx context.Context, rows map[change.TableID]int64, spent <-chan []byte, emit func(load) error) error {
	lineages, err := lineagesOf(n.Itinerary)
	if err != nil {
		return err
	}
	lanes := n.plan.divide(rows)
	ordered := map[change.TableID]bool{}
	for _, id := range n.plan.Ordered {
		ordered[id] = true
	}
	for i := range lanes {
		lanes[i].lineages, lanes[i].overflows, lanes[i].overflow.folder = lineages, n.plan.Overflows, n.scratch
		defer lanes[i].overflow.close()
		lanes[i].loads = &packer{
			limit: n.plan.LoadBytes, stride: int64(len(lanes)), emit: emit, spent: spent, next: load{number: int64(i)}, places: map[change.TableID]int{},
			ordered: ordered,
		}
	}
	for {
		if lanes = slices.DeleteFunc(lanes, func(l lane) bool { return !l.nextPass() }); len(lanes) == 0 {
			return nil
		}
		if err := n.pass(ctx, lanes); err != nil {
			return err
		}
	}
}

// pass reads the route once.
func (n *node) pass(ctx context.Context, lanes []lane) error {
	sources := slices.DeleteFunc(sourcesOf(n.Itinerary, n.scratch), func(s source) bool {
		return s.tables != nil && !slices.ContainsFunc(s.tables, func(id int64) bool {
			return slices.ContainsFunc(lanes, func(l lane) bool { return l.tables[change.TableID(id)] })
		})
	})
	var size int64
	for _, s := range sources {
		size += s.size
	}
	passes := 1 + len(slices.MaxFunc(lanes, func(a, b lane) int { return len(a.later) - len(b.later) }).later)
	total := n.result.ArchiveBytes + size*int64(passes)

	group, ctx := errgroup.WithContext(ctx)
	var queues []chan block
	for _, l := range lanes {
		queue := make(chan block, laneBlocks)
		queues = append(queues, queue)
		group.Go(func() error { return n.runLane(ctx, l, queue) })
	}
	visit := func(b block) error {
		for _, queue := range queues {
			if err := send(ctx, queue, b); err != nil {
				return err
			}
		}
		n.result.ArchiveBytes += b.bytes
		n.report(func(p *Progress) {
			if p.Stage == StageRows {
				p.Done, p.Total = n.result.ArchiveBytes, total
			}
		})
		return nil
	}
	group.Go(func() error {
		if n.advance != nil {
			if err := n.advance.tail.eachBlock(visit); err != nil {
				return err
			}
		}
		if err := fetchAhead(ctx, n.archive, sources, max(blocksAhead, n.ahead/openObjects), visit); err != nil {
			return err // with the queues open, or a lane would give out a load that is cut short
		}
		for _, queue := range queues {
			close(queue)
		}
		return nil
	})
	return group.Wait()
}

func (n *node) runLane(ctx context.Context, l lane, queue <-chan block) error {
	for open := true; open && l.loads.err == nil; {
		var b block
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case b, open = <-queue:
		}
		for _, c := range b.changes {
			table := change.TableID(c.Table)
			give := func(r row) {
				if long := r.long.open(r.image); long != nil {
					l.loads.addLong(table, long)
				} else {
					l.loads.add(table, r.image)
				}
			}
			if !l.tables[table] {
				continue
			}
			if err := l.sift(table, c.Delta, b.long, give); problem.Has(err, Interrupted) {
				return err
			} else if err != nil {
				return n.inconsistent(table, "A delta cannot be parsed.")
			}
		}
	}
	if table, found := l.unexplained(); found && l.loads.err == nil {
		return n.inconsistent(table, "Its history removes a row that it never had.")
	}
	l.loads.flush()
	return l.loads.err
}

// packer cuts rows into numbered loads.
type packer struct {
	limit   int
	stride  int64 // between the numbers of its loads
	emit    func(load) error
	spent   <-chan []byte // buffers of loads that are stored
	err     error         // the first that emit gave
	ordered map[change.TableID]bool

	next   load
	bytes  int
	place  int // of the last row's table
	places map[change.TableID]int
}

func (p *packer) add(table change.TableID, image change.Image) {
	if p.bytes == 0 || p.next.tables[p.place] != int64(table) {
		var known bool
		if p.place, known = p.places[table]; !known {
			p.place, p.places[table] = len(p.next.tables), len(p.next.tables)
			p.next.tables, p.next.deltas = append(p.next.tables, int64(table)), append(p.next.deltas, nil)
			p.next.rows = append(p.next.rows, 0)
			if p.ordered[table] {
				p.next.file = 1 + p.next.number%p.stride
			}
			if p.place == 0 { // most loads are of one table
				p.next.deltas[0] = reuse(p.spent, p.limit)
			}
		}
	}
	p.next.deltas[p.place] = change.Delta(p.next.deltas[p.place]).Append(change.Pair{New: image})
	p.next.rows[p.place]++
	if p.bytes += len(image) + 2; p.bytes >= p.limit {
		p.flush()
	}
}

// addLong makes a load of one row.
func (p *packer) addLong(table change.TableID, image *longImage) {
	p.flush()
	p.next.tables = []int64{int64(table)}
	p.next.rows = []int64{1}
	p.next.long = image
	p.bytes = int(image.size)
	p.flush()
}

func (p *packer) flush() {
	if p.bytes > 0 && p.err == nil {
		p.err = p.emit(p.next)
	}
	p.next, p.bytes = load{number: p.next.number + p.stride}, 0
	clear(p.places)
}
