package enrol

import (
	"context"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/resync"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
)

// CheckBackup fails unless a server of the standby was started from a physical backup of its twin.
func CheckBackup(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server, role fleet.Role) error {
	twin := server
	twin.Cluster = role.Primary
	if err := database.CheckIdentity(ctx, conn, cfg.Deployment, twin); problem.From(err) != nil {
		return problem.New(problem.Refused, "cannot adopt server %q: it is not a backup of its twin", server.Name).
			WithDetail("It should be enrolled as %s/%s/%s.", cfg.Deployment, twin.Cluster, twin.Node).
			WithHint(`Take the backup from that node, after "tidemark init".`)
	} else if err != nil {
		return err
	}
	// A wrong conninfo would look the same, and adopting would then fence the primary. A lock is seen only by the server that holds it.
	leader, _, err := database.ConnectLeader(ctx, cfg.Cluster(role.Primary).Node(server.Node), "operator")
	if err != nil {
		return err
	}
	defer database.Close(leader)
	key, distinct := rand.Int64(), false
	if _, err := leader.Exec(ctx, `SELECT pg_advisory_lock($1)`, key); err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_xact_lock($1)`, key).Scan(&distinct); err != nil || distinct {
		return err
	}
	return problem.New(problem.WrongPeer, "cannot adopt server %q: it is the primary itself", server.Name).WithHint("Correct its conninfo.")
}

// Backup makes a server that CheckBackup has accepted the standby of its node. Its agent then resyncs it.
func Backup(ctx context.Context, conn *pgx.Conn, server config.Server, role fleet.Role) error {
	// Those that the primary went on to commit are part of the difference.
	rows, _ := conn.Query(ctx, `SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database = current_database()`)
	rollbacks, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for i := 0; err == nil && i < len(rollbacks); i++ {
		_, err = conn.Exec(ctx, rollbacks[i])
	}
	if err != nil {
		return err
	}
	statements := &pgx.Batch{}
	// take_side wants a later reign.
	statements.Queue(`UPDATE tidemark.node SET cluster = $1, reign = $2::bigint - 1`, server.Cluster, int64(role.Reign))
	statements.Queue(`SELECT tidemark.take_side('standby', $1)`, int64(role.Reign))
	for _, table := range []string{"reigns", "lost_writes", "forks", "abandoned", "decisions", "failed_changes"} { // the twin's own past
		statements.Queue(`DELETE FROM tidemark.` + table)
	}
	seed.QueueReset(statements)
	resync.QueueOrder(statements, "it starts from a backup of its twin")
	return conn.SendBatch(ctx, statements).Close()
}
