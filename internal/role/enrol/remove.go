package enrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// Removal takes a deployment out of service, and leaves its primary as plain PostgreSQL.
//
// A primary without a fence can be written to for ever, so no standby may be able to open afterwards. Hence the order:
//
//  1. The role record is emptied of members. From then on no node gets a lease, whatever handoff is tried. The servers
//     store that record too, so that an etcd which is lost or restored afterwards cannot revive the deployment.
//  2. The primary's nodes are released, well within the leases that they still hold, so writes do not stop.
//  3. The standby's nodes settle at the last sync point, and stay fenced.
//  4. The agents archive the last sync points. This comes after the release, so that an archive which is away costs no writes.
//  5. The deployment is erased from etcd, which ends the archivers.
//
// etcd's word that this cluster is the primary is not enough for step 2. See proveReign and requireWholeDisks.
//
// If it stops half way, it can be run again.
type Removal struct {
	Role fleet.Role
	// AcceptUnarchived consents to sync points that can never be restored.
	AcceptUnarchived bool
	// DiscardUnreported consents to commits that a failover has lost, and that no rejoin will ever list.
	DiscardUnreported bool
	// WithoutStandby, if it is set, is the operator's word that the standby's nodes which do not answer will never be promoted. It
	// is called if there are any, and may still refuse.
	WithoutStandby func() error

	config    *config.Config
	store     *store.Store
	transport *transport.Transport
	// Each of nodes has its leader in servers, and a connection to that in primaries.
	nodes     []config.Node
	servers   []config.Server
	primaries []*pgx.Conn
}

