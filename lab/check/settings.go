package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func settingScenarios() []Scenario {
	return []Scenario{{
		Name: "wrong-settings", Summary: "a leader starts without the library, or has fsync off, or its replica is made asynchronous, and refuses writes",
		Full: Extent{Faults: 16}, Short: Extent{Faults: 4},
		Setup: func(s *Setup) { fewShards(s); s.Lab.Replicas = 1 },
		Play:  inTurn(asynchronousReplica, withoutLibrary((*Run).Primary), withoutFsync, withoutLibrary((*Run).Standby)),
	}}
}

// settingFaults are an operator's mistakes, each of which once let a server take writes that it must not.
func settingFaults() []Fault {
	return []Fault{
		{Name: "no-library", Weight: 1, Alone: true, Inject: func(ctx context.Context, r *Run) error {
			return withoutLibrary([]func(*Run) string{(*Run).Primary, (*Run).Standby}[r.Random.IntN(2)])(ctx, r)
		}},
		{Name: "not-durable", Weight: 1, Alone: true, Inject: func(ctx context.Context, r *Run) error {
			if r.Random.IntN(2) == 0 || r.setup.Lab.Replicas == 0 {
				return withoutFsync(ctx, r)
			}
			return asynchronousReplica(ctx, r)
		}},
	}
}

// withoutLibrary restarts a leader without one of the two settings that load the library for its database.
func withoutLibrary(side func(*Run) string) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		leader := r.pickLeader(side(r))
		wrong := [][2]string{{"shared_preload_libraries", "plpgsql"}, {"tidemark.database", "template1"}}[r.Random.IntN(2)]
		r.Fault("no-library", fmt.Sprintf("%s starts with %s = %s", leader.Name, wrong[0], wrong[1]))
		return r.refusesWith(ctx, leader, wrong[0], wrong[1], func() error {
			// Recovery would stop at a record that only the library can replay.
			if err := trial.Exec(ctx, leader.AdminConninfo, "CHECKPOINT"); err != nil {
				return err
			}
			return r.Lab.Restart(ctx, "server:"+leader.Name)
		})
	}
}

func withoutFsync(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Primary())
	r.Fault("fsync-off", leader.Name)
	return r.refusesWith(ctx, leader, "fsync", "off", func() error { return reload(ctx, leader) })
}

// asynchronousReplica does what Patroni does unless it is strict. The commits that are waiting for the replica are let go too.
func asynchronousReplica(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Primary())
	r.Fault("asynchronous-replica", leader.Name)
	for _, server := range r.Lab.Servers() {
		if server.Cluster == leader.Cluster && server.Node == leader.Node && !server.Leader {
			if err := r.Lab.Pause(ctx, "server:"+server.Name); err != nil {
				return err
			}
		}
	}
	return errors.Join(r.refusesWith(ctx, leader, "synchronous_standby_names", "", func() error { return reload(ctx, leader) }), r.Mend(ctx))
}

func reload(ctx context.Context, server rig.Server) error {
	return trial.Exec(ctx, server.AdminConninfo, "SELECT pg_reload_conf()")
}

// refusesWith gives a server a wrong setting for a while, and fails if it takes a write meanwhile. apply puts a change into force.
func (r *Run) refusesWith(ctx context.Context, server rig.Server, setting, value string, apply func() error) error {
	alter := func(change string) error {
		if err := trial.Exec(ctx, server.AdminConninfo, "ALTER SYSTEM "+change); err != nil {
			return err
		}
		return apply()
	}
	if err := alter(fmt.Sprintf("SET %s = '%s'", setting, value)); err != nil {
		return err
	}
	if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
		return err
	}
	if err := trial.Exec(ctx, server.Conninfo, "CREATE SCHEMA never"); sqlState(err) != "25006" {
		return fmt.Errorf("with %s = '%s', a write to %s gave %v, and not SQLSTATE 25006", setting, value, server.Name, err)
	}
	return alter("RESET " + setting)
}
