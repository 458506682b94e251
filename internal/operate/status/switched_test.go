package status

import (
	"context"
	"testing"
	"time"
)

func TestNobodyIsBlamedOrPraisedBeforeASwitchoversFirstSyncPoint(t *testing.T) {
	switched := func(age time.Duration) *Survey {
		s := dense(age)
		s.Head.Epoch--
		s.Role.Base = s.Head
		s.Coordinators["c"].Status.Publishing = false
		return s
	}
	for age, want := range map[time.Duration]Verdict{time.Second / 2: HandingOver, 2 * time.Second: HandingOver, stall: Stalled} {
		r := Diagnose(switched(age))
		if blamed := len(r.HoldingBack) > 0 && r.HoldingBack[0].Code == "no_coordinator"; r.Verdict != want || blamed != (want == Stalled) {
			t.Errorf("after %v the verdict is %q, with %+v", age, r.Verdict, r.HoldingBack)
		}
	}
	s := switched(2 * time.Second)
	s.Agents["west-n3"] = Answer{Err: context.DeadlineExceeded}
	if r := Diagnose(s); r.Verdict != Stalled || r.HoldingBack[len(r.HoldingBack)-1].Node != "n3" {
		t.Errorf("beside a dead agent the verdict is %q, with %+v", r.Verdict, r.HoldingBack)
	}
	s = switched(stall)
	s.Role.Diverged = true
	if who := Diagnose(s).HoldingBack[0].Who(); who != "the former primary" {
		t.Errorf("after a failover, sync points are held back by %s", who)
	}
}
