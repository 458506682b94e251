package lease_test

import (
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// keepFromBarrier restarts the agent of a standby's server so that no coordinator and no twin answers it while hold is locked.
func (n oneNode) keepFromBarrier(server string, hold *sync.RWMutex) {
	path := n.SiteConfigPath("west")
	own, err := config.Load(path)
	pgtest.Must(n.t, err)
	text, err := os.ReadFile(path)
	pgtest.Must(n.t, err)
	twin, err := own.Server(primary)
	pgtest.Must(n.t, err)
	relayed := []string{twin.Address, relay(n.t, twin.Address, hold)}
	for _, c := range own.Cluster("west").Coordinators {
		relayed = append(relayed, c.Address, relay(n.t, c.Address, hold))
	}
	pgtest.Must(n.t, os.WriteFile(path, []byte(strings.NewReplacer(relayed...).Replace(string(text))), 0o600))
	pgtest.Must(n.t, n.Restart(n.t.Context(), "agent:"+server))
}

// requireNoPermit reads a server, and then once more as soon as its agent can answer nothing.
func (n oneNode) requireNoPermit(server string) {
	n.t.Helper()
	ctx := n.t.Context()
	reader, err := pgx.Connect(ctx, n.conninfo(server)+" statement_timeout=300")
	pgtest.Must(n.t, err)
	defer reader.Close(ctx)
	isRead := func() bool {
		_, err := reader.Exec(ctx, "TABLE public.t")
		return err == nil
	}
	for range 5 { // a replica's first questions only lead its agent to the leader
		pgtest.Eventually(n.t, server+" is read", isRead)
	}
	pgtest.Must(n.t, n.Pause(ctx, "agent:"+server))
	if isRead() {
		n.t.Errorf("%s is read without a question, although a sync point can be published without it", server)
	}
	pgtest.Must(n.t, n.Resume(ctx, "agent:"+server))
}

// The former leader hears nothing of its successor, and its seals count until that one has reached the coordinator.
func TestAStandbysNewLeaderIsNotReadWithoutWhatItsPredecessorHasSealed(t *testing.T) {
	const former, heir, heirsReplica = "west-n0-a", "west-n0-b", "west-n0-c"
	n, ctx := startWith(t, rig.Options{Replicas: 2, Settings: []string{"tidemark.clock_freezes = never"}}), t.Context()
	var deaf, late sync.RWMutex
	n.relayEtcd(former, &deaf)
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitPoint(primary)
	late.Lock()
	arrive := sync.OnceFunc(late.Unlock)
	defer arrive()
	n.keepFromBarrier(heir, &late)

	// The heir is admitted only with the newest sync point, so the stream stops for that long.
	n.detach(heirsReplica)
	deaf.Lock()
	hear := sync.OnceFunc(deaf.Unlock)
	defer hear()
	pgtest.Must(t, n.Pause(ctx, "agent:"+primary))
	n.awaitRestOfStream(former, heir)
	n.promote(heir)
	n.attach(heirsReplica, heir)
	n.awaitLeader(heir)
	n.awaitRows(heir, 0)
	n.requireNoPermit(heirsReplica)
	pgtest.Must(t, n.Resume(ctx, "agent:"+primary))

	pgtest.Eventually(t, "the primary takes a write", func() bool {
		return trial.Exec(ctx, n.conninfo(primary), "INSERT INTO public.t VALUES (1) ON CONFLICT DO NOTHING") == nil
	})
	n.awaitPoint(primary)
	for _, server := range []string{heir, heirsReplica} {
		if rows, err := trial.Ask[int](ctx, n.conninfo(server)+" statement_timeout=1000", "SELECT count(*) FROM public.t"); err == nil {
			t.Errorf("%s shows %d rows, and the newest sync point has 1", server, rows)
		}
	}
	hear()
	arrive()
	n.awaitRows(heir, 1)
	n.awaitRows(heirsReplica, 1)
}

// awaitRestOfStream waits until a standby's leader has sealed all that it has received, and its replica has that.
func (n oneNode) awaitRestOfStream(leader, replica string) {
	n.t.Helper()
	pgtest.Eventually(n.t, "the replica has the last sync point", func() bool {
		secured, err := n.etcd.Secured(n.t.Context())
		return err == nil && n.is(replica, "max(u) >= $1 FROM tidemark.batches", int64(secured.Through))
	})
}

// It may have an old disk, and the coordinator may still count what its last life has sealed.
func TestTheOnlyServerOfAStandbysNodeAsksUntilItHasJoinedTheBarrier(t *testing.T) {
	const server = "west-n0-a"
	n, ctx := startOneNode(t, 0), t.Context()
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitPoint(primary)
	pgtest.Must(t, n.Kill(ctx, "coordinator:west"))
	pgtest.Must(t, n.Restart(ctx, "server:west"))
	n.requireNoPermit(server)

	pgtest.Must(t, n.Mend(ctx))
	n.awaitPoint(primary)
	pgtest.Must(t, n.Kill(ctx, "agent:west"))
	if rows := n.number(server, "SELECT count(*) FROM public.t"); rows != 0 {
		t.Errorf("it shows %d rows", rows)
	}
}
