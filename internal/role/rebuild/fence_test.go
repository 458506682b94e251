package rebuild

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// An etcd that is only a little old goes on renewing the primary's leases. If a node kept its lease through the rebuild, it
// would accept the old epoch after another node had opened the new one.
func TestFencingEndsThePrimarysLeaseInTheOldEpoch(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE t (n int)`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	const write = `SET tidemark.epoch = 1; INSERT INTO t VALUES (1)`
	s.Exec(write)

	leader := record{Server: config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	role := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	pgtest.Must(t, fence(t.Context(), leader, role))

	if _, err := s.Connect("postgres").Exec(t.Context(), write); database.ServerError(err).Code != "25006" {
		t.Errorf("a write in the old epoch gave %v", err)
	}
}

// The plan was made from a standby of reign 1. Before the fence arrives, the server hears of something else.
func TestFencingWipesOutNothingThatTheSurveyMissed(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	first := fleet.Role{Primary: "east", Standby: "west", Epoch: 1, Reign: 1, Nodes: []fleet.NodeName{"n0"}, Identity: fleet.NewIdentity(1, time.Now())}
	leader := record{Server: config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	leader.pins.Role = first.Version()
	conn, err := database.Connect(t.Context(), leader.Server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	rebuilt := func(r *fleet.Role) {
		r.Epoch = 11
		r.Identity = fleet.NewIdentity(11, time.Now())
	}
	planned := first
	rebuilt(&planned)

	for name, c := range map[string]struct {
		change func(*fleet.Role)
		fenced bool
	}{
		"a failover":                        {func(r *fleet.Role) { r.Epoch = 2; r.Reign = 2 }, false},
		"a new node":                        {func(r *fleet.Role) { *r = r.Add("n1") }, false},
		"another rebuild of the same epoch": {rebuilt, false},
		"an aborted switchover":             {func(r *fleet.Role) { r.Epoch = 2 }, true},
	} {
		heard := first
		c.change(&heard)
		_, err := conn.Exec(t.Context(), `UPDATE tidemark.pins SET identity = '', identity_since = 0, highest_epoch = 0, reign = 0`)
		pgtest.Must(t, err)
		pgtest.Must(t, database.PinRole(t.Context(), conn, heard))
		failure := fence(t.Context(), leader, planned)
		pins, err := database.ReadPins(t.Context(), conn)
		pgtest.Must(t, err)
		if (failure == nil) != c.fenced || (pins.Role == planned.Version()) != c.fenced {
			t.Errorf("after %s the fence gave %v, and the server has %+v", name, failure, pins.Role)
		}
	}
}

// The other side has been rebuilt so often, while this one was away, that its counts are the higher.
func TestAServerThatHasTakenWritesAcceptsNoEarlierReign(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'primary', 12, 'shard_*', '{}')`)
	conn, err := database.Connect(t.Context(), config.Server{Name: "west-n0", Conninfo: s.Conninfo("postgres")}, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	promoted := fleet.Role{Primary: "west", Epoch: 12, Reign: 12, Identity: fleet.NewIdentity(11, time.Now())}
	deposed := fleet.Role{Primary: "east", Epoch: 21, Reign: 1, Identity: fleet.NewIdentity(21, time.Now())}
	pgtest.Must(t, database.PinRole(t.Context(), conn, promoted))
	check := func() error {
		pins, err := database.ReadPins(t.Context(), conn)
		pgtest.Must(t, err)
		return pins.CheckRole(deposed)
	}
	if err := check(); err != nil {
		t.Errorf("before its first lease it has nothing to lose, and said: %v", err)
	}
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 12, 600000, 20000)`)
	if err := check(); !problem.Has(err, database.StaleEtcd) {
		t.Errorf("after its first lease it said: %v", err)
	}

	deposed.Reign = 21
	if err := check(); err != nil {
		t.Errorf("to a later reign it said: %v", err)
	}
	deposed.Identity.At = promoted.Identity.At - 1
	if err := check(); !problem.Has(err, database.StaleEtcd) {
		t.Errorf("to a later reign from an etcd that was made before its own it said: %v", err)
	}
}

// An agent that takes the term ends whoever holds it, and that may be the session that is fencing its server.
func TestFencingOutlastsTheEndOfItsSession(t *testing.T) {
	s := pgtest.Start(t)
	ctx := t.Context()
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	leader := record{Server: config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	leader.state.Side = fleet.Standby
	role := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	pgtest.Must(t, fence(ctx, leader, role)) // an attempt that was ended late has left this

	holder, err := database.Connect(ctx, leader.Server, "test")
	pgtest.Must(t, err)
	_, err = holder.Exec(ctx, `BEGIN; SELECT FROM tidemark.pins FOR UPDATE`)
	pgtest.Must(t, err)
	admin := s.Connect("postgres")
	fenced := make(chan error, 1)
	go func() { fenced <- fence(ctx, leader, role) }()
	pgtest.Eventually(t, "the fence's session has been ended", func() (ended bool) {
		pgtest.Must(t, admin.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid)) > 0 FROM pg_stat_activity WHERE application_name = 'tidemark rebuild' AND wait_event_type = 'Lock'`).Scan(&ended))
		return ended
	})
	database.Close(holder)
	pgtest.Must(t, <-fenced)
}

