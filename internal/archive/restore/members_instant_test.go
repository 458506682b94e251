package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The coordinators are down at each change of the members, so that the commits lie between the two sync points.
func TestInstantsCanBeRestoredWhileANodeIsAddedOrRetired(t *testing.T) {
	s := startSite(t, rig.Options{Reserve: 1}, createOdd)
	ctx, r := t.Context(), retiring{s, s.openEtcd()}
	s.archived()
	pgtest.Must(t, s.load.Abort())
	_, err := s.StartNode(ctx)
	pgtest.Must(t, err)
	r.writeThird(`CREATE TABLE public.diary (entry text PRIMARY KEY)`, `INSERT INTO public.diary VALUES ('before')`)
	pgtest.Must(t, s.Kill(ctx, "coordinator:west"))
	s.run(nil, "init")
	pgtest.Eventually(t, "the new node takes a write", func() bool {
		return trial.Exec(ctx, s.Leaders("east")[2].Conninfo, `INSERT INTO public.diary VALUES ('uncovered')`) == nil
	})
	adding := s.commit(s.connect(), `INSERT INTO odd.t (n) VALUES (1)`, `INSERT INTO odd.t (n) VALUES (2)`)
	pgtest.Must(t, s.Start(ctx, "coordinator:west"))
	s.run(nil, "init --wait")
	s.archived()
	s.expectAt(adding[0])
	expectNodes := func(at fleet.Timestamp, nodes int) {
		t.Helper()
		var restored restore.Result
		if s.run(&restored, "restore --at", at, s.into()); restored.Nodes != nodes || len(restored.AddedLater) != 3-nodes {
			t.Fatalf("the restore should have %d nodes, and gave %+v", nodes, restored)
		}
	}
	expectNodes(adding[0].at, 2)

	// This is what "retire" does: a sync point passes the node's last commit, and then the record changes.
	s.spare, err = s.Spare(ctx, "three")
	pgtest.Must(t, err)
	pgtest.Must(t, s.Kill(ctx, "coordinator:west"))
	_, err = r.etcd.SwapRole(ctx, r.role().Retire("n2"))
	pgtest.Must(t, err)
	retiring := s.commit(s.connect(), `INSERT INTO odd.t (n) VALUES (3)`, `INSERT INTO odd.t (n) VALUES (4)`)
	pgtest.Must(t, s.Start(ctx, "coordinator:west"))
	s.run(nil, "retire --yes --node n2")
	s.archived()
	s.expectAt(retiring[0])
	expectNodes(retiring[0].at, 3)
}
