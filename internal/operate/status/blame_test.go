package status

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAStallThatIsOverIsBlamedByTheTraceAndTheNodesLastLongBatch(t *testing.T) {
	s := dense(100 * time.Millisecond)
	s.Coordinators["c"].Status.LatePoints = []*wire.SlowPoint{
		{After: ago(time.Minute), AgeMs: 9000, Stage: wire.SlowPoint_PUBLISH},
		{After: ago(1500 * time.Millisecond), AgeMs: 1300, ExcessMs: 1200, Stage: wire.SlowPoint_APPLY, Node: "n7"},
	}
	work := &wire.Work{Table: "shard_0280.ledger", Statement: "DELETE", EndedMs: 250}
	s.Agents["west-n7"].Status.Applying.Work = work
	over := store.Stall{Began: now.Add(-500 * time.Millisecond), Seconds: 0.3}
	want := store.Blame{Node: "n7", Stage: "apply", Code: "apply_slow", Cause: "applying a batch took 1.2s longer than usual", Table: work.Table, Statement: "DELETE"}
	if got, _ := Blame(s, over); got != want {
		t.Errorf("it is blamed on %+v", got)
	}
	work.EndedMs = 60_000
	if got, _ := Blame(s, over); got.Statement != "" {
		t.Errorf("it is blamed on the work of a minute ago: %+v", got)
	}
	if got, known := Blame(s, store.Stall{Began: now.Add(-100 * time.Millisecond), Ongoing: true}); known {
		t.Errorf("a time with no slow sync point is blamed on %+v", got)
	}
	later := dense(stall)
	later.Agents["west-n7"] = Answer{Err: context.DeadlineExceeded}
	if got, known := Blame(later, store.Stall{Began: now.Add(-time.Minute), Seconds: 1}); known {
		t.Errorf("an earlier stall is blamed on the present one's cause: %+v", got)
	}
}

func TestASiteThatIsCutOffIsNamed(t *testing.T) {
	cutOff := func(silent ...string) *Survey {
		s := dense(stall)
		s.Coordinators["c"].Status.Publishing = false
		s.Etcd = []store.MemberHealth{{Site: "east"}, {Site: "west", Err: context.DeadlineExceeded}, {Site: "witness"}}
		for name := range s.Agents {
			if len(silent) > 0 && strings.HasPrefix(string(name), silent[0]) {
				s.Agents[name] = Answer{Err: context.DeadlineExceeded}
			}
		}
		return s
	}
	within := cutOff("east")
	within.EtcdErr, within.Etcd[0].Err, within.Etcd[2].Err = context.DeadlineExceeded, context.DeadlineExceeded, context.DeadlineExceeded
	for from, s := range map[string]*Survey{"a machine that reaches every site": cutOff(), "within": within} {
		if h := Diagnose(s).HoldingBack[0]; h.Who() != "region west" {
			t.Errorf("from %s it is blamed on %s: %s", from, h.Who(), h.Cause)
		}
	}
}

func TestASuspensionIsShownWithItsReasonAndItsEnd(t *testing.T) {
	s := dense(100 * time.Millisecond)
	s.Suspension = &store.Suspension{By: "ops", Reason: "moving the rack", Began: now, AtLeastUntil: now.Add(9 * time.Hour)}
	if w := Diagnose(s).Warnings[0]; !strings.Contains(w.Fact, "moving the rack") || !strings.Contains(w.Hint, "not before 2027-01-04T12:00:00Z") {
		t.Errorf("the warning is %+v", w)
	}
}
