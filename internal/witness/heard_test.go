package witness

import (
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestALateRenewalDoesNotTakeBackWhatEtcdHasHeard(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	agent := openStore(t, runFleetsMember(t), "east-n0")
	role, err := agent.Role(ctx)
	pgtest.Must(t, err)
	renewal := store.Renewal{Role: role, Node: "n0", Leader: store.Leader{Server: "east-n0", Timeline: 1}, Ceiling: 1}
	_, err = agent.Replace(ctx, role, "east", "n0", store.Incumbent{}, renewal.Leader)
	pgtest.Must(t, err)
	var want store.Heard
	for _, step := range []struct {
		heard store.Heard
		stays bool
	}{
		{store.Heard{Life: "5", Serial: 9, Through: 900, Partners: []string{"a"}}, true},
		{store.Heard{Life: "5", Serial: 10, Through: 1000, Partners: []string{"a", "b"}}, true},
		{store.Heard{Life: "5", Serial: 9, Through: 900, Partners: []string{"a"}}, false},
		// Each life counts from 1.
		{store.Heard{Life: "4", Serial: 2}, true},
		{store.Heard{Life: "41", Serial: 1}, true},
	} {
		renewal.Heard = step.heard
		verdict, err := agent.Renew(ctx, renewal)
		if err != nil || !verdict.Allowed {
			t.Fatalf("%+v was not allowed: %v", step.heard, err)
		}
		renewal.Holder = verdict.Holder
		if step.stays {
			want = step.heard
		}
		if in, err := agent.Incumbent(ctx, role, "east", "n0"); !reflect.DeepEqual(in.Heard, want) {
			t.Errorf("after %+v etcd has %+v: %v", step.heard, in.Heard, err)
		}
	}
}
