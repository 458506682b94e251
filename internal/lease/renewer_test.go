package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Each file in testdata tells one story of server b. Run with -rewrite to record a new one.
//
// "renew" plays one round. Its arguments first change the time (after), etcd (cluster, leader, holder, epoch, reign, phase)
// or the server (own_reign, seen), and those changes last.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		now := time.Unix(0, 0)
		o := Observation{State: database.State{Side: fleet.Primary, Reign: 1, Ceiling: 9}, Leader: store.Leader{Server: "b"}, Etcd: "first"}
		etcd := store.Verdict{Etcd: "first", Leader: o.Leader, Role: fleet.Role{
			Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "east", Nodes: []fleet.NodeName{"n"}, Lease: 6 * time.Second, Revision: 1,
		}}
		r := renewer{cluster: "east", node: "n", role: etcd.Role}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var after time.Duration
			d.MaybeScanArgs(t, "after", &after)
			now = now.Add(after)
			d.MaybeScanArgs(t, "cluster", &etcd.Etcd)
			d.MaybeScanArgs(t, "leader", (*string)(&etcd.Leader.Server))
			d.MaybeScanArgs(t, "own_reign", (*uint64)(&o.Reign))
			d.MaybeScanArgs(t, "seen", (*uint64)(&o.Known.Epoch))
			if d.MaybeScanArgs(t, "holder", (*string)(&etcd.Holder.Server)) {
				etcd.Holder.Revision++
			}
			if d.MaybeScanArgs(t, "reign", (*uint64)(&etcd.Role.Reign)) {
				etcd.Holder = store.Holder{}
			}
			if d.MaybeScanArgs(t, "epoch", (*uint64)(&etcd.Role.Epoch)) || d.MaybeScanArgs(t, "phase", (*string)(&etcd.Role.Phase)) {
				etcd.Role.Revision++
			}

			asked, err := r.ask(now, o)
			if err != nil {
				return err.Error()
			}
			// The comparisons of store.Renew.
			etcd.Allowed = asked.Role.Revision == etcd.Role.Revision && asked.Leader == etcd.Leader && asked.Holder.Revision == etcd.Holder.Revision
			if etcd.Allowed && !etcd.Holder.Is(o.Leader) {
				etcd.Holder = store.Holder{Server: "b", Revision: etcd.Holder.Revision + 1}
			}
			result, err := r.hear(now, o, asked, etcd)
			if err != nil {
				return err.Error()
			}
			return fmt.Sprintf("%s, in epoch %d", result, r.role.Epoch)
		})
	})
}

func judgeByRecords(candidate Observation, incumbent store.Incumbent, standing bool) error {
	if err := requireNotDeposed(candidate.Leader, incumbent, standing); err != nil {
		return err
	}
	return evidence{disk: candidate, incumbent: incumbent}.verdict().Refusal(candidate, incumbent)
}

func TestWhoMayReplaceALeader(t *testing.T) {
	incumbent := store.Leader{Server: "a", System: "7", Timeline: 2, Incarnation: "old"}
	for _, c := range []struct {
		name             string
		server, system   string
		timeline         uint32
		vouched, ceiling fleet.Timestamp
		unlisted         bool
		want             problem.Code
	}{
		{"a restart", "a", "7", 2, 100, 100, false, ""},
		{"a promoted replica", "b", "7", 3, 100, 100, false, ""},
		{"a promoted replica that lagged", "b", "7", 3, 99, 100, false, OldDisk},
		{"the leader before last", "b", "7", 1, 200, 100, false, Deposed},
		{"a second replica that was promoted too", "b", "7", 2, 100, 100, false, Deposed},
		{"the leader under a new name", "b", "7", 2, 100, 100, true, ""},
		{"a restored disk", "a", "7", 2, 99, 100, false, OldDisk},
		{"a disk of an older timeline", "a", "7", 1, 200, 100, false, OldDisk},
		{"a new disk", "a", "8", 1, 200, 100, false, OldDisk},
		{"a standby's new disk", "a", "8", 1, 1, 0, false, ""},
		{"a standby's deposed leader", "b", "7", 1, 1, 0, false, Deposed},
	} {
		candidate := Observation{Leader: store.Leader{Server: fleet.ServerName(c.server), System: c.system, Timeline: c.timeline}, Vouched: c.vouched}
		err := judgeByRecords(candidate, store.Incumbent{Leader: incumbent, Ceiling: c.ceiling}, !c.unlisted)
		if (err == nil) != (c.want == "") || err != nil && !problem.Has(err, c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestAfterARebuildThatCouldNotAskANodeItsDiskIsJudgedByItsAge(t *testing.T) {
	for vouched, admitted := range map[fleet.Timestamp]bool{99: false, 100: true} {
		candidate := Observation{Leader: store.Leader{Server: "a", System: "7", Timeline: 1}, Vouched: vouched}
		if err := judgeByRecords(candidate, store.Incumbent{Ceiling: 100}, false); (err == nil) != admitted {
			t.Errorf("a disk that has come to %d, of 100: %v", vouched, err)
		}
	}
}

func TestWhoTakesOverOnATimelineOfTheSameNumber(t *testing.T) {
	leads, follows, silent := other{answers: true}, other{answers: true, replica: true}, other{}
	for name, c := range map[string]struct {
		succession
		primary, standby bool
	}{
		"the incumbent still leads":        {succession{leads, true, true}, false, false},
		"it is silent":                     {succession{silent, true, true}, true, true},
		"the candidate has no replica":     {succession{silent, false, true}, false, false},
		"the candidate is not sound":       {succession{silent, true, false}, false, false},
		"the incumbent was made a replica": {succession{follows, true, false}, false, true},
	} {
		if c.settled(fleet.Primary) != c.primary || c.settled(fleet.Standby) != c.standby {
			t.Errorf("%s: the primary gives %v, and the standby %v", name, c.settled(fleet.Primary), c.settled(fleet.Standby))
		}
	}
}
