package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// A copy starts the node's chain anew, and a salvage that passes that time cannot know it. It still gives every sync point, and every instant after it.
func TestASalvageAcrossACopyIsNotTakenForForgery(t *testing.T) {
	s := startSite(t, rig.Options{}, createOdd)
	ctx, conn := t.Context(), s.connect()
	s.commit(conn, `INSERT INTO odd.t (n) VALUES (1)`)
	s.archived()
	pgtest.Must(t, s.load.Abort())

	folder := filepath.Join(s.Dir, "archive")
	pgtest.Must(t, os.Rename(folder, folder+"-away"))
	before := s.commit(conn, `UPDATE odd.t SET n = 2`)[0]
	s.fresh()
	s.run(nil, "recopy --node n0 --yes --accept-unarchived")
	pgtest.Eventually(t, "n0 has been copied", func() bool {
		return ask[bool](s, s.Leaders("west")[0], `SELECT EXISTS (SELECT FROM tidemark.copy WHERE ready_at > $1)`, int64(before.at))
	})
	s.fresh()
	after := s.commit(conn, `UPDATE odd.t SET n = 3`)[0]
	last := s.fresh()

	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	pgtest.Must(t, os.Rename(folder+"-away", folder))
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	s.fresh()
	idle := instant{"no commit since the salvage", s.fresh().U + 1, after.tables}
	s.archived()

	s.restore(last)
	s.expectAt(before, idle)
	if code, said := s.try(nil, "restore --at", after.at, s.into()); code == 0 {
		s.expectAt(after)
	} else if code != refused || !strings.Contains(said, "cannot give exactly") {
		t.Errorf("a restore to just after the copy ended with %d:\n%s", code, said)
	}
	s.run(nil, "archive check")
}
