package feed

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/commits"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// follower follows some tables or some shards through renames and moves.
//
// A table that is renamed stays wanted under its new name. But a move renames two tables in one transaction: the old one away, and on
// another node a filled copy into its place. The name then stays with the copy. So neither the filling of that nor the dropping of the old
// one shows, and the rows seem never to have moved.
type follower struct {
	flag string
	// patterns has those that were asked for, and the names that their tables have had since.
	patterns map[name]bool
	// unknown has the patterns that were asked for, and that no table has had yet.
	unknown map[name]bool
	// ids are tables that will have a wanted name at the end of the feed.
	ids map[nodeTable]bool
	// lastOn has the node on which a wanted table last had each name. here has those names that one has now.
	lastOn map[name]fleet.NodeName
	here   map[nodeName]bool
	// skipped has the other tables whose rows have changed.
	skipped map[nodeName]bool
}

type nodeName struct {
	node fleet.NodeName
	name
}

type nodeTable struct {
	node fleet.NodeName
	id   change.TableID
}

func newFollower(flag string, patterns []name) *follower {
	f := &follower{flag, map[name]bool{}, map[name]bool{}, map[nodeTable]bool{}, map[name]fleet.NodeName{}, map[nodeName]bool{}, map[nodeName]bool{}}
	for _, p := range patterns {
		f.patterns[p], f.unknown[p] = true, true
	}
	return f
}

func patternsFor(n name) [3]name { return [3]name{n, {table: n.table}, {schema: n.schema}} }

func (f *follower) matches(n name) bool {
	patterns := patternsFor(n)
	return slices.ContainsFunc(patterns[:], func(p name) bool { return f.patterns[p] })
}

func (f *follower) wants(node fleet.NodeName, d *change.Definition) bool {
	return d != nil && (f.ids[nodeTable{node, d.ID}] || slices.ContainsFunc(namesOf(d), f.matches))
}

// meet notes a table that exists.
func (f *follower) meet(node fleet.NodeName, d *change.Definition) {
	if !f.wants(node, d) {
		return
	}
	f.lastOn[nameOf(d)], f.here[nodeName{node, nameOf(d)}] = node, true
	for _, n := range namesOf(d) {
		for _, p := range patternsFor(n) {
			delete(f.unknown, p)
		}
	}
}

// meetLater notes a table as it will be at the end, so that it can be asked for by its later name.
func (f *follower) meetLater(node fleet.NodeName, d *change.Definition, unknown map[name]bool) {
	for _, n := range namesOf(d) {
		for _, p := range patternsFor(n) {
			if unknown[p] {
				f.ids[nodeTable{node, d.ID}] = true
				delete(f.unknown, p)
			}
		}
	}
}

// redefined is one step of a table in a transaction.
type redefined struct {
	node fleet.NodeName
	commits.Redefinition
}

// follow takes all that a transaction does to tables, before any of its rows are judged.
func (f *follower) follow(steps []redefined) error {
	arrivals := map[name]fleet.NodeName{}
	for _, s := range steps {
		if s.Is != nil && s.Was != nil && nameOf(s.Was) != nameOf(s.Is) {
			arrivals[nameOf(s.Is)] = s.node
		}
	}
	for _, s := range steps {
		switch {
		case s.Is == nil || s.Was == nil:
		case f.wants(s.node, s.Was):
			if to, taken := arrivals[nameOf(s.Was)]; taken && to != s.node {
				delete(f.ids, nodeTable{s.node, s.Was.ID})
			} else {
				f.keep(s)
			}
		case !f.skipped[nodeName{s.node, nameOf(s.Was)}]:
		case !f.wants(s.node, s.Is):
			f.skipped[nodeName{s.node, nameOf(s.Is)}] = true
		case !f.movesIn(s):
			return problem.New(problem.BadConfig, "cannot follow %v: changes to it have been left out, since it was not wanted as %v", s.Is, s.Was).
				WithHint("Read the feed again, and give that name to %s too.", f.flag)
		}
		f.meet(s.node, s.Is)
	}
	for _, s := range steps {
		if s.Was != nil {
			delete(f.here, nodeName{s.node, nameOf(s.Was)})
		}
		if f.wants(s.node, s.Is) {
			f.here[nodeName{s.node, nameOf(s.Is)}] = true
		}
	}
	return nil
}

// movesIn reports whether a table takes a name from another node. Its rows are then those that were given from there. That cannot be
// assumed of one that is swapped in on the same node, or attached as a partition.
func (f *follower) movesIn(s redefined) bool {
	from, known := f.lastOn[nameOf(s.Is)]
	return known && from != s.node && !f.here[nodeName{s.node, nameOf(s.Is)}]
}

// keep makes sure that a wanted table is still wanted after a step, and with it those that it has been renamed with.
func (f *follower) keep(s redefined) {
	was, is := namesOf(s.Was), namesOf(s.Is)
	if s.SchemaEnded && f.patterns[name{schema: s.Was.Schema}] {
		f.patterns[name{schema: s.Is.Schema}] = true
	}
	for i := 0; i < len(was) && (i == 0 || len(was) == len(is)); i++ {
		switch {
		case f.matches(is[i]) || was[i] == is[i]:
		case f.matches(was[i]) || i == 0:
			f.patterns[is[i]] = true
		}
	}
	if f.ids[nodeTable{s.node, s.Was.ID}] {
		f.ids[nodeTable{s.node, s.Is.ID}] = true
	}
}
