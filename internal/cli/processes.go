package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/agent"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/statedir"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/timekeeper"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/witness"
)

// process completes a command that runs under a name from the configuration until it is told to stop.
func (o *options) process(cmd *cobra.Command, flag string, run func(ctx context.Context, cfg *config.Config, name string) error) *cobra.Command {
	name := cmd.Flags().String(flag, "", "its name in the configuration")
	_ = cmd.MarkFlagRequired(flag)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := config.Load(o.configPath)
		if err != nil {
			return err
		}
		if isProcess(cfg, *name) {
			if err := statedir.Enter(filepath.Join(cfg.StateDir, *name), cfg.Format); err != nil {
				return err
			}
		}
		if err := run(cmd.Context(), cfg, *name); cmd.Context().Err() == nil {
			return err
		}
		return nil
	}
	return cmd
}

func isProcess(cfg *config.Config, name string) bool {
	_, noServer := cfg.Server(fleet.ServerName(name))
	_, noCoordinator := cfg.Coordinator(name)
	_, noMember := cfg.EtcdMember(name)
	return noServer == nil || noCoordinator == nil || noMember == nil
}

// firstCause prefers the reason for which ctx has ended to the error with which some work has noticed that.
func firstCause(ctx context.Context, err error) error { return cmp.Or(context.Cause(ctx), err) }

// restartOnRebuild starts the program again, under the same process id, once etcd has been rebuilt. Agents and coordinators
// compare etcd's revisions in many places, and none that they remember means anything afterwards. Both may be killed at any
// moment, so nothing need be shut down first.
func (o *options) restartOnRebuild(ctx context.Context, etcd *store.Store) {
	etcd.Inherit(os.Getenv(bondVariable))
	replaced := etcd.Replaced()
	go func() {
		select {
		case <-ctx.Done():
		case <-replaced:
			o.startAfresh(etcd.Bond())
		}
	}()
}

// bondVariable carries store.Bond from one life of a process to the next.
const bondVariable = "TIDEMARK_ETCD_BOND"

