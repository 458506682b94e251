package resolver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// backUpEvery is how often another server is looked at, and how long its own agent is given first.
const backUpEvery = 3 * time.Second

// BackUp finishes the transactions that the agent of env.Server has left prepared, until ctx ends. It is for the agent of
// another server of the same node. The backups of the lease keep a leader writable while its own agent is down, and writes
// would queue behind the locks of each abandoned transaction.
//
// It keeps no connection open, since there is almost never anything to do.
func BackUp(ctx context.Context, env Env) error {
	return supervise.Every(ctx, backUpEvery, func(ctx context.Context) error {
		if err := env.sweep(ctx); err != nil && ctx.Err() == nil {
			env.Log.Debug("could not finish another server's abandoned transactions", "server", env.Server.Name, "error", err)
		}
		return nil
	})
}

func (env Env) sweep(ctx context.Context) error {
	local, err := database.Connect(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(local)
	listed, err := list(ctx, local)
	if err != nil {
		return err
	}
	overdue := map[fleet.NodeName][]string{}
	for _, p := range listed {
		name, ours := homeOf(p.GID)
		if ours && p.Age >= backUpEvery && slices.Contains(env.Members, name) {
			overdue[name] = append(overdue[name], p.GID)
		}
	}
	if len(overdue) == 0 {
		return nil
	}
	// A replica lists them too, and so does a leader that has been replaced.
	if state, err := database.ReadState(ctx, local); err != nil || !state.Writable {
		return err
	}
	var failures []error
	for name, gids := range overdue {
		h := home{node: env.Cluster.Node(name)}
		decisions, err := h.resolve(ctx, gids)
		h.close()
		failures = append(failures, err)
		for _, d := range decisions {
			_, err := finish(ctx, local, d, env.Log)
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}
