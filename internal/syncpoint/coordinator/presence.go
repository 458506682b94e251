package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const presenceTimeout = 10 * time.Second

// requirePresence asks a node's servers whether the agent that told us a secret is at work in one of them.
//
// Whoever has only an agent's TLS key could otherwise take the twin's stream, pass on the primary's word, and report as
// applied what is in no table. It is asked once a session, beside the session's own start, so it delays no sync point.
//
// A leader that is down, slow or full, or that turns the coordinator's login away, vouches for nobody: a thief can wait for
// that, or bring it about.
func (c *Coordinator) requirePresence(ctx context.Context, name fleet.NodeName, secret []byte) error {
	if c.Config == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	cfg := c.currentConfig()
	type answer struct {
		present, leader bool
		err             error
	}
	servers := cfg.Cluster(c.self.Cluster).Node(name).As(database.LeaseLogin).Servers
	answers := make(chan answer, len(servers))
	ask := func(server config.Server) (a answer) {
		conn, err := database.Connect(ctx, server, "coordinator")
		if err != nil {
			return answer{err: err}
		}
		defer database.Close(conn)
		a.err = conn.QueryRow(ctx, `SELECT tidemark.lease_sees_agent($1), NOT pg_is_in_recovery()`, secret).Scan(&a.present, &a.leader)
		return a
	}
	for _, server := range servers {
		go func() { answers <- ask(server) }()
	}
	var failures []error
	denied := false
	for range servers {
		a := <-answers
		if a.present && a.leader {
			return nil
		}
		denied = denied || a.err == nil && a.leader
		failures = append(failures, a.err)
	}
	err := errors.Join(failures...)
	if !denied && err != nil {
		return problem.New(problem.Unreachable, "cannot accept reports for node %q: its leader cannot be asked who sends them: %w", name, err).
			WithHint("This passes by itself after a restart. If it does not, let coordinator %q log in to that node's servers as %s.", c.self.Name, database.LeaseLogin)
	}
	return problem.New(problem.Forbidden, "cannot accept reports for node %q: their sender is not at work in its leader", name).
		WithHint("This passes by itself after a leader move. If it does not, the key of this node's agent may be in other hands.")
}