func (o *options) startAfresh(bond string) {
	o.log.Warn("etcd has been rebuilt, so this process starts afresh")
	program, err := os.Executable()
	if err == nil {
		err = os.Setenv(bondVariable, bond)
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	o.log.Error("could not start afresh, so that is left to the service manager", "error", err)
	os.Exit(1)
}

func agentCommand(o *options) *cobra.Command {
	return o.process(&cobra.Command{
		Use:     "agent",
		Short:   "Run the agent of one PostgreSQL server",
		Long:    "Run one beside every server, replicas included. It ships or applies, as its cluster's role requires.",
		Example: "  tidemark agent --server east-n0-a",
	}, "server", func(ctx context.Context, cfg *config.Config, name string) error {
		server, err := cfg.Server(fleet.ServerName(name))
		if err != nil {
			return err
		}
		cfg.Process = name
		d, err := connectAs(cfg, name, server.Cluster)
		if err != nil {
			return err
		}
		defer d.close()
		o.restartOnRebuild(ctx, d.store)
		ctx = d.store.WhileFormatHolds(ctx)
		return firstCause(ctx, agent.New(cfg, server, d.store, d.transport, o.log).Run(ctx))
	})
}

func coordinatorCommand(o *options) *cobra.Command {
	return o.process(&cobra.Command{
		Use:     "coordinator",
		Short:   "Run a coordinator",
		Long:    "Run two in each cluster. One is elected, and publishes sync points while its cluster is the standby.",
		Example: "  tidemark coordinator --name west-c0",
	}, "name", func(ctx context.Context, cfg *config.Config, name string) error {
		self, err := cfg.Coordinator(name)
		if err != nil {
			return err
		}
		cfg.Process = name
		d, err := connectAs(cfg, name, self.Cluster)
		if err != nil {
			return err
		}
		defer d.close()
		o.restartOnRebuild(ctx, d.store)
		go supervise.FitThreads(ctx, 2)
		c := coordinator.New(self, d.store, o.log)
		clock := truetime.New(cfg, d.transport)
		c.Keys = d.transport.Keyring()
		c.Config = cfg
		c.Transport = d.transport
		c.Now = func() time.Time { now, _ := clock.Now(); return now }
		server := d.transport.NewServer()
		truetime.Register(server)
		partners := partner.NewService(cfg, name, database.LeaseLogin, o.log)
		defer partners.Close()
		partners.Register(server)
		timeKeeper := timekeeper.New(clock.Now)
		timeKeeper.Register(server)
		partners.TellTime(timeKeeper.Answer)
		partners.Listen(self.Listen)
		c.Register(server)
		keeper := second.NewKeeper(second.Env{Config: cfg, Name: name, Cluster: self.Cluster, Store: d.store, Transport: d.transport, Log: o.log})
		keeper.Register(server)
		if err := d.store.KeepReceipt(ctx, server, filepath.Join(cfg.StateDir, name), o.log); err != nil {
			return err
		}
		formatHolds := d.store.WhileFormatHolds(ctx)
		group, ctx := errgroup.WithContext(formatHolds)
		leases := lease.Env{Config: cfg, Store: d.store, Time: clock, Transport: d.transport, Log: o.log, Memory: new(lease.Memory)}
		planner := handoff.Planner{Config: cfg, Store: d.store, Transport: d.transport}
		automatic := &handoff.Automatic{Planner: planner, Leases: leases.Memory, Clock: clock, Publishing: c.Publishing, Name: name, Log: o.log}
		recalled := d.showCoordinator(ctx, group, server, self, c, keeper, automatic, o.log)
		group.Go(func() error { return keeper.Run(ctx) })
		group.Go(func() error { return transport.Serve(ctx, server, self.Listen) })
		group.Go(func() error { return clock.Run(ctx) })
		group.Go(func() error {
			if _, err := clock.Await(ctx); err != nil {
				return err
			}
			<-recalled
			return c.Run(ctx)
		})
		group.Go(func() error { return c.WatchRivals(ctx, cfg.Cluster(self.Cluster).Coordinators) })
		hooks := d.coordinatorHooks(name, o.log)
		group.Go(func() error { return hooks.AfterEachOpening(ctx, 0, func(store.HookRun) {}) })
		group.Go(func() error { return handoff.Assist(ctx, planner, leases.Memory, hooks, name, o.log) })
		group.Go(func() error { return lease.KeepLookout(ctx, leases, self.Cluster, automatic.Enabled) })
		group.Go(func() error { return automatic.Run(ctx) })
		group.Go(func() error { return lease.BackUp(ctx, leases, lease.WardsOfCoordinator) })
		group.Go(func() error { return supervise.Follow(ctx, d.store.WatchRole(ctx), partners.DateFolder) })
		group.Go(func() error { return lease.KeepVigil(ctx, leases, name) })
		overseer := maxloss.Overseer{Store: d.store, Log: o.log, Clock: clock, AfterFailover: cfg.Failover.SuspendMaxLoss}
		group.Go(func() error { return overseer.Run(ctx) })
		return firstCause(formatHolds, group.Wait())
	})
}

func witnessCommand(o *options) *cobra.Command {
	var replace bool
	cmd := o.process(&cobra.Command{
		Use:     "witness",
		Short:   "Run a member of etcd",
		Long:    "Run one in each region and one at a third site, unless you have such an etcd already.",
		Example: "  tidemark witness --name witness",
	}, "name", func(ctx context.Context, cfg *config.Config, name string) error {
		member, err := cfg.EtcdMember(name)
		if err != nil {
			return err
		}
		return witness.Run(ctx, cfg, member, replace, o.log)
	})
	// This brings back a member with an empty disk; there is no gain to measure. It is off because it needs a quorum of the
	// others, which a restart of all members lacks. Pass it once, after the disk was lost. See journal/forgetful-members.md.
	cmd.Flags().BoolVar(&replace, "replace", false, "first take the place of this member, which has lost its disk")
	return cmd
}
