package database

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// AgentConnections is the most that an agent needs to open to its server, on either side and during a copy.
func AgentConnections(agent config.Agent) int {
	lanes, _ := agent.ApplyRange()
	return lanes + 2*agent.CopyWorkers + 16
}

// forAdministrators is PostgreSQL's default reserve.
const forAdministrators = 3

// AmpleReserve is the least superuser_reserved_connections with which an agent may use all of its lanes.
func AmpleReserve(agent config.Agent) int {
	least, most := agent.ApplyRange()
	return forAdministrators + AgentConnections(agent) + most - least
}

// SpareLanes gives how many more connections than it needs an agent may apply changes on. They too must be reserved, since
// a batch that failed for want of one would fail again. PostgreSQL's default of three is left to administrators.
func SpareLanes(ctx context.Context, q Querier, agent config.Agent) (int, error) {
	var reserved int
	err := q.QueryRow(ctx, `SELECT current_setting('superuser_reserved_connections')::int`).Scan(&reserved)
	least, most := agent.ApplyRange()
	return min(max(reserved-forAdministrators-AgentConnections(agent), 0), most-least), err
}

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
