package ship

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// overlap knows which commits a first copy already holds. The zero overlap holds none.
//
// It goes by visibility, because commits become visible in an order that is neither the log's nor their timestamps'.
type overlap struct {
	readyAt   fleet.Timestamp // no snapshot saw a commit above this
	snapshots []*snapshot     // the first is the schema's
	byTable   map[change.TableID]*snapshot
}

func parseOverlap(m *wire.Overlap) (*overlap, error) {
	o := &overlap{byTable: map[change.TableID]*snapshot{}}
	for _, copied := range m.GetSnapshots() {
		s, err := parseSnapshot(copied.Snapshot)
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
	return !s.saw(commit.XID)
}

func (o *overlap) lacksSchemaChange(commit change.Commit) (bool, error) {
	if commit.Timestamp > o.readyAt {
		return true, nil
	}
	if o.snapshots[0].saw(commit.XID) {
		return false, nil
	}
	if slices.ContainsFunc(o.snapshots, func(s *snapshot) bool { return s.saw(commit.XID) }) {
		return false, problem.New(problem.StreamGap, "cannot use the copy: the schema changed before it was resumed").
			WithHint("The copy starts again by itself.")
	}
	return true, nil
}

// snapshot is a pg_snapshot, cut to the 32 bits that the log has.
type snapshot struct {
	next    uint32
	running []uint32
}

func parseSnapshot(text string) (*snapshot, error) {
	bad := problem.New(problem.Corrupt, "cannot parse the snapshot %q", text).WithHint(`Run "tidemark recopy" for this node.`)
	var xids []uint32
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ':' || r == ',' }) {
		xid, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, bad
		}
		xids = append(xids, uint32(xid))
	}
	if len(xids) < 2 {
		return nil, bad
	}
	return &snapshot{next: xids[1], running: xids[2:]}, nil
}

// saw reports whether a transaction that committed was visible.
func (s *snapshot) saw(xid uint32) bool {
	return int32(xid-s.next) < 0 && !slices.Contains(s.running, xid)
}
