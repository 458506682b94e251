package fleet

import (
	"testing"
	"time"
)

func TestAnEarlierDeploymentWhoseTimestampsWereAheadIsNotThisOnesPast(t *testing.T) {
	began := time.Now()
	role := Role{Identity: NewIdentity(1, began)}
	seen := Marker{Number: 67, Epoch: 1, D: TimestampAt(began.Add(time.Hour)), Time: began.Add(-time.Minute)}
	if role.HasForgotten(seen, Marker{}) {
		t.Error("a sync point from before the deployment began counts as forgotten")
	}
	seen.Time = began.Add(time.Minute)
	if !role.HasForgotten(seen, Marker{}) {
		t.Error("a sync point of this deployment does not count as forgotten")
	}
}

func TestARemovalOutdatesTheRestOfItsEpochAndNoLaterOne(t *testing.T) {
	whole := Role{Epoch: 2, Reign: 2, Nodes: []NodeName{"n0"}, Identity: Identity{ID: "first", Since: 1}}
	emptied := whole
	emptied.Nodes = nil
	again := Role{Epoch: 3, Reign: 3, Nodes: whole.Nodes, Identity: Identity{ID: "second", Since: 3}}
	if known := emptied.Version(); !known.Outdates(whole) || known.Compare(whole.Version()) <= 0 {
		t.Error("a server that knows of the removal would act on the record before it")
	}
	if emptied.Version().Outdates(emptied) || whole.Version().Outdates(emptied) || emptied.Version().Outdates(again) {
		t.Error("the removal could not be finished, or the deployment not begun again")
	}
}
