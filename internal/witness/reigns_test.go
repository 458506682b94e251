package witness

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestARebuiltEtcdKeepsWhatIsKnownAgainstDisksAndTables(t *testing.T) {
	t.Parallel()
	cfg, ctx := newConfig(t), t.Context()
	cfg.Etcd = cfg.Etcd[:1]
	var member sync.WaitGroup
	t.Cleanup(member.Wait)
	member.Go(func() { _ = Run(ctx, cfg, cfg.Etcd[0], false, slog.New(slog.DiscardHandler)) })
	etcd := openStore(t, cfg, "operator")
	pgtest.Eventually(t, "etcd answers", func() bool {
		_, err := etcd.Head(ctx)
		return err == nil
	})
	known := store.Incumbent{Ceiling: 9, Leased: store.Leader{Server: "agent", Incarnation: "1"}}
	role, err := etcd.Install(ctx, 0, store.Contents{
		Role:       fleet.Role{Epoch: 502, Reign: 502, Nodes: []fleet.NodeName{"n0"}, Identity: fleet.Identity{ID: "rebuilt", Since: 501}},
		Incumbents: []store.NodeIncumbent{{Cluster: "east", Node: "n0", Reign: 3, Incumbent: known}},
		Quarantine: []store.DamagedTable{{Node: "n0", Table: "accounts"}},
	})
	pgtest.Must(t, err)

	if in, err := etcd.Incumbent(ctx, fleet.Role{Reign: 3}, "east", "n0"); in.Ceiling != known.Ceiling || in.Leased != known.Leased {
		t.Errorf("the incumbent is %+v: %v", in, err)
	}
	if damaged, err := etcd.Quarantine(ctx, role); len(damaged) != 1 {
		t.Errorf("in quarantine are %v: %v", damaged, err)
	}
	for _, c := range []struct {
		cluster       fleet.ClusterName
		after, before fleet.Epoch
		want          bool
	}{{"east", 2, 502, true}, {"east", 2, 4, true}, {"east", 3, 502, false}, {"east", 1, 3, false}, {"west", 1, 502, false}} {
		if got, err := etcd.LeasedBetween(ctx, c.after, c.before, c.cluster, "n0"); got != c.want || err != nil {
			t.Errorf("%s was leased between the reigns %d and %d: %v, %v", c.cluster, c.after, c.before, got, err)
		}
	}

	original := fleet.Role{Reign: 502, Identity: fleet.Identity{Since: 1}}
	for _, c := range []struct {
		name  string
		role  fleet.Role
		reign fleet.Epoch
		node  fleet.NodeName
		want  bool
	}{
		{"only another node had a lease", original, 3, "n1", true},
		{"it had a lease", original, 3, "n0", false},
		{"the reign is forgotten", original, 2, "n1", false},
		{"etcd has been rebuilt since", role, 3, "n1", false},
	} {
		if got, err := etcd.NeverLeasedFrom(ctx, c.role, c.reign, "east", c.node); got != c.want || err != nil {
			t.Errorf("%s, and it gave %v: %v", c.name, got, err)
		}
	}
}
