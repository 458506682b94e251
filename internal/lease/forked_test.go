package lease_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// The old disk's log ends before the place where its replica's timeline begins, so pg_rewind finds nothing to do.
func TestANodeGoesOnWithTheReplicaOfALeaderThatHadAnOldDisk(t *testing.T) {
	const heir = "east-n0-b"
	n := startOneNode(t, 1)
	ctx := t.Context()
	pgtest.Must(t, n.SnapshotDisk(ctx, "server:"+primary))
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)", "INSERT INTO public.t SELECT generate_series(1, 20000)")
	pgtest.Must(t, n.RollBackDisk(ctx, "server:"+primary))
	n.expectRefusal(primary, "old_disk")
	pgtest.Must(t, n.MoveLeader(ctx, "east-n0", rig.Move{How: rig.Killed}))
	if log := n.LogTail("server-"+primary, 1<<20); !strings.Contains(log, "taking a new base backup") {
		t.Fatalf("the old disk has become a replica:\n%s", log)
	}
	n.awaitWritable(heir)
	n.exec(heir, "INSERT INTO public.t VALUES (0)")
	n.awaitRows(primary, 20001)
	n.awaitRows("west-n0-a", 20001)
}
