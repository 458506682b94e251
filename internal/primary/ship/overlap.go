package ship

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// overlap knows which commits a first copy already holds. The zero overlap holds none.
//
// It goes by visibility, because commits become visible in an order that is neither the log's nor their timestamps'.
type overlap struct {
	readyAt   fleet.Timestamp      // no snapshot saw a commit above this
	snapshots []*database.Snapshot // the first is the schema's
	byTable   map[change.TableID]*database.Snapshot
}

func parseOverlap(m *wire.Overlap) (*overlap, error) {
	o := &overlap{byTable: map[change.TableID]*database.Snapshot{}}
	for _, copied := range m.GetSnapshots() {
		s, err := database.ParseSnapshot(copied.Snapshot)
		if err != nil {
			return nil, err
		}
		o.readyAt, o.snapshots = fleet.Timestamp(m.ReadyAt), append(o.snapshots, s)
		for _, table := range copied.Tables {
			o.byTable[change.TableID(table)] = s
		}
	}
	return o, nil
}

func (o *overlap) lacksRow(commit change.Commit, table change.TableID) bool {
	if commit.Timestamp > o.readyAt {
		return true
	}
	s := o.byTable[table]
	if s == nil { // dropped before the schema was copied, or created after
		s = o.snapshots[0]
	}
	return !s.Saw(commit.XID)
}

func (o *overlap) lacksSchemaChange(commit change.Commit, text []byte) (bool, error) {
	if commit.Timestamp > o.readyAt {
		return true, nil
	}
	if o.snapshots[0].Saw(commit.XID) {
		return false, nil
	}
	// A copy keeps the ids that its first snapshot saw, so it lacks a TRUNCATE that only a later one did.
	if s, _ := change.ParseSchemaChange(text); s.Truncates {
		return true, nil
	}
	if slices.ContainsFunc(o.snapshots, func(s *database.Snapshot) bool { return s.Saw(commit.XID) }) {
		return false, problem.New(problem.StreamGap, "cannot use the copy: the schema changed before it was resumed").
			WithHint("The copy starts again by itself.")
	}
	return true, nil
}

// CopyLacks gives the test by which the stream after a copy decides whether to send a commit's change to a table.
func CopyLacks(m *wire.Overlap) (func(change.Commit, change.TableID) bool, error) {
	o, err := parseOverlap(m)
	if err != nil {
		return nil, err
	}
	return o.lacksRow, nil
}