// PlanRemoval connects to every node of the primary, and changes nothing. The caller closes the result.
func PlanRemoval(ctx context.Context, cfg *config.Config, s *store.Store, t *transport.Transport) (*Removal, error) {
	role, err := s.Role(ctx)
	if err != nil {
		return nil, err
	}
	if err := requireCurrentEtcd(ctx, cfg, s); err != nil {
		return nil, err
	}
	if role.Phase != fleet.Open {
		return nil, problem.New(problem.Refused, "cannot remove Tidemark during a handoff").WithHint("Try again when it has ended.")
	}
	nodes := slices.DeleteFunc(slices.Clone(cfg.Cluster(role.Primary).Nodes), func(n config.Node) bool { return slices.Contains(role.Retired, n.Name) })
	if i := slices.IndexFunc(role.Nodes, func(n fleet.NodeName) bool { return cfg.Cluster(role.Primary).Node(n).Name == "" }); i >= 0 {
		return nil, problem.New(problem.BadConfig, "cannot find node %q in %s, so it would stay fenced", role.Nodes[i], cfg.Path).
			WithHint("Use the deployment's current file.")
	}
	r := &Removal{Role: role, config: cfg, store: s, transport: t, nodes: nodes, servers: make([]config.Server, len(nodes)), primaries: make([]*pgx.Conn, len(nodes))}
	if err := each(nodes, func(i int, node config.Node) (err error) {
		r.primaries[i], r.servers[i], err = r.connectPrimary(ctx, node)
		return err
	}); err != nil {
		r.Close()
		return nil, err
	}
	if _, err := r.proveReign(ctx); err != nil {
		r.Close()
		return nil, err
	}
	if err := r.requireWholeDisks(ctx); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// connectPrimary takes the leader that etcd has admitted. A deposed one must keep its fence.
func (r *Removal) connectPrimary(ctx context.Context, node config.Node) (*pgx.Conn, config.Server, error) {
	leader, err := r.store.Leader(ctx, r.Role.Primary, node.Name)
	if err != nil {
		return nil, config.Server{}, err
	}
	servers := node.Servers
	if admitted := slices.DeleteFunc(slices.Clone(node.Servers), func(s config.Server) bool { return s.Name != leader.Server }); len(admitted) > 0 {
		node.Servers = admitted
	}
	conn, server, err := database.ConnectLeader(ctx, node, "remove")
	if err != nil && r.Role.Removed() {
		node.Servers = servers
		return r.connectReleased(ctx, node, err)
	} else if err != nil {
		return nil, config.Server{}, err
	}
	if err = database.CheckIdentity(ctx, conn, r.config.Deployment, server); problem.Has(err, database.NotEnrolled) {
		return conn, server, nil
	} else if err != nil {
		return conn, server, err
	}
	state, err := database.ReadState(ctx, conn)
	if err == nil && (state.Side != fleet.Primary || state.Reign != r.Role.Reign) {
		err = problem.New(problem.Refused, "cannot release %q: it has not finished the last handoff", server.Name).
			WithHint(`Start its agent, and wait until "tidemark status" shows it writable.`)
	}
	return conn, server, err
}

// connectReleased finds the successor of a leader that has gone since the removal began. etcd admits none any more, so nothing shows that
// it has all of its node's commits. It is therefore taken only if it has no fence left to lift. gone is why the admitted leader is not used.
func (r *Removal) connectReleased(ctx context.Context, node config.Node, gone error) (*pgx.Conn, config.Server, error) {
	for _, server := range node.Servers {
		conn, _, err := database.ConnectLeader(ctx, config.Node{Name: node.Name, Servers: []config.Server{server}}, "remove")
		if err != nil {
			continue
		}
		if problem.Has(database.CheckIdentity(ctx, conn, r.config.Deployment, server), database.NotEnrolled) {
			if waived, err := database.Waived(ctx, conn); err != nil || waived {
				return conn, server, err
			}
		}
		database.Close(conn)
		gone = problem.New(problem.Refused, "cannot release %q: it was not the leader of node %q when the removal began, and is still fenced", server.Name, node.Name).
			WithHint("Bring back the former leader. If this server has replaced it and has all its commits, release it by hand as in docs/runbooks/remove.md, and run this again.")
	}
	return nil, config.Server{}, gone
}

// RequireConsent refuses a removal that would give up what the operator has not agreed to. It changes nothing.
// A removal that has begun has asked already.
func (r *Removal) RequireConsent(ctx context.Context) error {
	if r.Role.Removed() {
		return nil
	}
	head, err := r.store.Head(ctx)
	if err != nil {
		return err
	}
	if r.Role.AwaitsRejoin(head) && !r.DiscardUnreported {
		return problem.New(rejoin.Unreported, "cannot remove Tidemark: %q has not rejoined since the failover, and may hold commits that nothing has listed", r.Role.Standby).
			WithDetail("After a removal no command could list them. Nothing was changed.").
			WithHint(`Run "tidemark rejoin --lost-writes FILE" first. If it cannot rejoin, save what you need with %s, and pass --discard-unreported.`, database.StaleDump)
	}
	return nil
}

// Close drops the connections.
func (r *Removal) Close() {
	for _, conn := range r.primaries {
		if conn != nil {
			database.Close(conn)
		}
	}
}

// Run carries the removal out. leftovers says what could not be done on the standby.
// It calls waiting if it has to wait for the archive.
func (r *Removal) Run(ctx context.Context, waiting func()) (head fleet.Marker, leftovers, err error) {
	if err := each(r.primaries, func(_ int, conn *pgx.Conn) error { return awaitPrepared(ctx, conn) }); err != nil {
		return head, nil, err
	}
	if err := r.requireStandby(ctx); err != nil {
		return head, nil, err
	}
	// The operator may have been long in answering.
	if err := r.RequireConsent(ctx); err != nil {
		return head, nil, err
	}
	if err := r.requireWholeDisks(ctx); err != nil {
		return head, nil, err
	}
	if _, err := r.proveReign(ctx); err != nil {
		return head, nil, err
	}
	// Before anything that starts the leases running out.
	if err := each(r.primaries, func(_ int, conn *pgx.Conn) error { return database.Waive(ctx, conn) }); err != nil {
		return head, nil, err
	}
	now, err := r.store.SwapRole(ctx, r.emptied())
	if err != nil {
		return head, nil, err
	}
	if len(now.Nodes) > 0 || now.Epoch != r.Role.Epoch || now.Phase != fleet.Open {
		return head, nil, problem.New(problem.Superseded, "could not remove Tidemark: the role record changed meanwhile").
			WithHint(`Look at "tidemark status", and run this again.`)
	}
	proofs, err := r.proveReign(ctx)
	if err != nil {
		return head, nil, err
	}
	r.announce(ctx)
	if err := each(r.primaries, func(i int, conn *pgx.Conn) error { return releaseOnProof(ctx, conn, proofs[i]) }); err != nil {
		return head, nil, problem.New(problem.Unreachable, "could not release every node of %s: %w", r.Role.Primary, err).
			WithHint("Run this again at once: those nodes refuse writes until then.")
	}
	// An agent ends a waiver until it hears of the removal, and a replica's does not see this command's connection.
	if err := each(r.primaries, func(_ int, conn *pgx.Conn) error { return database.Waive(ctx, conn) }); err != nil {
		return head, nil, err
	}
	r.waiveOnReplicas(ctx)
	if head, err = r.store.Head(ctx); err != nil {
		return head, nil, err
	}
	standby, err := r.store.Admitted(ctx, r.config.Cluster(r.Role.Standby))
	if err != nil {
		return head, nil, err
	}
	// A retired node stays at its own last sync point.
	members := slices.DeleteFunc(standby.Nodes, func(n config.Node) bool { return slices.Contains(r.Role.Retired, n.Name) })
	leftovers = each(members, func(_ int, node config.Node) error { return r.retire(ctx, node, head) })
	if !r.AcceptUnarchived {
		if err := r.awaitArchive(ctx, head, waiting); err != nil {
			return head, leftovers, err
		}
	}
	return head, leftovers, r.store.Erase(ctx, now, head)
}

// requireStandby refuses to begin while a node of the standby cannot be told. Its servers would follow an etcd that was restored from
// before the removal, and could then be promoted. A removal that has begun has no members left to ask, and is never held up.
func (r *Removal) requireStandby(ctx context.Context) error {
	err := each(r.Role.Nodes, func(_ int, node fleet.NodeName) error {
		// Whichever server leads the node will do, since etcd admits no new one during a removal.
		conn, _, err := database.ConnectLeader(ctx, r.config.Cluster(r.Role.Standby).Node(node), "remove")
		if err == nil {
			database.Close(conn)
		}
		return err
	})
	if err == nil {
		return nil
	}
	if r.WithoutStandby != nil {
		return r.WithoutStandby()
	}
	return problem.New(problem.Refused, "cannot remove Tidemark: not every node of %q answers, so it would not know that it must never be promoted", r.Role.Standby).
		WithDetail("%v. Nothing was changed.", err).
		WithHint("Bring it back. If it is gone for good, or you will see to it that nobody fails over to it, pass --without-standby.")
}

// announce stores the emptied record on every leader that answers in time. The leases are running out, so it waits for only a part
// of one. retire tries again on the standby, and reports a failure.
func (r *Removal) announce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.Role.Lease/4)
	defer cancel()
	_ = each(slices.Concat(r.config.Clusters[0].Servers(), r.config.Clusters[1].Servers()), func(_ int, server config.Server) error {
		conn, err := database.Connect(ctx, server, "remove")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
			return nil
		}
		if err := database.CheckIdentity(ctx, conn, r.config.Deployment, server); err != nil {
			return err
		}
		return database.PinRole(ctx, conn, r.emptied())
	})
}

