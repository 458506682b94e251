package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestTheVigilEndsBeforeARebuildStopsWaiting(t *testing.T) {
	role, noted := fleet.Role{Lease: 6 * time.Second}, time.Now()
	notes := []fleet.Timestamp{fleet.TimestampAt(noted.Add(-time.Hour)), fleet.TimestampAt(noted), fleet.TimestampAt(noted.Add(time.Hour))}
	if !Watched(role, notes, noted.Add(3*role.Lease)) {
		t.Error("a short outage has ended the vigil")
	}
	if Watched(role, notes, noted.Add(OutlastLapse(role.Lease))) || Watched(role, nil, noted) {
		t.Error("the vigil outlives a rebuild")
	}
}

func TestOnlyARecentRenewalBeginsTheVigilAgain(t *testing.T) {
	role, now := fleet.Role{Lease: 6 * time.Second}, time.Now()
	seen := func(revision int64, ago time.Duration) renewalSeen {
		return renewalSeen{LastRenewal: store.LastRenewal{Revision: revision}, reign: 1, asked: now.Add(-ago)}
	}
	for name, c := range map[string]struct {
		earlier renewalSeen
		want    bool
	}{
		"a renewal within the last second":       {seen(6, time.Second), true},
		"none":                                   {seen(7, time.Second), false},
		"one just before the process was frozen": {seen(6, time.Minute), false},
		"the first reading":                      {renewalSeen{}, false},
	} {
		if got := seen(7, 0).follows(c.earlier, role, now); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAStepOfTheWallClocksDoesNotEndTheVigil(t *testing.T) {
	now := sinceBoot()
	for name, c := range map[string]struct {
		newest fleet.Timestamp
		later  time.Duration
		want   bool
	}{
		"the note only looks old": {100, time.Second, true},
		"it is old":               {100, time.Minute, false},
		"etcd has gone back":      {99, time.Second, false},
	} {
		var m Memory
		m.hearVigil(100, 24*time.Second, now)
		if got := m.hearVigil(c.newest, 0, now+c.later); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
