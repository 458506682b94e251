package database

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// AgentConnections is the most that an agent opens to its server, on either side and during a copy.
func AgentConnections(agent config.Agent) int { return agent.ApplyWorkers + 2*agent.CopyWorkers + 16 }

// ReserveFix gives the statements that reserve an agent's connections and leave applications as many as they have.
func ReserveFix(agent config.Agent, maxConnections, reserved int) string {
	need := AgentConnections(agent)
	return fmt.Sprintf("ALTER SYSTEM SET superuser_reserved_connections = %d; ALTER SYSTEM SET max_connections = %d; then restart.",
		need, maxConnections-reserved+need)
}

// CheckReserve fails unless PostgreSQL keeps enough connections back for an agent. Without them a pool that takes every free
// connection keeps a restarted agent out, and the node then loses its lease and cannot take part in a handoff.
func CheckReserve(ctx context.Context, q Querier, agent config.Agent, server config.Server) error {
	var all, reserved int
	err := q.QueryRow(ctx, `SELECT current_setting('max_connections')::int, current_setting('superuser_reserved_connections')::int`).Scan(&all, &reserved)
	if err != nil || reserved >= AgentConnections(agent) {
		return err
	}
	return problem.New(problem.Refused, "cannot enrol %q: it reserves %d connections for superusers, and its agent may need %d",
		server.Name, reserved, AgentConnections(agent)).
		WithDetail("An application that fills max_connections would keep the agent out, and writes would stop.").
		WithHint("%s", ReserveFix(agent, all, reserved))
}
