package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Admitted gives the leader that etcd has on record for a node of the cluster. Its Term is 0 if there is none.
type Admitted func(context.Context, fleet.NodeName) (store.Leader, error)

// FinishDeposed ends every prepared transaction on a server of a former primary, as its home decided.
//
// No home there has a lease any more to show that it speaks for its node. So only the server that was last admitted as the
// home's leader is asked, which admitted names.
// A member's refusal counts only once its agent has called VouchForDecisions, since its disk may be an old one.
// With discard, a transaction whose home does not answer is rolled back.
func FinishDeposed(ctx context.Context, local *pgx.Conn, cluster config.Cluster, role fleet.Role, admitted Admitted, discard bool, log *slog.Logger) error {
	listed, err := list(ctx, local)
	if err != nil {
		return err
	}
	giveUp := time.Now().Add(vouchPatience)
	for _, p := range listed {
		d, known, err := lookUp(ctx, cluster, role, admitted, p.GID)
		for errors.Is(err, errUnvouched) && time.Now().Before(giveUp) {
			if err := supervise.Pause(ctx, askAgainAfter); err != nil {
				return err
			}
			d, known, err = lookUp(ctx, cluster, role, admitted, p.GID)
		}
		if err != nil && !discard {
			return problem.New(problem.Unreachable, "could not learn the outcome of %q from its home: %w", p.GID, err).
				WithHint(`Start that node with its own disk, its agent, and its replica if it has one. If it is gone for good, run "tidemark rejoin --discard-unreported".`)
		}
		// A commit that the home could not make durable may yet be lost with its leader.
		if d.Timestamp == nil || err != nil {
			if err := noteGuess(ctx, local, p.GID, known, log); err != nil {
				return err
			}
		}
		if _, err := finish(ctx, local, d, log); err != nil {
			return err
		}
	}
	return nil
}

// VouchForDecisions lets a former primary's server give refusals that others believe, until it restarts. The caller has found that its disk
// holds all that the node acknowledged.
func VouchForDecisions(ctx context.Context, local *pgx.Conn) error {
	_, err := local.Exec(ctx, `
		INSERT INTO tidemark.resuming SELECT tidemark.incarnation(), 0
		 WHERE NOT EXISTS (SELECT FROM tidemark.resuming WHERE incarnation = tidemark.incarnation())`)
	return err
}

// HasGuessed reports whether a node has ended a part, of the last reign that it led, without knowing what the home had decided.
// It may then lack half of a transaction that the home holds.
func HasGuessed(ctx context.Context, q database.Querier) (guessed bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT guessed_in >= CASE WHEN side = 'primary' THEN reign ELSE (SELECT coalesce(max(r.reign), 1) FROM tidemark.reigns r WHERE pin IS NOT NULL) END
		FROM tidemark.node`).Scan(&guessed)
	return guessed, err
}

// noteGuess comes before the end of a transaction whose home can speak only for the reigns through known. If ours is not among them,
// the home may end up with the other outcome. So the node notes that its tables and its report of lost writes may have half of it.
func noteGuess(ctx context.Context, local *pgx.Conn, gid string, known int64, log *slog.Logger) error {
	noted, err := local.Exec(ctx, `UPDATE tidemark.node SET guessed_in = reign WHERE reign > $1`, known)
	if noted.RowsAffected() > 0 {
		log.Warn("ending a prepared transaction whose outcome is unknown; the report of lost writes may have half of it", "gid", gid)
	}
	return err
}

const (
	// settleTimeout is how long a home may take to make its answer durable. One whose replica is down never does.
	settleTimeout = 20 * time.Second
	// vouchPatience is how long the homes' agents, which step down at the same time, may take to check their disks.
	vouchPatience = 20 * time.Second
	askAgainAfter = 100 * time.Millisecond
)

var errUnvouched = errors.New("it shows no commit, but its agent has not found its disk to be complete")

// lookUp has the home settle a transaction, since a plain read would miss a commit that still waits for the home's replica, and
// believe one that the replica lacks. Beside an error it gives what the home shows, or else a refusal.
// known is the last reign of which the home has all decisions.
func lookUp(ctx context.Context, cluster config.Cluster, role fleet.Role, admitted Admitted, gid string) (d decision, known int64, err error) {
	refusal := decision{GID: gid}
	name, ours := homeOf(gid)
	node := cluster.Node(name)
	member := slices.Contains(role.Nodes, name)
	dropped := slices.Contains(role.Dropped, name) || slices.Contains(role.EarlierLoss.Dropped, name)
	if ours && len(node.Servers) == 0 && (member || dropped) {
		return refusal, 0, fmt.Errorf("the configuration does not list node %q: put it back", name)
	}
	if !ours || len(node.Servers) == 0 {
		return refusal, math.MaxInt64, nil
	}
	conn, err := connectAdmitted(ctx, node, admitted)
	if err != nil {
		return refusal, 0, err
	}
	defer database.Close(conn)
	// The read comes first, because a question that times out takes the connection with it.
	d, err = readDecision(ctx, conn, gid)
	if err != nil {
		return refusal, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := conn.QueryRow(ctx, `SELECT tidemark.peer_settle($1)`, pgx.QueryExecModeExec, gid).Scan(&known); err != nil {
		return d, 0, err
	}
	settled, err := readDecision(ctx, conn, gid)
	if err != nil {
		return d, 0, err
	}
	if known < 0 && member && settled.Timestamp == nil {
		return settled, 0, errUnvouched
	}
	if known < 0 && dropped {
		return settled, 0, nil // it has no agent at work that could vouch for it
	}
	return settled, max(known, -known), nil // any other former member was sealed before it left
}

// readDecision gives a refusal if the home shows no decision.
func readDecision(ctx context.Context, conn *pgx.Conn, gid string) (decision, error) {
	found, err := readDecisions(ctx, conn, []string{gid})
	if err != nil || len(found) == 0 {
		return decision{GID: gid}, err
	}
	return found[0], nil
}

// connectAdmitted finds the leader that etcd has on record, or else the newest that has been promoted since. A leader that was
// replaced may still be running, and lacks the decisions of its successor. Its timeline is the lower one.
func connectAdmitted(ctx context.Context, node config.Node, admitted Admitted) (*pgx.Conn, error) {
	leader, err := admitted(ctx, node.Name)
	if err != nil {
		return nil, err
	}
	var failures []error
	var best config.Server
	highest := leader.Timeline
	for _, server := range node.As(database.PeerLogin).Servers {
		timeline, err := timelineOf(ctx, server)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		if timeline == leader.Timeline && server.Name == leader.Server {
			return database.Connect(ctx, server, "rejoin")
		}
		if timeline > highest {
			best = server
			highest = timeline
		}
	}
	if highest == leader.Timeline {
		return nil, errors.Join(fmt.Errorf("the leader of node %q does not answer", node.Name), errors.Join(failures...))
	}
	return database.Connect(ctx, best, "rejoin")
}

// timelineOf fails for a replica.
func timelineOf(ctx context.Context, server config.Server) (timeline uint32, err error) {
	conn, err := database.Connect(ctx, server, "rejoin")
	if err != nil {
		return 0, err
	}
	defer database.Close(conn)
	err = conn.QueryRow(ctx, `SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint`).Scan(&timeline)
	return timeline, err
}
