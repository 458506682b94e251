package resolver

import (
	"context"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// FinishDeposed ends every prepared transaction on a server of a former primary, as its home decided.
//
// No home there has a lease any more, so none can refuse a transaction, and none needs to: a commit that it does not show
// by now was never acknowledged. With discard, a transaction whose home does not answer is rolled back.
func FinishDeposed(ctx context.Context, local *pgx.Conn, cluster config.Cluster, discard bool, log *slog.Logger) error {
	listed, err := list(ctx, local)
	if err != nil {
		return err
	}
	for _, p := range listed {
		d, err := lookUp(ctx, cluster, p.GID)
		if err != nil && !discard {
			return problem.New(problem.Unreachable, "could not learn the outcome of %q from its home: %w", p.GID, err).
				WithHint(`Start that node. If it is gone for good, run "tidemark rejoin --discard-unreported".`)
		}
		if err := finish(ctx, local, d, log); err != nil {
			return err
		}
	}
	return nil
}

// lookUp reads a decision without making one. It gives a refusal if there is none, and also beside an error.
func lookUp(ctx context.Context, cluster config.Cluster, gid string) (decision, error) {
	refusal := decision{GID: gid}
	name, ours := homeOf(gid)
	node := cluster.Node(name)
	if !ours || len(node.Servers) == 0 {
		return refusal, nil
	}
	conn, _, err := database.ConnectLeader(ctx, node.As(database.PeerLogin), "rejoin")
	if err != nil {
		return refusal, err
	}
	defer database.Close(conn)
	rows, _ := conn.Query(ctx, `SELECT gid, ts, decider FROM tidemark.peer_decision($1)`, gid)
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[decision])
	if err != nil || len(found) == 0 {
		return refusal, err
	}
	return found[0], nil
}
