// Package resolver finishes cross-node transactions whose client has gone.
//
// A prepared transaction holds back its node's marks, and so every sync point. The resolver never decides anything: it
// asks the transaction's home, which either has committed it or now refuses to for good. So it is safe to ask too early,
// twice, or beside a client that is only slow. That client is told to retry.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// A live client finishes in milliseconds. Shorter would refuse those that wait for a lock on the home.
	abandonedAfter = time.Second
	// How often prepared transactions are listed: as a rule, and while a switchover waits for them.
	listEvery, drainEvery = 200 * time.Millisecond, 5 * time.Millisecond
	// ForgetEvery is how often old decisions are dropped. Each time, every primary node reads the head from etcd.
	ForgetEvery = 5 * time.Second
	// A decision outlasts its sync point by this much, so that a client which uses its identifier again so soon is refused.
	keepDecisionsFor = 10 * time.Second
	// A home that says nothing for this long is given up, and its other servers are tried.
	answerTimeout = 2 * time.Second
	// An idle connection to a home is closed, or every node would keep one to every other.
	hangUpAfter = 10 * time.Second
)

// Env is what a resolver works with.
type Env struct {
	// Server is a leader on the primary side, and Cluster is its cluster.
	Server  config.Server
	Cluster config.Cluster
	// Members are the nodes of the role record that the resolver was started for. CurrentMembers asks etcd for them anew.
	// A retired node is not among them: all that it decided was finished everywhere before it left.
	Members        []fleet.NodeName
	CurrentMembers func(context.Context) ([]fleet.NodeName, error)
	// Draining makes it finish every prepared transaction at once, as soon as the server refuses new writes.
	Draining bool
	// Published gives the U of a sync point that has been published, or 0.
	Published func(context.Context) (fleet.Timestamp, error)
	Log       *slog.Logger
}

// Run works until ctx ends. It outlasts failures of any server.
func Run(ctx context.Context, env Env) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return supervise.Retry(ctx, env.Log, "the resolver", env.watch) })
	group.Go(func() error { return supervise.Retry(ctx, env.Log, "forgetting old decisions", env.forget) })
	return group.Wait()
}

// watch hands overdue transactions to one worker for each home, so that a home that is down delays only its own.
func (env Env) watch(ctx context.Context) error {
	conn, err := database.Connect(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(conn)

	period, grace := listEvery, abandonedAfter
	if env.Draining {
		period = drainEvery
	}
	var workers errgroup.Group
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queues := map[fleet.NodeName]chan []string{}
	var waiting ages
	return supervise.Every(ctx, period, func(ctx context.Context) error {
		// Until then, clients are still at work, and asking their homes would refuse them.
		if env.Draining && grace != 0 {
			if state, err := database.ReadState(ctx, conn); err == nil && !state.Writable {
				grace = 0
			}
		}
		listed, err := list(ctx, conn)
		if err != nil {
			return err
		}
		overdue := map[fleet.NodeName][]string{}
		for _, gid := range waiting.overdue(listed, time.Now(), grace) {
			name, ours := homeOf(gid)
			if !ours {
				continue
			}
			if !slices.Contains(env.Members, name) {
				name = "" // clients choose these names, so they share one worker
			}
			overdue[name] = append(overdue[name], gid)
		}
		for name, gids := range overdue {
			queue, ok := queues[name]
			if !ok {
				queue = make(chan []string)
				queues[name] = queue
				workers.Go(func() error {
					return supervise.Retry(ctx, env.Log, "resolving", func(ctx context.Context) error { return env.serve(ctx, name, queue) })
				})
				// The worker is not listening yet.
				select {
				case queue <- gids:
				case <-ctx.Done():
				}
				continue
			}
			select {
			case queue <- gids:
			default: // it is busy, and the next listing will have them again
			}
		}
		return nil
	})
}

// serve finishes the transactions of one home. It returns when it has been idle for a while.
func (env Env) serve(ctx context.Context, name fleet.NodeName, queue <-chan []string) error {
	var gids []string
	select {
	case <-ctx.Done():
		return nil
	case gids = <-queue:
	}
	if name == "" {
		return env.refuseStrays(ctx, gids)
	}
	if len(env.Cluster.Node(name).Servers) == 0 {
		return problem.New(problem.BadConfig, "cannot resolve prepared transaction %q: this agent's configuration lacks node %q", gids[0], name).
			WithHint("Give the agent the deployment's current file, and restart it.")
	}
	local, err := database.Connect(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(local)
	h := home{node: env.Cluster.Node(name)}
	defer h.close()
	for {
		decisions, err := h.resolve(ctx, gids)
		if err != nil {
			return err
		}
		var failures []error
		for _, d := range decisions {
			err := finish(ctx, local, d, env.Log)
			if err == nil && !env.Draining {
				env.Log.Info("finished an abandoned transaction", "gid", d.GID, "decided", d.Timestamp != nil)
			}
			failures = append(failures, err)
		}
		if err := errors.Join(failures...); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(hangUpAfter):
			return nil
		case gids = <-queue:
		}
	}
}

// refuseStrays rolls back the transactions whose home is not a member: it has been retired, or there is no such node. No
// member will decide them, because each answers only to its own name.
func (env Env) refuseStrays(ctx context.Context, gids []string) error {
	// Read after the transactions were listed, so a home that had joined before their PREPARE is in it.
	members, err := env.CurrentMembers(ctx)
	if err != nil {
		return err
	}
	local, err := database.Connect(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(local)
	var failures []error
	for _, gid := range gids {
		if name, _ := homeOf(gid); !slices.Contains(members, name) {
			env.Log.Warn("rolling back a prepared transaction whose home is not a member", "gid", gid)
			failures = append(failures, finish(ctx, local, decision{GID: gid}, env.Log))
		}
	}
	return errors.Join(failures...)
}

// list gives the prepared transactions, sorted by their identifiers.
func list(ctx context.Context, conn *pgx.Conn) ([]prepared, error) {
	rows, _ := conn.Query(ctx, `
		SELECT gid, clock_timestamp() - prepared FROM pg_prepared_xacts WHERE database = current_database() ORDER BY gid`)
	listed, err := pgx.CollectRows(rows, pgx.RowToStructByPos[prepared])
	if err != nil {
		return nil, fmt.Errorf("could not list prepared transactions: %w", err)
	}
	return listed, nil
}

// forget drops the decisions that nobody can need: no node is still prepared below a published U.
func (env Env) forget(ctx context.Context) error {
	conn, err := database.ConnectUnsynced(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var forgotten fleet.Timestamp
	return supervise.Every(ctx, ForgetEvery, func(ctx context.Context) error {
		u, err := env.Published(ctx)
		if err != nil || u <= forgotten {
			return err
		}
		forgotten = u
		_, err = conn.Exec(ctx, `SELECT tidemark.forget_decisions($1)`, int64(u)-keepDecisionsFor.Microseconds())
		return err
	})
}
