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
	// Retired nodes are not asked. All that they decided was finished everywhere before they left.
	Retired []fleet.NodeName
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
		rows, _ := conn.Query(ctx, `
			SELECT gid, clock_timestamp() - prepared FROM pg_prepared_xacts WHERE database = current_database() ORDER BY gid`)
		listed, err := pgx.CollectRows(rows, pgx.RowToStructByPos[prepared])
		if err != nil {
			return fmt.Errorf("could not list prepared transactions: %w", err)
		}
		overdue := map[fleet.NodeName][]string{}
		for _, gid := range waiting.overdue(listed, time.Now(), grace) {
			name, ours := homeOf(gid)
			if !ours {
				continue
			}
			if len(env.Cluster.Node(name).Servers) == 0 && !slices.Contains(env.Retired, name) {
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
		return problem.New(problem.Refused, "cannot resolve prepared transaction %q: its home is not a node of this cluster", gids[0]).
			WithDetail("It holds back every sync point.").
			WithHint("Add the node to the configuration. If there is no such node, end the transaction with ROLLBACK PREPARED.")
	}
	local, err := database.Connect(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(local)
	h := home{node: env.Cluster.Node(name), retired: slices.Contains(env.Retired, name)}
	defer h.close()
	for {
		decisions, err := h.resolve(ctx, gids)
		if err != nil {
			return err
		}
		var failures []error
		for _, d := range decisions {
			failures = append(failures, env.finish(ctx, local, d))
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

func (env Env) finish(ctx context.Context, local *pgx.Conn, d decision) error {
	err := checkDecider(ctx, local, d)
	if err != nil {
		return err
	}
	if d.Timestamp != nil {
		_, err = local.Exec(ctx, "COMMIT PREPARED $1", pgx.QueryExecModeSimpleProtocol, fmt.Sprintf("%s@%d", d.GID, *d.Timestamp))
	} else {
		_, err = local.Exec(ctx, "ROLLBACK PREPARED $1", pgx.QueryExecModeSimpleProtocol, d.GID)
	}
	const gone, busy, tooEarly = "42704", "55000", "22023"
	switch database.ServerError(err).Code {
	case gone, busy: // its client got there first
		return nil
	case tooEarly:
		return problem.New(problem.Refused, "cannot commit %q at the timestamp that its home chose: %w", d.GID, err).
			WithDetail("Its client did not pass this node's clock to tidemark.decide(). It holds back every sync point.").
			WithHint("Fix the client. Then, with tidemark.internal on, run COMMIT PREPARED with no timestamp. " +
				"Sync points between the two timestamps will hold only part of it.")
	}
	if err != nil {
		return fmt.Errorf("could not finish %q: %w", d.GID, err)
	}
	if !env.Draining {
		env.Log.Info("finished an abandoned transaction", "gid", d.GID, "committed", d.Timestamp != nil)
	}
	return nil
}

// checkDecider fails if the home was committed by another role than the one that prepared here. That is an intruder, whose
// word must not commit this part, or a client with two roles, whose part must not be rolled back. We cannot tell which.
func checkDecider(ctx context.Context, local *pgx.Conn, d decision) error {
	if d.Decider == nil {
		return nil
	}
	var owner string
	err := local.QueryRow(ctx, `SELECT coalesce(owner, '') FROM pg_prepared_xacts WHERE gid = $1`, d.GID).Scan(&owner)
	switch {
	case errors.Is(err, pgx.ErrNoRows): // its client got there first
		return nil
	case err != nil || owner == *d.Decider:
		return err
	}
	return problem.New(problem.Refused, "cannot finish %q: role %q prepared it, but role %q decided it", d.GID, owner, *d.Decider).
		WithDetail("It holds back every sync point.").
		WithHint("If both roles are one client's, run COMMIT PREPARED '%s@%d', and give that client one role on all nodes. "+
			"Otherwise the decision is forged: run ROLLBACK PREPARED.", d.GID, *d.Timestamp)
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
		_, err = conn.Exec(ctx, `SELECT tidemark.forget_decisions($1)`, int64(u))
		return err
	})
}
