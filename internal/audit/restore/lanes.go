package restore

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
)

// laneBlocks is how far one lane may fall behind another.
const laneBlocks = 4

// lanesFor gives enough lanes to keep a node's connections busy.
func lanesFor(jobs int) int { return min((jobs+1)/2, 4) }

// lane makes the loads for one range of the images' hashes. Every lane is shown every delta, and they share nothing. So
// each one's loads are the same every time, however the lanes are scheduled.
type lane struct {
	*sieve
	loads *packer
}

// sift cuts the rows that are left at the sync point into loads, the same way every time. emit is called from each lane.
func (n *node) sift(ctx context.Context, spent <-chan []byte, emit func(load) error) error {
	var lanes []lane
	for i, count := 0, n.plan.Lanes; i < count; i++ {
		lanes = append(lanes, lane{newSieve(n.plan.Salt, max(n.plan.SieveRows/count, 1)).part(i, count), &packer{
			limit: n.plan.LoadBytes, stride: int64(count), emit: emit, spent: spent, next: load{number: int64(i)}, places: map[change.TableID]int{},
		}})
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
	sources := sourcesOf(n.Itinerary)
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
	group.Go(func() error {
		if err := fetch(ctx, n.archive, sources, func(b block) error {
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
		}); err != nil {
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
			if n.wanted[table] && l.sift(table, c.Delta, func(image change.Image) { l.loads.add(table, image) }) != nil {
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
	limit  int
	stride int64 // between the numbers of its loads
	emit   func(load) error
	spent  <-chan []byte // buffers of loads that are stored
	err    error         // the first that emit gave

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
			if p.place == 0 { // most loads are of one table
				p.next.deltas[0] = reuse(p.spent, p.limit)
			}
		}
	}
	p.next.deltas[p.place] = change.Delta(p.next.deltas[p.place]).Append(change.Pair{New: image})
	if p.bytes += len(image) + 2; p.bytes >= p.limit {
		p.flush()
	}
}

func (p *packer) flush() {
	if p.bytes > 0 && p.err == nil {
		p.err = p.emit(p.next)
	}
	p.next, p.bytes = load{number: p.next.number + p.stride}, 0
	clear(p.places)
}
