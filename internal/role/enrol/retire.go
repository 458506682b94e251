package enrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/role/reign"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Retirement takes one node and its twin out of a deployment, while the others go on.
//
//  1. The primary's node is sealed, at a moment when it holds no shard.
//  2. A sync point passes its last commit. So that commit is on the standby, and no other node still needs its decisions.
//  3. The role record drops it, unless the epoch has ended, which would have lifted the seal.
//  4. Once a sync point is published without it, its last points are archived and its slots are dropped.
//
// Both servers stay fenced. If it stops half way, it can be run again.
type Retirement struct {
	Config *config.Config
	Store  *store.Store
	Node   fleet.NodeName
}

// Check says why the node cannot be retired now. Otherwise it lists the tables that will no longer be replicated.
func (r Retirement) Check(ctx context.Context) (tables []string, err error) {
	role, err := r.role(ctx)
	if err != nil || slices.Contains(role.Retired, r.Node) {
		return nil, err
	}
	conn, _, err := r.connect(ctx, role.Primary)
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	if err := r.checkNoShards(ctx, conn); err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, `SELECT relid::regclass::text FROM tidemark.tables JOIN pg_class c ON c.oid = relid WHERE relkind = 'r' ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// Run gives a sync point that no longer covers the node. leftovers says what could not be archived or dropped.
func (r Retirement) Run(ctx context.Context) (head fleet.Marker, leftovers, err error) {
	role, err := r.role(ctx)
	if err != nil {
		return head, nil, err
	}
	if !slices.Contains(role.Retired, r.Node) {
		if err := r.drop(ctx, role); err != nil {
			return head, nil, err
		}
	}
	// No marker can be published under the earlier record any more.
	if head, err = r.Store.Head(ctx); err != nil {
		return head, nil, err
	}
	if head, err = r.awaitPoint(ctx, head.U+1); err != nil {
		return head, nil, err
	}
	return head, errors.Join(r.closeBooks(ctx, role.Standby), r.dropSlot(ctx, role.Primary), r.dropSlot(ctx, role.Standby)), nil
}

func (r Retirement) role(ctx context.Context) (fleet.Role, error) {
	role, err := r.Store.Role(ctx)
	switch {
	case err != nil || slices.Contains(role.Retired, r.Node):
	case !slices.Contains(role.Nodes, r.Node):
		err = problem.New(problem.BadConfig, "cannot find node %q", r.Node).WithHint("Give --node one of %v.", role.Nodes)
	case len(role.Nodes) == 1:
		err = problem.New(problem.Refused, "cannot retire %q: it is the only node", r.Node).WithHint(`"tidemark remove" ends the deployment.`)
	case role.Phase != fleet.Open:
		err = problem.New(problem.Refused, "cannot retire a node during a handoff").WithHint("Try again when it has ended.")
	default:
		var head fleet.Marker
		if head, err = r.Store.Head(ctx); err == nil && role.AwaitsRejoin(head) {
			err = problem.New(problem.Refused, "cannot retire a node before %s has rejoined", role.Standby).WithHint(`Run "tidemark rejoin" first.`)
		}
	}
	return role, err
}

// connect reaches the leader that etcd has admitted, if there is one.
func (r Retirement) connect(ctx context.Context, cluster fleet.ClusterName) (*pgx.Conn, config.Server, error) {
	leader, err := r.Store.Leader(ctx, cluster, r.Node)
	if err != nil {
		return nil, config.Server{}, err
	}
	node := r.Config.Cluster(cluster).Node(r.Node)
	if len(node.Servers) == 0 {
		return nil, config.Server{}, problem.New(problem.BadConfig, "cannot find node %q in %s", r.Node, r.Config.Path).
			WithHint("Take it out of the file only after it is retired.")
	}
	if server, err := r.Config.Server(leader.Server); err == nil {
		node.Servers = []config.Server{server}
	}
	conn, server, err := database.ConnectLeader(ctx, node, "retire")
	if err == nil {
		if err = database.CheckIdentity(ctx, conn, r.Config.Deployment, server); err != nil {
			database.Close(conn)
		}
	}
	return conn, server, err
}

func (r Retirement) checkNoShards(ctx context.Context, q database.Querier) error {
	var shards []string
	if err := q.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM tidemark.shards ORDER BY 1)`).Scan(&shards); err != nil || len(shards) == 0 {
		return err
	}
	return problem.New(problem.Refused, "cannot retire node %q: it still holds %d shards", r.Node, len(shards)).
		WithDetail("Among them are %s.", strings.Join(shards[:min(len(shards), 5)], ", ")).
		WithHint("Move them to other nodes first. Nothing was changed.")
}

