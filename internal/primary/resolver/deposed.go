package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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

// Home is what etcd has on record for a node of the cluster.
type Home struct {
	// Leader is the one that was last admitted. Its Term is 0 if there is none.
	store.Leader
	// Asks says that its agent has answered the operator's present consent by asking for more. It will vouch for nothing meanwhile.
	Asks bool
}

// Admitted reads that.
type Admitted func(context.Context, fleet.NodeName) (Home, error)

// ErrNeedsGuess says that a home may have lost its decision, and that waiting will not bring it back.
var ErrNeedsGuess = errors.New("its home shows no commit, but its disk may lack one")

// FinishDeposed ends every prepared transaction on a server of a former primary, as its home decided. It gathers the evidence, and
// lookUp says what follows from it.
//
// No home there has a lease any more to show that it speaks for its node. So only the server that was last admitted as the
// home's leader is asked, which admitted names. discard is the operator's consent to a guess.
func FinishDeposed(ctx context.Context, local *pgx.Conn, cluster config.Cluster, role fleet.Role, admitted Admitted, discard bool, log *slog.Logger) error {
	listed, err := list(ctx, local)
	if err != nil || len(listed) == 0 {
		return err
	}
	h := formerHomes{cluster: cluster, role: role, admitted: admitted, consent: discard, giveUp: time.Now().Add(vouchPatience)}
	if err := local.QueryRow(ctx, `SELECT reign FROM tidemark.node`).Scan(&h.reign); err != nil {
		return err
	}
	for _, p := range listed {
		d, v, err := h.awaitVerdict(ctx, p.GID)
		if err != nil {
			return err
		}
		if v == guess {
			// The home may end up with the other outcome. The note comes first, so that no crash can leave a guess unrecorded.
			if _, err := local.Exec(ctx, `UPDATE tidemark.node SET guessed_in = reign`); err != nil {
				return err
			}
			log.Warn("ending a prepared transaction whose outcome is unknown; the report of lost writes may have half of it", "gid", p.GID)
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

const (
	// settleTimeout is how long a home may take to make its answer durable. One whose replica is down never does.
	settleTimeout = 20 * time.Second
	// vouchPatience is how long the homes' agents, which step down at the same time, may take to check their disks.
	vouchPatience = 20 * time.Second
	askAgainAfter = 100 * time.Millisecond
)

// formerHomes are the nodes of a former primary, as one of them sees the others.
type formerHomes struct {
	cluster  config.Cluster
	role     fleet.Role
	admitted Admitted
	consent  bool
	reign    fleet.Epoch // in which our transactions were prepared
	giveUp   time.Time   // on agents that have not vouched for their disks
}

// awaitVerdict gives what the home shows, and the verdict by which the transaction may end so. It fails if it has to stay prepared.
func (h formerHomes) awaitVerdict(ctx context.Context, gid string) (decision, verdict, error) {
	for {
		e, d, failure := h.gather(ctx, gid)
		v := lookUp(e)
		switch {
		case v == askOperator:
			return d, v, fmt.Errorf("could not learn the outcome of %q: %w", gid, ErrNeedsGuess)
		case v != wait:
			return d, v, nil
		case failure == nil && e.patient:
			if err := supervise.Pause(ctx, askAgainAfter); err != nil {
				return d, v, err
			}
			continue
		case failure == nil:
			failure = errors.New("it shows no commit, but its agent has not found its disk to be complete")
		}
		return d, v, problem.New(problem.Unreachable, "could not learn the outcome of %q from its home: %w", gid, failure).
			WithHint(`Start that node with its own disk, its agent, and its replica if it has one. If it is gone for good, run "tidemark rejoin --discard-unreported".`)
	}
}

// gather finds out what can be known of a transaction. d is what its home shows, or else a refusal. failure says why the home
// has not settled it.
func (h formerHomes) gather(ctx context.Context, gid string) (e evidence, d decision, failure error) {
	d = decision{GID: gid}
	e = evidence{consent: h.consent, patient: time.Now().Before(h.giveUp)}
	name, ours := homeOf(gid)
	node := h.cluster.Node(name)
	// "tidemark retire" lets a node go only once a sync point has passed its last commit, and so every part that it has decided has ended.
	_, retired := h.role.Keepers[name]
	switch {
	case !ours || retired:
		return e, d, nil
	case slices.Contains(h.role.Nodes, name):
		e.home = member
	case len(node.Servers) > 0 || slices.Contains(h.role.Dropped, name) || slices.Contains(h.role.EarlierLoss.Dropped, name):
		e.home = outsider
	default:
		return e, d, nil
	}
	if len(node.Servers) == 0 {
		return e, d, fmt.Errorf("the configuration does not list node %q: put it back", name)
	}
	home, failure := h.admitted(ctx, name)
	if failure != nil {
		return e, d, failure
	}
	d, known, failure := settleAtHome(ctx, node, home.Leader, gid)
	e.showsCommit, e.settled, e.disk = d.Timestamp != nil, failure == nil, diskStateOf(known, h.reign)
	if home.Asks && !h.consent && e.disk != complete {
		e.disk, e.patient = lacking, false
	}
	return e, d, failure
}

// settleAtHome has the home settle a transaction, since a plain read would miss a commit that still waits for the home's replica, and
// believe one that the replica lacks. Beside an error it gives what the home shows, or else a refusal.
// known is what tidemark.peer_settle says of the home's disk.
func settleAtHome(ctx context.Context, node config.Node, admitted store.Leader, gid string) (d decision, known int64, err error) {
	conn, err := connectAdmitted(ctx, node, admitted)
	if err != nil {
		return decision{GID: gid}, 0, err
	}
	defer database.Close(conn)
	// The read comes first, because a question that times out takes the connection with it.
	d, err = readDecision(ctx, conn, gid)
	if err != nil {
		return d, 0, err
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
	return settled, known, nil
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
func connectAdmitted(ctx context.Context, node config.Node, leader store.Leader) (*pgx.Conn, error) {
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