// emptied is the role record without its members.
func (r *Removal) emptied() fleet.Role {
	role := r.Role
	role.Nodes = nil
	return role
}

// preparedPatience is far longer than an agent takes to finish an abandoned transaction.
const preparedPatience = 15 * time.Second

// awaitPrepared waits until the parts of transactions across nodes that are prepared now have ended. After the removal no agent
// would finish them, and dropping the extension would delete their homes' decisions.
func awaitPrepared(ctx context.Context, conn *pgx.Conn) error {
	var gids []string
	deadline := time.Now().Add(preparedPatience)
	return promote.Await(ctx, func() (bool, error) {
		err := conn.QueryRow(ctx, `
			SELECT ARRAY(SELECT gid FROM pg_prepared_xacts
			             WHERE database = current_database() AND gid LIKE 'tidemark:%' AND ($1::text[] IS NULL OR gid = ANY ($1)))`, gids).Scan(&gids)
		if err != nil || len(gids) == 0 || time.Now().Before(deadline) {
			return len(gids) == 0, err
		}
		return false, problem.New(problem.Refused, "cannot remove Tidemark: transaction %q is still prepared on %s", gids[0], conn.PgConn().Conn().RemoteAddr()).
			WithDetail("Its home may have committed, and nothing would finish it afterwards. Nothing was changed.").
			WithHint("Start that node's agent and the home's leader, or finish it by hand as its home decided. Then run this again.")
	})
}

