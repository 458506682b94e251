package witness

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// withCoordinators gives a fleet, and the first move of a failover in it.
func withCoordinators(t *testing.T, automatic bool) (*config.Config, store.Move) {
	cfg := runFleetsMember(t, func(c *config.Config) {
		c.Failover.Automatic = automatic
		for i, cluster := range c.Clusters {
			c.Clusters[i].Coordinators = []config.Coordinator{{Name: string(cluster.Name) + "-c", Cluster: cluster.Name}}
		}
	})
	role, err := openStore(t, cfg, "operator").Role(t.Context())
	pgtest.Must(t, err)
	role.Phase, role.CatchingUp = fleet.Revoked, true
	return cfg, store.Move{Handoff: fleet.Handoff{Epoch: role.Epoch}, Role: role, ChangesRole: true}
}

func requireForbidden(t *testing.T, what string, err error) {
	t.Helper()
	if !problem.Has(wire.FromStatus(err), problem.Forbidden) {
		t.Errorf("%s was not forbidden: %v", what, err)
	}
}

func TestACoordinatorOnlyFinishesHandoffsWhileTheAutomaticFailoverIsOff(t *testing.T) {
	t.Parallel()
	cfg, revoke := withCoordinators(t, false)
	ctx, key, west := t.Context(), store.RoleKey(cfg.Deployment), openStore(t, cfg, "west-c")
	_, err := west.Advance(ctx, revoke)
	requireForbidden(t, "the first fence", err)
	raw := rawClient(t, cfg, presenting(t, identity.File(cfg.TLS.Dir, "west-c")))
	at := func(revision int64) []clientv3.Cmp {
		return []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", revision)}
	}
	put := []clientv3.Op{clientv3.OpPut(key, "{}")}
	for what, op := range map[string]clientv3.Op{
		"a plain put":                  put[0],
		"the deletion of a range":      clientv3.OpDelete("/", clientv3.WithPrefix()),
		"the deletion of all":          clientv3.OpDelete("/", clientv3.WithFromKey()),
		"a put if a comparison fails":  clientv3.OpTxn(at(revoke.Role.Revision-1), nil, put),
		"a put over a record to come":  clientv3.OpTxn(at(revoke.Role.Revision+1), put, nil),
		"a put once there is no other": clientv3.OpTxn(at(0), put, nil),
	} {
		_, err := raw.Do(ctx, op)
		requireForbidden(t, what, err)
	}

	begun, err := openStore(t, cfg, "operator").Advance(ctx, revoke)
	pgtest.Must(t, err)
	begun.Role.CatchingUp = false
	for range 2 { // the second has lost a race
		if now, err := west.Advance(ctx, store.Move{Handoff: begun.Handoff, Role: begun.Role, ChangesRole: true}); err != nil || now.Role.CatchingUp {
			t.Errorf("the second fence was not made: %v", err)
		}
	}
}

func TestAnAutomaticFailoverBeginsOnlyInTheStandbyAndOnlyIfNothingWasRenewed(t *testing.T) {
	t.Parallel()
	cfg, revoke := withCoordinators(t, true)
	ctx, west := t.Context(), openStore(t, cfg, "west-c")
	_, err := openStore(t, cfg, "east-c").Advance(ctx, revoke)
	requireForbidden(t, "the first fence of the primary's coordinator", err)
	swap := revoke
	swap.Role.Primary, swap.Role.Standby = "west", "east"
	_, err = west.Advance(ctx, swap)
	requireForbidden(t, "a swap", err)

	role, err := west.Role(ctx)
	pgtest.Must(t, err)
	renew := func(node fleet.NodeName) int64 {
		leader := store.Leader{Server: fleet.ServerName("east-" + node), Timeline: 1}
		_, err := west.Replace(ctx, role, "east", node, store.Incumbent{}, leader)
		pgtest.Must(t, err)
		_, err = west.Renew(ctx, store.Renewal{Role: role, Node: node, Leader: leader, Ceiling: 1})
		pgtest.Must(t, err)
		renewals, err := west.Renewals(ctx, role, true)
		pgtest.Must(t, err)
		return renewals.Newest().Revision
	}
	first, last := renew("n2"), renew("n1")
	for _, revoke.SilentAfter = range []int64{first, last} {
		if now, err := west.Advance(ctx, revoke); err != nil || now.Role.CatchingUp != (revoke.SilentAfter == last) {
			t.Errorf("the last renewal was %d, and a fence that rests on %d left the phase %q: %v", last, revoke.SilentAfter, now.Role.Phase, err)
		}
	}
}

func TestASignOfLifeOvertakesAnAutomaticFailover(t *testing.T) {
	t.Parallel()
	cfg, revoke := withCoordinators(t, true)
	ctx, west := t.Context(), openStore(t, cfg, "west-c")
	role, err := west.Role(ctx)
	pgtest.Must(t, err)
	show := func(node fleet.NodeName) int64 {
		pgtest.Must(t, west.NoteSignOfLife(ctx, role, node))
		_, sign, err := west.RenewalsAndSign(ctx, role, true)
		pgtest.Must(t, err)
		return sign
	}
	revoke.SilentAfter = show("n2")
	if later := show("n1"); later <= revoke.SilentAfter {
		t.Fatalf("the sign at %d hides a later one", later)
	}
	if now, err := west.Advance(ctx, revoke); err != nil || now.Role.CatchingUp {
		t.Errorf("a fence that had missed a sign left the phase %q: %v", now.Role.Phase, err)
	}
}

func TestARehearsalOfTheFirstFenceGetsItsVerdictAndChangesNothing(t *testing.T) {
	t.Parallel()
	for _, automatic := range []bool{false, true} {
		cfg, _ := withCoordinators(t, automatic)
		ctx, west := t.Context(), openStore(t, cfg, "west-c")
		role, err := west.Role(ctx)
		pgtest.Must(t, err)
		if err := west.RehearseFirstFence(ctx, role); automatic {
			pgtest.Must(t, err)
		} else if !problem.Has(err, problem.Forbidden) {
			t.Errorf("with the setting off, the rehearsal gave %v", err)
		}
		if now, err := west.Role(ctx); err != nil || now.Revision != role.Revision {
			t.Errorf("the rehearsal left the role record %+v: %v", now, err)
		}
	}
}
