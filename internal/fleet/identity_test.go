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
