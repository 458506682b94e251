package lease_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A lock holds a renewal up while the role record changes. The connection that began it must be the one that ends it.
func TestARenewalOutlivesAChangeOfTheRoleRecord(t *testing.T) {
	t.Parallel()
	for renewer, other := range map[string]string{"the agent": "coordinator:all", "a backup": "agent:east"} {
		t.Run(renewer, func(t *testing.T) {
			t.Parallel()
			// A renewal is given as long as a lease, which must be enough on a busy machine.
			lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Lease = 30 * time.Second }})
			ctx, conninfo := t.Context(), lab.Leaders("east")[0].AdminConninfo
			cfg, err := config.Load(lab.ConfigPath())
			pgtest.Must(t, err)
			network, err := transport.New(cfg, "")
			pgtest.Must(t, err)
			etcd, err := store.Open(cfg, "", network)
			pgtest.Must(t, err)
			defer etcd.Close()
			pgtest.Must(t, lab.Kill(ctx, other))

			lock, err := pgx.Connect(ctx, conninfo)
			pgtest.Must(t, err)
			defer lock.Close(ctx)
			_, err = lock.Exec(ctx, `BEGIN; LOCK tidemark.pins`)
			pgtest.Must(t, err)
			const waiting = `SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name = $1`
			var pid int
			pgtest.Eventually(t, "a renewal waits", func() bool {
				pid, err = trial.Ask[int](ctx, conninfo, waiting, "tidemark lease")
				return err == nil
			})

			role, err := etcd.Role(ctx)
			pgtest.Must(t, err)
			role.Epoch++ // as when a switchover is aborted
			_, err = etcd.SwapRole(ctx, role)
			pgtest.Must(t, err)
			if renewer == "the agent" {
				pgtest.Eventually(t, "the agent has ended its duty and begun the next", func() bool {
					_, err := trial.Ask[int](ctx, conninfo, waiting, "tidemark agent")
					return err == nil
				})
			}
			pgtest.Must(t, lock.Close(ctx))
			pgtest.Eventually(t, "the server has a lease in the new epoch", func() bool {
				ok, _ := trial.Ask[bool](ctx, conninfo, `SELECT writable AND epoch = $1 FROM tidemark.state()`, int64(role.Epoch))
				return ok
			})
			if _, err := trial.Ask[bool](ctx, conninfo, `SELECT true FROM pg_stat_activity WHERE pid = $1`, pid); err != nil {
				t.Fatalf("the renewal in flight was given up: %v", err)
			}
		})
	}
}

func TestAStandbyIsPausedAndResumedWhileItsReplicaIsAway(t *testing.T) {
	n := startOneNode(t, 1)
	ctx := t.Context()
	n.awaitPoint(primary)
	pgtest.Must(t, n.Kill(ctx, "west-n0-b"))
	for _, command := range [][]string{{"pause", "--yes"}, {"resume"}} {
		_, err := n.Output(ctx, command...)
		pgtest.Must(t, err)
	}
	n.awaitPoint(primary)
}