// A session that is ended while its commit waits for the replica is told nothing: its connection is closed.
func TestFencingOutlastsTheEndOfItsSessionInACommit(t *testing.T) {
	s := pgtest.Start(t)
	ctx := t.Context()
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	leader := record{Server: config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	leader.state.Side = fleet.Standby
	role := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	admin := s.Connect("postgres")
	requireReplica := func(name string) {
		_, err := admin.Exec(ctx, `ALTER SYSTEM SET synchronous_standby_names = '`+name+`'`)
		pgtest.Must(t, err)
		_, err = admin.Exec(ctx, `SELECT pg_reload_conf()`)
		pgtest.Must(t, err)
	}

	requireReplica("absent")
	fenced := make(chan error, 1)
	go func() { fenced <- fence(ctx, leader, role) }()
	pgtest.Eventually(t, "the fence's session has been ended", func() (ended bool) {
		select {
		case err := <-fenced: // The checkpointer had not yet read the setting, so nothing waited.
			pgtest.Must(t, err)
			go func() { fenced <- fence(ctx, leader, role) }()
		default:
		}
		pgtest.Must(t, admin.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid, 30000)) > 0 FROM pg_stat_activity
			WHERE application_name = 'tidemark rebuild' AND wait_event = 'SyncRep'`).Scan(&ended))
		return ended
	})
	requireReplica("")
	pgtest.Must(t, <-fenced)
}

// freezer stops a connection's owner once it has locked the role record, as a frozen or cut off command would be.
type freezer struct{ frozen, thaw chan struct{} }

func (f freezer) TraceQueryStart(ctx context.Context, conn *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	conn.PgConn().CustomData()["locks"] = strings.Contains(query.SQL, "FOR UPDATE")
	return ctx
}

func (f freezer) TraceQueryEnd(_ context.Context, conn *pgx.Conn, _ pgx.TraceQueryEndData) {
	if conn.PgConn().CustomData()["locks"] == true {
		close(f.frozen)
		<-f.thaw
	}
}

func TestAFrozenRebuildDoesNotKeepAnotherOut(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	leader := record{Server: config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	role := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	settings, err := database.Settings(leader.Server, "rebuild")
	pgtest.Must(t, err)
	f := freezer{frozen: make(chan struct{}), thaw: make(chan struct{})}
	settings.Tracer = f
	conn, err := pgx.ConnectConfig(t.Context(), settings)
	pgtest.Must(t, err)
	var first sync.WaitGroup
	defer first.Wait()
	defer close(f.thaw)
	first.Go(func() {
		defer database.Close(conn)
		_ = fenceOn(t.Context(), conn, leader, role)
	})
	<-f.frozen

	pgtest.Eventually(t, "another rebuild fences the server", func() bool { return fence(t.Context(), leader, role) == nil })
}

// The first rebuild has chosen the batch at 100, and is frozen. By the time it wakes, the batch at 200 has been published.
func TestARebuildThatWasOvertakenUndoesNothing(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	ctx := t.Context()
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	leader := record{Server: config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	conn, err := database.Connect(ctx, leader.Server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	first := fleet.Role{Primary: "east", Standby: "west", Epoch: 2, Reign: 1, Identity: fleet.NewIdentity(2, time.Now())}
	second := fleet.Role{Primary: "east", Standby: "west", Epoch: 3, Reign: 1, Identity: fleet.NewIdentity(3, time.Now())}
	pgtest.Must(t, database.PinRole(ctx, conn, first))
	pgtest.Must(t, database.PinRole(ctx, conn, second))
	_, err = conn.Exec(ctx, `INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (100, '0/0', 100, '0/0'), (200, '0/0', 200, '0/0')`)
	pgtest.Must(t, err)
	newest := func() (u fleet.Timestamp) {
		pgtest.Must(t, conn.QueryRow(ctx, `SELECT max(u) FROM tidemark.batches`).Scan(&u))
		return u
	}

	err = commitHeld(ctx, leader, first, 100)
	if !problem.Has(err, problem.Superseded) || newest() != 200 {
		t.Fatalf("the rebuild that was overtaken has left the node at %d, and said: %v", newest(), err)
	}
	pgtest.Must(t, commitHeld(ctx, leader, second, 100))
	if newest() != 100 {
		t.Errorf("the rebuild that the server knows last has left it at %d", newest())
	}
}
