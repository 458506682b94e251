package handoff

import (
	"testing"
	"time"
)

func TestAWatermarkThatRoseAfterAnAgentAnsweredIsNoLostSpool(t *testing.T) {
	heard := lostRegion().Hearing
	heard.Secured += aSecond / 5
	heard.Head.Time, heard.At, heard.Took = heard.Head.U.Time(), heard.Secured.Time(), time.Second/4
	if objections := Outlook(heard).Objections(Wish{}); len(objections) > 0 {
		t.Errorf("while the primary ships: %+v", objections)
	}
	heard.At = heard.At.Add(heard.Role.Lease)
	if objections := Outlook(heard).Objections(Wish{}); len(objections) != 1 || objections[0].Flag != FlagLoss {
		t.Errorf("once the watermark stands still above the spool: %+v", objections)
	}
}