func (r Retirement) drop(ctx context.Context, role fleet.Role) error {
	clock, err := r.seal(ctx, role)
	if err != nil {
		return err
	}
	if _, err := r.awaitPoint(ctx, clock); err != nil {
		return err
	}
	if role, err = r.Store.SwapRole(ctx, role.Retire(r.Node)); err == nil && !slices.Contains(role.Retired, r.Node) {
		err = r.superseded("the role record changed")
	}
	return err
}

// seal gives a timestamp at or above all that the node will ever commit in this epoch.
func (r Retirement) seal(ctx context.Context, role fleet.Role) (fleet.Timestamp, error) {
	guard, _, err := r.connect(ctx, role.Primary)
	if err != nil {
		return 0, err
	}
	defer database.Close(guard)
	conn, server, err := r.connect(ctx, role.Primary)
	if err != nil {
		return 0, err
	}
	defer database.Close(conn)
	// A seal lasts for the epoch, so no shard may arrive between the look and the seal.
	if _, err := guard.Exec(ctx, `BEGIN; SELECT tidemark.hold_schema()`); err != nil {
		return 0, err
	}
	if err := r.checkNoShards(ctx, conn); err != nil {
		return 0, err
	}
	clock, err := reign.Drain(ctx, conn, role.Epoch)
	if err != nil {
		return 0, err
	}
	if err := r.checkNoShards(ctx, conn); err != nil { // the guard's connection may have broken
		return 0, err
	}
	o, err := lease.Observe(ctx, conn, server.Name)
	if err != nil {
		return 0, err
	}
	stored, err := r.Store.ReportSeal(ctx, role, r.Node, o.Leader, clock)
	if err == nil && !stored {
		err = r.superseded("its leader changed")
	}
	return clock, err
}

func (r Retirement) superseded(why string) error {
	return problem.New(problem.Superseded, "could not retire node %q: %s meanwhile", r.Node, why).WithHint("Run this again.")
}

func (r Retirement) awaitPoint(ctx context.Context, u fleet.Timestamp) (head fleet.Marker, err error) {
	err = reign.Await(ctx, func() (bool, error) {
		head, err = r.Store.Head(ctx)
		return head.U >= u, err
	})
	return head, err
}

// archivePatience is far more than the retired node's agent needs for one segment.
const archivePatience = time.Minute

// closeBooks gives the standby the last markers that cover it, which its session did not live to store, and waits until
// its agent has archived them.
func (r Retirement) closeBooks(ctx context.Context, standby fleet.ClusterName) error {
	conn, _, err := r.connect(ctx, standby)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var last uint64
	var lastU fleet.Timestamp
	var nodes int
	if err := conn.QueryRow(ctx, `SELECT number, u, nodes FROM tidemark.markers JOIN tidemark.batches USING (u) ORDER BY number DESC LIMIT 1`).
		Scan(&last, &lastU, &nodes); errors.Is(err, pgx.ErrNoRows) {
		return nil // no sync point ever covered it
	} else if err != nil {
		return err
	}
	missed, err := r.Store.Markers(ctx, last+1, archive.MaxSegmentMarkers)
	if err != nil {
		return err
	}
	// The count alone would not show the end, if another node has been added meanwhile.
	rows, _ := conn.Query(ctx, `SELECT u FROM tidemark.batches WHERE u > $1`, int64(lastU))
	sealed, err := pgx.CollectRows(rows, pgx.RowTo[fleet.Timestamp])
	if err != nil {
		return err
	}
	missed = missed[:max(0, slices.IndexFunc(missed, func(m fleet.Marker) bool { return m.Nodes != nodes || !slices.Contains(sealed, m.U) }))]
	if err := history.SaveMarkers(ctx, conn, missed); err != nil || r.Config.Archive.URL == "" {
		return err
	}
	last += uint64(len(missed))
	kept, err := archive.Open(r.Config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	if err := reign.Await(ctx, func() (bool, error) {
		catalog, err := kept.Catalog(ctx, r.Node)
		return err == nil && catalog.Span().To.Number >= last, err
	}); err != nil {
		return fmt.Errorf("could not see the node's sync point %d in the archive, so keep its standby's agent running: %w", last, err)
	}
	return nil
}

func (r Retirement) dropSlot(ctx context.Context, cluster fleet.ClusterName) error {
	conn, _, err := r.connect(ctx, cluster)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return database.DropSlot(ctx, conn)
}
