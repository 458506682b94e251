package resync

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Each round has the primary read its log twice, from U on, and is what an interruption costs. One table may be larger.
	roundPages  = 1 << 20 // 8 GiB
	roundTables = 1000
	// The rounds grow to that size, so that the newest tables are done with soon.
	firstRoundPages = 1 << 12
	// A bucket has about bucketKeys keys. A table of over two billion rows has larger ones.
	bucketKeys = 128 << 10
	keysInPage = 100 // a guess, for a table that only the primary has
	maxBuckets = 16 << 10
)

// task is one table's part in a resync.
type task struct {
	change.Definition
	here  bool // the standby has it at its last batch
	there bool // the primary has it at U
	// renewed says that a schema change in the gap needs the table empty. All its rows go, and come again if it is still there.
	renewed bool
	// damaged says that it is the primary's rows, and not the standby's, that must be the recorded ones.
	damaged bool
	pages   int64
	buckets int
}

// measure sizes the task for the larger of the twins' tables.
func (t *task) measure(contents history.Contents) {
	t.pages = max(t.pages, contents.Tables[t.ID].Rows/keysInPage, 1)
	t.buckets = int(min(t.pages*keysInPage/bucketKeys+1, maxBuckets))
}

// compared reports whether any of the standby's rows may stay.
func (t *task) compared() bool { return t.here && t.there && !t.renewed }

// divide works out what has to happen to each table, on the way from what the node holds to a plan.
func divide(contents history.Contents, plan *wire.ResyncPlan) ([]*task, error) {
	if !plan.Replayable {
		return nil, obstacle("the schema changes that the primary has kept do not lead from the node's schema to its own")
	}
	tasks := map[change.TableID]*task{}
	for id, d := range contents.Definitions {
		if d.IsTable() {
			tasks[id] = &task{Definition: d, here: true}
		}
	}
	reached, keeps, err := follow(contents.Definitions, plan.Changes)
	if err != nil {
		return nil, err
	}
	for id, t := range tasks {
		_, exists := reached[id]
		if t.renewed = !keeps[id]; !exists && keeps[id] {
			delete(tasks, id) // a statement discards its rows, and its sum with them
		}
	}
	for _, text := range plan.Definitions {
		d, err := change.ParseDefinition(text)
		if err != nil {
			return nil, err
		}
		if own, found := reached[d.ID]; !found || !alike(own, d) {
			return nil, obstacle(fmt.Sprintf("the primary's schema changes do not explain its definition of %v", d))
		}
		delete(reached, d.ID)
		if d.IsTable() {
			t := cmp.Or(tasks[d.ID], &task{Definition: d})
			t.there, t.pages, tasks[d.ID] = true, plan.Pages[int64(d.ID)], t
		}
	}
	for _, d := range reached {
		return nil, obstacle(fmt.Sprintf("the primary's schema changes do not explain why it lacks %v", d))
	}
	for _, t := range tasks {
		t.measure(contents)
	}
	// The newest ids first. A table that is truncated often has one, and the resync must start again if it loses that id before it is read.
	return slices.SortedFunc(maps.Values(tasks), func(a, b *task) int { return cmp.Compare(b.ID, a.ID) }), nil
}

func alike(a, b change.Definition) bool {
	return a.Kind == b.Kind && a.String() == b.String() && checksum.Shape(a) == checksum.Shape(b)
}

// follow gives the definitions that some schema changes lead to, and the tables that may keep their rows while those are replayed.
// The others are those whose rows the primary logged around a statement, and those whose rows a new generation would take over.
func follow(from map[change.TableID]change.Definition, changes [][]byte) (reached map[change.TableID]change.Definition, keeps map[change.TableID]bool, err error) {
	contents := history.NewContents()
	maps.Copy(contents.Definitions, from)
	keeps = map[change.TableID]bool{}
	for id := range from {
		keeps[id] = true
	}
	for _, text := range changes {
		s, err := change.ParseSchemaChange(text)
		if err != nil {
			return nil, nil, err
		}
		for _, id := range s.Emptied {
			delete(keeps, id)
		}
		for _, id := range s.Dropped {
			if !slices.Contains(s.Discarded, id) {
				delete(keeps, id)
			}
		}
		for _, d := range s.Defined {
			if d.Follows != nil && d.Follows.Rows == change.RowsKept {
				delete(keeps, d.Follows.ID)
			}
			if slices.ContainsFunc(contents.Definitions[d.ID].Columns, func(was change.Column) bool {
				return !slices.ContainsFunc(d.Columns, func(is change.Column) bool { return is.ID == was.ID })
			}) {
				delete(keeps, d.ID)
			}
		}
		contents.Redefine(s)
	}
	return contents.Definitions, keeps, nil
}

func rounds(tasks []*task) (rounds [][]*task) {
	var room int64
	for _, t := range tasks {
		if len(rounds) == 0 || t.pages > room || len(rounds[len(rounds)-1]) == roundTables {
			rounds = append(rounds, nil)
			room = min(firstRoundPages<<min(2*(len(rounds)-1), 16), int64(roundPages))
		}
		rounds[len(rounds)-1], room = append(rounds[len(rounds)-1], t), room-t.pages
	}
	return rounds
}
