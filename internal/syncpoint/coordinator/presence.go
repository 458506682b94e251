package coordinator

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const presenceTimeout = 2 * time.Second

// requirePresence asks a node's servers whether the agent that told us a secret is at work in one of them.
//
// Whoever has only an agent's TLS key could otherwise take the twin's stream, pass on the primary's word, and report as
// applied what is in no table. It is asked once a session, beside the session's own start, so it delays no sync point.
//
// If none of the servers can be asked, the agent is believed. A coordinator that cannot log in to them must not stop
// replication, and a TLS key is not enough to bring that about.
func (c *Coordinator) requirePresence(ctx context.Context, name fleet.NodeName, secret []byte) error {
	if c.Config == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	cfg, err := c.Config.Reload() // the node or its leader may be new
	if err != nil {
		cfg = c.Config
	}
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
	denied := false
	for range servers {
		a := <-answers
		if a.present {
			return nil
		}
		denied = denied || a.err == nil && a.leader
		if a.err != nil {
			err = a.err
		}
	}
	if !denied {
		c.log.Warn("could not ask a node's leader whether its agent is the one at the barrier", "node", name, "error", err)
		return nil
	}
	return problem.New(problem.Forbidden, "cannot accept reports for node %q: their sender is not at work in its leader", name).
		WithHint("This passes by itself after a leader move. If it does not, the key of this node's agent may be in other hands.")
}
