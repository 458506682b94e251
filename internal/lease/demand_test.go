package lease

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACommitThatAwaitsARenewalEndsTheRenewersPause(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t, "tidemark.commit_awaits_renewal = on", "tidemark.stall_timeout = 2min")
	const grant = `SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 3600000, 20000)`
	s.Exec(`CREATE TABLE t (a int)`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(grant)
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	k := newKeeper(Env{Server: config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}}, fleet.Role{Lease: time.Hour})
	defer k.disconnect()
	pgtest.Must(t, k.connect(ctx))
	o, err := Observe(ctx, k.conn, "a")
	pgtest.Must(t, err)
	if !o.CommitsAwait {
		t.Fatal("the renewer does not learn of the setting")
	}

	reply := s.Connect(pgserver.Superuser).PgConn().Exec(ctx, `INSERT INTO t VALUES (1)`)
	k.awaitCommit(ctx, time.Hour)
	pgtest.Must(t, ctx.Err())
	pgtest.Eventually(t, "a backup would step in", func() bool { return k.awaitNeglectedCommit(ctx, lookEvery) })
	s.Exec(grant)
	pgtest.Must(t, reply.Close())
	if k.awaitNeglectedCommit(ctx, lookEvery) {
		t.Error("a backup would step in for a commit that has had its renewal")
	}
}
