package maxloss

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestOnlyAWatermarkThatCoversTheNodesCommitsIsPassedOn(t *testing.T) {
	role := fleet.Role{Epoch: 4, Reign: 3, Base: fleet.Marker{Number: 7}, Nodes: []fleet.NodeName{"old"}, Revision: 50}.Add("new")
	old, added := Teller{Server: config.Server{Node: "old"}, Role: role}, Teller{Server: config.Server{Node: "new"}, Role: role}
	tip := func(number uint64, epoch fleet.Epoch, backTo uint64, nodes int, under int64) store.Tip {
		return store.Tip{Marker: fleet.Marker{Number: number, Epoch: epoch, BackTo: backTo, Nodes: nodes, U: 100}, Under: under}
	}
	for name, c := range map[string]struct{ got, want fleet.Timestamp }{
		"a sync point of the reign":          {old.securedByTip(tip(9, 3, 0, 1, 50)), 100},
		"the successor's sync point":         {old.securedByTip(tip(9, 5, 0, 2, 70)), 0},
		"the fork that deposes it":           {old.securedByTip(tip(9, 4, 8, 2, 70)), 0},
		"the fork that it started from":      {old.securedByTip(tip(7, 2, 5, 1, 40)), 100},
		"a sync point from before it joined": {added.securedByTip(tip(9, 4, 0, 1, 50)), 0},
		"the first that covers it":           {added.securedByTip(tip(9, 4, 0, 2, 51)), 100},
		"a watermark of the reign":           {old.securedByRecord(store.SecuredRecord{Reign: 3, Through: 100, RaisedUnder: 50}), 100},
		"the successor's watermark":          {old.securedByRecord(store.SecuredRecord{Reign: 5, Through: 100, RaisedUnder: 70}), 0},
		"a watermark from before it joined":  {added.securedByRecord(store.SecuredRecord{Reign: 3, Through: 100, RaisedUnder: 50}), 0},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %d, want %d", name, c.got, c.want)
		}
	}
}

func TestASuspensionEndsOnlyWhenProtectionIsBack(t *testing.T) {
	began := time.Unix(1000, 0)
	// Each letter is a look, a minute after the last. The watermark is fresh, has stopped, or rises but is old.
	for _, c := range []struct {
		looks   string
		atLeast time.Duration
		ends    bool
	}{
		{"ffffffff", 0, false},
		{"fffffffffff", 0, true},
		{"ssssssssssssss", 0, false},
		{"sooooooooooooo", 0, false},
		{"sffsffsff", 0, false},
		{"ffsfff", 0, true},
		{"sfffff", time.Hour, false},
	} {
		s := store.Suspension{Began: began, AtLeastUntil: began.Add(c.atLeast)}
		var watch recovery
		var secured fleet.Timestamp
		for i, look := range c.looks {
			if look != 's' {
				secured++
			}
			s = watch.look(s, began.Add(time.Duration(i)*time.Minute), secured, map[rune]time.Duration{'s': time.Hour, 'o': time.Hour}[look])
		}
		if s.Ended.IsZero() == c.ends {
			t.Errorf("%+v gave %+v", c, s)
		}
	}
}
