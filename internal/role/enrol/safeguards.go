package enrol

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// restartPatience waits out a replica's restart, with which a failover tool gives it the new slot.
	restartPatience = 30 * time.Second
	// waiverPatience adds the time for a reload.
	waiverPatience = 2 * restartPatience
)

// onServers works on every server of some nodes, in both clusters, replicas too. The work is repeated if its connection is lost.
func onServers(ctx context.Context, cfg *config.Config, nodes []fleet.NodeName, work func(*pgx.Conn, config.Server, config.Node) error) error {
	servers := slices.DeleteFunc(slices.Concat(cfg.Clusters[0].Servers(), cfg.Clusters[1].Servers()),
		func(s config.Server) bool { return !slices.Contains(nodes, s.Node) })
	failures := make([]error, len(servers))
	_ = each(servers, func(i int, server config.Server) error {
		try := func() (answered bool) {
			conn, err := database.Connect(ctx, server, "init")
			if failures[i] = err; err != nil {
				return false
			}
			defer database.Close(conn)
			failures[i] = work(conn, server, cfg.Cluster(server.Cluster).Node(server.Node))
			return failures[i] == nil || !conn.IsClosed()
		}
		for giveUp := time.Now().Add(restartPatience); !try() && time.Now().Before(giveUp); {
			if supervise.Pause(ctx, 200*time.Millisecond) != nil {
				break
			}
		}
		return nil
	})
	// A mistake is usually made on every server, and is told once.
	return cmp.Or(failures...)
}

// checkSafeguards refuses nodes that lack a safeguard which the configuration does not waive.
func checkSafeguards(ctx context.Context, cfg *config.Config, nodes []fleet.NodeName) error {
	if len(nodes) > 0 && cfg.Archive.URL == "" && !cfg.Waives(config.NoArchive) {
		return problem.New(problem.Refused, "cannot enrol the servers: there is no archive").
			WithDetail("Sync points could not be restored, and none from before a handoff could be read at all. Nothing was changed.").
			WithHint("Set archive.url. To do without, add %s to the list \"waive\" in %s.", config.NoArchive, cfg.Path)
	}
	return onServers(ctx, cfg, nodes, func(conn *pgx.Conn, server config.Server, node config.Node) error {
		found, err := database.Shortfalls(ctx, conn, server, node)
		for _, s := range found {
			refusal := problem.New(problem.Refused, "cannot enrol %q: %s", server.Name, s.Fact).
				WithDetail(`Nothing was changed. "tidemark doctor" lists all that is missing.`)
			if s.Waiver == "" {
				return refusal.WithHint("%s", s.Fix)
			} else if !cfg.Waives(s.Waiver) {
				return refusal.WithHint("%s To do without, add %s to the list \"waive\" in %s.", s.Fix, s.Waiver, cfg.Path)
			}
		}
		return err
	})
}

// checkEtcd refuses an etcd that lets any agent write any key. Without TLS every etcd does, and the operator has chosen that.
func checkEtcd(ctx context.Context, cfg *config.Config, s *store.Store) error {
	if cfg.TLS.Disabled || cfg.Waives(config.GuardedEtcd) {
		return nil
	}
	if guarded, err := s.Guarded(ctx); guarded || err != nil {
		return err
	}
	return problem.New(problem.Refused, "cannot begin a deployment: %s", store.UnguardedFact).WithDetail("Nothing was changed.").
		WithHint("%s To do without, add %s to the list \"waive\" in %s.", store.UnguardedFix, config.GuardedEtcd, cfg.Path)
}

// requireReplicas does at once what the agents keep doing, since a replica's agent may not be running yet.
func requireReplicas(ctx context.Context, cfg *config.Config, nodes []fleet.NodeName) error {
	return onServers(ctx, cfg, nodes, func(conn *pgx.Conn, _ config.Server, node config.Node) error {
		return database.RequireReplica(ctx, conn, len(node.Servers) > 1)
	})
}

// AwaitFences returns once no server of some nodes has its waiver. The caller has seen a sync point that covers them, so each
// needs a lease by now, and it ends the waivers that the agents have not.
func AwaitFences(ctx context.Context, cfg *config.Config, nodes []fleet.NodeName) error {
	ctx, cancel := context.WithTimeout(ctx, waiverPatience)
	defer cancel()
	return onServers(ctx, cfg, nodes, func(conn *pgx.Conn, server config.Server, _ config.Node) error {
		err := database.EndWaiver(ctx, conn)
		for waived := true; waived && err == nil; {
			if waived, err = database.Waived(ctx, conn); waived {
				err = supervise.Pause(ctx, 10*time.Millisecond)
			}
		}
		if err != nil {
			return problem.New(problem.Refused, "could not turn tidemark.require_enrolment on for %q: %w", server.Name, err).
				WithHint(`Replication is running. "tidemark doctor" says what keeps the setting off.`)
		}
		return nil
	})
}
