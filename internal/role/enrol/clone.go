package enrol

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Clone is a copy of one of the deployment's servers that is no part of it, such as a base backup that was started to
// rehearse a migration. It has its origin's enrolment, and no agent, so it is fenced.
type Clone struct {
	conn *pgx.Conn
}

// FindClone connects to a server and makes sure that the configuration does not list it, under any address. Releasing a
// listed server would make a second writable side, so a listed server that might be this one must answer. It changes
// nothing. The caller closes the result.
func FindClone(ctx context.Context, cfg *config.Config, conninfo string) (*Clone, error) {
	conn, err := database.Connect(ctx, config.Server{Name: "the clone", Conninfo: conninfo}, "release-clone")
	if err != nil {
		return nil, err
	}
	c := &Clone{conn}
	if err := c.checkUnlisted(ctx, cfg); err != nil {
		c.Close()
		return nil, err
	}
	if err := c.checkSide(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close drops the connection.
func (c *Clone) Close() { database.Close(c.conn) }

func (c *Clone) checkUnlisted(ctx context.Context, cfg *config.Config) error {
	if c.conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		return problem.New(problem.Refused, "cannot release this server: it is in recovery").WithHint("Promote the clone first.")
	}
	var origin string
	err := c.conn.QueryRow(ctx, `SELECT concat_ws('/', deployment, cluster, name) FROM tidemark.node`).Scan(&origin)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) && database.ServerError(err).Code != "42P01" {
		return err
	}
	// A lock that only this connection holds shows in pg_locks of this very server, and of no copy or replica of it.
	var token int32
	if err := c.conn.QueryRow(ctx, `
		SELECT token FROM (SELECT (random() * 2e9)::int AS token OFFSET 0) drawn,
			pg_advisory_lock(token, token)`).Scan(&token); err != nil {
		return err
	}
	var suspects []config.Server
	for _, cluster := range cfg.Clusters {
		for _, server := range cluster.Servers() {
			if origin == "" || origin == fmt.Sprintf("%s/%s/%s", cfg.Deployment, server.Cluster, server.Node) {
				suspects = append(suspects, server)
			}
		}
	}
	if len(suspects) == 0 {
		return problem.New(problem.Refused, "cannot release this server: it is enrolled as %s, which %s does not list", origin, cfg.Path).
			WithHint("Use the configuration of the deployment that it was copied from.")
	}
	return each(suspects, func(_ int, server config.Server) error {
		conn, err := database.Connect(ctx, server, "release-clone")
		if err != nil {
			return problem.New(problem.Refused, "cannot tell this server from %q, which does not answer", server.Name).WithDetail("%v", err).
				WithHint("Run this from where that server can be reached.")
		}
		defer database.Close(conn)
		var same bool
		if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = $1 AND objid = $1 AND objsubid = 2)`,
			uint32(token)).Scan(&same); err != nil || !same {
			return err
		}
		return problem.New(problem.Refused, "cannot release this server: it is %q of the deployment, and no clone", server.Name).
			WithHint(`"tidemark status" says why it is fenced. To take Tidemark out altogether, run "tidemark remove".`)
	})
}

// checkSide refuses a copy of a standby's server. Only a promotion makes that fit for writes: it settles the tables at a sync point,
// and sets the sequences, which until then stay where they were at the node's copy or last handoff.
func (c *Clone) checkSide(ctx context.Context) error {
	var standby bool
	err := c.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.node WHERE side = 'standby')`).Scan(&standby)
	if err != nil && database.ServerError(err).Code != "42P01" {
		return err
	}
	if !standby {
		return nil
	}
	return problem.New(problem.Refused, "cannot release this server: it is a copy of a standby's server").
		WithDetail("Its sequences are behind its rows, so they would repeat values, and it may be between two sync points. Nothing was changed.").
		WithHint(`Run "tidemark restore" for a copy that takes writes, or copy a server of the primary.`)
}

// Release makes the clone plain PostgreSQL that takes writes. It is safe to repeat.
func (c *Clone) Release(ctx context.Context) error {
	// The origin's replicas do not follow the clone, so every commit would wait for ever.
	if _, err := c.conn.Exec(ctx, `ALTER SYSTEM SET synchronous_standby_names = ''`); err != nil {
		return err
	}
	if err := database.Waive(ctx, c.conn); err != nil {
		return err
	}
	return release(ctx, c.conn)
}
