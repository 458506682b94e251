package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// askPatience bounds the wait for a process to say which release it runs.
	askPatience = 10 * time.Second
	// updatePatience bounds the update of one server. A leader whose synchronous replica is away would wait for ever.
	updatePatience = 2 * time.Minute
)

// Plan refuses the last step of an upgrade from the former format, unless everything runs this release and every leader can
// be updated. A process that does not answer may still run the former release, and would misread what is stored from then on.
func (u *Upgrade) Plan(ctx context.Context, now store.Standing) error {
	if err := u.requireCurrentEtcd(ctx, now.Role); err != nil {
		return err
	}
	if err := u.requireRest(ctx, now); err != nil {
		return err
	}
	if err := errors.Join(u.Store.RequireMembersRestarted(ctx), u.requireProcessesRestarted(ctx, now.Role), u.requireServersRestarted(ctx, now.Role)); err != nil {
		return problem.New(problem.Refused, "cannot upgrade yet: not everything is known to run this release").
			WithDetail("Nothing was changed. %s", Summary(err)).
			WithHint("Restart those with this release, as docs/runbooks/upgrade.md says, and run this again.")
	}
	if err := u.requireSyncPoints(ctx); err != nil {
		return err
	}
	return u.onLeaders(ctx, now.Role, func(ctx context.Context, conn *pgx.Conn, name string) error {
		if err := database.RehearseUpdate(ctx, conn); err != nil {
			return problem.New(problem.Refused, "cannot update the extension of %s: %w", name, err).
				WithDetail("Nothing was changed. %s", database.ServerError(err).Detail).
				WithHint("Remove what is in the way, or end the transaction that holds one of Tidemark's tables, and run this again.")
		}
		return nil
	})
}

// Roll updates the leaders while writes go on, and then raises the format.
func (u *Upgrade) Roll(ctx context.Context, role fleet.Role) error {
	err := u.onLeaders(ctx, role, func(ctx context.Context, conn *pgx.Conn, name string) error {
		u.Say("updating the extension of " + name)
		if err := database.UpdateExtension(ctx, conn); err != nil {
			return fmt.Errorf("could not update the extension of %s: %w", name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	u.Say("raising the format in etcd")
	return u.Store.RaiseFormat(ctx, role)
}

// onLeaders works on one leader at a time. The standby's come first, so that they can apply whatever an updated primary sends.
func (u *Upgrade) onLeaders(ctx context.Context, role fleet.Role, work func(ctx context.Context, conn *pgx.Conn, name string) error) error {
	for _, cluster := range []fleet.ClusterName{role.Standby, role.Primary} {
		for _, node := range role.Nodes {
			conn, err := u.connectLeader(ctx, cluster, node)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, updatePatience)
			err = work(ctx, conn, fmt.Sprintf("node %q of %s", node, cluster))
			cancel()
			database.Close(conn)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// requireCurrentEtcd refuses an etcd that was restored from before an upgrade, and so has the former format again. Its role record
// may name a primary that has been deposed since. The record is read again after the servers' pins, in case a handoff has just begun.
func (u *Upgrade) requireCurrentEtcd(ctx context.Context, role fleet.Role) error {
	pins := database.NewestPins(ctx, u.servers(role, true))
	role, err := u.Store.Role(ctx)
	if err != nil {
		return err
	}
	return pins.CheckRole(role)
}

func (u *Upgrade) requireProcessesRestarted(ctx context.Context, role fleet.Role) error {
	return errors.Join(
		each(ctx, u.servers(role, true), func(ctx context.Context, _ int, server config.Server) error {
			return u.requireRestarted(ctx, fmt.Sprintf("the agent of %q", server.Name), server.Address)
		}),
		each(ctx, slices.Concat(u.Config.Clusters[0].Coordinators, u.Config.Clusters[1].Coordinators), func(ctx context.Context, _ int, c config.Coordinator) error {
			return u.requireRestarted(ctx, fmt.Sprintf("coordinator %q", c.Name), c.Address)
		}))
}

func (u *Upgrade) requireRestarted(ctx context.Context, process, address string) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	conn, err := u.Transport.Shared(address)
	if err != nil {
		return err
	}
	status, err := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
	if err != nil {
		return fmt.Errorf("%s does not answer: %w", process, wire.FromStatus(err))
	} else if status.Format < release.Format {
		return fmt.Errorf("%s runs %s", process, status.Release)
	}
	return nil
}

func (u *Upgrade) requireServersRestarted(ctx context.Context, role fleet.Role) error {
	return each(ctx, u.servers(role, true), func(ctx context.Context, _ int, server config.Server) error {
		conn, err := database.Connect(ctx, server, "upgrade")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		if err := database.CheckIdentity(ctx, conn, u.Config.Deployment, server); err != nil {
			return err
		}
		f, err := database.ReadFormats(ctx, conn)
		if err == nil && f.Library != release.Format {
			return fmt.Errorf("server %q has not loaded this release's library", server.Name)
		}
		return err
	})
}
