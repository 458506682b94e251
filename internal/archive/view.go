package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// View is one listing of every node.
type View struct {
	*Archive
	Catalogs []*Catalog                  // by node
	forks    map[uint64][]fleet.NodeName // the records that are stored by themselves, and which nodes have each
	nodes    []fleet.NodeName

	mu     sync.Mutex
	wider  *View      // the last listing that went further back than this one
	chains []*Catalog // by node: the markers that are kept for the sake of holds, once they have been asked for
}

// View lists the whole archive. It is for a reader of all of it; the others use Recent.
func (a *Archive) View(ctx context.Context) (*View, error) { return a.viewFrom(ctx, Point{}) }

// Recent lists each node from its newest base snapshot on. Marker, Markers, MarkerAt and Fleet list further back when they need to.
// Whatever else is asked about an earlier sync point needs BackTo.
func (a *Archive) Recent(ctx context.Context) (*View, error) {
	return a.viewFrom(ctx, Point{Newest, anyTime})
}

// ViewFor is Recent for a node's agent. If its credentials reach no other node's objects, it lists that node alone.
func (a *Archive) ViewFor(ctx context.Context, node fleet.NodeName) (*View, error) {
	v, err := a.Recent(ctx)
	if errors.Is(err, fs.ErrPermission) {
		return a.viewOf(ctx, []fleet.NodeName{node}, Point{Newest, anyTime})
	}
	return v, err
}

// BackTo gives a view whose catalogs have all that matters to a sync point.
func (v *View) BackTo(ctx context.Context, number uint64) (*View, error) {
	return v.backTo(ctx, Point{number, anyTime})
}

func (v *View) backTo(ctx context.Context, bound Point) (*View, error) {
	if v.reachesBack(bound) {
		return v, nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.wider == nil || !v.wider.reachesBack(bound) {
		wider, err := v.viewOf(ctx, v.nodes, bound)
		if err != nil {
			return nil, err
		}
		v.wider = wider
	}
	return v.wider, nil
}

func (v *View) reachesBack(bound Point) bool {
	return !slices.ContainsFunc(v.Catalogs, func(c *Catalog) bool { return c.floor.Number != 0 && !c.floor.within(bound) })
}

func (a *Archive) viewFrom(ctx context.Context, bound Point) (*View, error) {
	nodes, err := a.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	return a.viewOf(ctx, nodes, bound)
}

func (a *Archive) viewOf(ctx context.Context, nodes []fleet.NodeName, bound Point) (*View, error) {
	v := &View{Archive: a, Catalogs: make([]*Catalog, len(nodes)), forks: map[uint64][]fleet.NodeName{}, nodes: nodes}
	forks := make([][]uint64, len(nodes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for i, node := range nodes {
		group.Go(func() (err error) {
			v.Catalogs[i], err = a.catalogFrom(ctx, node, bound)
			return err
		})
		group.Go(func() (err error) {
			forks[i], err = a.listForks(ctx, node)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, numbers := range forks {
		for _, number := range numbers {
			v.forks[number] = append(v.forks[number], nodes[i])
		}
	}
	// A node that is being added has a folder long before it has a sync point, and must not count as one that lacks the earlier ones.
	v.Catalogs = slices.DeleteFunc(v.Catalogs, func(c *Catalog) bool { return len(c.Segments)+len(c.Bases) == 0 && c.Horizon == 0 })
	return v, nil
}

// chainsFrom lists the markers that holds keep, from a sync point on. A hold may be years old, so that is put off until it is needed.
func (v *View) chainsFrom(ctx context.Context, number uint64) ([]*Catalog, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.chains) > 0 && !v.chains[0].Omits(number) {
		return v.chains, nil
	}
	chains, err := inParallel(ctx, v.nodes, func(ctx context.Context, node fleet.NodeName) (*Catalog, error) {
		return v.listChain(ctx, node, number, Newest)
	})
	if err == nil {
		v.chains = chains
	}
	return chains, err
}

// inParallel asks the store about several things at once, and gives the answers in their order.
func inParallel[Q, A any](ctx context.Context, questions []Q, ask func(context.Context, Q) (A, error)) ([]A, error) {
	answers := make([]A, len(questions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for i, q := range questions {
		group.Go(func() (err error) {
			answers[i], err = ask(ctx, q)
			return err
		})
	}
	return answers, group.Wait()
}