// waiveOnReplicas keeps a replica of the primary from refusing writes once it is promoted. One that is away is left to the
// operator, who waives it there in any case.
func (r *Removal) waiveOnReplicas(ctx context.Context) {
	_ = each(r.config.Cluster(r.Role.Primary).Servers(), func(_ int, server config.Server) error {
		conn, err := database.Connect(ctx, server, "remove")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		if conn.PgConn().ParameterStatus("in_hot_standby") != "on" {
			return nil
		}
		return database.Waive(ctx, conn)
	})
}

func release(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, `DELETE FROM tidemark.node`); err != nil && database.ServerError(err).Code != "42P01" {
		return err
	}
	if err := database.DropSlot(ctx, conn); err != nil {
		return err
	}
	if err := database.PreloadInSessions(ctx, conn, false); err != nil {
		return err
	}
	return history.ForgetRaises(ctx, conn)
}

func (r *Removal) retire(ctx context.Context, node config.Node, head fleet.Marker) error {
	conn, server, err := database.ConnectLeader(ctx, node, "remove")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if err := database.CheckIdentity(ctx, conn, r.config.Deployment, server); err != nil {
		return err
	}
	return r.retireOn(ctx, conn, server, head)
}

// FinishRemoval does for a leader of the standby what "tidemark remove" could not, because it was away. Until then it refuses plain reads.
// It leaves alone a server that knows more than this record, or that lacks its last sync point.
func FinishRemoval(ctx context.Context, conn *pgx.Conn, cfg *config.Config, s *store.Store, server config.Server, removed store.Removal) error {
	if err := database.CheckIdentity(ctx, conn, cfg.Deployment, server); problem.Has(err, database.NotEnrolled) {
		return nil
	} else if err != nil {
		return err
	}
	var due bool
	if err := conn.QueryRow(ctx, `
		SELECT follows_ledger AND (EXISTS (SELECT FROM tidemark.batches WHERE u = $1) OR EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $2))
		FROM tidemark.pins`, int64(removed.Head.U), history.HeldName(removed.Head.U)).Scan(&due); err != nil || !due {
		return err
	}
	pins, err := database.ReadPins(ctx, conn)
	if err != nil || pins.Check(removed.Role, removed.Head) != nil || removed.Role.AwaitsRejoin(removed.Head) {
		return err
	}
	return (&Removal{Role: removed.Role, config: cfg, store: s}).retireOn(ctx, conn, server, removed.Head)
}

func (r *Removal) retireOn(ctx context.Context, conn *pgx.Conn, server config.Server, head fleet.Marker) error {
	if err := database.PinRole(ctx, conn, r.emptied()); err != nil {
		return fmt.Errorf("%s: %w", server.Name, err)
	}
	if r.Role.AwaitsRejoin(head) {
		return fmt.Errorf("%s was left as it is: its slot holds the writes that the failover lost", server.Name)
	}
	term, err := history.TakeTerm(ctx, conn)
	if err == nil {
		// The command may have been frozen while the server was promoted, or enrolled anew.
		err = database.RequireRole(ctx, conn, r.emptied())
	}
	if err == nil && head.Number > 0 {
		_, _, err = history.Settle(ctx, conn, term, head.U)
	}
	if err == nil {
		err = r.storeLastMarkers(ctx, conn, head)
	}
	if err == nil {
		err = history.LeaveLedger(ctx, conn)
	}
	if err == nil {
		err = database.DropSlot(ctx, conn)
	}
	if err == nil {
		err = history.ForgetRaises(ctx, conn)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", server.Name, err)
	}
	return nil
}

// storeLastMarkers gives a node the sync points that were published as its session ended. They are about to be erased from
// etcd, which may have their only copy.
func (r *Removal) storeLastMarkers(ctx context.Context, conn *pgx.Conn, head fleet.Marker) error {
	const page = 1000
	stored, err := history.LastMarker(ctx, conn)
	for err == nil && stored < head.Number {
		var missed []fleet.Marker
		if missed, err = r.store.Markers(ctx, stored+1, page); len(missed) == 0 {
			break
		}
		stored = missed[len(missed)-1].Number
		err = history.SaveMarkers(ctx, conn, missed)
	}
	return err
}

// each works on all items at once, and lets every one finish.
func each[T any](items []T, work func(int, T) error) error {
	failures := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { failures[i] = work(i, item) })
	}
	all.Wait()
	return errors.Join(failures...)
}
