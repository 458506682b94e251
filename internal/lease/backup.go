package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A server cannot tell whether etcd has allowed the lease that it is given. So whoever may renew a lease can also keep a
// deposed server writable, or lift its seal, and the backups are only those who are trusted with the server anyway.

// WardsOfAgent are the other servers of an agent's own node, whose superuser's password it has.
func WardsOfAgent(cfg *config.Config, self config.Server) []config.Server {
	return slices.DeleteFunc(slices.Clone(cfg.Cluster(self.Cluster).Node(self.Node).Servers), func(s config.Server) bool { return s.Name == self.Name })
}

// WardsOfCoordinator are the servers of both clusters, so that writes outlive the primary's coordinators and an agent together.
func WardsOfCoordinator(cfg *config.Config) (wards []config.Server) {
	for _, cluster := range cfg.Clusters {
		for _, server := range cluster.Servers() {
			wards = append(wards, server.As(database.LeaseLogin))
		}
	}
	return wards
}

// rereadEvery is how soon a backup learns of a server that was added to the configuration.
const rereadEvery = time.Second

// BackUp renews the lease of any ward whose own agent has missed a renewal, until ctx ends. While the agents are well it
// asks nothing of etcd. wardsOf is asked again whenever the configuration's file changes.
func BackUp(ctx context.Context, env Env, wardsOf func(*config.Config) []config.Server) error {
	configs := make(chan *config.Config, 1)
	configs <- env.Config
	go watchConfig(ctx, env.Config, configs)
	return supervise.Follow(ctx, configs, func(ctx context.Context, cfg *config.Config) error {
		env.Config = cfg
		return backUp(ctx, env, wardsOf(cfg))
	})
}

// watchConfig sends each new configuration until ctx ends. It passes over a file that cannot be read.
func watchConfig(ctx context.Context, last *config.Config, configs chan<- *config.Config) {
	for supervise.Pause(ctx, rereadEvery) == nil {
		fresh, err := last.Reload()
		if err != nil || fresh == last {
			continue
		}
		last = fresh
		select {
		case configs <- fresh:
		case <-ctx.Done():
		}
	}
}

func backUp(ctx context.Context, env Env, wards []config.Server) error {
	tenures := make([]Tenure, len(wards))
	defer func() {
		for i := range tenures {
			tenures[i].End()
		}
	}()
	for roles := env.Store.WatchRole(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case role := <-roles:
			for i, ward := range wards {
				if tenures[i].Follow(role); ward.Cluster == role.Primary {
					env.Server = ward
					tenures[i].start(ctx, env, role, (*keeper).standBy)
				}
			}
		}
	}
}

// standBy looks at a ward several times in each lease, and renews that once a third of it has passed.
func (k *keeper) standBy(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	env, lease := k.env, k.role.Lease
	probing.Go(func() { probeWard(ctx, env, lease) })
	for due := lease; ; {
		pause := min(k.role.Lease/RenewalsPerLease, due)
		var wanted bool
		if k.commitsAwait {
			wanted = k.awaitNeglectedCommit(ctx, pause)
			pause = 0
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if !wanted {
			due = k.untilLow(ctx)
		}
		if wanted || due <= 0 {
			began := time.Now()
			if due = k.role.Lease; k.renew(ctx) {
				due = max(k.role.Lease/3-time.Since(began), retryAfter)
			}
		}
	}
}

// probeWard notes that a ward answers, until ctx ends. A backup's own statements show that too, but they can wait for a lock
// as long as a lease lasts, and the automatic failover would take that for silence. So when no ward has answered lately, this knocks.
func probeWard(ctx context.Context, env Env, lease time.Duration) {
	for supervise.Pause(ctx, lease/RenewalsPerLease) == nil {
		if answered := env.Memory.wardAnswered.Load(); answered != nil && steadyNow().Sub(*answered) < lease/4 {
			continue
		}
		knock, cancel := context.WithTimeout(ctx, lease/2)
		if serverAnswers(knock, env) {
			env.Memory.wardAnswered.Store(new(steadyNow()))
		}
		cancel()
	}
}

// untilLow is how long the ward's lease needs no renewal. It is a whole lease if the ward could not be given one.
func (k *keeper) untilLow(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, k.role.Lease)
	defer cancel()
	k.commitsAwait = false
	var replica bool
	err := k.connect(ctx)
	if err == nil {
		err = k.conn.QueryRow(ctx, `SELECT pg_is_in_recovery()`).Scan(&replica)
	}
	if err == nil || database.ServerError(err).Code != "" {
		k.env.Memory.wardAnswered.Store(new(steadyNow()))
	}
	if err != nil || replica {
		return k.role.Lease
	}
	asked := time.Now()
	o, err := Observe(ctx, k.conn, k.env.Server.Name)
	k.env.Memory.sawLease(k.role, asked, o.State)
	k.commitsAwait = o.CommitsAwait || o.Hearing.Unheard || o.Leased && o.Hearing.Partner == ""
	if err != nil {
		return k.role.Lease
	}
	return o.LeaseLeft - k.role.Lease*2/3
}
